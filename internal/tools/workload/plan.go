package workload

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
)

// AllSites is the Part.Site that selects the attempts of every site.
const AllSites = -1

// Part selects the attempts that one load machine sends: those from Site whose sequence number
// is Index modulo Count.
type Part struct {
	Site, Index, Count int
	// IsByShard puts the index of an id's home shard in place of the sequence number.
	IsByShard bool
}

// Whole is the Part that selects every attempt.
var Whole = Part{Site: AllSites, Count: 1}

// Includes reports whether the part selects the item of a site that has the given sequence number.
func (part Part) Includes(site int, sequence uint64) bool {
	return (part.Site == AllSites || part.Site == site) && sequence%uint64(part.Count) == uint64(part.Index)
}

// Plan holds the attempts of one part, and what an ideal central counter, which responds at once and
// never fails, does with the attempts of all parts.
type Plan struct {
	Attempts []Attempt
	Pools    []IdealPool
}

// IdealPool describes a pool under the ideal central counter.
type IdealPool struct {
	Limit   int64
	OpensAt time.Duration
	// Sold is the units that are granted and not returned once every hold has ended.
	Sold int64
	// SoldOutAt is the arrival of the first refused attempt, or deadline.Never.
	SoldOutAt time.Duration
	// IsHot is set unless the pool is ordinary: it stays under 80% allocated and refuses nobody.
	IsHot bool
}

// IsOrdinary reports whether none of the attempt's pools is hot.
func (plan *Plan) IsOrdinary(attempt *Attempt) bool {
	for index := range attempt.RangePools {
		if plan.Pools[index].IsHot {
			return false
		}
	}
	return true
}

// unitsPerIDWidth follows the advice of docs/api.md.
const unitsPerIDWidth = 2000

// SelectIDPool returns the pool and the width that an id computed by the shop names: those of the attempt's smallest pool.
func (plan *Plan) SelectIDPool(attempt *Attempt) (pool uint32, width int) {
	pool = attempt.Pool
	for index := range attempt.RangePools {
		if plan.Pools[index].Limit < plan.Pools[pool].Limit {
			pool = index
		}
	}
	return pool, 1 + int(plan.Pools[pool].Limit/unitsPerIDWidth)
}

// getReturnDelay returns the time from a grant to the return of its units, or deadline.Never.
func (attempt *Attempt) getReturnDelay() time.Duration {
	switch lifetime := attempt.GetExtensionDelay() + attempt.TTL; {
	case attempt.FollowUp == FollowUpAbandon || attempt.TTL > 0 && attempt.FollowUpDelay >= lifetime:
		return lifetime
	case attempt.FollowUp == FollowUpRelease:
		return attempt.FollowUpDelay
	}
	return deadline.Never
}

// MakePlan draws every attempt of the workload and keeps those of part. The draws do not depend on
// part, so the parts of any split add up to the same traffic.
func (workload *Workload) MakePlan(part Part) *Plan {
	return workload.MakeFilteredPlan(func(attempt Attempt) bool { return part.Includes(int(attempt.Site), attempt.Sequence) })
}

// MakeFilteredPlan draws every attempt of the workload and keeps those that isIncluded accepts.
func (workload *Workload) MakeFilteredPlan(isIncluded func(Attempt) bool) *Plan {
	type pendingReturn struct {
		sequence uint64
		pool     uint32
		units    int64
		// isExchange moves the units to the next pool, if that has enough.
		isExchange bool
	}
	var returns deadline.Queue[pendingReturn]
	plan, free := &Plan{}, workload.ListLimits()
	for _, group := range workload.RangeGroups {
		plan.Pools = append(plan.Pools, IdealPool{Limit: group.Limit, OpensAt: group.OpensAt.GetDuration(), SoldOutAt: deadline.Never})
	}
	applyReturns := func(now time.Duration) {
		for returned, isDue := returns.PopDue(now); isDue; returned, isDue = returns.PopDue(now) {
			if pool, units := returned.pool, returned.units; !returned.isExchange {
				free[pool] += units
			} else if free[pool+1] >= units {
				free[pool], free[pool+1] = free[pool]+units, free[pool+1]-units
				plan.Pools[pool].Sold, plan.Pools[pool+1].Sold = plan.Pools[pool].Sold-units, plan.Pools[pool+1].Sold+units
			}
		}
	}
	for drawn := range workload.generateAttempts() {
		attempt := drawn
		if applyReturns(attempt.Arrival); drawn.IsChoice() {
			attempt = drawn.resolveIdeally(free)
		}
		isOpen, isCovered := true, true
		for index := range attempt.RangePools {
			isOpen, isCovered = isOpen && attempt.Arrival >= plan.Pools[index].OpensAt, isCovered && free[index] >= attempt.Quantity
		}
		attempt.HasSeats, attempt.IsEarly = isOpen && isCovered, isOpen && isCovered
		for index := range attempt.RangePools {
			pool, isShort := &plan.Pools[index], free[index] < attempt.Quantity
			if attempt.HasSeats {
				free[index] -= attempt.Quantity
				if delay := attempt.getReturnDelay(); delay == deadline.Never {
					pool.Sold += attempt.Quantity
				} else {
					returns.Set(pendingReturn{attempt.Sequence, index, attempt.Quantity, false}, attempt.Arrival+delay)
				}
			} else if isOpen && isShort {
				pool.SoldOutAt = min(pool.SoldOutAt, attempt.Arrival)
			}
			isNearLimit := free[index]*5 <= pool.Limit
			attempt.IsEarly = attempt.IsEarly && !isNearLimit
			pool.IsHot = pool.IsHot || isShort || attempt.Arrival < pool.OpensAt || isNearLimit
		}
		if attempt.HasSeats && attempt.FollowUp == FollowUpExchange {
			returns.Set(pendingReturn{attempt.Sequence, attempt.Pool, attempt.Quantity, true}, attempt.Arrival+attempt.FollowUpDelay)
		}
		if drawn.HasSeats, drawn.IsEarly = attempt.HasSeats, attempt.IsEarly; isIncluded(drawn) {
			plan.Attempts = append(plan.Attempts, drawn)
		}
	}
	applyReturns(workload.Duration.GetDuration())
	return plan
}
