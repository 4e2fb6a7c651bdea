package check

import (
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkOutcome checks that all responses for an id agree on its outcome and parameters.
func (checker *checker) checkOutcome(grant *grantHistory) {
	first := grant.calls.findFirst(func(call *call) bool { return call.getOutcome() != "" })
	if closing := grant.calls.findFirst((*call).closesID); closing != nil && first != nil && first.getOutcome() != "cancelled" {
		checker.addViolation(OneOutcome, "an id was decided although a write found no grant: %v and %v", closing, first)
	}
	for _, current := range grant.calls {
		isOtherRequest := func(other *call) bool {
			return other.Operation == record.Grant && other.Request != current.Request && other.Start <= current.End
		}
		switch body := current.body; {
		case current.getOutcome() != "" && current.getOutcome() != first.getOutcome():
			checker.addViolation(OneOutcome, "two outcomes: %v and %v", first, current)
		case body.Outcome == "granted" && (body.ID != grant.id || body.Pool != grant.pool || body.Quantity != grant.quantity),
			current.Operation == record.Grant && current.IsSuccess() && current.Request != grant.request:
			checker.addViolation(OneOutcome, "granted with other parameters than request=%+v: %v", grant.request, current)
		case body.Code == "id_conflict" && !slices.ContainsFunc(grant.calls, isOtherRequest):
			checker.addViolation(OneOutcome, "id_conflict without a conflicting request: %v", current)
		}
	}
}

// checkReplays checks that the attempts of one write got one response, and that only one of them was executed.
func (checker *checker) checkReplays(attempts callList) {
	first := attempts.findFirst((*call).isSaved)
	if first == nil || first.Operation == record.DeletePool && checker.mayShowLostCommit(first) { // A settlement restores no key.
		return
	}
	verbatim := attempts.findFirst(func(call *call) bool { return call.isSaved() && !call.IsReencoded })
	executed := attempts.findFirst(func(call *call) bool { return call.IsSuccess() && !call.IsReplayed })
	marked := attempts.findFirst((*call).requiresReplayHeader)
	for _, call := range attempts {
		switch {
		case !call.IsDecided(), call.isProvisional() && call.Start <= first.End:
		case call.Status != first.Status || call.body != first.body:
			checker.addViolation(OneOutcome, "a repeat got another response: %v and %v", first, call)
		case call.isSaved() && !call.IsReencoded && call.Body != verbatim.Body:
			checker.addViolation(OneOutcome, "a replay is not byte-identical: %v and %v", verbatim, call)
		case call.IsSuccess() && !call.IsReplayed && call != executed:
			checker.addViolation(OneOutcome, "executed twice: %v and %v", executed, call)
		case !call.IsReplayed && marked != nil && call.Start > marked.End:
			checker.addViolation(OneOutcome, "a repeat lacks Idempotent-Replayed: %v and %v", marked, call)
		}
	}
}

// requiresReplayHeader reports whether later repeats of the call must be marked as replays. The first release did not
// store that a confirm had been refused.
func (call *call) requiresReplayHeader() bool {
	if call.isBeforeUpgrade && call.Operation == record.Confirm {
		return call.IsSuccess()
	}
	return call.isSaved()
}
