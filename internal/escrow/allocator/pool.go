package allocator

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

// pool is the leader's volatile state for one pool name, which need not exist.
type pool struct {
	name   string
	rights broker.Pool
	// leases and market are nil unless the pool is near its limit.
	leases    *lease.Pool
	market    *broker.Market
	nextBidAt time.Duration

	waiters   []*call
	lowerings []*lowering
	// deferredExpiries are the ids of overdue holds whose expiries found no slot.
	deferredExpiries []string
	// creators and deleters wait at the origin until the other shards have been told.
	creators []creator
	deleters []*call

	// isKnownToExist matters only while the shard has no account for the pool.
	isKnownToExist bool
	queryAt        time.Duration
	// tombstone is nil until this leader has started to spread a deletion.
	tombstone *broadcast
	// burnPoll is the origin's latest one, or nil.
	burnPoll *burnPoll

	isTouched bool
	wakeAt    time.Duration
}

func (pool *pool) hasWaitingRequests() bool { return len(pool.waiters) > 0 || len(pool.lowerings) > 0 }

func (pool *pool) dropFinishedCalls() {
	pool.lowerings = slices.DeleteFunc(pool.lowerings, func(lowering *lowering) bool { return !lowering.call.isParked })
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool { return !waiter.isParked })
}

func (pool *pool) takeParkedCalls() []*call {
	calls := slices.Concat(pool.waiters, pool.deleters)
	for _, creator := range pool.creators {
		calls = append(calls, creator.call)
	}
	for _, lowering := range pool.lowerings {
		calls = append(calls, lowering.call)
	}
	if pool.burnPoll != nil && pool.burnPoll.owner != nil {
		calls = append(calls, pool.burnPoll.owner)
	}
	pool.waiters, pool.lowerings, pool.creators, pool.deleters, pool.burnPoll = nil, nil, nil, nil, nil
	return calls
}

func (allocator *Allocator) getPool(name string) *pool {
	found := allocator.pools[name]
	if found == nil {
		name = strings.Clone(name) // It may be part of a large request buffer.
		found = &pool{name: name, rights: broker.NewPool(allocator.tree, name, allocator.ledger.GetPool(name)), wakeAt: deadline.Never}
		allocator.pools[name] = found
		if account := found.rights.Account; account != nil && account.GetRow().IsLeased {
			allocator.getLeases(found) // The floors of earlier terms apply before anything lowers the count.
		}
	}
	return found
}

// touchPool returns a pool's state, and makes the next Advance look at it.
func (allocator *Allocator) touchPool(name string) *pool {
	pool := allocator.getPool(name)
	allocator.markTouched(pool)
	return pool
}

func (allocator *Allocator) markTouched(pool *pool) {
	if !pool.isTouched {
		pool.isTouched = true
		allocator.touchedPools = append(allocator.touchedPools, pool)
	}
}

func (allocator *Allocator) getLeases(pool *pool) *lease.Pool {
	if pool.leases == nil {
		pool.leases = lease.NewPool(allocator.leases, pool.name, pool.rights.Account)
		pool.market = broker.NewMarket(allocator.tree, pool.name)
	}
	return pool.leases
}

func (allocator *Allocator) openAccount(pool *pool, createdLimit int64) {
	if pool.rights.Account != nil {
		return
	}
	pool.rights.Account = allocator.ledger.AddPool(pool.name, createdLimit)
	if pool.leases != nil {
		pool.leases.SetAccount(pool.rights.Account)
	}
}

func (allocator *Allocator) isOrigin(pool *pool) bool {
	return allocator.Cluster.GetOrigin(pool.name) == allocator.shard
}

// advancePool runs a pool's state machines in the order that wastes least: local requests use units
// before peers get them, and releases use slack before a new promise removes it.
func (allocator *Allocator) advancePool(pool *pool) {
	now, wakeAt := allocator.now.Monotonic, deadline.Never
	var need broker.Need
	nextExpiryAt := allocator.resumeExpiries(pool)
	for isProgressing := true; isProgressing && pool.hasWaitingRequests() && !pool.rights.Account.IsDeleted(); {
		// No step is skipped: with a slack of one unit, the first two would finish only one call per round.
		hasApplied, hasGranted, hasMatched := allocator.applyLowerings(pool), allocator.grantWaiters(pool), allocator.matchLowerings(pool)
		isProgressing = hasApplied || hasGranted || hasMatched
	}
	if pool.rights.Account.IsDeleted() {
		allocator.failPoolRequests(pool)
		wakeAt = min(allocator.advanceDeletion(pool), allocator.advanceLowerings(pool))
	} else if pool.leases != nil {
		need, wakeAt = allocator.resolveWaiters(pool)
		wakeAt = min(wakeAt, allocator.advanceLowerings(pool))
	}
	wakeAt = min(wakeAt, nextExpiryAt, pool.rights.Advance(now, need, pool.leases), allocator.advanceCreation(pool), allocator.advanceBurnPoll(pool))
	if pool.rights.IsScarce() {
		allocator.getLeases(pool).PrepareBound(now)
	}
	if pool.leases != nil {
		pool.leases.SetMarketHints(pool.market.GetShortageRate(now), pool.market.WantsBids(now))
		allocator.Log.PostponeLeadershipReturn(pool.leases.GetEarliestReturnTime())
		leaseWakeAt := pool.leases.Advance(now)
		if leaseWakeAt == deadline.Never && !pool.hasWaitingRequests() {
			pool.leases, pool.market = nil, nil
		}
		wakeAt = min(wakeAt, leaseWakeAt)
	}

	if wakeAt != pool.wakeAt {
		pool.wakeAt = wakeAt
		allocator.poolTimers.Set(pool, wakeAt)
	}
	if wakeAt == deadline.Never && pool.rights.Account == nil {
		delete(allocator.pools, pool.name)
	}
}

// failPoolRequests answers the requests that were waiting when the pool was deleted.
func (allocator *Allocator) failPoolRequests(pool *pool) {
	for _, waiter := range pool.waiters {
		allocator.finishWithCode(waiter, protocol.CodePoolNotFound)
	}
	for _, lowering := range pool.lowerings {
		// A handoff may have been applied before the deletion, so it still needs its answer.
		if lowering.stage != stageHandedOff {
			allocator.finishWithCode(lowering.call, protocol.CodePoolNotFound)
		}
	}
	pool.dropFinishedCalls()
}
