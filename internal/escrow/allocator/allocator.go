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
	// WallMillis is Unix time. It expires holds, and reveals a suspend that Monotonic did not count.
	WallMillis int64
}

// Log is the replicated log of a shard during one term.
type Log interface {
	ledger.Store
	GetShard() topology.ShardID
	GetTerm() uint64
	GetOpenBatchSize() int
	CanPropose() bool
	Propose()
	GetProposedCount() uint64
	GetCommittedCount() uint64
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
	// Records is nil if Log keeps its records in memory.
	Records  RecordCache
	Network  Network
	Random   *rand.Rand
	Logger   *slog.Logger
	Counters *protocol.Counters
	// ServingMapVersion is a hint, as in protocol.Packet.
	ServingMapVersion uint32
}

// Allocator leads one shard for one term. It passes events to its parts, each of which uses only the parts above it.
type Allocator struct {
<<<<<<< HEAD
	Config
	shard  topology.ShardID
	now    Time
	ledger *ledger.Ledger
	outbox *outbox
	tree   *broker.Tree
	leases *lease.Leader
	prover *proof.Prover
	// err is the first storage error. Nothing is answered after it.
	err error

	// pools holds those that were used in this term.
	pools        map[string]*pool
	touchedPools []*pool
	// poolsAwaitingCommit are advanced once the log has committed more than advancedBatch.
	poolsAwaitingCommit []*pool
	advancedBatch       uint64
	poolTimers          deadline.Queue[*pool]
	// nextResumptionAt is deadline.Never once every unfinished pool of earlier terms has been resumed.
	nextResumptionAt time.Duration

	// parkedByID holds the call that currently has each id to itself.
	parkedByID   map[string]*call
	slots        parkingSlots
	resumedCalls []*call
	// unreportedCalls took a slot less than parkingReportDelay ago, oldest first.
	unreportedCalls []*call

	// nextExpiriesAt is the earliest time for the next group of expiries.
	nextExpiriesAt time.Duration
	nextSweepAt    time.Duration
	// postponedExpiries holds the ids that are due only because of wallJumps.
	postponedExpiries deadline.Queue[string]
	wallJumps         []wallJump

	registration  registration
	lastHandoffID uint64
	// haltBatch holds the halt that this term has found. It is 0 for a halt of an earlier term.
	haltBatch       uint64
	isHaltCommitted bool

	termStartedAt time.Duration
	// fenceAdvancedAt holds the time of the last refusal of each deletion that a node has reported since fenceTimesClearedAt.
	fenceAdvancedAt     map[deletionKey]time.Duration
	fenceTimesClearedAt time.Duration
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	Config
	shard  topology.ShardID
	now    Time
	ledger *ledger.Ledger
	outbox *outbox
	tree   *broker.Tree
	leases *lease.Leader
	prover *proof.Prover
	// err is the first storage error. Nothing is answered after it.
	err error

	// pools holds those that were used in this term.
	pools        map[string]*pool
	touchedPools []*pool
	// poolsAwaitingCommit are advanced once the log has committed more than advancedBatch.
	poolsAwaitingCommit []*pool
	advancedBatch       uint64
	poolTimers          deadline.Queue[*pool]
	// nextResumptionAt is deadline.Never once every unfinished pool of earlier terms has been resumed.
	nextResumptionAt time.Duration

	// parkedByID holds the call that currently has each id to itself.
	parkedByID   map[string]*call
	slots        parkingSlots
	resumedCalls []*call
	// unreportedCalls took a slot less than parkingReportDelay ago, oldest first.
	unreportedCalls []*call

	// nextExpiriesAt is the earliest time for the next group of expiries.
	nextExpiriesAt time.Duration

	registration registration
	handoffCount uint64
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

// New starts a term. Its cost does not depend on the number of pools or holds.
func New(now Time, config Config) (*Allocator, error) {
	shard := config.Log.GetShard()
	loaded, err := ledger.Load(config.Log)
	if err != nil {
		return nil, fmt.Errorf("load shard=%s: %w", config.Cluster.FormatShard(shard), err)
	}
<<<<<<< HEAD
	allocator := &Allocator{
		Config: config, shard: shard, now: now, ledger: loaded,
		pools: map[string]*pool{}, parkedByID: map[string]*call{}, slots: newParkingSlots(),
		termStartedAt: now.Monotonic, fenceTimesClearedAt: now.Monotonic, fenceAdvancedAt: map[deletionKey]time.Duration{},
	}
	allocator.outbox = newOutbox(config, loaded)
	allocator.tree = &broker.Tree{Cluster: config.Cluster, Shard: shard, Peers: allocator.outbox, Counters: config.Counters}
	allocator.leases = lease.NewLeader(now.Monotonic, config.Cluster, allocator.outbox, shard, config.Log.GetTerm())
	allocator.prover = proof.NewProver(allocator.tree, allocator.leases)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator := &Allocator{
		Config: config, shard: shard, now: now, ledger: loaded,
		pools: map[string]*pool{}, parkedByID: map[string]*call{}, slots: newParkingSlots(),
	}
	allocator.outbox = newOutbox(config, loaded)
	allocator.tree = &broker.Tree{Cluster: config.Cluster, Shard: shard, Peers: allocator.outbox, Counters: config.Counters}
	allocator.leases = lease.NewLeader(now.Monotonic, config.Cluster, allocator.outbox, shard, config.Log.GetTerm())
	allocator.prover = proof.NewProver(allocator.tree, allocator.leases)
=======
	leader := newLeader(now, config, loaded)
	allocator := &Allocator{leader: leader, registration: &registration{leader: leader}, reporter: &reporter{leader: leader}, lifecycle: &poolLifecycle{leader: leader}}
	allocator.decider = &decider{leader: leader, lifecycle: allocator.lifecycle}
	allocator.sales = &saleController{leader: leader, decider: allocator.decider}
	allocator.releaser = &releaser{leader: leader, decider: allocator.decider}
	allocator.raiser = &limitRaiser{leader: leader, decider: allocator.decider, releaser: allocator.releaser}
	allocator.editor = &grantEditor{leader: leader, releaser: allocator.releaser}
	allocator.expiries = &expiryScheduler{leader: leader, editor: allocator.editor}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	allocator.startRegistration()
	allocator.releaser.resumeReleases()
	return allocator, allocator.err
}

<<<<<<< HEAD
// Receive handles the messages of another shard's leader, or of this one. It drops them if the log is too
// far behind, and the sender repeats them.
func (allocator *Allocator) Receive(now Time, envelope *protocol.Envelope) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxPeerBacklog) || !allocator.checkIncarnation(envelope) {
		return
	}
	from, term, monotonic := envelope.From, envelope.Term, now.Monotonic
	for index := range envelope.Transfers {
		if allocator.handleTransfer(from, &envelope.Transfers[index]); !allocator.IsServing() {
			return
		}
	}
	for index := range envelope.PoolNotices {
		allocator.handlePoolNotice(from, &envelope.PoolNotices[index])
	}
	for index := range envelope.LeaseRequests {
		request := &envelope.LeaseRequests[index]
		pool := allocator.touchPool(request.Pool)
		allocator.getProof(pool).HandleRequest(monotonic, from, term, request)
		allocator.reportUnknownPool(pool, from)
	}
	for index := range envelope.Demands {
		demand := &envelope.Demands[index]
		allocator.touchPool(demand.Pool).rights.HandleDemand(monotonic, from, demand)
	}
	for index := range envelope.LeaseGrants {
		grant := &envelope.LeaseGrants[index]
		pool := allocator.touchPool(grant.Pool)
		allocator.getProof(pool).HandleGrant(monotonic, from, term, grant)
		pool.expectRelease(grant.RedirectedUnits)
	}
	for index := range envelope.LeaseAcks {
		ack := &envelope.LeaseAcks[index]
		allocator.getProof(allocator.touchPool(ack.Pool)).HandleAck(monotonic, from, term, ack)
	}
	for index := range envelope.Handoffs {
		allocator.handleHandoff(from, &envelope.Handoffs[index])
	}
	allocator.dispatchResumedCalls() // Before a later call on one of their ids, or its expiry, can overtake them.
}

func (allocator *Allocator) handleTransfer(from topology.ShardID, transfer *protocol.Transfer) {
	pool := allocator.touchPool(transfer.Pool)
	allocator.openAccount(pool, transfer.CreatedLimit)
	credited, err := pool.rights.HandleTransfer(allocator.now.Monotonic, from, transfer)
	if err != nil {
		allocator.halt(fmt.Sprintf("transfer from shard=%s: %v", allocator.Cluster.FormatShard(from), err))
	} else if credited > 0 {
		pool.rights.Account.CreditedAt = allocator.now.Monotonic
		allocator.grantWaiters(pool) // Before newer requests can take the units.
	}
}

||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// Receive handles the messages of another shard's leader, or of this one. It drops them if the log is too
// far behind, and the sender repeats them.
func (allocator *Allocator) Receive(now Time, envelope *protocol.Envelope) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxPeerBacklog) || !allocator.checkIncarnation(envelope) {
		return
	}
	from, term, monotonic := envelope.From, envelope.Term, now.Monotonic
	for index := range envelope.Transfers {
		if allocator.handleTransfer(from, &envelope.Transfers[index]); allocator.IsHalted() {
			return
		}
	}
	for index := range envelope.PoolNotices {
		allocator.handlePoolNotice(from, &envelope.PoolNotices[index])
	}
	for index := range envelope.LeaseRequests {
		request := &envelope.LeaseRequests[index]
		allocator.getProof(allocator.touchPool(request.Pool)).HandleRequest(monotonic, from, term, request)
	}
	for index := range envelope.Demands {
		demand := &envelope.Demands[index]
		allocator.touchPool(demand.Pool).rights.HandleDemand(monotonic, from, demand)
	}
	for index := range envelope.LeaseGrants {
		grant := &envelope.LeaseGrants[index]
		pool := allocator.touchPool(grant.Pool)
		allocator.getProof(pool).HandleGrant(monotonic, from, term, grant)
		pool.expectRelease(grant.RedirectedUnits)
	}
	for index := range envelope.LeaseAcks {
		ack := &envelope.LeaseAcks[index]
		allocator.getProof(allocator.touchPool(ack.Pool)).HandleAck(monotonic, from, term, ack)
	}
	for index := range envelope.Handoffs {
		allocator.handleHandoff(from, &envelope.Handoffs[index])
	}
}

func (allocator *Allocator) handleTransfer(from topology.ShardID, transfer *protocol.Transfer) {
	pool := allocator.touchPool(transfer.Pool)
	allocator.openAccount(pool, transfer.CreatedLimit)
	credited, err := pool.rights.HandleTransfer(allocator.now.Monotonic, from, transfer)
	if err != nil {
		allocator.halt(fmt.Sprintf("transfer from shard=%s: %v", allocator.Cluster.FormatShard(from), err))
	} else if credited > 0 {
		allocator.grantWaiters(pool) // Before newer requests can take the units.
	}
}

=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
// Advance does the work that events and timers have made due, proposes the open batch if the log
// accepts one, and emits the output whose batch has committed. An error is fatal.
func (allocator *Allocator) Advance(now Time) error {
	allocator.setTime(now)
	allocator.advanceRegistration()
	if allocator.IsServing() {
<<<<<<< HEAD
		allocator.expireHolds()
		allocator.sweepHolds()
		allocator.touchPoolsAwaitingCommit()
		allocator.resumePools()
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		allocator.expireHolds()
		allocator.touchPoolsAwaitingCommit()
		allocator.resumePools()
=======
		allocator.loader.resumeCalls(allocator.dispatch)
		allocator.expiries.expireHolds()
		allocator.expiries.sweepHolds()
		allocator.pools.touchPoolsAwaitingCommit()
		allocator.pools.resumePools()
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		allocator.advancePools()
		allocator.calls.reportParkedCalls()
	}
	if allocator.err != nil {
		return allocator.err
	}
	allocator.outbox.flush(now.Monotonic)
	allocator.reportCommittedHalt()
	return nil
}

func (allocator *Allocator) advancePools() {
	for count := 0; count < maxPoolsPerAdvance && allocator.outbox.hasRoom(maxPeerBacklog); count++ {
		pool, isDue := allocator.pools.poolTimers.PopDue(allocator.now.Monotonic)
		if !isDue {
			break
		}
		pool.wakeAt = deadline.Never
		allocator.pools.markTouched(pool)
	}
<<<<<<< HEAD
	for len(allocator.touchedPools) > 0 || len(allocator.resumedCalls) > 0 {
		allocator.dispatchResumedCalls()
		for _, pool := range allocator.touchedPools {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	for len(allocator.touchedPools) > 0 || len(allocator.resumedCalls) > 0 {
		resumed := allocator.resumedCalls
		allocator.resumedCalls = nil
		for _, call := range resumed {
			allocator.dispatch(call)
		}
		for _, pool := range allocator.touchedPools {
=======
	for len(allocator.pools.touchedPools) > 0 || len(allocator.calls.resumedCalls) > 0 {
		resumed := allocator.calls.resumedCalls
		allocator.calls.resumedCalls = nil
		for _, call := range resumed {
			allocator.dispatch(call)
		}
		for index := 0; index < len(allocator.pools.touchedPools); index++ { //nolint:intrange // A cart touches its other pools, which extends the slice.
			pool := allocator.pools.touchedPools[index]
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
			allocator.advancePool(pool)
			pool.isTouched = false
		}
		allocator.pools.touchedPools = allocator.pools.touchedPools[:0]
	}
}

func (allocator *Allocator) dispatchResumedCalls() {
	resumed := allocator.resumedCalls
	allocator.resumedCalls = nil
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
<<<<<<< HEAD
	return min(allocator.poolTimers.GetEarliest(), allocator.getExpiryDeadline(), allocator.getSweepDeadline(), allocator.nextResumptionAt)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	return min(allocator.poolTimers.GetEarliest(), allocator.getExpiryDeadline(), allocator.nextResumptionAt)
=======
	return min(allocator.pools.poolTimers.GetEarliest(), allocator.expiries.getExpiryDeadline(), allocator.expiries.getSweepDeadline(), allocator.pools.nextResumptionAt)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

// Stop sends every caller without a response to the next leader, which finds out what was committed.
func (allocator *Allocator) Stop() {
	allocator.outbox.emitCommitted()
	allocator.outbox.redirectAll()
	allocator.calls.redirectParkedCalls()
	allocator.loader.redirectCalls()
}

// advancePool runs a pool's state machines in the order that wastes least: local requests use units
// before peers get them, and releases use slack before a new lease removes it.
func (allocator *Allocator) advancePool(pool *pool) {
	wakeAt := allocator.expiries.resumeExpiries(pool)
	for isProgressing := true; isProgressing && pool.hasWaitingRequests() && !pool.rights.Account.IsDeleted(); {
		isProgressing = allocator.decider.grantWaiters(pool) || allocator.releaser.applyDecrements(pool)
	}
	if pool.rights.Account.IsDeleted() {
		wakeAt = min(wakeAt, allocator.advanceDeletedPool(pool))
	} else {
		wakeAt = min(wakeAt, allocator.advanceLivePool(pool))
	}
	if wakeAt != pool.wakeAt {
		pool.wakeAt = wakeAt
		allocator.pools.poolTimers.Set(pool, wakeAt)
	}
	if wakeAt == deadline.Never && (pool.rights.Account == nil || pool.rights.Account.IsDeleted()) && pool.proof == nil && !pool.isAwaitingCommit {
		delete(allocator.pools.byName, pool.name)
	}
}

// advanceLivePool returns the next deadline.
func (allocator *Allocator) advanceLivePool(pool *pool) time.Duration {
	allocator.reporter.recordActivity(pool)
	now, wakeAt := allocator.now.Monotonic, allocator.releaser.advanceDecrements(pool)
	allocator.releaser.reserveWaiters(pool)
	unitNeed, proofNeed, waiterWakeAt := allocator.decider.resolveWaiters(pool)
	return min(wakeAt, waiterWakeAt, pool.rights.Advance(now, unitNeed, pool.proof.GetRebalancingHints(now)),
		allocator.lifecycle.advanceCreation(pool), allocator.sales.advanceSale(pool), allocator.raiser.advanceDecreasePoll(pool), allocator.pools.advanceProof(pool, proofNeed))
}

// GetFreeUnits returns the units of pool that this shard could grant now.
func (allocator *Allocator) GetFreeUnits(pool string) int64 {
	return allocator.ledger.GetPool(pool).GetFree()
}
