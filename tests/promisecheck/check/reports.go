package check

import (
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkAudits compares the last audit and the last status of the idle pool with the grants and adjustments.
func (checker *checker) checkAudits(pool *poolHistory) {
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
		checkMember("held", body.Held, pool.sumRemaining(isUnconfirmedHold))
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
			if isListed[line.ID] || line.Outcome != "granted" || line.Pool != pool.name {
				checker.addViolation(Reports, "the export of pool=%s has a duplicate or foreign line for id=%s", pool.name, line.ID)
			}
			isListed[line.ID] = true
		}
		for _, grant := range pool.grants {
			if grant.firstGranted != nil && grant.firstGranted.End < export.Start && !isListed[grant.id] {
				checker.addViolation(Reports, "the export of pool=%s at %v omits %v", pool.name, export.Start, grant.firstGranted)
			}
		}
	}
}

// requireIdleRead returns the pool's last read of that kind in an Idle interval. A record without one is incomplete.
func (checker *checker) requireIdleRead(pool *poolHistory, operation record.Operation) *call {
	for _, read := range slices.Backward(pool.reads) {
		for _, interval := range checker.events[record.Idle] {
			if read.Operation == operation && interval.Start <= read.getMidpoint() && read.getMidpoint() <= interval.End {
				return read
			}
		}
	}
	if !checker.options.IsPartial && pool.deletionEnd == never {
		checker.addViolation(Reports, "the record has no operation=%s of the idle pool=%s", operation, pool.name)
	}
	return nil
}
