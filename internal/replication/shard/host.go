// Package shard replicates each shard's state with Raft among the nodes of one site.
//
// The state has two tables. Rows live in memory. Records are many more, live on disk and are never
// deleted. A leader writes batches of changes through a Leadership; followers only store and index the
// bytes. docs/replication.md describes the protocols.
//
// The package is deterministic: it uses goroutines only to open replicas, and takes time, randomness and
// I/O from its caller. All methods and Executor callbacks must run on one event loop.
package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// tickInterval is the period of heartbeats and of every periodic check.
	tickInterval = 100 * time.Millisecond
	// maxClockStep is the most that one gap between events adds to Host.clock.
	maxClockStep = tickInterval * 3 / 2
	// shutdownTimeout bounds the wait for leadership hand-overs before a stop.
	shutdownTimeout = time.Second
)

// Host runs every replica of one node.
type Host struct {
	config      Config
	identity    string
	log         sharedLog
	outbox      outbox
	witness     witness
	marks       diskMarks
	canary      canary
	discovery   discovery
	quarantine  quarantine
	replicas    []*replica // Ordered by shard. Includes the tombstones of removed replicas.
	leaderships []*Leadership
	counters    Counters
	err         error // The first fatal error.

	now time.Duration
	// clock drives the failure detectors. It omits the time for which this process was stalled, during
	// which it could not hear its peers.
	clock    time.Duration
	nextTick time.Duration
	// tickDelays shows stalls of this process that peers miss, because they write nothing or stall at the same time.
	tickDelays    latencyWindow
	leaderChanges leaderChanges
	tickDueAt     time.Duration // nextTick as a value of now.

	// creationStates holds the responses to Bootstrap.
	creationStates map[topology.ShardID]creationState
	// pongTimes holds the clock value at which each node last answered a ping.
	pongTimes        map[topology.NodeID]time.Duration
	isShuttingDown   bool
	shutdownDeadline time.Duration
}

// NewHost checks the data directory's identity and replays its files. It blocks.
func NewHost(config Config) (*Host, error) {
	config.Tuning = config.Tuning.applyDefaults()
	if config.Watermarks == nil {
		config.Watermarks = make([]byte, GetWatermarkSize(config.Cluster, config.Node))
	}
	if config.WitnessWatermarks == nil {
		config.WitnessWatermarks = make([]byte, GetWitnessWatermarkSize(config.Cluster))
	}
	h := &Host{
		config:    config,
		identity:  describeIdentity(config.Cluster, config.Node),
		outbox:    outbox{send: config.Send},
		pongTimes: map[topology.NodeID]time.Duration{},

		creationStates: map[topology.ShardID]creationState{},
	}
	if err := h.loadDirectory(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	for _, r := range h.replicas {
		r.beginRecovery()
	}
	if err := errors.Join(h.saveMarks(), h.beginCanary()); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.checkWitnessWatermarks()
	h.planSuccessions() // The next write of a record saves the result.
	h.beginDiscovery()
	h.findAwaitedShards()
	if len(h.replicas) > 0 && !slices.ContainsFunc(h.replicas, (*replica).knowsOfCommit) {
		config.Logger.Info("the data directory is empty, so this node waits to join its shards; a new cluster needs `escrowd cluster bootstrap`")
	}
	return h, nil
}

// Receive handles a message from a peer's Config.Send. It does not retain message, and drops
// malformed input.
func (h *Host) Receive(now time.Duration, from topology.NodeID, message []byte) {
	if h.err != nil || from == h.config.Node {
		return
	}
	h.advanceClock(now)
	if err := decodeEnvelopes(message, func(received *envelope) { h.routeEnvelope(from, received) }); err != nil {
		h.config.Logger.Warn("dropped a malformed replication message", "from", h.getName(from), "error", err)
	}
}

func (h *Host) routeEnvelope(from topology.NodeID, received *envelope) {
	switch {
	case h.err != nil:
	case received.Witness != nil:
		h.receiveWitnessMessage(from, received.Shard, received.Witness)
	case received.Bootstrap != nil:
		h.receiveBootstrapMessage(from, received.Bootstrap)
	case from.GetSiteIndex() != h.config.Node.GetSiteIndex():
	case h.isDiskStalled():
		// The node must look failed. Its responses would keep it a member, keep a leader that can commit nothing in its
		// role, and make recovering voters wait for a log that it cannot supply.
	case received.IsPing:
		h.sendEnvelope(from, &envelope{IsPong: true})
	case received.IsPong:
		h.pongTimes[from] = h.clock
	case received.From.getNode() == from && h.canHostMember(received.Shard, received.To):
		h.deliverEnvelope(received)
	}
}

// deliverEnvelope creates the addressed member if that destroys no data. This is how a node learns that it has
// been assigned a replica, and how a wiped node finds its replicas again. The sender repeats the message.
func (h *Host) deliverEnvelope(received *envelope) {
	switch r := h.findReplica(received.Shard); {
	case r == nil:
		h.createMember(received.Shard, received.To)
	case received.To > r.id && (r.phase == phaseRemoved || failpoint.IsEnabled("higher_member_id_empties_replica")):
		r.replaceWithEmpty(received.To)
	default:
		r.receiveEnvelope(received)
	}
}

func (h *Host) createMember(shard topology.ShardID, member memberID) {
	r := newReplica(h, h.newCheckpoint(shard, member))
	h.insertReplica(r)
	r.replaceWithEmpty(member)
}

func (h *Host) canHostMember(shard topology.ShardID, member memberID) bool {
	cluster := h.config.Cluster
	if member.getNode() != h.config.Node || !cluster.HasShard(shard) || shard.GetSiteIndex() != h.config.Node.GetSiteIndex() {
		return false
	}
	if member.getGeneration() == 0 {
		return h.findReplica(shard) != nil // Founding members are created at start.
	}
	return h.isReplicated()
}

// Advance runs timers, starts disk writes, applies committed batches and sends messages. Call it after
// Receive, Propose and Executor callbacks, and at GetNextDeadline. An error is final: the Host has
// stopped sending and acknowledging, and only Close may be called.
func (h *Host) Advance(now time.Duration) error {
	if h.err != nil {
		return h.err
	}
	h.advanceClock(now)
	isTick := h.clock >= h.nextTick
	if isTick {
		h.recordTickDelay(h.now - h.tickDueAt)
		h.nextTick, h.tickDueAt = h.clock+tickInterval, h.now+tickInterval
	}
	h.measureFlush()
	if isTick {
		h.sendSuccessions()
		h.advanceDiscovery()
		h.updateAwaitedShards()
		h.advanceCanary()
	}
	h.releaseWitnessResponses()
	for _, r := range h.replicas {
		r.releaseDurableOutputs()
		r.runTimers(isTick)
		r.releaseDurableOutputs() // A campaign begins with the replica's own pre-vote.
	}
	h.flushUnpacedWrites() // The fsync overlaps with the apply.
	for _, r := range h.replicas {
		r.applyCommittedEntries()
		r.storeCommittedPosition()
		if r.leadership != nil {
			r.supervisor.advanceJointMembership()
		}
	}
	h.advanceMarks()
	h.advanceQuarantine()
	h.advanceCheckpoints()
	h.flushUnpacedWrites()
	if h.err == nil {
		h.outbox.flush(isTick)
	}
	return h.err
}

func (h *Host) advanceClock(now time.Duration) {
	if now > h.now {
		h.clock += min(now-h.now, maxClockStep)
		h.now = now
	}
}

// GetNextDeadline returns the time by which Advance must be called, or at which a CanPropose call
// that was refused by pacing may succeed.
func (h *Host) GetNextDeadline() time.Duration {
	if h.err != nil || h.outbox.hasUrgentMessages || (h.log.hasUnflushedRecords() && !h.log.isPaced(0)) {
		return h.now
	}
	deadline := h.nextTick
	for _, r := range h.replicas {
		if r.hasElectionTimer() {
			deadline = min(deadline, r.election.deadline)
		}
		if r.download != nil && r.download.nextRequestAt > h.clock {
			deadline = min(deadline, r.download.nextRequestAt)
		}
	}
	deadline = h.now + max(0, deadline-h.clock)
	isWaiting := h.log.hasUnflushedRecords() || slices.ContainsFunc(h.leaderships, func(l *Leadership) bool { return l.isPaced })
	if isWaiting && h.log.pacer.nextFlush > h.now { // Otherwise the flush in progress ends the wait.
		deadline = min(deadline, h.log.pacer.nextFlush)
	}
	return deadline
}

// GetLeaderships returns the shards that this node leads with all earlier entries applied, ordered by
// shard. A Leadership that has ended never reappears. The slice is never modified.
func (h *Host) GetLeaderships() []*Leadership { return h.leaderships }

func (h *Host) refreshLeaderships() {
	h.leaderships = nil
	for _, r := range h.replicas {
		if r.leadership != nil {
			h.leaderships = append(h.leaderships, r.leadership)
		}
	}
}

// SetCluster adopts a layout with added or drained nodes. Its founding layout must be unchanged.
func (h *Host) SetCluster(cluster *topology.Cluster) {
	h.config.Cluster = cluster
	h.saveWitnessRecords(h.planSuccessions())
	for _, r := range h.replicas {
		r.witnesses = selectWitnesses(cluster, r.shard, h.config.Node)
	}
}

// BeginShutdown starts handing every leadership over, and declines new ones.
func (h *Host) BeginShutdown() {
	if h.isShuttingDown {
		return
	}
	h.isShuttingDown = true
	h.shutdownDeadline = h.clock + shutdownTimeout
	h.nextTick = h.clock
}

// IsReadyToStop reports whether, after BeginShutdown, the hand-overs have ended or timed out.
func (h *Host) IsReadyToStop() bool {
	return h.isShuttingDown &&
		(h.clock >= h.shutdownDeadline || !slices.ContainsFunc(h.replicas, (*replica).needsHandOver))
}

// Close closes the files without flushing: everything acknowledged is already durable.
func (h *Host) Close() error {
	h.setError(errors.New("host is closed"))
	var errs []error
	for _, r := range h.replicas {
		if r.state.records != nil {
			errs = append(errs, r.state.records.Close())
		}
	}
	if h.log.wal != nil {
		errs = append(errs, h.log.wal.Close())
	}
	return errors.Join(errs...)
}

// setError stops the Host if err is not nil, and reports whether the Host has stopped.
func (h *Host) setError(err error) (hasStopped bool) {
	if h.err == nil {
		h.err = err
	}
	return h.err != nil
}

func (h *Host) sendEnvelope(to topology.NodeID, message *envelope) {
	if h.err == nil && h.config.Cluster.GetNode(to) != nil {
		h.outbox.add(to, message)
	}
}

func (h *Host) isReplicated() bool { return h.config.Cluster.ReplicaCount > 1 }

func (h *Host) isDrained(id topology.NodeID) bool {
	node := h.config.Cluster.GetNode(id)
	return node != nil && node.Drained
}

func (h *Host) findReplica(shard topology.ShardID) *replica {
	if index, found := h.searchReplicas(shard); found {
		return h.replicas[index]
	}
	return nil
}

// insertReplica adds r, or replaces the replica of the same shard.
func (h *Host) insertReplica(r *replica) {
	if index, found := h.searchReplicas(r.shard); found {
		h.replicas[index] = r
	} else {
		h.replicas = slices.Insert(h.replicas, index, r)
	}
}

func (h *Host) searchReplicas(shard topology.ShardID) (index int, found bool) {
	return slices.BinarySearchFunc(h.replicas, shard, func(r *replica, shard topology.ShardID) int {
		return cmp.Compare(r.shard, shard)
	})
}

// wrapShardError names the shard in err, which may be nil.
func (h *Host) wrapShardError(shard topology.ShardID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("shard=%s: %w", h.config.Cluster.FormatShard(shard), err)
}
