package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// Summary is what remains of a history after its ids are checked. It is plain data.
type Summary struct {
	Options Options
	// Verdict holds the results of the id-level checks.
	Verdict Verdict
	Pools   map[uint32]*PoolSummary
}

// PoolSummary holds what the pool-level checks need.
type PoolSummary struct {
	// The true allocation lies between these two at every instant.
	MinAllocated, MaxAllocated Series
	// MaxAllocatedIfOnTime also assumes that no hold outlasts Options.LateExpiry. It is empty if that is 0.
	MaxAllocatedIfOnTime Series
	// The true sum of limit adjustments lies between these two at every instant.
	MinAdjusted, MaxAdjusted Series
	Refusals                 []Refusal
	// Lifecycle holds the create, delete, open and close calls.
	Lifecycle []Call
	// Absences holds the not-found responses that are wrong while the pool exists.
	Absences []Call
	// LastGrant is the granted request that was first sent last, if any.
	LastGrant *Call
	Sale      SaleEvidence
	// These are the decreases of MinAllocated and the increases of MaxAllocated, if Options.ChecksStatuses is set.
	PossibleReturns, PossibleGrants Series
	Statuses                        []Status
}

// Refusal claims that fewer than Quantity units were unallocated at some instant in [Start, End).
type Refusal struct {
	Start, End Tick
	Quantity   int64
}

func (summary *Summary) getPool(index uint32) *PoolSummary {
	pool := summary.Pools[index]
	if pool == nil {
		pool = &PoolSummary{}
		summary.Pools[index] = pool
	}
	return pool
}

// Merge adds the summary of a disjoint set of ids.
func (summary *Summary) Merge(other *Summary) error {
	if other.Options != summary.Options {
		return fmt.Errorf("cannot merge summaries with options=%+v and options=%+v", summary.Options, other.Options)
	}
	summary.Verdict.merge(&other.Verdict)
	for index, added := range other.Pools {
		pool := summary.getPool(index)
		pool.MinAllocated = append(pool.MinAllocated, added.MinAllocated...)
		pool.MaxAllocated = append(pool.MaxAllocated, added.MaxAllocated...)
		pool.MaxAllocatedIfOnTime = append(pool.MaxAllocatedIfOnTime, added.MaxAllocatedIfOnTime...)
		pool.MinAdjusted = append(pool.MinAdjusted, added.MinAdjusted...)
		pool.MaxAdjusted = append(pool.MaxAdjusted, added.MaxAdjusted...)
		pool.Refusals = append(pool.Refusals, added.Refusals...)
		pool.Lifecycle = append(pool.Lifecycle, added.Lifecycle...)
		pool.Absences = append(pool.Absences, added.Absences...)
		pool.PossibleReturns = append(pool.PossibleReturns, added.PossibleReturns...)
		pool.PossibleGrants = append(pool.PossibleGrants, added.PossibleGrants...)
		pool.Statuses = append(pool.Statuses, added.Statuses...)
		pool.Sale.merge(added.Sale)
		if added.LastGrant != nil {
			pool.noteGrant(added.LastGrant)
		}
	}
	return nil
}

// Coarsen shrinks the summary by rounding one pool's allocation bounds outward to resolution. The
// checks stay sound, and lose little on a pool that is far from its limit.
func (summary *Summary) Coarsen(poolIndex uint32, resolution time.Duration) {
	pool, tickCount := summary.getPool(poolIndex), max(Tick(resolution/summary.Options.Resolution), 1)
	pool.MinAllocated.roundSteps(tickCount, -1)
	pool.MaxAllocated.roundSteps(tickCount, 1)
	pool.MaxAllocatedIfOnTime.roundSteps(tickCount, 1)
	pool.PossibleReturns.roundSteps(tickCount, -1)
	pool.PossibleGrants.roundSteps(tickCount, 1)
	pool.Sale.compact(tickCount)
}

func (pool *PoolSummary) noteGrant(call *Call) {
	if pool.LastGrant == nil {
		pool.LastGrant = new(*call)
	} else if call.Start > pool.LastGrant.Start {
		*pool.LastGrant = *call
	}
}

// compact sorts the refusals by End and drops each one that its predecessor implies: a claim about
// a shorter interval and no more units.
func (pool *PoolSummary) compact() {
	for _, series := range []*Series{&pool.MinAllocated, &pool.MaxAllocated, &pool.MaxAllocatedIfOnTime, &pool.MinAdjusted, &pool.MaxAdjusted, &pool.PossibleReturns, &pool.PossibleGrants} {
		series.compact()
	}
	pool.Sale.compact(1)
	slices.SortFunc(pool.Refusals, func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(b.Start, a.Start), cmp.Compare(a.Quantity, b.Quantity))
	})
	kept := pool.Refusals[:0]
	for _, refusal := range pool.Refusals {
		if last := len(kept) - 1; last < 0 || kept[last].Start < refusal.Start || kept[last].Quantity > refusal.Quantity {
			kept = append(kept, refusal)
		}
	}
	pool.Refusals = kept
}

// roundDown returns a tick that is not after the true time of a clock reading.
func (options *Options) roundDown(reading time.Duration) Tick {
	earliest := reading - options.ClockSkew
	if earliest < 0 {
		earliest -= options.Resolution - 1
	}
	return Tick(earliest / options.Resolution)
}

// roundUp returns a tick that is strictly after the true time of a clock reading, so that events
// with equal readings count as concurrent.
func (options *Options) roundUp(reading time.Duration) Tick {
	return Tick((reading+options.ClockSkew)/options.Resolution) + 1
}

func (options *Options) convertTick(tick Tick) time.Duration {
	return time.Duration(tick) * options.Resolution
}
