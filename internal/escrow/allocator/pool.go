package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// pool is the leader's volatile state for one pool name, which need not exist.
type pool struct {
	name   string
	rights broker.Pool
	// proof is nil unless the pool is near its limit.
	proof *proof.Pool

<<<<<<< HEAD
	// waiters is in order of priority. isGathering is set while one with priority keeps the others from the free units.
	waiters     []*call
	isGathering bool
	// priority is the position that the waiters with priority share. It is the first one's, but outlasts its timeout:
	// if all sites' positions kept moving, each would yield to the outdated position of another.
	priority         protocol.Priority
	decrements       []*decrement
	detachedHandoffs []*detachedHandoff
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	waiters    []*call
	decrements []*decrement
=======
	waiters    []*waiter
	decrements []*decrement
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	// neededSlack is the uncovered units of the decrements that are invalidating leases.
	neededSlack int64
	// bulkRelease is nil unless many carts are being returned.
	bulkRelease *bulkRelease
	// deferredExpiries are the ids of overdue holds whose expiries found no slot.
	deferredExpiries []string
	// creators and deleters wait at the origin until the other shards have been told.
	creators []creator
	deleters []*call

<<<<<<< HEAD
	// isKnownToExist and isUnknownAtBroker matter only while the shard has no account for the pool.
	isKnownToExist, isUnknownAtBroker bool
	queryTimer                        retry.Timer
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	// isKnownToExist matters only while the shard has no account for the pool.
	isKnownToExist bool
	queryTimer     retry.Timer
=======
	// These matter only while the shard has no account for the pool.
	isKnownToExist          bool
	originClosedUntilMillis int64
	isUnknownAtBroker       bool
	queryTimer              retry.Timer
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	// tombstone is nil until this leader has started to spread a deletion.
	tombstone *broadcast
<<<<<<< HEAD
	// burnPoll is the origin's latest one, or nil.
	burnPoll  *burnPoll
	overdraft overdraft
	// countPoll is nil until a release has found the origin unreachable.
	countPoll *countPoll
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	// burnPoll is the origin's latest one, or nil.
	burnPoll *burnPoll
=======
	// decreasePoll is the origin's latest one, or nil.
	decreasePoll *decreasePoll
	// saleAnnouncement is this leader's latest one, or nil.
	saleAnnouncement *saleAnnouncement
>>>>>>> 57ca07e (Keep the unreleased feature work in history)

	isActive         bool
	isTouched        bool
	isAwaitingCommit bool
	wakeAt           time.Duration
}

func (pool *pool) hasWaitingRequests() bool { return len(pool.waiters) > 0 || len(pool.decrements) > 0 }

func (pool *pool) dropCompletedCalls() {
	pool.decrements = slices.DeleteFunc(pool.decrements, func(decrement *decrement) bool { return decrement.stage == stageApplied || !decrement.call.isParked })
	pool.dropCompletedWaiters()
}

// dropCompletedWaiters must precede a pass over the waiters, because any of a cart's pools can complete it.
func (pool *pool) dropCompletedWaiters() {
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool { return !waiter.isParked })
}

func (pool *pool) takeParkedCalls() []*call {
	calls := slices.Clone(pool.deleters)
	for _, waiter := range pool.waiters {
		calls = append(calls, waiter.call)
	}
	for _, creator := range pool.creators {
		calls = append(calls, creator.call)
	}
	for _, decrement := range pool.decrements {
		calls = append(calls, decrement.call)
	}
	if announcement := pool.saleAnnouncement; announcement != nil {
		calls, announcement.calls = append(calls, announcement.calls...), nil
	}
	if pool.decreasePoll != nil && pool.decreasePoll.owner != nil {
		calls = append(calls, pool.decreasePoll.owner)
	}
	pool.waiters, pool.decrements, pool.creators, pool.deleters, pool.decreasePoll = nil, nil, nil, nil, nil
	return calls
}
<<<<<<< HEAD

func (allocator *Allocator) getPool(name string) *pool {
	found := allocator.pools[name]
	if found == nil {
		name = strings.Clone(name) // It may be part of a large request buffer.
		found = &pool{name: name, rights: broker.NewPool(allocator.tree, name, allocator.ledger.GetPool(name)), wakeAt: deadline.Never}
		allocator.pools[name] = found
		if account := found.rights.Account; account != nil && account.GetRow().IsLeased {
			allocator.getProof(found) // The leases of earlier terms apply before anything lowers the count.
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

func (allocator *Allocator) getProof(pool *pool) *proof.Pool {
	if pool.proof == nil {
		pool.proof = proof.NewPool(allocator.prover, pool.name, pool.rights.Account)
	}
	return pool.proof
}

func (allocator *Allocator) openAccount(pool *pool, createdLimit int64) {
	if pool.rights.Account != nil {
		return
	}
	pool.rights.Account = allocator.ledger.AddPool(pool.name, createdLimit)
	if pool.proof != nil {
		pool.proof.SetAccount(pool.rights.Account)
	}
}

func (allocator *Allocator) isOrigin(pool *pool) bool {
	return allocator.Cluster.GetOrigin(pool.name) == allocator.shard
}

func (allocator *Allocator) isInOwnSite(shard topology.ShardID) bool {
	return shard.GetSiteIndex() == allocator.shard.GetSiteIndex()
}

// advancePool runs a pool's state machines in the order that wastes least: local requests use units
// before peers get them, and releases use slack before a new lease removes it.
func (allocator *Allocator) advancePool(pool *pool) {
	now, wakeAt := allocator.now.Monotonic, allocator.resumeExpiries(pool)
	allocator.rerouteHandoffs(pool)
	for isProgressing := true; isProgressing && pool.hasWaitingRequests() && !pool.rights.Account.IsDeleted(); {
		isProgressing = allocator.grantWaiters(pool) || allocator.applyDecrements(pool)
	}
	if pool.rights.Account.IsDeleted() {
		allocator.failPoolRequests(pool)
		wakeAt = min(wakeAt, allocator.advanceDeletion(pool))
	}
	wakeAt = min(wakeAt, allocator.advanceDecrements(pool), allocator.repeatDetachedHandoffs(pool))
	allocator.reserveWaiters(pool)
	wasGathering := pool.isGathering
	unitNeed, proofNeed, waiterWakeAt := allocator.resolveWaiters(pool)
	// A waiter that has gained or lost priority changes who may take the free units.
	for (wasGathering || pool.isGathering) && allocator.grantWaiters(pool) {
		unitNeed, proofNeed, waiterWakeAt = allocator.resolveWaiters(pool)
	}
	wakeAt = min(wakeAt, waiterWakeAt, pool.rights.Advance(now, unitNeed, pool.proof.GetRebalancingHints(now)),
		allocator.advanceCreation(pool), allocator.advanceBurnPoll(pool), allocator.requestOverdraft(pool), allocator.advanceProof(pool, proofNeed))

	if wakeAt != pool.wakeAt {
		pool.wakeAt = wakeAt
		allocator.poolTimers.Set(pool, wakeAt)
	}
	if wakeAt == deadline.Never && pool.rights.Account == nil && pool.proof == nil && !pool.isAwaitingCommit {
		delete(allocator.pools, pool.name)
	}
}

// advanceProof returns the next deadline.
func (allocator *Allocator) advanceProof(pool *pool, need proof.Need) time.Duration {
	now := allocator.now.Monotonic
	if pool.rights.IsScarce() {
		allocator.getProof(pool).PrepareBound(now)
	}
	if pool.proof == nil {
		return deadline.Never
	}
	need.Slack = pool.neededSlack
	wakeAt := pool.proof.Advance(now, need)
	switch {
	case pool.proof.IsAwaitingCommit() && !pool.isAwaitingCommit:
		pool.isAwaitingCommit = true
		allocator.poolsAwaitingCommit = append(allocator.poolsAwaitingCommit, pool)
	case pool.proof.IsIdle() && !pool.hasWaitingRequests():
		pool.proof = nil
	}
	return wakeAt
}

func (allocator *Allocator) touchPoolsAwaitingCommit() {
	if allocator.Log.GetCommittedCount() == allocator.advancedBatch {
		return
	}
	allocator.advancedBatch = allocator.Log.GetCommittedCount()
	for _, pool := range allocator.poolsAwaitingCommit {
		pool.isAwaitingCommit = false
		allocator.markTouched(pool)
	}
	allocator.poolsAwaitingCommit = allocator.poolsAwaitingCommit[:0]
}

// failPoolRequests answers the requests that were waiting when the pool was deleted.
func (allocator *Allocator) failPoolRequests(pool *pool) {
	for _, waiter := range pool.waiters {
		if waiter.request.Operation == protocol.OperationDeletePool {
			allocator.startDeletion(pool, waiter) // Other shards can sell until the deletion has finished.
		} else {
			allocator.completeWithCode(waiter, protocol.CodePoolNotFound)
		}
	}
	for _, decrement := range pool.decrements {
		// A handoff may have been applied before the deletion, so it still needs its answer.
		if decrement.handoff == nil {
			allocator.completeWithCode(decrement.call, protocol.CodePoolNotFound)
		}
	}
	pool.dropFinishedCalls()
}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)

func (allocator *Allocator) getPool(name string) *pool {
	found := allocator.pools[name]
	if found == nil {
		name = strings.Clone(name) // It may be part of a large request buffer.
		found = &pool{name: name, rights: broker.NewPool(allocator.tree, name, allocator.ledger.GetPool(name)), wakeAt: deadline.Never}
		allocator.pools[name] = found
		if account := found.rights.Account; account != nil && account.GetRow().IsLeased {
			allocator.getProof(found) // The leases of earlier terms apply before anything lowers the count.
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

func (allocator *Allocator) getProof(pool *pool) *proof.Pool {
	if pool.proof == nil {
		pool.proof = proof.NewPool(allocator.prover, pool.name, pool.rights.Account)
	}
	return pool.proof
}

func (allocator *Allocator) openAccount(pool *pool, createdLimit int64) {
	if pool.rights.Account != nil {
		return
	}
	pool.rights.Account = allocator.ledger.AddPool(pool.name, createdLimit)
	if pool.proof != nil {
		pool.proof.SetAccount(pool.rights.Account)
	}
}

func (allocator *Allocator) isOrigin(pool *pool) bool {
	return allocator.Cluster.GetOrigin(pool.name) == allocator.shard
}

func (allocator *Allocator) isInOwnSite(shard topology.ShardID) bool {
	return shard.GetSiteIndex() == allocator.shard.GetSiteIndex()
}

// advancePool runs a pool's state machines in the order that wastes least: local requests use units
// before peers get them, and releases use slack before a new lease removes it.
func (allocator *Allocator) advancePool(pool *pool) {
	now, wakeAt := allocator.now.Monotonic, allocator.resumeExpiries(pool)
	for isProgressing := true; isProgressing && pool.hasWaitingRequests() && !pool.rights.Account.IsDeleted(); {
		isProgressing = allocator.grantWaiters(pool) || allocator.applyDecrements(pool)
	}
	if pool.rights.Account.IsDeleted() {
		allocator.failPoolRequests(pool)
		wakeAt = min(wakeAt, allocator.advanceDeletion(pool))
	}
	wakeAt = min(wakeAt, allocator.advanceDecrements(pool))
	allocator.reserveWaiters(pool)
	unitNeed, proofNeed, waiterWakeAt := allocator.resolveWaiters(pool)
	wakeAt = min(wakeAt, waiterWakeAt, pool.rights.Advance(now, unitNeed, pool.proof.GetRebalancingHints(now)),
		allocator.advanceCreation(pool), allocator.advanceBurnPoll(pool), allocator.advanceProof(pool, proofNeed))

	if wakeAt != pool.wakeAt {
		pool.wakeAt = wakeAt
		allocator.poolTimers.Set(pool, wakeAt)
	}
	if wakeAt == deadline.Never && pool.rights.Account == nil && pool.proof == nil && !pool.isAwaitingCommit {
		delete(allocator.pools, pool.name)
	}
}

// advanceProof returns the next deadline.
func (allocator *Allocator) advanceProof(pool *pool, need proof.Need) time.Duration {
	now := allocator.now.Monotonic
	if pool.rights.IsScarce() {
		allocator.getProof(pool).PrepareBound(now)
	}
	if pool.proof == nil {
		return deadline.Never
	}
	need.Slack = pool.neededSlack
	wakeAt := pool.proof.Advance(now, need)
	switch {
	case pool.proof.IsAwaitingCommit() && !pool.isAwaitingCommit:
		pool.isAwaitingCommit = true
		allocator.poolsAwaitingCommit = append(allocator.poolsAwaitingCommit, pool)
	case pool.proof.IsIdle() && !pool.hasWaitingRequests():
		pool.proof = nil
	}
	return wakeAt
}

func (allocator *Allocator) touchPoolsAwaitingCommit() {
	if allocator.Log.GetCommittedCount() == allocator.advancedBatch {
		return
	}
	allocator.advancedBatch = allocator.Log.GetCommittedCount()
	for _, pool := range allocator.poolsAwaitingCommit {
		pool.isAwaitingCommit = false
		allocator.markTouched(pool)
	}
	allocator.poolsAwaitingCommit = allocator.poolsAwaitingCommit[:0]
}

// failPoolRequests answers the requests that were waiting when the pool was deleted.
func (allocator *Allocator) failPoolRequests(pool *pool) {
	for _, waiter := range pool.waiters {
		allocator.completeWithCode(waiter, protocol.CodePoolNotFound)
	}
	for _, decrement := range pool.decrements {
		// A handoff may have been applied before the deletion, so it still needs its answer.
		if decrement.stage != stageHandedOff {
			allocator.completeWithCode(decrement.call, protocol.CodePoolNotFound)
		}
	}
	pool.dropFinishedCalls()
}
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
