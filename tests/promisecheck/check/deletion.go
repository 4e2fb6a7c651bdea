package check

import (
	"net/http"
	"slices"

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
		pool.deletions = append(pool.deletions, call)
		if call.IsSuccess() || call.Status == http.StatusNotFound {
			pool.deletionEnd = min(pool.deletionEnd, call.End)
		}
	}
	for _, pool := range checker.pools {
		pool.deletionStart = pool.listEffectiveDeletions().getFirstStart(record.DeletePool)
	}
	for _, call := range checker.calls {
		pool := checker.pools[call.Pool]
		if call.Pool == "" {
			pool = poolsByID[call.GrantID]
		}
		isMissing := call.body.Code == "pool_not_found" || call.body.Code == "pool_deleted"
		if pool != nil && pool.deletionProof == nil && (isMissing || call.Operation == record.DeletePool && call.IsSuccess()) {
			pool.deletionProof = call
		}
		switch outcome := call.getOutcome(); {
		case isMissing:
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

// listEffectiveDeletions returns the attempts that can have deleted the pool. A refusal also holds for the attempts that had ended before it began.
func (pool *poolHistory) listEffectiveDeletions() callList {
	return slices.DeleteFunc(slices.Clone(pool.deletions), func(attempt *call) bool {
		return !attempt.IsSuccess() && (attempt.IsDecided() || slices.ContainsFunc(pool.deletions, func(retry *call) bool {
			return retry.Request == attempt.Request && retry.Status == http.StatusConflict && retry.Start > attempt.End
		}))
	})
}

// checkDeletions checks that a pool is deleted without force only if it has no allocated unit, and is in use only if it has one.
func (checker *checker) checkDeletions(pool *poolHistory) {
	negatedUpper := subtractSeries(nil, pool.allocated.upper)
	for _, deletion := range pool.deletions {
		if deletion.Status == http.StatusConflict && (deletion.IsForced || negatedUpper.getMinimum(deletion.Start, deletion.End) >= 0) {
			checker.addViolation(Deletion, "pool_in_use with force, or while allocated=0: %v", deletion)
		}
	}
	proof := pool.deletionProof
	if proof == nil || pool.listEffectiveDeletions().findFirst(func(call *call) bool { return call.IsForced && call.Start <= proof.End }) != nil {
		return
	}
	// No unit can be granted after the deletion, so one that was never returned was allocated then.
	if allocated := max(pool.allocated.lower.getValue(proof.End), pool.allocated.lower.getValue(never)); allocated > 0 {
		checker.addViolation(Deletion, "pool=%s was deleted without force while allocated>=%d: %v", pool.name, allocated, proof)
	}
}
