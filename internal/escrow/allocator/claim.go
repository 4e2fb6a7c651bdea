package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/proof"
)

// The home shard's part of spec/priority.md.

// claim is a waiter's position in the order that all shards and pools share.
type claim struct {
	// rank takes effect while isClaiming is set.
	rank                    int64
	isClaiming, isExclusive bool
	// precedingUnits is the part of pool.exclusiveUnits that the waiter must leave, as of the last grantWaiters.
	precedingUnits int64
}

// getSpareUnits returns the free units that a request without a claim may take.
func (pool *pool) getSpareUnits() int64 {
	return max(0, pool.rights.GetAvailableUnits(broker.LastRank, false)-pool.exclusiveUnits)
}

// getAvailableUnits returns the free units that waiter may take. It is nil for a new request.
func (pool *pool) getAvailableUnits(waiter *waiter) int64 {
	if waiter == nil || !waiter.isClaiming {
		return pool.getSpareUnits()
	}
	return max(0, pool.rights.GetAvailableUnits(waiter.rank, waiter.isExclusive)-waiter.precedingUnits)
}

// grantWaiters serves the waiters with exclusive claims and then, oldest first, every other one that is covered. It
// reports whether there was one.
func (decider *decider) grantWaiters(pool *pool) bool {
	pool.dropCompletedWaiters()
	waiterCount := len(pool.waiters)
	decider.grantExclusiveClaims(pool)
	for _, waiter := range pool.waiters {
		if !waiter.isExclusive {
			decider.grantIfCovered(pool, waiter)
		}
	}
	pool.dropCompletedWaiters()
	decider.grantBeforeYielding(pool)
	return len(pool.waiters) < waiterCount
}

// grantBeforeYielding gives the units that are about to follow another shard's claim to the starving requests that they cover.
// That claim is half a round trip old, and often decided.
func (decider *decider) grantBeforeYielding(pool *pool) {
	if len(pool.waiters) == 0 || pool.account.GetFree() == 0 || !pool.rights.IsYielding(pool.waiters[0].rank) {
		return
	}
	for _, waiter := range pool.waiters {
		isStarving := decider.now.Monotonic-waiter.arrivedAt >= timing.StarvationTime
		if isStarving && waiter.isParked && waiter.cart == nil && waiter.getUnits() <= pool.account.GetFree() {
			decider.consumeUnits(pool, waiter.call)
		}
	}
	pool.dropCompletedWaiters()
}

// grantExclusiveClaims keeps strict order while the shard retains its units. Those that it is about to transfer go to any
// such claim that they cover, because units in flight prevent every refusal.
func (decider *decider) grantExclusiveClaims(pool *pool) {
	pool.exclusiveUnits = 0
	isYielding := false
	for _, waiter := range pool.waiters {
		if waiter.precedingUnits = pool.exclusiveUnits; isYielding && waiter.isExclusive {
			waiter.precedingUnits = 0
		}
		if !waiter.isExclusive || decider.grantIfCovered(pool, waiter) {
			continue
		}
		if pool.exclusiveUnits == 0 {
			isYielding = pool.rights.IsYielding(waiter.rank)
		}
		pool.addExclusiveUnits(waiter.getUnits())
	}
}

func (pool *pool) addExclusiveUnits(units int64) {
	pool.exclusiveUnits = min(pool.exclusiveUnits+units, protocol.MaxUnits)
}

func (decider *decider) grantIfCovered(pool *pool, waiter *waiter) bool {
	isCovered := !waiter.isObserver() && waiter.getUnits() <= pool.getAvailableUnits(waiter) && (waiter.cart == nil || waiter.cart.isCovered())
	if isCovered {
		decider.consumeUnits(pool, waiter.call)
	}
	return isCovered
}

// cartStarvationTime exceeds timing.StarvationTime, because a cart may need the rest of an epoch.
const cartStarvationTime = broker.EpochMillis * time.Millisecond

func (waiter *waiter) getStarvationTime() time.Duration {
	if waiter.cart != nil {
		return cartStarvationTime
	}
	return timing.StarvationTime
}

// updateClaim decides which claim a waiter makes, and adds it to need.
func (decider *decider) updateClaim(pool *pool, waiter *waiter, estimate proof.Estimate, isShort bool, need *broker.Need) {
	if now := decider.now.Monotonic; isShort && now-waiter.arrivedAt >= waiter.getStarvationTime() && estimate.IsComplete {
		waiter.isExclusive = mayCoverWaiter(now, estimate, waiter)
	}
	claim := protocol.UnitClaim{Rank: waiter.rank, Home: decider.shard, Units: waiter.getUnits()}
	if waiter.cart == nil {
		waiter.isClaiming, claim.FirstQuantity = waiter.isExclusive, claim.Units
	} else {
		waiter.isClaiming = waiter.cart.isObtainable()
	}
	if waiter.isExclusive = waiter.isExclusive && waiter.isClaiming; waiter.isExclusive {
		pool.addExclusiveUnits(claim.Units)
	}
	if claim.IsExclusive = waiter.isExclusive; waiter.isClaiming {
		need.AddClaim(claim)
	}
}

// mayCoverWaiter is false for a request whose claim would only block the others. The estimate counts moving units
// twice, so it must have covered the request for a whole round.
func mayCoverWaiter(now time.Duration, estimate proof.Estimate, waiter *waiter) bool {
	return !estimate.HasUnreachable || waiter.lastShortageAt == 0 || now-waiter.lastShortageAt >= timing.GatherTimeout
}
