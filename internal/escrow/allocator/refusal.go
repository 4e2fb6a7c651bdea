package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// An attempt that waited in a paused node is identical to a new request. A refusal is therefore saved for the request's
// id and parameters, or the attempt could take effect after its caller was told that nothing changed.

func (current *call) isWriteWithID() bool {
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAdjust, protocol.OperationIncreaseLimit,
		protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationRelease, protocol.OperationCancel, protocol.OperationAmend:
		return !current.isInternal
	default:
		return false
	}
}

// replayRefusal reports whether it has completed the call with a saved refusal.
func (calls *callTable) replayRefusal(current *call) bool {
	if !current.isWriteWithID() {
		return false
	}
	if current.isIDClosed = false; !calls.mayHaveRefusal(current.request.ID) {
		return false
	}
	saved, isIDClosed, err := calls.ledger.GetRefusal(&current.request)
	if calls.recordError(err) {
		return true
	}
	if saved.Code == protocol.CodeConfirmed { // It describes the grant, so it ends with the deletion of the grant's pools.
		record, _, err := calls.ledger.GetRecord(current.request.ID)
		if calls.recordError(err) {
			return true
		}
		if record.Outcome != protocol.OutcomeGranted {
			saved = ledger.Result{}
		}
	}
	if current.isIDClosed = isIDClosed; saved.Code != 0 {
		failpoint.Count("late_duplicate_of_rejected_call")
		calls.completeCall(current, &protocol.Response{Code: saved.Code, Replayed: true, Grant: protocol.Grant{Pool: saved.Pool, Version: saved.Version}})
	}
	return saved.Code != 0
}

// isRevocableByAmendment reports whether a refused release or removal could succeed after an addition.
func isRevocableByAmendment(code protocol.Code) bool {
	return code == protocol.CodeReleaseExceedsGrant || code == protocol.CodePoolNotInGrant
}

// saveRefusal keeps every later copy of a call from contradicting its refusal. Without the space for that, it replaces response.
func (calls *callTable) saveRefusal(current *call, response *protocol.Response) {
	result := ledger.Result{Code: response.Code, Pool: response.Grant.Pool, Version: response.Grant.Version}
	switch {
	case result.Code == protocol.CodePoolClosed || result.Code == protocol.CodeTooManySaleCalls:
		calls.ledger.RaiseCallWatermark(current.caller)
	case result.Code == protocol.CodeConfirmed && current.request.Operation != protocol.OperationCancel: // The grant's records have it.
	case response.Replayed || !isRevocable(result.Code) && !isRevocableByAmendment(result.Code) && result.Code != protocol.CodeConfirmed:
	case calls.ledger.GetResult(current.caller).Code != 0: // The code is for the copies of this call alone.
	case !current.isWriteWithID():
	case current.request.Operation != protocol.OperationIncreaseLimit && calls.isSpaceLow(getRefusalSpaceLevel(result.Code)):
		*response = protocol.Response{Code: protocol.CodeOverloaded} // executeIncrease has checked before it saved its decision.
	default:
		calls.ledger.SaveRefusal(&current.request, result)
	}
}

// rejectStaleCall must precede the decision of a call whose refusal is not saved. It reports whether another copy or a later attempt
// may have had that refusal. The router then ignores the response, or repeats a call that is still pending under a new call id.
// channel selects the windows that apply to the call.
func (calls *callTable) rejectStaleCall(current *call, channel string) bool {
	isStale := !current.isRestarted && (calls.ledger.IsBelowCallWatermark(current.caller) || calls.mayPrecedeClosedRefusal(&current.request, channel))
	if isStale {
		calls.completeCall(current, &protocol.Response{Code: protocol.CodeStaleCall, ClosedRefusalCount: calls.ledger.GetClosedRefusalCount()})
	}
	return isStale
}
