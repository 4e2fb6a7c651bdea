// Package core gets units for a shard's requests, proves when there are none, and applies returns without breaking a
// floor: see spec/streams.md. It knows pools and units, but no ids, records or responses. It is deterministic.
//
// Package floor has the rules that keep a refusal true, and package ledger those that conserve units. Everything else here
// affects only progress.
package core

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/stream"
)

// Host decides what the units are for. Its methods may call StartReturn, but neither Advance nor Receive.
type Host interface {
	// GetPool returns the state of a name, which need not exist. It must not keep name.
	GetPool(name []byte) *Pool
	// CompleteRequest ends a wait. For a granted sale it must allocate the units, because a return may depend on that.
	CompleteRequest(request *Request, decision Decision)
	// ApplyReturn frees the units of a return that had to wait.
	ApplyReturn(applied *Return)
	// OpenAccount must call Pool.SetAccount if the pool has none. sale may be nil.
	OpenAccount(pool *Pool, createdLimit int64, sale *protocol.Sale)
	// ReviewPool is called when IsDistributed or TryRemove may have a new result.
	ReviewPool(pool *Pool)
	// ReportDeleted tells a peer that waits for a pool of its deletion.
	ReportDeleted(pool *Pool, peer topology.ShardID)
	// Halt follows a peer's proof that this shard has lost committed state.
	Halt(peer topology.ShardID, err error)
}

// Config holds a Core's dependencies.
type Config struct {
	// Cluster omits the shards that are not known to serve.
	Cluster  *topology.Cluster
	Shard    topology.ShardID
	Term     uint64
	Host     Host
	Log      stream.Log
	Detector protocol.FailureDetector
	Send     func(to topology.ShardID, packet *protocol.StreamPacket)
	// SendPlacement may lose message.
	SendPlacement func(to topology.ShardID, message protocol.PlacementMessage)
	Counters      *protocol.Counters
}

// Core serves one shard for one term. Its cost follows events: an idle pool has no timer and no message.
type Core struct {
	Config
	now        time.Duration
	wallMillis int64
	endpoint   *stream.Endpoint
	ranks      rebalance.RankClock

	touchedPools []*Pool
	poolTimers   deadline.Queue[*Pool]
	commits      commitQueue
	requests     requestTimers
	returns      returnQueues

	// These are temporary memory.
	record      protocol.LinkRecord
	sortedLinks []*link
}

// New starts a term. It reads no pool.
func New(now time.Duration, config Config) *Core {
	core := &Core{Config: config, now: now}
	core.endpoint = stream.NewEndpoint(now, stream.Config{
		Shard: config.Shard, Term: config.Term, Log: config.Log, Detector: config.Detector, Send: config.Send,
		SelectSubstitute: func(peer topology.ShardID) topology.ShardID {
			if !core.Cluster.HasShard(peer) {
				return peer
			}
			return rebalance.SelectSubstitute(core.Cluster, core.Detector, core.Shard, peer)
		},
	})
	return core
}

// SetTime must precede the other methods at each event.
func (core *Core) SetTime(now time.Duration, wallMillis int64) {
	core.now, core.wallMillis = now, wallMillis
	core.endpoint.SetTime(now, wallMillis)
}

// SetCluster adopts a successor of Config.Cluster.
func (core *Core) SetCluster(cluster *topology.Cluster) {
	hasNewSite := len(cluster.Sites) > len(core.Cluster.Sites)
	if core.Cluster = cluster; hasNewSite {
		core.ReviewPools()
	}
}

// ReviewPools makes the next Advance look at every pool that has a query or a report.
func (core *Core) ReviewPools() { core.endpoint.ReviewLinks() }

// PrecedesSuspend reports whether the monotonic clock may have stopped since reading.
func (core *Core) PrecedesSuspend(reading time.Duration) bool {
	return core.endpoint.PrecedesSuspend(reading)
}

// Receive handles a packet from the leader of shard from. It returns an error if that is malformed.
func (core *Core) Receive(from topology.ShardID, term uint64, packet *protocol.StreamPacket) error {
	session, isAccepted := core.endpoint.Receive(from, term, packet)
	for encoded := packet.Records; isAccepted && len(encoded) > 0; {
		var err error
		core.record = protocol.LinkRecord{}
		if encoded, err = core.record.UnmarshalMsg(encoded); err != nil {
			return fmt.Errorf("decode a record of sequence=%d: %w", packet.Sequence, err)
		}
		pool := core.Host.GetPool(core.record.Pool)
		if err := pool.getLink(session).receiveRecord(&core.record); err != nil {
			core.Host.Halt(from, err)
			return nil
		}
	}
	return nil
}

// Advance does the work that is due. With isBacklogged it applies no waiting return.
func (core *Core) Advance(isBacklogged bool) {
	core.endpoint.PollDetector()
	core.commits.publishCommitted(core.Log.GetCommittedBatch())
	for pool, isDue := core.poolTimers.PopDue(core.now); isDue; pool, isDue = core.poolTimers.PopDue(core.now) {
		pool.timerAt = deadline.Never
		pool.touch()
	}
	core.commits.sendDueReceipts(core.now)
	core.requests.checkDueRequests(core.now)
	core.reviewDeferredReturns()
	core.AdvancePools()
	core.endpoint.CloseRound()
	if !isBacklogged {
		core.applyStableReturns()
	}
}

// HasTouchedPools reports whether AdvancePools would advance a pool.
func (core *Core) HasTouchedPools() bool { return len(core.touchedPools) > 0 }

// Flush sends what is due. It must follow every change of an event, and precede the proposal of those changes.
func (core *Core) Flush() {
	core.commits.takeSnapshots(core.Log)
	core.commits.publishCommitted(core.Log.GetCommittedBatch())
	core.AdvancePools()
	core.endpoint.CloseRound()
	core.endpoint.Flush()
}

// AdvancePools advances every touched pool, which lowers each floor that has become too high.
func (core *Core) AdvancePools() {
	for index := 0; index < len(core.touchedPools); index++ { //nolint:intrange // A request touches its other pools, which extends the slice.
		pool := core.touchedPools[index]
		pool.advance()
		if pool.isTouched = false; pool.queue.hasNewUnits {
			pool.touch()
		}
	}
	clear(core.touchedPools)
	core.touchedPools = core.touchedPools[:0]
}

// GetNextDeadline follows Flush. A commit also needs an Advance.
func (core *Core) GetNextDeadline(isBacklogged bool) time.Duration {
	wakeAt := min(core.endpoint.GetNextDeadline(), core.poolTimers.GetEarliest(), core.requests.getNextDeadline(), core.returns.getReviewTime(),
		core.commits.getNextDeadline())
	if !isBacklogged && core.hasStableReturn() {
		return min(wakeAt, core.now+time.Microsecond)
	}
	return wakeAt
}

// ListOwners returns the owners of every waiting request and return.
func (core *Core) ListOwners() (owners []any) {
	for request := range core.requests.rangeWaiting {
		owners = append(owners, request.Owner)
	}
	for waiting := range core.returns.rangeWaiting {
		owners = append(owners, waiting.Owner)
	}
	return owners
}
