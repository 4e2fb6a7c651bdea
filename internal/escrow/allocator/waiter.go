package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

const (
	// callTimeout ends a wait that neither rights nor a proof have ended.
	callTimeout = 3 * time.Second
	// gatherTime covers a recall from another site and the reports that follow it.
	gatherTime = 400 * time.Millisecond
	// starvationTime is how long a request waits before it asks for a pause in publications.
	starvationTime = 250 * time.Millisecond
	// queryDelay gives the broker time to send rights, which also proves that the pool exists.
	queryDelay = 20 * time.Millisecond
)

// grantWaiters serves, oldest first, every waiter that the free units cover. It reports whether
// there was one.
func (allocator *Allocator) grantWaiters(pool *pool) bool {
	waiterCount := len(pool.waiters)
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		isCovered := waiter.getUnits() <= pool.rights.Account.GetFree()
		if isCovered {
			allocator.consumeUnits(pool, waiter)
		}
		return isCovered
	})
	return len(pool.waiters) < waiterCount
}

// resolveWaiters answers the waiters that cannot be served. It returns the need of the others, and
// the next deadline.
func (allocator *Allocator) resolveWaiters(pool *pool) (need broker.Need, wakeAt time.Duration) {
	now, leases := allocator.now.Monotonic, pool.leases
	bound := leases.GetBound(now)
	reservableUnits := allocator.getReservableUnits(pool)
	var proofQuantity int64
	isStarving := false
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		units, age := waiter.getUnits(), now-waiter.arrivedAt
		// Under thin demand, most buyers arrive at a shard that has no bound yet.
		if bound.ProvesSoldOut(units) && allocator.shouldBid(pool, bound, waiter) {
			allocator.sendBid(pool, waiter)
		}
		switch {
		case bound.ProvesSoldOut(units) && now < waiter.refusalPostponedUntil:
			return false
		case bound.ProvesSoldOut(units) && units <= reservableUnits && age < reservationTime:
			failpoint.Count("grant_waits_for_pending_release")
			reservableUnits -= units
			return false
		case bound.ProvesSoldOut(units):
			allocator.refuse(waiter)
			return true
		case isOutOfReach(now, bound, waiter):
			allocator.finishWithCode(waiter, protocol.CodeRightsUnreachable)
			return true
		case age >= callTimeout:
			allocator.finishWithCode(waiter, protocol.CodeTimeout)
			return true
		case !bound.IsComplete && age < gatherTime && pool.rights.IsOversized(units):
			proofQuantity = protocol.MaxUnits // No broker holds this many, so a proof starts.
		default:
			need.Add(units, units)
			isStarving = isStarving || (age >= starvationTime && !bound.HasUnreachable)
		}
		return false
	})
	leases.SetStarving(isStarving)
	if len(pool.waiters) == 0 {
		pool.queryAt = 0
		return need, deadline.Never
	}
	leases.RequestBound(now, max(proofQuantity, need.Units, 1))
	pool.isKnownToExist = pool.isKnownToExist || bound.HasOrigin
	allocator.queryExistence(pool)
	return need, deadline.AlignUp(now+1, broker.TimerResolution)
}

// isOutOfReach reports whether the reachable shards have too few units for a waiter. Their reports
// are not taken at one instant, so the figure is trusted only after a full round of gathering.
func isOutOfReach(now time.Duration, bound lease.Bound, waiter *call) bool {
	if !bound.IsComplete || !bound.HasUnreachable || bound.FreeUnits >= waiter.getUnits() {
		waiter.shortageSince = 0
		return false
	}
	waiter.shortageSince = cmp.Or(waiter.shortageSince, bound.ChangedAt)
	return now-waiter.shortageSince >= gatherTime
}

// queryExistence asks the origin about a pool that this shard has never heard of.
func (allocator *Allocator) queryExistence(pool *pool) {
	now := allocator.now.Monotonic
	if pool.rights.Account != nil || pool.isKnownToExist || now < max(pool.queryAt, pool.waiters[0].arrivedAt+queryDelay) {
		return
	}
	pool.queryAt = now + broker.UrgentRetryInterval
	envelope := allocator.outbox.GetEnvelope(allocator.Cluster.GetOrigin(pool.name))
	envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeQuery, QueryTerm: allocator.Log.GetTerm(), QueriedAt: now,
	})
}

// failAbsentWaiters answers the waiters during whose call the origin did not have the pool.
func (allocator *Allocator) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *call) bool {
		arrivedBeforeQuery := waiter.arrivedAt < queriedAt
		if arrivedBeforeQuery {
			allocator.finishWithCode(waiter, protocol.CodePoolNotFound)
		}
		return arrivedBeforeQuery
	})
}
