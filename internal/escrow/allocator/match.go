package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// matchLowerings applies lowerings, oldest first, together with waiters that take the units, so that
// the count stays above its floor. Those without a match of their own are tried as a group, and a
// full group without a match ends the search. It reports whether it found a match.
func (allocator *Allocator) matchLowerings(pool *pool) bool {
	if len(pool.waiters) == 0 || pool.rights.Account.IsDeleted() || !slices.ContainsFunc(pool.lowerings, (*lowering).isMatchable) {
		return false
	}
	buyers, loweringCount := newBuyerIndex(pool.waiters), len(pool.lowerings)
	var group []*lowering
	for index, lowering := range pool.lowerings {
		if !lowering.isMatchable() || allocator.applyMatch(pool, pool.lowerings[index:index+1], buyers) {
			continue
		}
		if group = append(group, lowering); len(group) == maxMatchedLowerings {
			if !allocator.applyMatch(pool, group, buyers) {
				break
			}
			group = group[:0]
		}
	}
	if len(group) > 1 && len(group) < maxMatchedLowerings {
		allocator.applyMatch(pool, group, buyers)
	}
	pool.dropFinishedCalls()
	return len(pool.lowerings) < loweringCount
}

func (lowering *lowering) isMatchable() bool {
	return lowering.stage < stagePublished && !lowering.isMint()
}

func (allocator *Allocator) applyMatch(pool *pool, lowerings []*lowering, index *buyerIndex) bool {
	var units int64
	for _, lowering := range lowerings {
		units += lowering.units
	}
	minUnits := units - allocator.getAllowance(pool)
	if failpoint.IsEnabled("match_leaves_units") {
		minUnits = 1
	}
	buyers := index.takeBuyers(minUnits, units+pool.rights.Account.GetFree())
	if len(buyers) == 0 {
		return false
	}
	for _, lowering := range lowerings {
		allocator.applyLowering(pool, lowering, lowering.call)
	}
	for _, buyer := range buyers {
		allocator.consumeUnits(pool, buyer.call)
	}
	allocator.Counters.MatchedReleases += uint64(len(lowerings))
	return true
}

// getReservableUnits returns how many units of buyers should wait for a release instead of being
// refused.
func (allocator *Allocator) getReservableUnits(pool *pool) (units int64) {
	for _, lowering := range pool.lowerings {
		if lowering.stage != stageHandedOff && allocator.now.Monotonic-lowering.call.arrivedAt >= exactMatchTime {
			units += lowering.units
		}
	}
	return units
}
