package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/proof"
)

// leaseCore is the escrowCore of spec/sold-out.md, in which each pool has its own leases, retries and timers.
type leaseCore struct{ *Allocator }

func newLeaseCore(allocator *Allocator) leaseCore {
	allocator.tree = &broker.Tree{Cluster: allocator.servingCluster, Shard: allocator.shard, Peers: allocator.outbox, Counters: allocator.Counters}
	allocator.leases = lease.NewLeader(allocator.now.Monotonic, allocator.Cluster, allocator.outbox, allocator.shard, allocator.Log.GetTerm())
	allocator.prover = proof.NewProver(allocator.tree, allocator.leases)
	return leaseCore{allocator}
}

func (core leaseCore) setTime() {
	core.leases.ObserveClocks(core.now.Monotonic, core.now.WallMillis)
	core.tree.BeginStep()
}

func (core leaseCore) setCluster() { core.tree.Cluster = core.servingCluster }

func (core leaseCore) resumeReturns() { core.releaser.resumeReleases() }

func (core leaseCore) advance() {
	core.pools.touchPoolsAwaitingCommit()
	core.pools.resumePools()
	core.advancePools(core.advancePool)
}

func (leaseCore) getNextDeadline() time.Duration { return deadline.Never }

func (leaseCore) takeWaitingCalls() []*call { return nil }

func (core leaseCore) precedesSuspend(reading time.Duration) bool {
	return core.leases.PrecedesSuspend(reading)
}

func (core leaseCore) acquireUnits(current *call) {
	decider, request := core.decider, &current.request
	switch {
	case current.amendment != nil:
		decider.acquireCart(current, current.amendment.ListAdditions())
		return
	case request.IsChoice():
		decider.acquireChoice(current)
		return
	case request.Cart != nil:
		decider.acquireCart(current, core.ledger.ListNeededUnits(request.Cart.Items))
		return
	}
	switch pool := core.pools.touchPool(request.Pool); {
	case request.Operation == protocol.OperationGrant && pool.account.HasParent():
		decider.acquireCart(current, core.ledger.ListNeededUnits(request.ListItems()))
	case decider.isAbsent(pool):
		core.calls.completeWithCode(current, protocol.CodePoolNotFound)
	case request.TTLMillis > 0 && !decider.hasRoomForHold(pool):
		core.calls.completeWithCode(current, protocol.CodeOverloaded)
	default:
		if request.Operation == protocol.OperationGrant {
			core.recordAttempt(pool)
			if decider.isClosed(pool, request.Channel) {
				decider.rejectAsClosed(pool, current)
				return
			}
			pool.rights.RecordDemand(core.now.Monotonic, request.Quantity)
		}
		decider.acquireUnits(pool, current)
	}
}

func (core leaseCore) admitRemoval(current *call, pool *pool, units int64) bool {
	return core.releaser.admitItemReturn(current, pool, units)
}

func (core leaseCore) returnUnits(current *call, record *ledger.Record, units int64) {
	switch {
	case current.request.Operation == protocol.OperationAmend:
		core.releaser.startItemReturns(new(*current), record, units)
	case record.IsCart():
		core.releaser.releaseItems(current, record, units)
	default:
		core.releaser.startDecrement(core.pools.touchPool(record.Pool), &decrement{units: units, record: *record}, current)
	}
}

func (core leaseCore) raiseLimit(pool *pool, current *call) {
	core.releaser.startDecrement(pool, &decrement{units: current.request.Quantity}, current)
}

func (leaseCore) listWaitingRaises(pool *pool) (raises []waitingRaise) {
	for _, waiting := range pool.decrements {
		if waiting.isIncrease() {
			raises = append(raises, waitingRaise{waiting.call, waiting.units})
		}
	}
	return raises
}

func (core leaseCore) applySettlement(pool *pool, settlements []protocol.Settlement) {
	id := settlementIDPrefix + pool.name
	switch units := pool.account.GetRow().RetiredCount - settlements[0].RetiredCount; {
	case pool.account.IsSettled(&settlements[0]) || core.calls.parkedByID[id] != nil:
	case units <= 0:
		pool.rights.ApplySettlement(core.now.Monotonic, &settlements[0])
	default:
		query := &protocol.Query{Recovery: &protocol.RecoveryRequest{Settlements: settlements}}
		core.releaser.startDecrement(pool, &decrement{units: units}, &call{
			isInternal: true, arrivedAt: core.now.Monotonic, request: protocol.Request{Operation: protocol.OperationRecoverShard, ID: id, Query: query},
		})
	}
}

func (leaseCore) isWaiting(pool *pool, caller Caller) bool {
	return slices.ContainsFunc(pool.waiters, func(waiter *waiter) bool { return waiter.caller == caller })
}

func (core leaseCore) initPool(pool *pool) {
	pool.leasePool = &leasePool{}
	pool.rights.Init(core.tree, pool.name, pool.account)
	if pool.account != nil && pool.account.GetRow().IsLeased {
		core.pools.getProof(pool) // The leases of earlier terms apply before anything lowers the count.
	}
}

func (leaseCore) setAccount(pool *pool) {
	if pool.rights.Account = pool.account; pool.proof != nil {
		pool.proof.SetAccount(pool.account)
	}
}

func (leaseCore) announceTotals(pool *pool) { pool.rights.AnnounceTotals() }

func (leaseCore) activateShard() {}

func (leaseCore) distributeUnits(pool *pool, units int64, weights []int64) {
	pool.rights.Distribute(units, weights)
}

func (leaseCore) isDistributed(pool *pool) bool { return pool.rights.IsDistributed() }

func (leaseCore) isScarce(pool *pool) bool { return pool.rights.IsScarce() }

func (core leaseCore) followChildren(pool *pool) {
	pool.rights.Placement.FollowChildren(core.now.Monotonic)
}

func (core leaseCore) reviewSale(pool *pool) { core.decider.rejectWaitersIfClosed(pool) }

func (core leaseCore) restartSales(pool *pool) { core.calls.restartSales(pool) }

func (core leaseCore) handleFirstSale(pool *pool, sale *protocol.Sale) {
	if core.touchWaitingCarts(pool); core.mayBeClosed(sale) {
		pool.rights.ResetDemands()
	}
}

func (core leaseCore) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	core.lifecycle.failAbsentWaiters(pool, queriedAt)
}

func (leaseCore) handleDeletion(*pool) {}

// advancePool runs a pool's state machines in the order that wastes least: local requests use units
// before peers get them, and releases use slack before a new lease removes it.
func (core leaseCore) advancePool(pool *pool) {
	wakeAt := core.expiries.resumeExpiries(pool)
	core.releaser.rerouteHandoffs(pool)
	for isProgressing := true; isProgressing && pool.hasWaitingRequests() && !pool.account.IsDeleted(); {
		isProgressing = core.decider.grantWaiters(pool) || core.releaser.applyDecrements(pool)
	}
	if pool.account.IsDeleted() {
		core.endDeletedPool(pool)
		wakeAt = min(wakeAt, core.advanceDeletedPool(pool))
	} else {
		wakeAt = min(wakeAt, core.advanceLivePool(pool))
	}
	core.pools.setWakeTime(pool, min(wakeAt, core.decider.dequeueCarts(pool)))
	if pool.isRemovable() && pool.proof == nil && !pool.isAwaitingCommit {
		delete(core.pools.byName, pool.name)
	}
}

// advanceLivePool returns the next deadline.
func (core leaseCore) advanceLivePool(pool *pool) time.Duration {
	core.reporter.recordActivity(pool)
	now, wakeAt := core.now.Monotonic, min(core.releaser.advanceDecrements(pool), core.releaser.repeatDetachedHandoffs(pool))
	core.releaser.reserveWaiters(pool)
	unitNeed, proofNeed, waiterWakeAt := core.decider.resolveWaiters(pool)
	wakeAt = min(wakeAt, waiterWakeAt, pool.rights.Advance(now, unitNeed, pool.proof.GetRebalancingHints(now)))
	core.pools.placeAncestors(pool)
	return min(wakeAt, core.advancePoolCalls(pool), core.releaser.requestOverdraft(pool), core.pools.advanceProof(pool, proofNeed))
}

// endDeletedPool ends everything that waits for the units of a deleted pool.
func (core leaseCore) endDeletedPool(pool *pool) {
	core.lifecycle.joinWaitingDeletions(pool)
	core.decider.failWaiters(pool, protocol.CodePoolNotFound)
	core.releaser.failDecrements(pool)
	core.releaser.discardDetachedHandoffs(pool)
	pool.proof = nil // Its leases stay true, because no unit of this shard can be granted any more.
	pool.rights.Placement.EndPlacement()
	core.pools.placeAncestors(pool)
}
