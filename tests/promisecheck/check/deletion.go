package check

import (
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
}
