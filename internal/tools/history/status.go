package history

import (
	"slices"
	"sort"
	"time"
)

// maxStatusAge is how long before its call a complete status may have read a shard.
const maxStatusAge = time.Second

// Status is a complete response to a read of a pool.
type Status struct {
	Start, End                                    time.Duration
	Pool                                          uint32
	Limit, Allocated, UnverifiedExcess, Available int64
}

// AddStatus requires Options.ChecksStatuses.
func (summarizer *Summarizer) AddStatus(status Status) {
	pool := summarizer.summary.getPool(status.Pool)
	pool.Statuses = append(pool.Statuses, status)
}

// selectSteps returns the steps whose deltas have sign.
func (series Series) selectSteps(sign int64) Series {
	return slices.DeleteFunc(slices.Clone(series), func(step Step) bool { return step.Delta*sign < 0 })
}

// indexValues returns a fast getValue for a compact series.
func (series Series) indexValues() func(time Tick) int64 {
	values := make([]int64, len(series)+1)
	for index, step := range series {
		values[index+1] = values[index] + step.Delta
	}
	return func(time Tick) int64 {
		return values[sort.Search(len(series), func(index int) bool { return series[index].Time > time })]
	}
}

// checkStatuses allows for shards that were read at different instants: a sum has every change from before its
// interval, and any subset of those within it.
func (checker *poolChecker) checkStatuses() {
	pool := checker.pool
	if len(pool.Statuses) == 0 {
		return
	}
	getMin, getReturned := pool.MinAllocated.indexValues(), pool.PossibleReturns.indexValues()
	getMax, getGranted := pool.MaxAllocated.indexValues(), pool.PossibleGrants.indexValues()
	getMaxIfOnTime := checker.getMaxAllocatedIfOnTime().indexValues()
	isAdjusted := len(pool.MinAdjusted)+len(pool.MaxAdjusted) > 0
	for _, status := range pool.Statuses {
		start, end := checker.options.roundDown(status.Start-maxStatusAge), checker.options.roundUp(status.End)
		minAllocated, maxAllocated := getMin(start)+getReturned(end)-getReturned(start), getMax(start)+getGranted(end)-getGranted(start)
		switch allocated := status.Allocated + status.UnverifiedExcess; {
		case allocated < minAllocated || allocated > maxAllocated:
			checker.reportViolation(NoStaleStatus, "status=%+v, but the history implies allocated=%d to %d", status, minAllocated, maxAllocated)
		case status.Available != status.Limit-status.Allocated || !isAdjusted && (status.Limit < checker.minLimit || status.Limit > checker.maxLimit):
			checker.reportViolation(NoStaleStatus, "status=%+v, expected limit=%d and available = limit - allocated", status, checker.maxLimit)
		case allocated > maxAllocated-getMax(start)+getMaxIfOnTime(start):
			checker.reportViolation(ExpiryOnTime, "status=%+v is current only if a hold expired over %v late", status, checker.options.LateExpiry)
		}
	}
}
