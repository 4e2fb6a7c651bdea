package check

import (
	"cmp"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// countCoverage counts the first result of the less common writes, which shows whether a run has reached both sides of their races.
func (checker *checker) countCoverage() {
	coverage := checker.report.Coverage
	for request, attempts := range checker.writes {
		first := attempts.findFirst((*call).IsDecided)
		if first == nil {
			continue
		}
		switch result := cmp.Or(first.body.Code, "ok"); {
		case len(request.ListOptions()) > 0:
			coverage["choice/"+result]++
		case !request.Items.IsEmpty():
			coverage["cart/"+result]++
		case request.Operation == record.Amend, request.Operation == record.Extend, request.Operation == record.CancelIfHeld, request.Operation == record.ClosePool,
			request.Operation == record.ReuseID, result == "pool_closed":
			coverage[string(request.Operation)+"/"+result]++
		}
	}
	for _, pool := range checker.pools {
		if pool.deletionEnd != never {
			coverage["deleted_pools"]++
		}
	}
	for _, pool := range checker.tour.pools {
		if pool.deletionEnd != never {
			coverage["deleted_tour_pools"]++
		}
	}
	for _, items := range checker.grants {
		checker.countOverload(items[0])
	}
}

// countOverload counts the ids whose only request was refused as overloaded, by what the next read found. The manual
// allows an outcome after any 503, so that is no violation.
func (checker *checker) countOverload(grant *grantHistory) {
	if len(grant.calls) < 2 {
		return
	}
	refusal, read := grant.calls[0], grant.calls[1]
	if refusal.body.Reason == "overloaded" && refusal.RetryLoopStart == 0 && read.Operation == record.GetGrant && read.IsDecided() {
		checker.report.Coverage["overloaded/"+cmp.Or(read.body.Outcome, read.body.Code)]++
	}
}
