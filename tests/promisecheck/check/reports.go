package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkAudits compares the last audit and the last status of the idle pool with the grants and adjustments.
func (checker *checker) checkAudits(pool *poolHistory, held bounds) {
	for _, operation := range []record.Operation{record.Audit, record.GetPool} {
		read := checker.requireIdleRead(pool, operation)
		if read == nil {
			continue
		}
		body := read.body
		if !body.Complete || operation == record.Audit && !body.Balanced || body.Allocated+body.Free+body.InFlight+body.Available != body.Limit {
			checker.addViolation(Reports, "incomplete or unbalanced: %v", read)
		}
		checkMember := func(name string, value int64, expected bounds) {
			lower, upper := expected.lower.getValue(read.getMidpoint()), expected.upper.getValue(read.getMidpoint())
			if value < lower || value > upper {
				checker.addViolation(Reports, "%s=%d, expected %d to %d: %v", name, value, lower, upper, read)
			}
		}
		checkMember("limit", body.Limit, pool.limit)
		checkMember("allocated", body.Allocated, pool.allocated)
		checkMember("held", body.Held, held)
	}
}

func isUnconfirmedHold(grant *grantHistory) bool {
	return grant.getTTL() > 0 && grant.calls.findState("confirmed") == nil
}

// checkExports checks that each export lists every id granted before it, once. The checks of reads cover each line.
func (checker *checker) checkExports(pool *poolHistory) {
	checker.requireIdleRead(pool, record.Export)
	for _, export := range pool.reads {
		if export.Operation != record.Export {
			continue
		}
		isListed := map[string]bool{}
		for _, line := range export.exportLines {
			if isListed[line.ID] || line.Outcome != "granted" || line.Pool != pool.name || export.StateFilter != "" && line.State != export.StateFilter {
				checker.addViolation(Reports, "the export of pool=%s has a duplicate or foreign line for id=%s", pool.name, line.ID)
			}
			isListed[line.ID] = true
		}
		for _, grant := range pool.grants {
			if grant.firstGranted != nil && grant.firstGranted.End < export.Start && !isListed[grant.id] && matchesFilter(grant, export) {
				checker.addViolation(Reports, "the export of pool=%s at %v omits %v", pool.name, export.Start, grant.firstGranted)
			}
		}
	}
}

// matchesFilter relies on filtered exports being made only of idle pools, whose grants are in their last state.
func matchesFilter(grant *grantHistory, export *call) bool {
	last := grant.findLastRead()
	return export.StateFilter == "" || last != nil && last.body.State == export.StateFilter
}

// findLastRead returns the last read or export line that shows the grant, or nil.
func (grant *grantHistory) findLastRead() *call {
	for _, call := range slices.Backward(grant.calls) {
		if call.Operation == record.GetGrant && call.IsSuccess() {
			return call
		}
	}
	return nil
}

// checkLists checks that the pages for each prefix have exactly the live pools with that prefix, in order.
func (checker *checker) checkLists() {
	// listedNames holds the names that precede the page of a request.
	listedNames := map[record.Request][]string{}
	for _, list := range checker.calls {
		if list.Operation != record.ListPools || !list.page.Complete || !checker.isIdle(list) {
			continue
		}
		names := slices.Clone(listedNames[list.Request])
		for _, pool := range list.page.Pools {
			names = append(names, pool.Name)
		}
		if next := list.Request; list.page.NextCursor != "" {
			next.Cursor = list.page.NextCursor
			listedNames[next] = names
			continue
		}
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(checker.pools)), func(name string) bool {
			return !strings.HasPrefix(name, list.Pool) || !checker.pools[name].isLive()
		})
		// The cluster may also have pools that the record does not cover.
		if names = slices.DeleteFunc(names, func(name string) bool { return checker.pools[name] == nil }); !slices.Equal(names, expected) {
			checker.addViolation(Reports, "the list with prefix=%s has pools=%v, expected %v", list.Pool, names, expected)
		}
	}
}

func (checker *checker) isIdle(read *call) bool {
	return slices.ContainsFunc(checker.events[record.Idle], func(interval record.Event) bool {
		return interval.Start <= read.getMidpoint() && read.getMidpoint() <= interval.End
	})
}

// requireIdleRead returns the pool's last read of that kind in an Idle interval. A record without one is incomplete.
func (checker *checker) requireIdleRead(pool *poolHistory, operation record.Operation) *call {
	for _, read := range slices.Backward(pool.reads) {
		if read.Operation == operation && read.StateFilter == "" && checker.isIdle(read) {
			return read
		}
	}
	if !checker.options.IsPartial && pool.deletionEnd == never {
		checker.addViolation(Reports, "the record has no operation=%s of the idle pool=%s", operation, pool.name)
	}
	return nil
}
