package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/release"
)

const (
	// maxGroupSize bounds the search. That many decrements without a match outnumber the requests anyway.
	maxGroupSize = 64
)

// matching is one pass over a pool's decrements and waiting grant requests.
type matching struct {
	*release.Matcher
	requests []*waiter
}

func newMatching(matchedPool *pool, isEligible func(*waiter) bool) matching {
	if len(matchedPool.waiters) == 0 {
		return matching{}
	}
	requests, quantities := make([]*waiter, 0, len(matchedPool.waiters)), make([]int64, 0, len(matchedPool.waiters))
	claimedUnits := map[*pool]int64{}
	for _, waiter := range matchedPool.waiters {
		// Only a sale raises the shard's count by the units that it takes, and a cart only if it has its other items.
		if waiter.request.Operation.IsSale() && !waiter.isObserver() && isEligible(waiter) && (waiter.cart == nil || waiter.cart.claimOtherItems(matchedPool, claimedUnits)) {
			requests, quantities = append(requests, waiter), append(quantities, waiter.getUnits())
		}
	}
	return matching{release.NewMatcher(quantities), requests}
}

// applyDecrements applies, oldest first, those that fit in the slack alone or with requests that take their units. The
// others are tried in groups, and a full group without a match ends the search. It reports whether it applied one.
func (releaser *releaser) applyDecrements(pool *pool) bool {
	decrementCount := len(pool.decrements)
	if decrementCount == 0 {
		return false
	}
	requests, minCount := newMatching(pool, func(*waiter) bool { return true }), releaser.getMinCount(pool)
	isSlackPaused := releaser.isSlackPaused(pool)
	var group []*decrement
	// An invalidation whose slack another decrement takes must go on, and no pause could end it.
	var olderSlack, neededSlack int64
	for _, current := range pool.decrements {
		neededSlack += current.getNeededSlack()
	}
	for index, current := range pool.decrements {
		reservedSlack := neededSlack
		if current.stage == stageInvalidating {
			reservedSlack = olderSlack
		} else if isSlackPaused {
			continue
		}
		if current.stage == stageHandedOff || current.stage == stageSearching && current.isIncrease() && pool.proof.AreRaisesPaused(releaser.now.Monotonic) {
			continue
		}
		if releaser.applyGroup(pool, pool.decrements[index:index+1], requests, minCount+reservedSlack) {
			neededSlack -= current.getNeededSlack()
			continue
		}
		olderSlack += current.getNeededSlack()
		if !current.isMatchable() || len(requests.requests) == 0 {
			continue
		}
		if group = append(group, current); len(group) == maxGroupSize {
			if !releaser.applyGroup(pool, group, requests, minCount+neededSlack) {
				requests = matching{}
			}
			group = group[:0]
		}
	}
	if len(group) > 1 {
		releaser.applyGroup(pool, group, requests, minCount+neededSlack)
	}
	pool.dropCompletedCalls()
	return len(pool.decrements) < decrementCount
}

// applyGroup applies all of group or none. The count ends at minCount or above, or does not fall.
func (releaser *releaser) applyGroup(pool *pool, group []*decrement, requests matching, minCount int64) bool {
	var units int64
	for _, current := range group {
		units += current.units
	}
	var matched []int
	if minUnits := units - max(0, pool.account.GetCount()-minCount); minUnits > 0 {
		if failpoint.IsEnabled("match_leaves_units") {
			minUnits = 1
		}
		if len(requests.requests) > 0 && group[0].isMatchable() {
			matched = requests.TakeMatch(minUnits, units+pool.getSpareUnits())
		}
		if len(matched) == 0 {
			return false
		}
		releaser.Counters.MatchedReleases += uint64(len(group))
	}
	for _, current := range group {
		if current.handoff != nil {
			releaser.applyCountOnly(pool, current)
		} else {
			releaser.applyDecrement(pool, current, current.call)
		}
	}
	for _, index := range matched {
		releaser.decider.consumeUnits(pool, requests.requests[index].call)
	}
	return true
}

// reserveWaiters chooses the requests that wait for a decrement instead of being refused. An invalidation then needs
// to cover only the other units, and so stops fewer refusals.
func (releaser *releaser) reserveWaiters(pool *pool) {
	if pool.neededSlack = 0; len(pool.decrements) == 0 {
		return
	}
	now := releaser.now.Monotonic
	requests := newMatching(pool, func(waiter *waiter) bool {
		wasReserved := waiter.isReserved
		waiter.isReserved = false
		return now-waiter.arrivedAt < timing.MaxReservationTime && (wasReserved || pool.proof.ProvesSoldOut(now, waiter.arrivedAt, waiter.getUnits()))
	})
	itemCount := 0
	for _, current := range pool.decrements {
		if current.uncoveredUnits = current.units; current.isCombining && len(requests.requests) > 0 {
			reserved, units := requests.TakeOldest(current.units, current.units)
			for _, index := range reserved {
				requests.requests[index].isReserved = true
			}
			current.uncoveredUnits -= units
		}
		if pool.neededSlack += current.getNeededSlack(); current.stage == stageInvalidating && current.isCartItem() {
			itemCount++
		}
	}
	pool.planBulkRelease(now, itemCount)
}

// expectRelease keeps the requests that a redirected release will match from being refused.
func (pool *pool) expectRelease(units int64) {
	if units <= 0 {
		return
	}
	if pool.dropCompletedWaiters(); len(pool.waiters) == 0 {
		return
	}
	requests := newMatching(pool, func(waiter *waiter) bool { return !waiter.expectsRelease })
	for _, index := range requests.TakeMatch(units, units) {
		requests.requests[index].expectsRelease = true
	}
}
