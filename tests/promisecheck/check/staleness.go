package check

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// maxStatusAge is how long before its call a complete status or list may have read a shard.
const maxStatusAge = time.Second

// isPolledStatus reports whether the call is a status read beside the load. Only checkStatus applies to its success.
func (call *call) isPolledStatus() bool {
	return call.Operation == record.GetPool && call.RetryLoopStart == 0
}

// changeVolume sums the units of the writes that have started, and of those whose effect has become certain.
type changeVolume struct{ started, settled series }

// getUnsettled returns the units of the writes that may have taken effect between start and end.
func (volume changeVolume) getUnsettled(start, end record.Time) int64 {
	return volume.started.getValue(end) - volume.settled.getValue(start)
}

func (pool *poolHistory) sumGrantVolume() changeVolume {
	started, settled := seriesSum{}, seriesSum{}
	for _, grant := range pool.grants {
		upper := grant.remaining.upper
		index := slices.IndexFunc(upper, func(step step) bool { return step.value > 0 })
		if index < 0 {
			continue
		}
		settledAt := never
		if last := upper[len(upper)-1]; last.value == 0 {
			settledAt = last.start
		}
		if grant.firstGranted != nil {
			settledAt = min(settledAt, grant.firstGranted.End)
		}
		started[upper[index].start] += upper[index].value
		settled[settledAt] += upper[index].value
	}
	return changeVolume{started.buildSeries(), settled.buildSeries()}
}

// addSteps returns the value at start, plus the later steps until end whose direction is sign.
func (steps series) addSteps(start, end record.Time, sign int64) int64 {
	value, previous := steps.getValue(start), int64(0)
	for _, step := range steps {
		if delta := step.value - previous; step.start > start && step.start <= end && delta*sign > 0 {
			value += delta
		}
		previous = step.value
	}
	return value
}

// checkStaleness checks every status and list, also those during faults.
func (checker *checker) checkStaleness() {
	for _, pool := range checker.pools {
		pool.grantVolume = pool.sumGrantVolume()
	}
	createdAt := map[string]record.Time{}
	for _, read := range checker.calls {
		switch {
		case !read.IsSuccess():
		case read.Operation == record.CreatePool && !read.IsTour && createdAt[read.Pool] == 0:
			createdAt[read.Pool] = read.End
		case read.Operation == record.GetPool:
			checker.checkStatus(read, checker.pools[read.Pool], read.body)
		case read.Operation == record.ListPools:
			for _, status := range read.page.Pools {
				checker.checkStatus(read, checker.pools[status.Name], status)
			}
			checker.checkListedNames(read, createdAt)
		}
	}
}

// checkStatus allows for shards that were read at different instants. A sum has every change from before its interval, and
// any subset of those within it, such as a release at one shard without its grant at another.
func (checker *checker) checkStatus(read *call, pool *poolHistory, status record.Body) {
	if int64(status.AvailableAtSites) > status.Available {
		checker.addViolation(Reports, "pool=%s has available=%d, and %d in available_by_site: %v", status.Name, status.Available, status.AvailableAtSites, read)
	}
	if !status.Complete {
		checker.report.Coverage["status/incomplete"]++
	}
	if !status.Complete || pool == nil || read.Operation == record.GetPool && checker.isIdle(read) { // See checkAudits.
		return
	}
	start, end := read.Start.Add(-maxStatusAge), read.End
	checker.report.Coverage["status/complete/"+read.Driver]++
	if pool.deletionEnd < start {
		checker.addViolation(FreshStatus, "pool=%s was deleted by %v: %v", pool.name, pool.deletionEnd, read)
	}
	if pool.deletionStart <= end {
		return
	}
	checkMember := func(name string, value, lower, upper int64) {
		if value < lower || value > upper {
			checker.addViolation(FreshStatus, "pool=%s has %s=%d, expected %d to %d: %v", pool.name, name, value, lower, upper, read)
		}
	}
	volume := pool.grantVolume
	checkMember("allocated", status.Allocated+status.UnverifiedExcess,
		pool.allocated.lower.getValue(end)-volume.getUnsettled(start, end),
		pool.allocated.upper.getValue(start)+volume.started.getValue(end)-volume.started.getValue(start))
	checkMember("limit", status.Limit, pool.limit.lower.addSteps(start, end, -1), pool.limit.upper.addSteps(start, end, 1))
	checkMember("available", status.Available, status.Limit-status.Allocated, status.Limit-status.Allocated)
}

// checkListedNames checks that a complete page has every live pool of its range that is older than maxStatusAge.
func (checker *checker) checkListedNames(list *call, createdAt map[string]record.Time) {
	if !list.page.Complete || checker.isIdle(list) { // See checkLists.
		return
	}
	for name, instant := range createdAt {
		isInRange := strings.HasPrefix(name, list.Pool) && list.Cursor == "" && list.page.NextCursor == ""
		if isInRange && instant < list.Start.Add(-maxStatusAge) && checker.pools[name].deletionStart > list.End &&
			!slices.ContainsFunc(list.page.Pools, func(status record.Body) bool { return status.Name == name }) {
			checker.addViolation(FreshStatus, "a complete list omits pool=%s, created by %v: %v", name, instant, list)
		}
	}
}
