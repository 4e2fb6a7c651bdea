package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// An attempt that waited in a paused node is identical to a new request. A refusal is therefore saved for the request's
// id and parameters, or the attempt could take effect after its caller was told that nothing changed.

func (current *call) isWriteWithID() bool {
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAdjust, protocol.OperationMint,
		protocol.OperationConfirm, protocol.OperationRelease, protocol.OperationCancel:
		return !current.isInternal
	default:
		return false
	}
}

// replayRefusal reports whether it has completed the call with a saved refusal.
func (allocator *Allocator) replayRefusal(current *call) bool {
	if !current.isWriteWithID() || failpoint.IsEnabled("late_duplicate_takes_effect") {
		return false
	}
	code, isClosed, err := allocator.ledger.GetRefusal(&current.request)
	if allocator.failOn(err) {
		return true
	}
	if current.isClosed = isClosed; code != 0 {
		failpoint.Count("late_duplicate_of_rejected_call")
		allocator.completeCall(current, &protocol.Response{Code: code, Replayed: true})
	}
	return code != 0
}

// saveRefusal saves a response that no record of an outcome implies. A deletion has no id, so its code is saved for the
// copies of its call, and a fence stops its other attempts.
func (allocator *Allocator) saveRefusal(current *call, response *protocol.Response) {
	switch code := response.Code; {
	case response.Replayed || !isRevocable(code) && code != protocol.CodeReleaseExceedsGrant:
	case allocator.ledger.GetAnswer(current.caller) != 0: // The code is for the copies of this call alone.
	case current.request.Operation == protocol.OperationDeletePool:
		allocator.ledger.SaveAnswer(current.caller, code)
		allocator.ledger.AdvanceDeletionFence(&current.request)
	case current.isWriteWithID():
		allocator.ledger.SaveRefusal(&current.request, code)
	}
}
