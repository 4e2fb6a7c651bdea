package check

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// poolHistory is what the record says about one pool.
type poolHistory struct {
	name         string
	initialLimit int64
	opensAt      record.Time
	grants       []*grantHistory
	// writes holds the attempts of each write that names the pool.
	writes []callList
	// reads holds the successful audits, exports and status reads.
	reads            callList
	limit, allocated bounds
	grantVolume      changeVolume
	deletions        callList
	// The pool is deleted between these instants, which are never unless a call shows otherwise.
	deletionStart, deletionEnd record.Time
	// deletionProof is the first call that shows the pool as deleted, or nil.
	deletionProof *call
}

// sumRemaining bounds the units that the matching grants hold.
func (pool *poolHistory) sumRemaining(matches func(*grantHistory) bool) bounds {
	lower, upper := seriesSum{}, seriesSum{}
	for _, grant := range pool.grants {
		if matches(grant) {
			lower.addSeries(grant.remaining.lower, 1)
			upper.addSeries(grant.remaining.upper, 1)
		}
	}
	return bounds{lower.buildSeries(), upper.buildSeries()}
}

func (pool *poolHistory) computeBounds() {
	pool.allocated = pool.sumRemaining(func(*grantHistory) bool { return true })
	lower, upper := seriesSum{0: pool.initialLimit}, seriesSum{0: pool.initialLimit}
	for _, attempts := range pool.writes {
		if attempts[0].Operation != record.Adjust || attempts.isRejected() {
			continue
		}
		delta, upperChange, lowerChange := attempts[0].Quantity, attempts.getFirstStart(record.Adjust), never
		if success := attempts.findFirst((*call).IsSuccess); success != nil {
			lowerChange = success.End
		}
		if delta < 0 {
			lowerChange, upperChange = upperChange, lowerChange
		}
		lower[lowerChange] += delta
		upper[upperChange] += delta
	}
	pool.limit = bounds{lower.buildSeries(), upper.buildSeries()}
}

// checkOversell checks that the units that were certainly allocated never exceed the highest possible limit.
func (checker *checker) checkOversell(pool *poolHistory) {
	maxUnallocated := subtractSeries(pool.limit.upper, pool.allocated.lower)
	worst := slices.MinFunc(maxUnallocated, func(left, right step) int { return cmp.Compare(left.value, right.value) })
	if worst.value < 0 {
		checker.addViolation(NoOversell, "pool=%s has allocated>=%d and limit<=%d at %v",
			pool.name, pool.allocated.lower.getValue(worst.start), pool.limit.upper.getValue(worst.start), worst.start)
	}
}

// checkSoldOut checks that the pool can have had too few units between a request's first attempt and its refusal.
func (checker *checker) checkSoldOut(pool *poolHistory) {
	minUnallocated := subtractSeries(subtractSeries(pool.limit.lower, pool.allocated.upper), checker.sumLostGrants(pool))
	for _, attempts := range pool.writes {
		refusal := attempts.findOutcome("sold_out")
		if refusal == nil || !refusal.isRefusedBy(pool.name) {
			continue
		}
		checker.report.SoldOutCount++
		requested := refusal.GetItems().FindItem(pool.name).Quantity
		if refusal.Operation == record.Adjust {
			requested = -requested
		}
		if unallocated := max(0, minUnallocated.getMinimum(attempts.getFirstStart(refusal.Operation), refusal.End)); unallocated >= requested {
			checker.addViolation(TrueSoldOut, "unallocated>=%d throughout the request: %v", unallocated, refusal)
		}
	}
}
