package check

import (
	"net/http"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// indexDeletions finds when each pool was deleted, and checks and then discards the responses that say so. The promises about
// a pool's ids end with it, so for all other checks those calls are undecided.
func (checker *checker) indexDeletions() {
	poolsByID := map[string]*poolHistory{}
	for _, call := range checker.calls {
		pool := checker.pools[call.Pool]
		if call.Operation == record.Grant {
			poolsByID[call.GrantID] = pool
		}
		if pool == nil || call.Operation != record.DeletePool {
			continue
		}
		if pool.deletions = append(pool.deletions, call); call.Status != http.StatusConflict {
			pool.deletionStart = min(pool.deletionStart, call.Start)
		}
		if call.IsSuccess() || call.Status == http.StatusNotFound {
			pool.deletionEnd = min(pool.deletionEnd, call.End)
		}
	}
	for _, call := range checker.calls {
		pool := checker.pools[call.Pool]
		if call.Pool == "" {
			pool = poolsByID[call.GrantID]
		}
		switch outcome := call.getOutcome(); {
		case call.body.Code == "pool_not_found" || call.body.Code == "pool_deleted":
			if pool == nil || call.End < pool.deletionStart {
				checker.addViolation(Durability, "a created pool is missing: %v", call)
			}
			if call.Operation != record.DeletePool {
				call.Response, call.body, call.isDiscarded = record.Response{Error: "the pool is deleted"}, record.Body{}, true
			}
		case pool != nil && call.Start > pool.deletionEnd && (outcome == "granted" || outcome == "sold_out" || call.Operation == record.CreatePool && call.IsSuccess()):
			checker.addViolation(Deletion, "pool=%s responds after its deletion: %v", pool.name, call)
		}
	}
}

// checkDeletions checks that a pool is deleted without force only if it has no allocated unit, and is in use only if it has one.
func (checker *checker) checkDeletions(pool *poolHistory) {
	negatedUpper := subtractSeries(nil, pool.allocated.upper)
	for _, deletion := range pool.deletions {
		isForced := pool.deletions.findFirst(func(call *call) bool { return call.IsForced && call.Start <= deletion.End }) != nil
		// No unit can be granted after the deletion, so one that was never returned was allocated then.
		allocated := max(pool.allocated.lower.getValue(deletion.End), pool.allocated.lower.getValue(never))
		switch {
		case deletion.Status == http.StatusConflict:
			if deletion.IsForced || negatedUpper.getMinimum(deletion.Start, deletion.End) >= 0 {
				checker.addViolation(Deletion, "pool_in_use with force, or while allocated=0: %v", deletion)
			}
		case deletion.IsDecided() && !isForced && allocated > 0:
			checker.addViolation(Deletion, "deleted without force while allocated>=%d: %v", allocated, deletion)
		}
	}
}
