// Package allocator is the logic of a shard's leader: it executes requests against the ledger, and
// waits for rights or for a sold-out proof when it cannot decide at once. It is deterministic.
//
// The leader changes its working state immediately and holds back every response until the log batch
// that was open at the time has committed. If it loses leadership, the working state is dropped.
package allocator

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// maxPoolsPerAdvance keeps one iteration of the event loop short.
const maxPoolsPerAdvance = 512

// Time is one reading of both clocks. It must be taken after the events that it accompanies arrived.
type Time struct {
	Monotonic time.Duration
	// WallMillis is Unix time. It opens pools, dates events, and reveals a suspend that Monotonic did not count.
	WallMillis int64
}

// Log is the replicated log of a shard during one term.
type Log interface {
	ledger.Store
	GetShard() topology.ShardID
	GetTerm() uint64
	GetOpenBatchSize() int
	GetSpaceLevel() protocol.SpaceLevel
	CanPropose() bool
	Propose()
	GetProposedCount() uint64
	GetCommittedCount() uint64
	// GetHeartbeatQuorumTime returns a time at which no later leader had been elected.
	GetHeartbeatQuorumTime() (quorumTime time.Duration, isFound bool)
}

// Caller says where a response goes.
type Caller = ledger.CallKey

// Network carries an Allocator's output. Its methods must not call back into the Allocator.
type Network interface {
	// Respond delivers a response. A nil response sends the caller to the shard's next leader.
	Respond(shard topology.ShardID, caller Caller, response *protocol.Response)
	// ReportParked says that a call waits for a pool, and not in a queue. Its Respond comes later.
	ReportParked(shard topology.ShardID, caller Caller, pool string)
	// SendEnvelope takes ownership of the envelope's slices.
	SendEnvelope(envelope *protocol.Envelope)
	protocol.FailureDetector
}

// Config holds an Allocator's dependencies.
type Config struct {
	Cluster *topology.Cluster
	Log     Log
	// Records and RecordLog are nil if Log keeps its records in memory.
	Records   RecordCache
	RecordLog RecordLog
	Network   Network
	Random    *rand.Rand
	Logger    *slog.Logger
	Counters  *protocol.Counters
	// ShardClock is what this process has observed of the shard's time before this term.
	ShardClock ledger.ShardClock
	// ServingMapVersion is a hint, as in protocol.Packet.
	ServingMapVersion uint32
}

// Allocator leads one shard for one term. It passes events to its parts, each of which uses only the parts above it.
type Allocator struct {
	*leader
	*registration
	reporter  *reporter
	lifecycle *poolLifecycle
	decider   *decider
	sales     *saleController
	releaser  *releaser
	raiser    *limitRaiser
	editor    *grantEditor
	expiries  *expiryScheduler
	settler   *settler
}

// New starts a term. Its cost does not depend on the number of pools or holds.
func New(now Time, config Config) (*Allocator, error) {
	shard := config.Log.GetShard()
	loaded, err := ledger.Load(config.Log)
	if err != nil {
		return nil, fmt.Errorf("load shard=%s: %w", config.Cluster.FormatShard(shard), err)
	}
	config.ShardClock.ObserveRows(now.Monotonic, config.Log.GetRows())
	leader := newLeader(now, config, loaded)
	allocator := &Allocator{leader: leader, registration: &registration{leader: leader}, reporter: &reporter{leader: leader}, lifecycle: &poolLifecycle{leader}}
	allocator.decider = &decider{leader: leader, lifecycle: allocator.lifecycle, holdLimit: maxOpenHolds}
	allocator.sales = &saleController{leader: leader, decider: allocator.decider}
	allocator.releaser = &releaser{leader: leader, decider: allocator.decider}
	allocator.raiser = &limitRaiser{leader: leader, decider: allocator.decider}
	allocator.editor = &grantEditor{leader: leader, releaser: allocator.releaser}
	allocator.expiries = &expiryScheduler{leader: leader, editor: allocator.editor}
	allocator.settler = &settler{inheritor: &inheritor{leader: leader}, releaser: allocator.releaser, sales: allocator.sales}
	allocator.core = newActiveCore(allocator)
	loaded.SetTime(now.WallMillis)
	allocator.adoptRecoveries()
	allocator.startRegistration()
	allocator.core.resumeReturns()
	return allocator, allocator.err
}

// Advance does the work that events and timers have made due, proposes the open batch if the log
// accepts one, and emits the output whose batch has committed. An error is fatal.
func (allocator *Allocator) Advance(now Time) error {
	allocator.setTime(now)
	allocator.advanceRegistration()
	if allocator.IsServing() {
		allocator.decider.closeDueWindows()
		allocator.settler.advanceScans()
		allocator.loader.resumeCalls(allocator.dispatch)
		allocator.expiries.expireHolds()
		allocator.expiries.sweepHolds()
		allocator.expiries.saveClock()
		allocator.freeDuePools()
		allocator.core.advance()
		allocator.calls.reportParkedCalls()
	}
	if allocator.err != nil {
		return allocator.err
	}
	allocator.outbox.flush(now.Monotonic)
	allocator.reportCommittedHalt()
	return nil
}

func (allocator *Allocator) advancePools(advancePool func(*pool)) {
	for count := 0; count < maxPoolsPerAdvance && allocator.outbox.hasRoom(maxPeerBacklog); count++ {
		pool, isDue := allocator.pools.poolTimers.PopDue(allocator.now.Monotonic)
		if !isDue {
			break
		}
		pool.wakeAt = deadline.Never
		allocator.pools.markTouched(pool)
	}
	for len(allocator.pools.touchedPools) > 0 || len(allocator.calls.resumedCalls) > 0 {
		allocator.dispatchResumedCalls()
		for index := 0; index < len(allocator.pools.touchedPools); index++ { //nolint:intrange // A cart touches its other pools, which extends the slice.
			if index%prefetchGroupSize == 0 && !usesStreams {
				prefetchPools(allocator.pools.touchedPools[index:])
			}
			pool := allocator.pools.touchedPools[index]
			advancePool(pool)
			pool.isTouched = false
		}
		allocator.pools.touchedPools = allocator.pools.touchedPools[:0]
	}
}

// advancePoolCalls advances the calls that wait for other shards to learn of a change of the pool. It returns the next deadline.
func (allocator *Allocator) advancePoolCalls(pool *pool) time.Duration {
	return min(allocator.lifecycle.advanceCreation(pool), allocator.sales.advanceSale(pool), allocator.raiser.advanceDecreasePoll(pool))
}

func (allocator *Allocator) dispatchResumedCalls() {
	resumed := allocator.calls.resumedCalls
	allocator.calls.resumedCalls = nil
	for _, call := range resumed {
		allocator.dispatch(call)
	}
}

// GetNextDeadline returns when Advance must next be called, if no event comes first. The log has
// its own deadline for accepting a batch.
func (allocator *Allocator) GetNextDeadline() time.Duration {
	if !allocator.IsServing() {
		return allocator.nextRegistrationAt
	}
	if !allocator.outbox.hasRoom(maxPeerBacklog) {
		return deadline.Never
	}
	return min(allocator.pools.poolTimers.GetEarliest(), allocator.expiries.getExpiryDeadline(), allocator.expiries.getSweepDeadline(),
		allocator.expiries.getClockSaveDeadline(), allocator.getRetentionDeadline(), allocator.pools.nextResumptionAt, allocator.core.getNextDeadline())
}

// Stop sends every caller without a response to the next leader, which finds out what was committed.
func (allocator *Allocator) Stop() {
	allocator.outbox.emitCommitted()
	allocator.outbox.redirectAll()
	allocator.calls.redirectParkedCalls()
	allocator.loader.redirectCalls()
}

// GetFreeUnits returns the units of pool that this shard could grant now.
func (allocator *Allocator) GetFreeUnits(pool string) int64 {
	return allocator.ledger.GetPool(pool).GetFree()
}

// RespondAfterCommit sends response once a commit has proved that this leader had no successor.
func (allocator *Allocator) RespondAfterCommit(caller Caller, response *protocol.Response) {
	allocator.outbox.addResponse(caller, response)
}
