package check

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// timestampResolution is the precision of the times in responses.
const timestampResolution = time.Millisecond

// checkExtensions checks that expires_at moves only forward and only as requested, and that an extension and the
// expiry do not both win. The oversell check counts the units as held until the extended time.
func (checker *checker) checkExtensions(grant *grantHistory) {
	for _, current := range grant.calls {
		expiry := current.getExpiry()
		if current.Operation == record.Extend && current.IsSuccess() {
			minimum := checker.writes[current.Request].getFirstStart(record.Extend).Add(current.GetTTL() - timestampResolution)
			if current.body.State != "held" || expiry < minimum {
				checker.addViolation(Extensions, "expected state=held and expires_at>=%v: %v", minimum, current)
			}
			if expired := grant.calls.findState("expired"); expired != nil && expired.End < expiry {
				checker.addViolation(Extensions, "both extended and expired: %v and %v", current, expired)
			}
		}
		if expiry == 0 {
			continue
		}
		if expiry != grant.initialExpiresAt && !slices.ContainsFunc(grant.calls, func(call *call) bool { return checker.explainsExpiry(call, current) }) {
			checker.addViolation(Extensions, "no request explains expires_at=%v: %v", expiry, current)
		}
		longer := grant.calls.findFirst(func(call *call) bool { return call.getExpiry() > expiry })
		if longer != nil && (current.getState() == "expired" || current.showsCurrentState() && longer.End < current.Start) {
			checker.addViolation(Extensions, "an extension is lost: %v, but %v", longer, current)
		}
	}
}

// explainsExpiry reports whether a call is an extension that can have set the expires_at of the observation.
func (checker *checker) explainsExpiry(extension, observation *call) bool {
	if extension.Operation != record.Extend {
		return false
	}
	attempts, decidedAt := checker.writes[extension.Request], observation.getExpiry().Add(-extension.GetTTL())
	return !attempts.isRejected() && decidedAt >= extension.Start.Add(-timestampTolerance) &&
		decidedAt <= min(attempts.getFirstSuccessEnd(), observation.End).Add(timestampTolerance)
}

func (checker *checker) hasUndecidedExtension(grant *grantHistory) bool {
	return slices.ContainsFunc(grant.calls, func(extension *call) bool {
		return extension.Operation == record.Extend &&
			!slices.ContainsFunc(grant.calls, func(call *call) bool { return call.Request == extension.Request && call.IsDecided() })
	})
}

// checkConditionalCancels checks that such a cancel succeeds on a confirmed grant only after another call has emptied it.
func (checker *checker) checkConditionalCancels(grant *grantHistory) {
	for _, cancel := range grant.calls {
		if cancel.Operation != record.CancelIfHeld {
			continue
		}
		if cancel.IsSuccess() && !isUnconfirmedHold(grant) && grant.remaining.lower.getValue(cancel.End) > 0 {
			checker.addViolation(ConditionalCancel, "a confirmed grant was cancelled: %v", cancel)
		}
		original := *cancel
		if cancel.IsReplayed { // Any earlier attempt can have saved the refusal.
			original.Start = grant.calls.getFirstStart(record.CancelIfHeld)
		}
		if cancel.body.Code == "confirmed" && !grant.canHaveState("confirmed", &original) {
			checker.addViolation(ConditionalCancel, "refused although the grant was not confirmed: %v", cancel)
		}
	}
}

// checkReplayStates checks the state beside each replayed grant, confirm and extension.
func (checker *checker) checkReplayStates(grant *grantHistory) {
	for _, call := range grant.calls {
		isRequired := call.IsReplayed && call.IsSuccess() && (call.Operation == record.Grant || call.Operation == record.Confirm || call.Operation == record.Extend)
		switch {
		case call.isBeforeUpgrade, checker.hasLosableState(call, grant.calls):
		case call.GrantState == "" && isRequired:
			checker.addViolation(ReplayState, "a replay lacks the grant's state: %v", call)
		case call.GrantState != "" && !grant.canHaveState(call.GrantState, call):
			checker.addViolation(ReplayState, "grant_state=%s was not current: %v", call.GrantState, call)
		}
	}
}

// canHaveState reports whether the other calls allow the grant to have had the state at some instant of the call.
func (grant *grantHistory) canHaveState(state string, current *call) bool {
	switch {
	case state == "unknown", !holdsUnits(state) && grant.remaining.lower.getValue(current.End) > 0,
		state == "confirmed" && grant.getTTL() > 0 && grant.calls.getFirstStart(record.Confirm) > current.End:
		return false
	}
	return !slices.ContainsFunc(grant.calls, func(other *call) bool {
		otherState := other.getState()
		return otherState != "" && (other.End < current.Start && !canFollow(otherState, state) ||
			!other.IsReplayed && other.Start > current.End && !canFollow(state, otherState))
	})
}

func canFollow(earlierState, laterState string) bool {
	return earlierState == laterState || earlierState == "held" || earlierState == "confirmed" && laterState == "released"
}
