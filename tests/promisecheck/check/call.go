package check

import (
	"math"
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// never is later than every recorded time.
const never = record.Time(math.MaxInt64)

// call is a recorded call with its parsed body, and its interval widened by the clock tolerance.
type call struct {
	record.Call
	body record.Body
	// exportLines holds the body of a successful export.
	exportLines []record.Body
	// page holds the body of a successful list or feed read.
	page record.Page
	// isBeforeUpgrade is set if an earlier release may have responded. Some of those saved no 404, no 422 and no 409 of a cancel,
	// and could decide a delayed copy of an attempt that got 423.
	isBeforeUpgrade bool
}

// getOutcome returns the outcome that the response shows for the call's id, or "".
func (call *call) getOutcome() string {
	switch code := call.body.Code; {
	case code == "cancelled" && call.Operation == record.Confirm: // Also said of a hold that was granted and then cancelled.
		return ""
	case code == "sold_out" || code == "cancelled":
		return code
	case code == "expired" || code == "released" || code == "confirmed" || call.body.Released > 0:
		return "granted"
	}
	return call.body.Outcome
}

// getState returns the state that the response shows for the call's grant, or "".
func (call *call) getState() string {
	if code := call.body.Code; code == "expired" || code == "released" || code == "confirmed" {
		return code
	}
	return call.body.State
}

// showsRemaining reports whether body.Remaining was the grant's remaining units at some instant before End.
func (call *call) showsRemaining() bool {
	return call.getState() != "" && call.body.Code != "confirmed" || call.Operation == record.Release && call.IsSuccess()
}

// showsCurrentState is like showsRemaining, but the instant is also after Start.
func (call *call) showsCurrentState() bool { return call.showsRemaining() && !call.IsReplayed }

// isSaved reports whether every repeat of this write must get the same response.
func (call *call) isSaved() bool {
	return call.IsSuccess() || call.Status == http.StatusConflict && (call.Operation != record.CancelIfHeld || !call.isBeforeUpgrade || call.IsReplayed) ||
		(!call.isBeforeUpgrade || call.IsReplayed) && (call.Status == http.StatusNotFound || call.Status == http.StatusUnprocessableEntity)
}

// closesID reports whether the call is a write that found no grant, after which its id is never granted.
func (call *call) closesID() bool {
	return call.body.Code == "grant_not_found" && !call.Operation.IsRead() && call.isSaved()
}

// isProvisional reports whether the call's refusal is not saved, so that another attempt can still succeed.
func (call *call) isProvisional() bool {
	return call.Status == http.StatusLocked || call.Status == http.StatusConflict && !call.isSaved() ||
		call.isBeforeUpgrade && call.body.Code == "grant_not_found"
}

// canTakeEffect is false for an attempt that got 423. Any other can be the one that decided its request.
func (call *call) canTakeEffect() bool {
	return call.Status != http.StatusLocked || call.isBeforeUpgrade
}

// getExpiry returns the expires_at of the response, or 0.
func (call *call) getExpiry() record.Time {
	if call.body.ExpiresAt.IsZero() {
		return 0
	}
	return record.ConvertTime(call.body.ExpiresAt)
}

func (call *call) getMidpoint() record.Time { return call.Start + (call.End-call.Start)/2 }

// callList is ordered by End.
type callList []*call

// findFirst returns the matching call that ended first, or nil.
func (calls callList) findFirst(matches func(*call) bool) *call {
	if index := slices.IndexFunc(calls, matches); index >= 0 {
		return calls[index]
	}
	return nil
}

func (calls callList) filterCalls(matches func(*call) bool) callList {
	return slices.DeleteFunc(slices.Clone(calls), func(call *call) bool { return !matches(call) })
}

// getFirstSuccessEnd returns the instant by which one of the calls has certainly taken effect, or never.
func (calls callList) getFirstSuccessEnd() record.Time {
	if success := calls.findFirst((*call).IsSuccess); success != nil {
		return success.End
	}
	return never
}

func (calls callList) findOutcome(outcome string) *call {
	return calls.findFirst(func(call *call) bool { return call.getOutcome() == outcome })
}

func (calls callList) findState(state string) *call {
	return calls.findFirst(func(call *call) bool { return call.getState() == state })
}

// getFirstStart returns the earliest instant at which a call of the operation can have taken effect, or never.
func (calls callList) getFirstStart(operation record.Operation) record.Time {
	start := never
	for _, call := range calls {
		if call.Operation == operation && call.canTakeEffect() {
			start = min(start, call.Start)
		}
	}
	return start
}

// isRejected reports whether the attempts of one write are known to have no effect.
func (calls callList) isRejected() bool {
	return calls.findFirst((*call).IsSuccess) == nil && slices.ContainsFunc(calls, func(call *call) bool {
		return call.isSaved() || call.Status == http.StatusUnprocessableEntity
	})
}
