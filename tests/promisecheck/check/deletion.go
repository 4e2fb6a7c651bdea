package check

import (
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func (pool *poolHistory) isLive() bool { return pool.deletionStart == never }

func (call *call) showsMissingPool() bool {
	return call.body.Code == "pool_not_found" || call.body.Code == "pool_deleted"
}

// indexDeletions finds when each pool was deleted.
func (checker *checker) indexDeletions() {
	namedPools := map[*poolHistory]bool{}
	for _, call := range checker.calls {
		if call.Operation != record.DeletePool && !call.showsMissingPool() {
			continue
		}
		pools := checker.listPools(call)
		if len(pools) != 1 {
			continue
		}
		pool, isProof := pools[0], call.IsSuccess() || call.showsMissingPool()
		namedPools[pool] = true
		if isProof && pool.deletionProof == nil {
			pool.deletionProof = call
		}
		if call.Operation == record.DeletePool {
			if pool.deletions = append(pool.deletions, call); isProof {
				pool.deletionEnd = min(pool.deletionEnd, call.End)
			}
		}
	}
	for pool := range namedPools {
		pool.deletionStart = pool.listEffectiveDeletions().getFirstStart(record.DeletePool)
	}
}

// listEffectiveDeletions returns the attempts that can have deleted the pool. A refusal holds for all attempts with its key.
func (pool *poolHistory) listEffectiveDeletions() callList {
	return slices.DeleteFunc(slices.Clone(pool.deletions), func(attempt *call) bool {
		return !attempt.IsSuccess() && (attempt.IsDecided() || slices.ContainsFunc(pool.deletions, func(other *call) bool {
			return other.Request == attempt.Request && other.Status == http.StatusConflict
		}))
	})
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

// showsLivePool reports whether no shard that had deleted all pools of the call could have sent its response.
func (call *call) showsLivePool() bool {
	outcome := call.getOutcome()
	return outcome == "granted" || outcome == "sold_out" || call.GrantID == "" && call.Operation != record.DeletePool && call.IsSuccess()
}

// mayShowDeletion reports whether the response may be a consequence of the deletion of its pools, after which their ids have no grant.
func (checker *checker) mayShowDeletion(call *call) bool {
	isPoolRead := call.GrantID == "" && call.Operation.IsRead() // Some of its shards may have deleted the pool.
	return call.Operation != record.DeletePool && call.body.Code != "id_conflict" && (isPoolRead || !call.showsLivePool()) && call.End >= checker.getLastDeletionStart(call)
}

// discardResponse returns an undecided copy of a call. Only the checks of missing pools and of progress see the original.
func discardResponse(original *call) *call {
	undecided := &call{Call: original.Call}
	undecided.Response = record.Response{Error: "a deletion or a recovery may have erased its cause"}
	return undecided
}

// checkMissingPools checks that exactly the deleted pools are missing, with their ids.
func (checker *checker) checkMissingPools() {
	for _, call := range checker.calls {
		pools := checker.listPools(call)
		switch {
		case checker.tour.orders[call.GrantID] != nil: // See checkDeletedItems.
		case call.showsMissingPool():
			if !slices.ContainsFunc(pools, func(pool *poolHistory) bool { return pool.deletionStart <= call.End && call.isRefusedBy(pool.name) }) {
				checker.addViolation(Durability, "a created pool is missing: %v", call)
			}
		case len(pools) == 0 || !call.showsLivePool() || call.isPolledStatus():
		case !slices.ContainsFunc(pools, func(pool *poolHistory) bool { return pool.deletionEnd >= call.Start }):
			checker.addViolation(Deletion, "pool=%s responds after its deletion: %v", pools[0].name, call)
		case call.Operation == record.Grant && call.IsSuccess():
			start := checker.writes[call.Request].getFirstStart(record.Grant)
			if slices.ContainsFunc(pools, func(pool *poolHistory) bool { return pool.deletionEnd < start }) {
				checker.addViolation(Deletion, "a new cart has an item of a deleted pool: %v", call)
			}
		}
	}
}

// checkDeletions checks that a pool is deleted without force only if it has no allocated unit, and is in use only if it has one.
func (checker *checker) checkDeletions(pool *poolHistory) {
	for _, deletion := range pool.deletions {
		start := deletion.Start
		if deletion.IsReplayed {
			start = pool.deletions.filterCalls(func(call *call) bool { return call.Request == deletion.Request }).getFirstStart(record.DeletePool)
		}
		if deletion.Status == http.StatusConflict && (deletion.IsForced || pool.allocated.upper.getMaximum(start, deletion.End) <= 0) {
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
