package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// waiter is a parked call's wait for the units of one pool.
type waiter struct {
	*call
	// itemIndex selects the pool's item if the call is a cart, unless it is observerIndex.
	itemIndex int
	// units is 0 for a deletion, whose units change with the limit.
	units int64
	claim
	// shortageSince is the time from which the bound has shown too few reachable units, or 0. lastShortageAt is the
	// last time at which it did, or 0.
	shortageSince, lastShortageAt time.Duration
	// isReserved is set while a request that could be refused waits for a decrement's units, and expectsRelease
	// while it waits for one from another shard.
	isReserved, expectsRelease bool
}

func (waiter *waiter) getUnits() int64 {
	if waiter.units != 0 {
		return waiter.units
	}
	return waiter.call.getUnits()
}

// addWaiter keeps pool.waiters in the order of their ranks.
func (decider *decider) addWaiter(pool *pool, parked *call, itemIndex int) *waiter {
	added := &waiter{call: parked, itemIndex: itemIndex, claim: claim{rank: decider.tree.TakeRank(decider.now.Monotonic, decider.now.WallMillis)}}
	switch {
	case added.isObserver():
		added.units = parked.request.Cart.Items[0].Quantity
	case parked.cart != nil:
		added.units = parked.cart.items[itemIndex].units
	case parked.deletedAccount == nil:
		added.units = parked.getUnits()
	}
	if parked.cart != nil {
		parked.cart.waiterCount++
		decider.calls.slots.cartWaiters.TakeSlot(parked.slotOwner)
	}
	pool.waiters = append(pool.waiters, added)
	decider.watchClosing(pool)
	return added
}

// waiterNeeds is what the undecided waiters of a pool need.
type waiterNeeds struct {
	units broker.Need
	proof proof.Need
}

// resolveWaiters responds to the waiters that cannot be served. It returns what the others need, and the next deadline.
func (decider *decider) resolveWaiters(pool *pool) (unitNeed broker.Need, proofNeed proof.Need, wakeAt time.Duration) {
	hadExclusiveClaim := pool.exclusiveUnits > 0
	needs := decider.reviewWaiters(pool)
	// A change of the claims changes who may take the free units.
	for (hadExclusiveClaim || pool.exclusiveUnits > 0) && decider.grantWaiters(pool) {
		needs = decider.reviewWaiters(pool)
	}
	if len(pool.waiters) == 0 {
		pool.queryTimer.Reset()
		return needs.units, needs.proof, deadline.Never
	}
	if pool.queuedUnits > 0 && needs.units.Units > 0 {
		needs.units.Add(pool.queuedUnits, needs.units.Minimum)
	}
	decider.querySale(pool)
	decider.lifecycle.queryExistence(pool)
	return needs.units, needs.proof, retry.GetNextTick(decider.now.Monotonic)
}

func (decider *decider) reviewWaiters(pool *pool) (needs waiterNeeds) {
	if pool.exclusiveUnits = 0; len(pool.waiters) == 0 {
		return needs
	}
	now := decider.now.Monotonic
	estimate := pool.proof.GetEstimate(now)
	pool.isKnownToExist = pool.isKnownToExist || estimate.MaxUnallocated != protocol.NoBound
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		if waiter.isObserver() {
			waiter.requestBound(now, pool, &needs.proof)
			return false
		}
		decider.calls.slots.cartWaiters.observeWaiter(now, waiter)
		units, age := waiter.getUnits(), now-waiter.arrivedAt
		isShort := waiter.cart == nil || units > pool.getAvailableUnits(waiter) // A cart also waits in the pools that cover it.
		isTimedOut := age >= timing.ShardCallTimeout
		switch {
		case waiter.amendment != nil && now >= waiter.amendment.expiresAt:
			decider.calls.restartCallLast(waiter.call) // The hold expires first, unless a blocked call confirms or extends it.
		case waiter.choice != nil && !isTimedOut && decider.hasBetterOption(waiter.call):
			decider.calls.restartCall(waiter.call)
		case waiter.isReserved && len(pool.decrements) > 0, waiter.expectsRelease && age < timing.MaxReservationTime:
			failpoint.Count("grant_waits_for_pending_release")
		case isShort && pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units) && !decider.hasUnknownSale(waiter.call, pool, waiter.cart.getItems()):
			decider.refuse(pool, waiter.call, units)
		case isShort && exceedsReachableUnits(now, estimate, waiter) && !isTimedOut && estimate.ValidAt < waiter.arrivedAt:
			needs.proof.AddRequest(units, waiter.arrivedAt, waiter.isMatchable(pool)) // A release may have followed the estimate.
			if waiter.isClaiming, waiter.isExclusive = false, false; waiter.cart != nil {
				decider.setObtainable(waiter, false)
			}
		case isShort && exceedsReachableUnits(now, estimate, waiter):
			if waiter.choice != nil && !isTimedOut && decider.reviewChoice(waiter.call) { // The last review may precede this estimate.
				decider.restartChoice(waiter.call)
			} else {
				decider.calls.failForPool(waiter.call, pool, protocol.CodeRightsUnreachable)
			}
		case isTimedOut:
			decider.timeOutWaiter(pool, waiter)
		default:
			decider.addNeeds(pool, waiter, estimate, isShort, &needs)
		}
		return !waiter.isParked
	})
	return needs
}

// timeOutWaiter names unreachable rights as the reason if any pool of the call may have lacked them.
func (decider *decider) timeOutWaiter(pool *pool, timedOut *waiter) {
	items := []cartItem{{pool: pool, waiter: timedOut}}
	if timedOut.cart != nil {
		items = timedOut.cart.items
	}
	for _, item := range items {
		if (item.waiter.lastShortageAt != 0 || item.waiter.isExclusive) && item.pool.proof != nil && item.pool.proof.GetEstimate(decider.now.Monotonic).HasUnreachable {
			decider.calls.failForPool(timedOut.call, item.pool, protocol.CodeRightsUnreachable)
			return
		}
	}
	decider.calls.completeWithCode(timedOut.call, protocol.CodeTimeout)
}

// isMatchable reports whether a release of pool could complete the call.
func (waiter *waiter) isMatchable(pool *pool) bool {
	return waiter.cart == nil || waiter.cart.hasOtherItems(pool, nil)
}

func (decider *decider) addNeeds(pool *pool, waiter *waiter, estimate proof.Estimate, isShort bool, needs *waiterNeeds) {
	units, age := waiter.getUnits(), decider.now.Monotonic-waiter.arrivedAt
	isOversized := pool.rights.IsOversized(units)
	// An oversized request that the reachable units cannot cover would only move them back and forth, past the other requests.
	needsBound := isShort && isOversized && (!estimate.HasCounts && age < timing.GatherTimeout || waiter.shortageSince != 0)
	isDemanded := true
	if waiter.cart != nil {
		if !isShort {
			waiter.shortageSince = 0
		}
		mayBeCovered := !isShort || !needsBound && mayCoverWaiter(decider.now.Monotonic, estimate, waiter)
		// While the origin is unreachable, only the estimate shows a shard without an account that the pool exists.
		decider.setObtainable(waiter, mayBeCovered && (pool.account != nil || pool.isKnownToExist || estimate.FreeUnits > 0))
		isDemanded = waiter.cart.gatherItem(waiter.itemIndex, &needs.units)
	}
	if !decider.awaitsOtherSale(waiter, pool) {
		if isDemanded && !needsBound {
			needs.units.Add(units, units)
		}
		decider.updateClaim(pool, waiter, estimate, isShort, &needs.units)
	}
	if need := &needs.proof; isShort {
		need.AddRequest(units, waiter.arrivedAt, waiter.isMatchable(pool))
		need.RequestsEstimate = need.RequestsEstimate || age >= timing.GatherTimeout
		need.RequestsCounts = need.RequestsCounts || isOversized
		need.RequestsPause = need.RequestsPause || waiter.isExclusive && !estimate.HasUnreachable
		need.RequestsAlignment = need.RequestsAlignment || waiter.cart != nil && waiter.cart.isContended(decider.now.Monotonic, age)
	}
}

// exceedsReachableUnits reports whether the reachable shards have too few units for a waiter. Their reports
// are not taken at one instant, so the figure is trusted only after a full round of gathering, and once every site has
// reported again: the report of units that it had just received may have been lost.
func exceedsReachableUnits(now time.Duration, estimate proof.Estimate, waiter *waiter) bool {
	if !estimate.IsComplete || !estimate.HasUnreachable || estimate.FreeUnits >= waiter.getUnits() {
		waiter.shortageSince = 0
		return false
	}
	if estimate.HasFallback {
		// No release invalidates a poll, so only a later one shows what that site held when the request arrived.
		estimate.ChangedAt = max(now, waiter.arrivedAt+timing.StarvationTime)
	}
	waiter.shortageSince, waiter.lastShortageAt = cmp.Or(waiter.shortageSince, estimate.ChangedAt), now
	return now-waiter.shortageSince >= timing.GatherTimeout && estimate.ReportedAt >= waiter.shortageSince
}

// failWaiters completes every call that waits for the pool's units.
func (decider *decider) failWaiters(pool *pool, code protocol.Code) {
	pool.dropCompletedWaiters()
	for _, waiter := range pool.waiters {
		decider.calls.failForPool(waiter.call, pool, code)
	}
	pool.waiters = nil
}
