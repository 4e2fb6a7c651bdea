package check

import (
	"cmp"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// The exemptions of "After a disaster" in docs/guarantees.md. None applies to an order or an adjustment that has succeeded.

// getLossEnd returns the end of the Loss event during which a shard of its site may have handled the call, or 0.
func (checker *checker) getLossEnd(call *call) (end record.Time) {
	for _, loss := range checker.events[record.Loss] {
		isOfSite := cmp.Or(call.Site, loss.Description) == loss.Description && canBeHomeSite(loss.Description, call.GrantID)
		if (isOfSite || loss.Description == "") && call.End >= loss.Start && call.Start <= loss.End {
			end = max(end, loss.End)
		}
	}
	return end
}

// isLosableResponse reports whether the call is a refusal that no settlement restores, or a read that may show such a refusal
// or an unanswered write. An open, a close or a schedule is lost only with the whole cluster.
func (checker *checker) isLosableResponse(call *call) bool {
	if call.Operation.IsSaleCall() {
		return checker.getLossEnd(call) != 0 && checker.events[record.Loss][0].Description == ""
	}
	isOutcome := call.closesID() || call.getOutcome() != "" && (call.Operation == record.Grant || call.Operation == record.Adjust)
	return (call.Operation == record.GetGrant || call.IsDecided() && !call.IsSuccess() && !isOutcome) && checker.getLossEnd(call) != 0
}

// hasLosableState reports whether the state beside a replay is unknown before the settlement, or shows an expiry that may be lost.
func (checker *checker) hasLosableState(call *call) bool {
	return (call.GrantState == "unknown" || call.GrantState == "expired") && checker.getLossEnd(call) != 0
}

// sumLostGrants bounds the units that lost commits gave to unanswered grants, whose repeats were then refused.
func (checker *checker) sumLostGrants(pool *poolHistory) series {
	units := seriesSum{}
	for _, attempts := range pool.writes {
		unanswered := attempts.findFirst(func(call *call) bool { return !call.IsDecided() && checker.getLossEnd(call) != 0 })
		if unanswered != nil && unanswered.Operation == record.Grant && attempts.findFirst((*call).IsSuccess) == nil {
			quantity := unanswered.GetItems().FindItem(pool.name).Quantity
			units[attempts.getFirstStart(record.Grant)] += quantity
			units[checker.getLossEnd(unanswered)] -= quantity
		}
	}
	return units.buildSeries()
}
