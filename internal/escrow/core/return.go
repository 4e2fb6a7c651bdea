package core

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/floor"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// The reasons for these values are in journal/stream-core.md.
const (
	// While requests compete for a pool's last units, floors are lowered only every slotMillis of the wall clock. The floors of all
	// sites and pools then stand at the same time, which a refusal needs.
	slotMillis     = rebalance.SlotMillis
	reviewInterval = 20 * time.Millisecond
	// matchTime is how long a return waits for a match that it expects, and a release at a broker for its slot.
	matchTime = 300 * time.Millisecond
	// A match is expected while the recent requests have this many units for each deferred return.
	expiryMatchUnits, releaseMatchUnits = 3, 5
	// No return is deferred beyond maxDeferralTime, or maxPauseTime beside a starving request.
	maxDeferralTime = 900 * time.Millisecond
	maxPauseTime    = 1500 * time.Millisecond
	// maxReturnsPerAdvance keeps an iteration of the event loop short.
	maxReturnsPerAdvance = 256
)

// Return lowers the counts of some pools in one batch: a release, a cancel, an expiry, a removal or a raise.
type Return struct {
	// Owner is the host's.
	Owner any
	Items []ReturnItem
	// DueAt is when its call arrived, or its hold was due.
	DueAt time.Duration
	// HasCaller is set unless it is a scheduled expiry.
	HasCaller bool
	// IsMatchable is set if the units become free at this shard.
	IsMatchable bool

	round       floor.Round
	inlineItems [2]ReturnItem
}

// ReturnItem is a return's part of one pool.
type ReturnItem struct {
	Pool  *Pool
	Units int64
}

// poolReturns holds a pool's returns that would break a floor.
type poolReturns struct {
	// deferred has those that wait for a match or a slot, oldest first. Each is listed in one of its pools.
	deferred   []*Return
	deferredAt time.Duration
	// returningUnits is the units of those whose floors are lowered, but not yet stable.
	returningUnits int64
	// deferredCount includes those that are listed in another pool.
	deferredCount int32
	isListed      bool
}

func (returns *poolReturns) hasWaiting() bool {
	return returns.deferredCount > 0 || returns.returningUnits > 0
}

// returnQueues holds the waiting returns of all pools.
type returnQueues struct {
	deferringPools []*Pool
	nextReviewAt   time.Duration
	slotIndex      int64
	// lowered is in the order of the rounds.
	lowered fifo[*Return]
}

func (queues *returnQueues) getReviewTime() time.Duration {
	if len(queues.deferringPools) == 0 {
		return deadline.Never
	}
	return queues.nextReviewAt
}

func (queues *returnQueues) rangeWaiting(yield func(*Return) bool) {
	waiting := queues.lowered.listElements()
	for _, pool := range queues.deferringPools {
		waiting = append(slices.Clip(waiting), pool.returns.deferred...)
	}
	slices.Values(waiting)(yield)
}

// isCountFree reports whether no shard relies on the pool's count at this shard.
func (pool *Pool) isCountFree() bool {
	if failpoint.IsEnabled("return_ignores_floor") {
		return true
	}
	return pool.account.IsDeleted() || pool.proof.publishedCount == 0 && pool.core.endpoint.IsStable(pool.proof.loweredRound)
}

func (item ReturnItem) isBlocking() bool { return !item.Pool.isCountFree() }

func (item ReturnItem) hasFloor() bool { return item.Pool.proof.publishedCount > 0 }

// MayApply reports whether a return of items may be applied at once. RecordReturn must then follow.
func (core *Core) MayApply(items []ReturnItem) bool {
	return !slices.ContainsFunc(items, ReturnItem.isBlocking)
}

// RecordReturn must follow each decrease of a count that has not waited.
func (core *Core) RecordReturn(items []ReturnItem) {
	for _, item := range items {
		item.Pool.proof.count.Lower(item.Pool.account.GetOwnCount())
		item.Pool.proof.invalidate()
		item.Pool.addNewUnits()
		item.Pool.touchIfPlacementIsDue()
		if item.Pool.interest.units > 0 {
			item.Pool.touch()
		}
	}
}

// StartReturn makes a copy of a return wait, until Host.ApplyReturn.
func (core *Core) StartReturn(planned *Return) {
	waiting := new(*planned)
	waiting.Items = append(waiting.inlineItems[:0], planned.Items...)
	index := slices.IndexFunc(waiting.Items, ReturnItem.hasFloor)
	if index < 0 {
		index = max(0, slices.IndexFunc(waiting.Items, ReturnItem.isBlocking))
	}
	pool, queues := waiting.Items[index].Pool, &core.returns
	for _, item := range waiting.Items {
		item.Pool.returns.deferredCount++
	}
	pool.returns.deferred, pool.returns.deferredAt = append(pool.returns.deferred, waiting), core.now
	if pool.touch(); len(pool.returns.deferred) == 1 && pool.queue.waitingCount == 0 && pool.isDue(waiting, false) {
		pool.lowerFloorsForDeferred(1)
	} else if !pool.returns.isListed {
		if len(queues.deferringPools) == 0 {
			queues.slotIndex = core.wallMillis / slotMillis
			core.scheduleReview()
		}
		pool.returns.isListed, queues.deferringPools = true, append(queues.deferringPools, pool)
	}
}

func (core *Core) scheduleReview() {
	core.returns.nextReviewAt = core.now + min(reviewInterval, time.Duration(slotMillis-core.wallMillis%slotMillis)*time.Millisecond)
}

func (core *Core) reviewDeferredReturns() {
	queues := &core.returns
	if core.now < queues.getReviewTime() {
		return
	}
	isSlot := core.wallMillis/slotMillis != queues.slotIndex
	queues.slotIndex = core.wallMillis / slotMillis
	core.scheduleReview()
	queues.deferringPools = slices.DeleteFunc(queues.deferringPools, func(pool *Pool) bool {
		deferred, dueCount := pool.returns.deferred, 0
		for dueCount < len(deferred) && pool.isDue(deferred[dueCount], isSlot || dueCount > 0) {
			dueCount++
		}
		pool.lowerFloorsForDeferred(dueCount)
		pool.returns.isListed = len(pool.returns.deferred) > 0
		return !pool.returns.isListed
	})
}

// isDue reports whether a deferred return of the pool should lower its floors now.
func (pool *Pool) isDue(deferred *Return, isSlot bool) bool {
	age, urgency := pool.core.now-deferred.DueAt, protocol.UrgencyNone
	for _, item := range deferred.Items {
		if item.Pool.proof.publishedCount > 0 {
			urgency = max(urgency, item.Pool.interest.urgency)
		}
	}
	switch {
	case urgency == protocol.UrgencyStarving:
		return age >= maxPauseTime
	case age < matchTime && pool.expectsMatch(deferred):
		return false
	default:
		hasDeadline := deferred.HasCaller && len(deferred.Items) == 1 && pool.IsBroker()
		return isSlot || urgency == protocol.UrgencyNone || age >= maxDeferralTime || hasDeadline && age >= matchTime
	}
}

// expectsMatch reports whether the shard's own requests will probably take its deferred returns soon.
func (pool *Pool) expectsMatch(deferred *Return) bool {
	units := int64(expiryMatchUnits)
	if deferred.HasCaller {
		units = releaseMatchUnits
	}
	return deferred.IsMatchable && pool.proof.bound < minQueryUnits && pool.stock.activity.GetUnits(pool.core.now) >= units*int64(len(pool.returns.deferred))
}

// endNeedlessDeferrals follows matchReturns. A return that would lower no floor gains nothing by a slot.
func (pool *Pool) endNeedlessDeferrals() {
	count := 0
	for deferred := pool.returns.deferred; count < len(deferred) && !slices.ContainsFunc(deferred[count].Items, ReturnItem.hasFloor); {
		count++
	}
	pool.lowerFloorsForDeferred(count)
}

// lowerFloorsForDeferred takes the oldest deferred returns.
func (pool *Pool) lowerFloorsForDeferred(count int) {
	for _, deferred := range pool.returns.deferred[:count] {
		deferred.endDeferral()
		pool.core.lowerFloors(deferred)
	}
	pool.returns.deferred = slices.Delete(pool.returns.deferred, 0, count)
}

func (deferred *Return) endDeferral() {
	for _, item := range deferred.Items {
		item.Pool.returns.deferredCount--
	}
}

// lowerFloors leaves the units out of every floor from the pools' next advance on.
func (core *Core) lowerFloors(waiting *Return) {
	for _, item := range waiting.Items {
		item.Pool.returns.returningUnits += item.Units
		item.Pool.proof.invalidate()
		item.Pool.touch()
	}
	waiting.round = core.endpoint.GetRound()
	core.returns.lowered.push(waiting)
	core.Counters.InvalidatingReleases++
}

func (core *Core) hasStableReturn() bool {
	lowered := &core.returns.lowered
	return lowered.getLength() > 0 && (core.endpoint.IsStable((*lowered.getFirst()).round) || failpoint.IsEnabled("return_precedes_ack"))
}

func (core *Core) applyStableReturns() {
	for count := 0; count < maxReturnsPerAdvance && core.hasStableReturn(); count++ {
		stable := core.returns.lowered.pop()
		for _, item := range stable.Items {
			item.Pool.returns.returningUnits -= item.Units
			item.Pool.touch()
		}
		core.Host.ApplyReturn(stable)
		core.RecordReturn(stable.Items)
	}
}
