package check

import (
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func (pool *poolHistory) isLive() bool { return pool.deletionStart == never }

func (call *call) showsMissingPool() bool {
	return call.body.Code == "pool_not_found" || call.body.Code == "pool_deleted"
}

func (checker *checker) indexDeletions() {
	for _, call := range checker.calls {
		if pool := checker.pools[call.Pool]; pool != nil && call.Operation == record.DeletePool {
			pool.deletionStart = min(pool.deletionStart, call.Start)
			if call.IsSuccess() || call.showsMissingPool() {
				pool.deletionEnd = min(pool.deletionEnd, call.End)
			}
		}
	}
}

// getLastDeletionStart returns the instant from which all pools of the call can have been deleted, or never.
func (checker *checker) getLastDeletionStart(call *call) record.Time {
	var last record.Time
	for _, pool := range checker.listPools(call) {
		last = max(last, pool.deletionStart)
	}
	if last == 0 {
		return never
	}
	return last
}

// discardResponseAfter returns an undecided copy of a call that ended after deletionStart, since a deletion ends the
// promises about its pool's ids. Only checkDeletions and checkProgress see those responses. A sold_out must still be true.
func discardResponseAfter(original *call, deletionStart record.Time) *call {
	if original.End < deletionStart || original.Operation == record.Grant && original.body.Code == "sold_out" {
		return original
	}
	undecided := &call{Call: original.Call}
	undecided.Response = record.Response{Error: "ended after the start of its pool's deletion"}
	return undecided
}

// checkDeletions checks that exactly the deleted pools are missing, with their ids and events.
func (checker *checker) checkDeletions() {
	for _, call := range checker.calls {
		isDeleted := func(pool *poolHistory) bool { return pool != nil && pool.deletionEnd < call.Start }
		pools := checker.listPools(call)
		switch {
		case call.showsMissingPool():
			if !slices.ContainsFunc(pools, func(pool *poolHistory) bool { return pool.deletionStart <= call.End && call.isRefusedBy(pool.name) }) {
				checker.addViolation(Durability, "a created pool is missing: %v", call)
			}
		case len(pools) == 0:
		case call.Operation == record.DeletePool:
			checker.checkUnforcedDeletion(call, pools[0])
		case !slices.ContainsFunc(pools, func(pool *poolHistory) bool { return !isDeleted(pool) }):
			if outcome := call.getOutcome(); outcome == "granted" || outcome == "sold_out" || call.GrantID == "" && call.IsSuccess() {
				checker.addViolation(Deletion, "pool=%s still responds: %v", pools[0].name, call)
			}
		case call.Operation == record.Grant && call.IsSuccess():
			start := checker.writes[call.Request].getFirstStart(record.Grant)
			if slices.ContainsFunc(pools, func(pool *poolHistory) bool { return pool.deletionEnd < start }) {
				checker.addViolation(Deletion, "a new cart has an item of a deleted pool: %v", call)
			}
		}
		for _, event := range call.page.Events {
			if isDeleted(checker.pools[event.Pool]) {
				checker.addViolation(Deletion, "the feed still has event=%+v: %v", event, call)
			}
		}
	}
}

func (checker *checker) checkUnforcedDeletion(deletion *call, pool *poolHistory) {
	if deletion.IsForced || !deletion.IsSuccess() {
		return
	}
	isForced := func(call *call) bool { return call.IsForced && call.Pool == pool.name && call.Start <= deletion.End }
	if allocated := pool.allocated.lower.getMinimum(pool.deletionStart, deletion.End); allocated > 0 && checker.calls.findFirst(isForced) == nil {
		checker.addViolation(Deletion, "deleted without force while allocated>=%d: %v", allocated, deletion)
	}
}
