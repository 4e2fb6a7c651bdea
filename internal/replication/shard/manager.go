// Package shard replicates each shard's state with Raft among the nodes of one site.
//
// The state has two tables. Rows live in memory. Records are many more, live on disk and are dropped only
// by compaction. A leader writes batches of changes through a Leadership; followers only store and index the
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
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

const (
	// tickInterval is the period of heartbeats and of every periodic check.
	tickInterval = 100 * time.Millisecond
	// maxClockStep is the most that one gap between events adds to ReplicaManager.clock.
	maxClockStep = tickInterval * 3 / 2
	// shutdownTimeout bounds the wait for leadership hand-overs before a stop.
	shutdownTimeout = time.Second
)

// ReplicaManager runs every replica of one node.
type ReplicaManager struct {
	config        Config
	identity      string
	log           sharedLog
	pacer         pacer
	outbox        outbox
	witness       witness
	marks         diskMarks
	restoreMarker restoreMarker
	discovery     discovery
	preferences   leaderPreferences
	quarantine    quarantine
	compactor     compactor
	space         spaceBudget
	retiredLogs   []*retiredLog
	replicas      []*replica // Ordered by shard. Includes the tombstones of removed replicas.
	leaderships   []*Leadership
	counters      Counters
	err           error // The first fatal error.

	now time.Duration
	// clock drives the failure detectors. It omits the time for which this process was stalled, during
	// which it could not hear its peers.
	clock    time.Duration
	nextTick time.Duration
	// tickDelays shows stalls of this process that peers miss, because they write nothing or stall at the same time.
	tickDelays    latencyWindow
	leaderChanges leaderChanges
	tickDueAt     time.Duration // nextTick as a value of now.

	watermarkFiles map[WatermarkFile][]byte
	// isMachineIDUnsaved is set while machineFileName differs from Config.MachineID.
	isMachineIDUnsaved bool
	// creationStates holds the responses to Bootstrap.
	creationStates map[topology.ShardID]creationState
	// pongTimes holds the clock value at which each node last responded a ping.
	pongTimes        map[topology.NodeID]time.Duration
	isShuttingDown   bool
	shutdownDeadline time.Duration
}

// NewReplicaManager checks the data directory's identity and replays its files. It blocks.
func NewReplicaManager(config Config) (*ReplicaManager, error) {
	config.Tuning = config.Tuning.applyDefaults()
	if config.OpenWatermarks == nil {
		config.OpenWatermarks = MemoryWatermarks{}.Open
	}
	m := &ReplicaManager{
		config:    config,
		identity:  describeIdentity(config.Cluster, config.Node),
		outbox:    outbox{send: config.Send},
		compactor: newCompactor(),
		pongTimes: map[topology.NodeID]time.Duration{},

		creationStates: map[topology.ShardID]creationState{},
		preferences:    newLeaderPreferences(config.Cluster, config.Node),
		watermarkFiles: map[WatermarkFile][]byte{},
	}
	if err := m.openWatermarkFiles(); err != nil {
		return nil, err
	}
	if err := m.loadDirectory(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	if err := errors.Join(m.dropRetiredWitnessRecords(), m.loadRetiredLogs(), m.detectMove()); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	for _, r := range m.replicas {
		r.beginRecovery()
	}
	if err := errors.Join(m.saveMarks(), m.beginRestoreMarker()); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	m.checkWitnessWatermarks(config.Cluster.ListShards())
	m.planSuccessions() // The next write of a record saves the result.
	m.loadSpaceBudget()
	m.beginDiscovery()
	m.findAwaitedShards()
	if len(m.replicas) > 0 && !slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.recovery.KnowsOfCommit() }) {
		config.Logger.Info("the data directory is empty, so this node waits to join its shards; a new shard needs `escrowd cluster bootstrap`")
	}
	return m, nil
}

// Receive handles a message from a peer's Config.Send. It does not retain message, and drops
// malformed input.
func (m *ReplicaManager) Receive(now time.Duration, from topology.NodeID, message []byte) {
	if m.err != nil || from == m.config.Node {
		return
	}
	m.advanceClock(now)
	if err := decodeEnvelopes(message, func(received *envelope) { m.routeEnvelope(from, received) }); err != nil {
		m.config.Logger.Warn("dropped a malformed replication message", "from", m.getName(from), "error", err)
	}
}

func (m *ReplicaManager) routeEnvelope(from topology.NodeID, received *envelope) {
	switch {
	case m.err != nil:
	case !m.isOfCurrentIncarnation(received) && received.Bootstrap == nil && !received.IsPing && !received.IsPong:
	case received.Witness != nil:
		m.receiveWitnessMessage(from, received.Shard, received.Witness)
	case received.Bootstrap != nil:
		m.receiveBootstrapMessage(from, received.Bootstrap)
	case m.isDiskStalled():
		// The node must look failed. Its responses would keep it a member, keep a leader that can commit nothing in its
		// role, and make recovering voters wait for a log that it cannot supply.
	case received.IsPing:
		m.sendEnvelope(from, &envelope{IsPong: true})
	case received.IsPong:
		m.pongTimes[from] = m.clock
	case from.GetSiteIndex() == m.config.Node.GetSiteIndex() && received.From.GetNode() == from && m.canHostMember(received.Shard, received.To):
		m.deliverEnvelope(received)
	}
}

// deliverEnvelope creates the addressed member if that destroys no data. This is how a node learns that it has
// been assigned a replica, and how a wiped node finds its replicas again. The sender repeats the message.
func (m *ReplicaManager) deliverEnvelope(received *envelope) {
	switch r := m.findReplica(received.Shard); {
	case r == nil:
		m.createEmptyReplica(received.Shard, received.To)
	case received.To > r.id && (r.recovery.Phase == recovery.PhaseRemoved || failpoint.IsEnabled("higher_member_id_empties_replica")):
		r.replaceWithEmpty(received.To)
	default:
		r.receiveEnvelope(received)
	}
}

func (m *ReplicaManager) createEmptyReplica(shard topology.ShardID, member group.MemberID) {
	r := newReplica(m, m.newCheckpoint(shard, member))
	m.insertReplica(r)
	r.replaceWithEmpty(member)
}

func (m *ReplicaManager) canHostMember(shard topology.ShardID, member group.MemberID) bool {
	cluster := m.config.Cluster
	if member.GetNode() != m.config.Node || !cluster.HasShard(shard) || shard.GetSiteIndex() != m.config.Node.GetSiteIndex() {
		return false
	}
	if member.GetGeneration() == 0 {
		return m.findReplica(shard) != nil // Initial members are created at start.
	}
	return m.isReplicated()
}

// Advance runs timers, starts disk writes, applies committed batches and sends messages. Call it after
// Receive, Propose and Executor callbacks, and at GetNextDeadline. An error is final: the ReplicaManager has
// stopped sending and acknowledging, and only Close may be called.
func (m *ReplicaManager) Advance(now time.Duration) error {
	if m.err != nil {
		return m.err
	}
	m.advanceClock(now)
	isTick := m.clock >= m.nextTick
	if isTick {
		m.recordTickDelay(m.now - m.tickDueAt)
		m.nextTick, m.tickDueAt = m.clock+tickInterval, m.now+tickInterval
	}
	m.measureFlush()
	if isTick {
		m.sendSuccessions()
		m.advanceDiscovery()
		m.updateAwaitedShards()
		m.advanceRestoreMarker()
	}
	m.releaseWitnessResponses()
	for _, r := range m.replicas {
		r.releaseDurableOutputs()
		r.runTimers(isTick)
		r.releaseDurableOutputs() // A campaign begins with the replica's own pre-vote.
	}
	m.flushLog() // The fsync overlaps with the apply.
	for _, r := range m.replicas {
		r.applyCommittedEntries()
		r.storeCommittedPosition()
		r.saveCreationRecord()
		if r.leadership != nil {
			r.supervisor.advanceJointMembership()
		}
	}
	m.advanceMarks()
	m.saveMachineID()
	m.advanceQuarantine()
	m.advanceSpaceBudget(isTick)
	m.advanceCheckpoints()
	m.advanceCompaction(isTick)
	m.flushLog()
	if m.err == nil {
		m.outbox.flush(isTick)
	}
	return m.err
}

func (m *ReplicaManager) advanceClock(now time.Duration) {
	if now > m.now {
		m.clock += min(now-m.now, maxClockStep)
		m.now = now
	}
}

// GetNextDeadline returns the time by which Advance must be called.
func (m *ReplicaManager) GetNextDeadline() time.Duration {
	if m.err != nil || m.outbox.hasUrgentMessages || m.log.hasUnflushedRecords() {
		return m.now
	}
	deadline := min(m.nextTick, m.compactor.nextStepAt)
	for _, r := range m.replicas {
		if r.hasElectionTimer() {
			deadline = min(deadline, r.election.deadline)
		}
		if r.supervisor != nil {
			deadline = r.supervisor.getAppendDeadline(deadline)
		}
		if r.download != nil && r.download.nextRequestAt > m.clock {
			deadline = min(deadline, r.download.nextRequestAt)
		}
	}
	return m.now + max(0, deadline-m.clock)
}

// GetLeaderships returns the shards that this node leads with all earlier entries applied, ordered by
// shard. A Leadership that has ended never reappears. The slice is never modified.
func (m *ReplicaManager) GetLeaderships() []*Leadership { return m.leaderships }

func (m *ReplicaManager) refreshLeaderships() {
	m.leaderships = nil
	for _, r := range m.replicas {
		if r.leadership != nil {
			m.leaderships = append(m.leaderships, r.leadership)
		}
	}
}

// SetCluster adopts a legal successor of the current layout.
func (m *ReplicaManager) SetCluster(cluster *topology.Cluster) {
	previous := m.config.Cluster
	addedShards := slices.DeleteFunc(cluster.ListShards(), previous.HasShard)
	m.config.Cluster, m.preferences = cluster, newLeaderPreferences(cluster, m.config.Node)
	if m.setError(m.openWatermarkFiles()) {
		return
	}
	m.createAddedReplicas(append(m.forgetRetiredIncarnations(previous), addedShards...))
	m.checkWitnessWatermarks(addedShards) // The node may have started on an old configuration.
	m.saveWitnessRecords(m.planSuccessions())
	for _, r := range m.replicas {
		r.recovery.Witnesses = recovery.SelectWitnesses(cluster, r.shard, m.config.Node)
	}
}

// BeginShutdown starts handing every leadership over, and declines new ones.
func (m *ReplicaManager) BeginShutdown() {
	if m.isShuttingDown {
		return
	}
	m.isShuttingDown = true
	m.shutdownDeadline = m.clock + shutdownTimeout
	m.nextTick = m.clock
}

// IsReadyToStop reports whether, after BeginShutdown, the hand-overs have ended or timed out.
func (m *ReplicaManager) IsReadyToStop() bool {
	return m.isShuttingDown &&
		(m.clock >= m.shutdownDeadline || !slices.ContainsFunc(m.replicas, (*replica).needsHandOver))
}

// Close closes the files without flushing: everything acknowledged is already durable.
func (m *ReplicaManager) Close() error {
	m.setError(errors.New("manager is closed"))
	var errs []error
	for _, r := range m.replicas {
		if r.state.records != nil {
			errs = append(errs, r.state.records.Close())
		}
	}
	for _, retired := range m.retiredLogs {
		errs = append(errs, retired.closeRecords())
	}
	if m.log.wal != nil {
		errs = append(errs, m.log.wal.Close())
	}
	return errors.Join(errs...)
}

// setError stops the ReplicaManager if err is not nil, and reports whether the ReplicaManager has stopped.
func (m *ReplicaManager) setError(err error) (hasStopped bool) {
	if m.err == nil {
		m.err = err
	}
	return m.err != nil
}

func (m *ReplicaManager) sendEnvelope(to topology.NodeID, message *envelope) {
	if m.err == nil && m.config.Cluster.GetNode(to) != nil {
		message.RecoveryNumber = m.config.Cluster.GetRecoveryNumber(message.Shard)
		m.outbox.add(to, message)
	}
}

func (m *ReplicaManager) isReplicated() bool { return m.config.Cluster.ReplicaCount > 1 }

func (m *ReplicaManager) findReplica(shard topology.ShardID) *replica {
	if index, found := m.searchReplicas(shard); found {
		return m.replicas[index]
	}
	return nil
}

// insertReplica adds r, or replaces the replica of the same shard.
func (m *ReplicaManager) insertReplica(r *replica) {
	if index, found := m.searchReplicas(r.shard); found {
		m.replicas[index] = r
	} else {
		m.replicas = slices.Insert(m.replicas, index, r)
	}
}

func (m *ReplicaManager) searchReplicas(shard topology.ShardID) (index int, found bool) {
	return slices.BinarySearchFunc(m.replicas, shard, func(r *replica, shard topology.ShardID) int {
		return cmp.Compare(r.shard, shard)
	})
}

// wrapShardError names the shard in err, which may be nil.
func (m *ReplicaManager) wrapShardError(shard topology.ShardID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("shard=%s: %w", m.config.Cluster.FormatShard(shard), err)
}
