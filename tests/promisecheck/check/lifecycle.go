package check

import "github.com/escrowd/escrowd/tests/promisecheck/record"

// checkDurability checks that no call shows a grant as it was before an earlier response.
func (checker *checker) checkDurability(grant *grantHistory) {
	decided := grant.calls.findFirst(func(call *call) bool { return call.getOutcome() != "" })
	holdEnded := grant.calls.findFirst(func(call *call) bool { return call.getState() != "" && call.getState() != "held" })
	for _, call := range grant.calls {
		switch {
		case decided == nil || call.Start <= decided.End:
		case call.closesID() && call.IsReplayed && decided.getOutcome() == "cancelled":
		case call.body.Code == "grant_not_found" || call.body.Code == "pool_closed":
			checker.addViolation(Durability, "an outcome is lost: %v, then %v", decided, call)
		case !call.showsCurrentState():
		case call.body.Remaining > grant.remaining.upper.getValue(call.Start):
			checker.addViolation(Durability, "a release is lost: expected remaining<=%d: %v", grant.remaining.upper.getValue(call.Start), call)
		case call.getState() == "held" && holdEnded != nil && call.Start > holdEnded.End:
			checker.addViolation(Durability, "the end of a hold is lost: %v, then %v", holdEnded, call)
		}
	}
}

// checkLifecycle checks that each write has its documented effect, and that nothing else changes a grant.
func (checker *checker) checkLifecycle(grant *grantHistory) {
	if grant.remaining.upper.getValue(never) < 0 {
		checker.addViolation(Lifecycle, "the releases of id=%s exceed quantity=%d", grant.id, grant.quantity)
	}
	for _, call := range grant.calls {
		body, minimum := call.body, grant.remaining.lower.getValue(call.End)
		isRelease := call.Operation == record.Release && call.IsSuccess()
		mustBeEmpty := call.Operation == record.Cancel || call.Operation == record.CancelIfHeld || isRelease && call.Quantity == 0 ||
			body.State == "released" || body.State == "expired" || body.State == "none"
		switch {
		case call.showsRemaining() && body.Remaining < minimum:
			checker.addViolation(Lifecycle, "units were freed without a request: expected remaining>=%d: %v", minimum, call)
		case mustBeEmpty && body.Remaining != 0:
			checker.addViolation(Lifecycle, "expected remaining=0: %v", call)
		case isRelease && call.Quantity != 0 && body.Released != call.Quantity:
			checker.addViolation(Lifecycle, "expected released=%d: %v", call.Quantity, call)
		case body.Code == "release_exceeds_grant" && call.Quantity <= minimum:
			checker.addViolation(Lifecycle, "a release was refused with remaining>=%d: %v", minimum, call)
		case body.Code == "cancelled" && !grant.canBeCancelledAt(call.End):
			checker.addViolation(Lifecycle, "an id is cancelled without a request: %v", call)
		case call.getState() == "confirmed" && grant.getTTL() > 0 && grant.calls.getFirstStart(record.Confirm) > call.End:
			checker.addViolation(Lifecycle, "a hold is confirmed without a request: %v", call)
		}
	}
}

// canBeCancelledAt reports whether a cancel has begun by instant, or a write that may have found no grant and closed the id.
func (grant *grantHistory) canBeCancelledAt(instant record.Time) bool {
	return grant.calls.findFirst(func(call *call) bool {
		isCancel := call.Operation == record.Cancel || call.Operation == record.CancelIfHeld
		canCloseID := grant.firstGranted == nil && !call.Operation.IsRead() && call.Operation != record.Grant
		return call.Start <= instant && (isCancel || canCloseID && (!call.IsDecided() || call.body.Code == "grant_not_found"))
	}) != nil
}
