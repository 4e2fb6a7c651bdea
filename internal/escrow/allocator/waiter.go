package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
<<<<<<< HEAD
	"github.com/escrowd/escrowd/internal/cluster/topology"
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
	"github.com/escrowd/escrowd/internal/cluster/timing"
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

<<<<<<< HEAD
const (
	// callTimeout ends a wait that neither rights nor a proof have ended.
	callTimeout = 3 * time.Second
	// gatherTimeout covers a recall from another site and the reports that follow it.
	gatherTimeout = 400 * time.Millisecond
	// starvationTime is how long a request waits before it gets priority, and asks for a pause in invalidations.
	starvationTime = 450 * time.Millisecond
	// queryDelay gives the broker time to send rights, which also proves that the pool exists.
	queryDelay = 20 * time.Millisecond
)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
const (
	// callTimeout ends a wait that neither rights nor a proof have ended.
	callTimeout = 3 * time.Second
	// gatherTimeout covers a recall from another site and the reports that follow it.
	gatherTimeout = 400 * time.Millisecond
	// starvationTime is how long a request waits before it asks for a pause in invalidations.
	starvationTime = 450 * time.Millisecond
	// queryDelay gives the broker time to send rights, which also proves that the pool exists.
	queryDelay = 20 * time.Millisecond
)
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)

<<<<<<< HEAD
// getSpareUnits returns the free units that a request without priority may take.
func (pool *pool) getSpareUnits() int64 {
	if pool.isGathering {
		return 0
	}
	return pool.rights.GetUnprioritizedUnits()
}

// grantWaiters serves the waiters with priority in order and then, oldest first, every other one that the free
// units cover. It reports whether there was one.
func (allocator *Allocator) grantWaiters(pool *pool) bool {
	if pool.isGathering {
		allocator.grantPriorityWaiters(pool)
	}
	waiterCount, spareUnits := len(pool.waiters), pool.getSpareUnits()
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		if units := waiter.getUnits(); waiter.isParked && units <= spareUnits {
			allocator.consumeUnits(pool, waiter)
			spareUnits -= units
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// grantWaiters serves, oldest first, every waiter that the free units cover. It reports whether
// there was one.
func (allocator *Allocator) grantWaiters(pool *pool) bool {
	waiterCount := len(pool.waiters)
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		isCovered := waiter.getUnits() <= pool.rights.Account.GetFree()
		if isCovered {
			allocator.consumeUnits(pool, waiter)
=======
// grantWaiters serves, oldest first, every waiter that the free units cover. It reports whether
// there was one.
func (decider *decider) grantWaiters(pool *pool) bool {
	pool.dropCompletedWaiters()
	waiterCount := len(pool.waiters)
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		isCovered := waiter.getUnits() <= pool.rights.Account.GetFree() && (waiter.cart == nil || waiter.cart.isCovered())
		if isCovered {
			decider.consumeUnits(pool, waiter.call)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
		return !waiter.isParked
	})
	return len(pool.waiters) < waiterCount
}

// grantPriorityWaiters keeps strict order while the shard keeps its units. Those that it is about to send away go to any
// waiter that they cover, because units in flight prevent every refusal.
func (allocator *Allocator) grantPriorityWaiters(pool *pool) {
	usableUnits, hasGranted, hasSkipped := pool.rights.GetUsableUnits(pool.priority), false, false
	for _, waiter := range pool.waiters {
		switch units := waiter.getUnits(); {
		case !waiter.hasPriority:
		case units <= usableUnits:
			allocator.consumeUnits(pool, waiter)
			usableUnits, hasGranted = usableUnits-units, true
		case !hasSkipped:
			if hasSkipped = true; hasGranted {
				pool.priority = waiter.priority
			}
			if !pool.rights.IsYielding(pool.priority) {
				return
			}
		}
	}
	pool.isGathering = hasSkipped
}

// resolveWaiters responds to the waiters that cannot be served. It returns what the others need, and the next deadline.
func (decider *decider) resolveWaiters(pool *pool) (unitNeed broker.Need, proofNeed proof.Need, wakeAt time.Duration) {
	now, unclaimedUnits := decider.now.Monotonic, pool.rights.Account.GetFree()
	var estimate proof.Estimate
	keepsPosition := pool.isGathering
	if len(pool.waiters) > 0 {
		estimate = pool.proof.GetEstimate(now)
		pool.isKnownToExist = pool.isKnownToExist || estimate.MaxUnallocated != protocol.NoBound
	}
<<<<<<< HEAD
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		units, age := waiter.getUnits(), now-waiter.arrivedAt
		ownsPosition := waiter.hasPriority && unitNeed.Priority.Units == 0
		switch {
		case waiter.isReserved && len(pool.decrements) > 0, waiter.expectsRelease && age < maxReservationTime:
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		switch units, age := waiter.getUnits(), now-waiter.arrivedAt; {
		case waiter.isReserved && len(pool.decrements) > 0, waiter.expectsRelease && age < maxReservationTime:
=======
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		units, age := waiter.getUnits(), now-waiter.arrivedAt
		isShort := units > pool.rights.Account.GetFree() // A cart also waits in the pools that cover it.
		switch {
		case waiter.isReserved && len(pool.decrements) > 0, waiter.expectsRelease && age < timing.MaxReservationTime:
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
			failpoint.Count("grant_waits_for_pending_release")
<<<<<<< HEAD
		case pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units):
			allocator.refuse(waiter)
		case exceedsReachableUnits(now, estimate, waiter) && age < callTimeout && estimate.ValidAt < waiter.arrivedAt:
			proofNeed.AddRequest(units, waiter.arrivedAt) // A release may have followed the estimate.
			waiter.hasPriority = false
		case exceedsReachableUnits(now, estimate, waiter), age >= callTimeout && estimate.HasUnreachable && (waiter.lastShortageAt != 0 || waiter.hasPriority):
			allocator.completeWithCode(waiter, protocol.CodeRightsUnreachable)
		case age >= callTimeout:
			allocator.completeWithCode(waiter, protocol.CodeTimeout)
			ownsPosition = false
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		case pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units):
			allocator.refuse(waiter)
		case exceedsReachableUnits(now, estimate, waiter):
			allocator.completeWithCode(waiter, protocol.CodeRightsUnreachable)
		case age >= callTimeout:
			allocator.completeWithCode(waiter, protocol.CodeTimeout)
=======
		case isShort && pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units):
			decider.refuse(pool, waiter.call)
		case isShort && exceedsReachableUnits(now, estimate, waiter):
			decider.calls.failForPool(waiter.call, pool, protocol.CodeRightsUnreachable)
		case age >= timing.ShardCallTimeout:
			decider.calls.completeWithCode(waiter.call, protocol.CodeTimeout)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		default:
			isOversized := pool.rights.IsOversized(units)
<<<<<<< HEAD
			// One that the reachable units cannot cover would only move them back and forth, past the other requests.
			if !isOversized || (estimate.HasCounts || age >= gatherTimeout) && waiter.shortageSince == 0 {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
			if !isOversized || estimate.HasCounts || age >= gatherTimeout {
=======
			needsBound := isShort && isOversized && !estimate.HasCounts && age < timing.GatherTimeout
			if isDemanded := waiter.cart == nil || decider.gatherItem(waiter, &unitNeed, &unclaimedUnits, needsBound); isDemanded && !needsBound {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
				unitNeed.Add(units, units)
			}
<<<<<<< HEAD
			if age >= starvationTime && estimate.IsComplete {
				waiter.hasPriority = mayCoverWaiter(now, estimate, waiter)
			}
			if waiter.hasPriority {
				if !keepsPosition {
					pool.priority, keepsPosition = waiter.priority, true
				}
				unitNeed.Priority = protocol.PriorityNeed{
					First: pool.priority, Units: min(unitNeed.Priority.Units+units, protocol.MaxUnits), FirstQuantity: cmp.Or(unitNeed.Priority.FirstQuantity, units),
				}
			}
			proofNeed.RequestsEstimate = proofNeed.RequestsEstimate || age >= gatherTimeout
			proofNeed.AddRequest(units, waiter.arrivedAt)
			proofNeed.RequestsCounts = proofNeed.RequestsCounts || isOversized
			proofNeed.RequestsPause = proofNeed.RequestsPause || (waiter.hasPriority && !estimate.HasUnreachable)
		}
		if ownsPosition && (!waiter.isParked || !waiter.hasPriority) {
			keepsPosition = false
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
			proofNeed.AddRequest(units, waiter.arrivedAt)
			proofNeed.RequestsCounts = proofNeed.RequestsCounts || isOversized
			proofNeed.RequestsPause = proofNeed.RequestsPause || (age >= starvationTime && estimate.IsComplete && !estimate.HasUnreachable)
=======
			if isShort {
				proofNeed.AddRequest(units, waiter.arrivedAt, waiter.cart == nil || waiter.cart.hasOtherItems(pool, nil))
				proofNeed.RequestsCounts = proofNeed.RequestsCounts || isOversized
				proofNeed.RequestsAlignment = proofNeed.RequestsAlignment || waiter.cart != nil && waiter.cart.isContended(now, age)
				if age >= waiter.getStarvationTime() && !estimate.HasUnreachable {
					proofNeed.RequestsPause = estimate.IsComplete
					decider.claimIfStarved(waiter, &unitNeed, age)
				}
			}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
		return !waiter.isParked
	})
	if pool.isGathering = unitNeed.Priority.Units > 0; len(pool.waiters) == 0 {
		pool.queryTimer.Reset()
		return unitNeed, proofNeed, deadline.Never
	}
	decider.lifecycle.queryExistence(pool)
	return unitNeed, proofNeed, retry.GetNextTick(now)
}

// mayCoverWaiter is false for a request whose priority would only block the others. The estimate counts moving units
// twice, so it must have covered the request for a whole round.
func mayCoverWaiter(now time.Duration, estimate proof.Estimate, waiter *call) bool {
	return !estimate.HasUnreachable || waiter.lastShortageAt == 0 || now-waiter.lastShortageAt >= gatherTimeout
}

// exceedsReachableUnits reports whether the reachable shards have too few units for a waiter. Their reports
// are not taken at one instant, so the figure is trusted only after a full round of gathering.
func exceedsReachableUnits(now time.Duration, estimate proof.Estimate, waiter *waiter) bool {
	if !estimate.IsComplete || !estimate.HasUnreachable || estimate.FreeUnits >= waiter.getUnits() {
		waiter.shortageSince = 0
		return false
	}
	if estimate.HasFallback {
		// No release invalidates a poll, so only a later one shows what that site held when the request arrived.
		estimate.ChangedAt = max(now, waiter.arrivedAt+starvationTime)
	}
<<<<<<< HEAD
	waiter.shortageSince, waiter.lastShortageAt = cmp.Or(waiter.shortageSince, estimate.ChangedAt), now
	return now-waiter.shortageSince >= gatherTimeout
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	waiter.shortageSince = cmp.Or(waiter.shortageSince, estimate.ChangedAt)
	return now-waiter.shortageSince >= gatherTimeout
=======
	waiter.shortageSince = cmp.Or(waiter.shortageSince, estimate.ChangedAt)
	return now-waiter.shortageSince >= timing.GatherTimeout
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

// failWaiters completes every call that waits for the pool's units.
func (decider *decider) failWaiters(pool *pool, code protocol.Code) {
	pool.dropCompletedWaiters()
	for _, waiter := range pool.waiters {
		decider.calls.failForPool(waiter.call, pool, code)
	}
<<<<<<< HEAD
	if !pool.isUnknownAtBroker && !pool.rights.IsPrimary() && !allocator.outbox.IsSuspected(pool.rights.GetPrimary()) {
		return // A slow broker would otherwise cause a query for each request.
	}
	origin := allocator.Cluster.GetOrigin(pool.name)
	originTerm := allocator.outbox.GetLeaderTerm(origin)
	if now < pool.queryTimer.GetDueTime(now, retry.Interval, allocator.outbox, origin) {
		return
	}
	pool.queryTimer.RecordSend(now, originTerm)
	envelope := allocator.outbox.GetEnvelope(origin)
	envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeQuery, QueryTerm: allocator.Log.GetTerm(), QueriedAt: now,
	})
}

// reportUnknownPool tells a member to ask the origin, if this shard has no account either.
func (allocator *Allocator) reportUnknownPool(pool *pool, to topology.ShardID) {
	if pool.rights.Account == nil && allocator.isInOwnSite(to) {
		envelope := allocator.outbox.GetEnvelope(to)
		envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeUnknown})
	}
}

// failAbsentWaiters answers the waiters during whose call the origin did not have the pool.
func (allocator *Allocator) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	pool.queryTimer.Reset()
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		arrivedBeforeQuery := waiter.arrivedAt < queriedAt
		if arrivedBeforeQuery {
			allocator.completeWithCode(waiter, protocol.CodePoolNotFound)
		}
		return arrivedBeforeQuery
	})
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	origin := allocator.Cluster.GetOrigin(pool.name)
	originTerm := allocator.outbox.GetLeaderTerm(origin)
	if now < pool.queryTimer.GetDueTime(retry.Interval, originTerm) {
		return
	}
	pool.queryTimer.RecordSend(now, originTerm)
	envelope := allocator.outbox.GetEnvelope(origin)
	envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeQuery, QueryTerm: allocator.Log.GetTerm(), QueriedAt: now,
	})
}

// failAbsentWaiters answers the waiters during whose call the origin did not have the pool.
func (allocator *Allocator) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	pool.queryTimer.Reset()
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		arrivedBeforeQuery := waiter.arrivedAt < queriedAt
		if arrivedBeforeQuery {
			allocator.completeWithCode(waiter, protocol.CodePoolNotFound)
		}
		return arrivedBeforeQuery
	})
=======
	pool.waiters = nil
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}
