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
	// itemIndex selects the pool's item if the call is a cart.
	itemIndex int
	// rank is that of its claim, or 0 if it has made none.
	rank int64
	// shortageSince is the time from which the bound has shown too few reachable units, or 0.
	shortageSince time.Duration
	// isReserved is set while a request that could be refused waits for a decrement's units, and expectsRelease
	// while it waits for one from another shard.
	isReserved, expectsRelease bool
}

func (waiter *waiter) getUnits() int64 {
	if waiter.cart != nil {
		return waiter.cart.items[waiter.itemIndex].units
	}
	return waiter.call.getUnits()
}

// getStarvationTime is longer for a cart, which may need the rest of an epoch.
func (waiter *waiter) getStarvationTime() time.Duration {
	if waiter.cart != nil {
		return epochMillis * time.Millisecond
	}
	return timing.StarvationTime
}

// grantWaiters serves, oldest first, every waiter that the free units cover. It reports whether
// there was one.
func (decider *decider) grantWaiters(pool *pool) bool {
	pool.dropCompletedWaiters()
	waiterCount := len(pool.waiters)
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		isCovered := waiter.getUnits() <= pool.rights.Account.GetFree() && (waiter.cart == nil || waiter.cart.isCovered())
		if isCovered {
			decider.consumeUnits(pool, waiter.call)
		}
		return isCovered
	})
	return len(pool.waiters) < waiterCount
}

// resolveWaiters responds to the waiters that cannot be served. It returns what the others need, and the next deadline.
func (decider *decider) resolveWaiters(pool *pool) (unitNeed broker.Need, proofNeed proof.Need, wakeAt time.Duration) {
	now, unclaimedUnits := decider.now.Monotonic, pool.rights.Account.GetFree()
	var estimate proof.Estimate
	if len(pool.waiters) > 0 {
		estimate = pool.proof.GetEstimate(now)
		pool.isKnownToExist = pool.isKnownToExist || estimate.MaxUnallocated != protocol.NoBound
	}
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		units, age := waiter.getUnits(), now-waiter.arrivedAt
		isShort := units > pool.rights.Account.GetFree() // A cart also waits in the pools that cover it.
		switch {
		case waiter.isReserved && len(pool.decrements) > 0, waiter.expectsRelease && age < timing.MaxReservationTime:
			failpoint.Count("grant_waits_for_pending_release")
		case isShort && pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units):
			decider.refuse(pool, waiter.call)
		case isShort && exceedsReachableUnits(now, estimate, waiter):
			decider.calls.failForPool(waiter.call, pool, protocol.CodeRightsUnreachable)
		case age >= timing.ShardCallTimeout:
			decider.calls.completeWithCode(waiter.call, protocol.CodeTimeout)
		default:
			isOversized := pool.rights.IsOversized(units)
			needsBound := isShort && isOversized && !estimate.HasCounts && age < timing.GatherTimeout
			if isDemanded := waiter.cart == nil || decider.gatherItem(waiter, &unitNeed, &unclaimedUnits, needsBound); isDemanded && !needsBound {
				unitNeed.Add(units, units)
			}
			if isShort {
				proofNeed.AddRequest(units, waiter.arrivedAt, waiter.cart == nil || waiter.cart.hasOtherItems(pool, nil))
				proofNeed.RequestsCounts = proofNeed.RequestsCounts || isOversized
				proofNeed.RequestsAlignment = proofNeed.RequestsAlignment || waiter.cart != nil && waiter.cart.isContended(now, age)
				if age >= waiter.getStarvationTime() && !estimate.HasUnreachable {
					proofNeed.RequestsPause = estimate.IsComplete
					decider.claimIfStarved(waiter, &unitNeed, age)
				}
			}
		}
		return !waiter.isParked
	})
	if len(pool.waiters) == 0 {
		pool.queryTimer.Reset()
		return unitNeed, proofNeed, deadline.Never
	}
	decider.lifecycle.queryExistence(pool)
	return unitNeed, proofNeed, retry.GetNextTick(now)
}

// exceedsReachableUnits reports whether the reachable shards have too few units for a waiter. Their reports
// are not taken at one instant, so the figure is trusted only after a full round of gathering.
func exceedsReachableUnits(now time.Duration, estimate proof.Estimate, waiter *waiter) bool {
	if !estimate.IsComplete || !estimate.HasUnreachable || estimate.FreeUnits >= waiter.getUnits() {
		waiter.shortageSince = 0
		return false
	}
	if estimate.HasFallback {
		estimate.ChangedAt = now // Only this request's own recall shows what that site holds.
	}
	waiter.shortageSince = cmp.Or(waiter.shortageSince, estimate.ChangedAt)
	return now-waiter.shortageSince >= timing.GatherTimeout
}

// failWaiters completes every call that waits for the pool's units.
func (decider *decider) failWaiters(pool *pool, code protocol.Code) {
	pool.dropCompletedWaiters()
	for _, waiter := range pool.waiters {
		decider.calls.failForPool(waiter.call, pool, code)
	}
	pool.waiters = nil
}
