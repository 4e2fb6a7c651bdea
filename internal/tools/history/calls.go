package history

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

var allowedProblems = [...][]Result{
	OperationGrant:    {ResultSoldOut, ResultCancelled, ResultIDConflict, ResultPoolNotFound},
	OperationAdjust:   {ResultSoldOut, ResultCancelled, ResultIDConflict, ResultPoolNotFound, ResultLimitTooLarge},
	OperationRead:     {ResultGrantNotFound, ResultPoolNotFound},
	OperationConfirm:  {ResultSoldOut, ResultCancelled, ResultExpired, ResultReleased, ResultIDConflict, ResultGrantNotFound, ResultPoolNotFound},
	OperationRelease:  {ResultSoldOut, ResultCancelled, ResultExpired, ResultReleaseExceedsGrant, ResultIDConflict, ResultGrantNotFound, ResultPoolNotFound},
	OperationCancel:   {ResultIDConflict, ResultPoolNotFound},
	OperationExtend:   {ResultSoldOut, ResultCancelled, ResultExpired, ResultReleased, ResultConfirmed, ResultIDConflict, ResultGrantNotFound, ResultPoolNotFound},
	OperationCreate:   {ResultPoolExists, ResultPoolDeleted},
	OperationOpen:     {ResultIDConflict, ResultPoolNotFound},
	OperationClose:    {ResultIDConflict, ResultPoolNotFound},
	OperationSchedule: {ResultIDConflict, ResultPoolNotFound},
	OperationDelete:   {ResultPoolInUse, ResultPoolNotFound},
}

func isResultAllowed(call *Call) bool {
	if call.Result == ResultPoolClosed {
		return call.Operation == OperationGrant
	}
	if call.Operation == OperationCancel && call.Result == ResultConfirmed {
		return call.IfHeld
	}
	return call.Result <= ResultOK || slices.Contains(allowedProblems[call.Operation], call.Result)
}

func (call *Call) isLifecycle() bool {
	return call.Operation == OperationCreate || call.Operation == OperationDelete || call.isSaleCall()
}

// isClaim reports whether the call asks for the id's outcome to be decided.
func (call *Call) isClaim() bool {
	return call.Operation == OperationGrant || call.Operation == OperationAdjust
}

// isRejected reports whether the call's final response says that it saved nothing.
func (call *Call) isRejected() bool {
	return call.Result == ResultPoolNotFound || call.Result == ResultLimitTooLarge
}

// isRefusal reports whether the call's response says that no attempt of its request takes effect, earlier or later.
// ResultPoolNotFound says so only if the pool was not deleted.
func (call *Call) isRefusal() bool {
	return call.Operation != OperationRead &&
		slices.Contains([]Result{ResultIDConflict, ResultReleaseExceedsGrant, ResultLimitTooLarge, ResultGrantNotFound}, call.Result)
}

// closesID reports whether the call is a write that found no grant, after which the id is never granted.
func (call *Call) closesID() bool {
	return call.isRefusal() && (call.Result == ResultGrantNotFound || call.Operation == OperationCancel)
}

// mayPreventGrant reports whether the attempts of one request can have cancelled or closed its id by the time end.
func mayPreventGrant(retries []Call, end time.Duration) bool {
	first := &retries[0]
	return first.Start <= end && (first.Operation == OperationCancel || slices.Contains([]Operation{OperationConfirm, OperationRelease, OperationExtend}, first.Operation) &&
		!slices.ContainsFunc(retries, func(call Call) bool { return call.Result.IsFinal() && !call.closesID() }))
}

// compareRequests orders calls so that the retries of one request compare equal.
func compareRequests(a, b *Call) int {
	if a.ID != b.ID {
		return cmp.Compare(a.ID, b.ID)
	}
	order := cmp.Or(cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.ReleaseID, b.ReleaseID), cmp.Compare(a.Quantity, b.Quantity))
	if order == 0 && a.Operation == OperationExtend {
		return cmp.Compare(a.TTL, b.TTL)
	}
	if order == 0 && a.IsItem && a.Operation == OperationRelease {
		return cmp.Compare(a.Pool, b.Pool)
	}
	if order == 0 && a.IfHeld != b.IfHeld {
		if a.IfHeld {
			return 1
		}
		return -1
	}
	if order != 0 || !a.isClaim() {
		return order
	}
	return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.TTL, b.TTL))
}

// groupByID sorts calls and yields those of each id, without the lifecycle calls.
func groupByID(calls []Call) iter.Seq[[]Call] {
	slices.SortFunc(calls, func(a, b Call) int {
		if order := compareRequests(&a, &b); order != 0 {
			return order
		}
		return cmp.Compare(a.Start, b.Start)
	})
	return func(yield func([]Call) bool) {
		for group := range splitRuns(calls, func(a, b *Call) bool { return a.ID == b.ID && a.isLifecycle() == b.isLifecycle() }) {
			if !group[0].isLifecycle() && !yield(group) {
				return
			}
		}
	}
}

// groupByRequest yields the retries of each request of one id, in order of Start.
func groupByRequest(idCalls []Call) iter.Seq[[]Call] {
	return splitRuns(idCalls, func(a, b *Call) bool { return compareRequests(a, b) == 0 })
}

func splitRuns(calls []Call, isSameRun func(a, b *Call) bool) iter.Seq[[]Call] {
	return func(yield func([]Call) bool) {
		for start, end := 0, 1; start < len(calls); end++ {
			if end == len(calls) || !isSameRun(&calls[start], &calls[end]) {
				if !yield(calls[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// getOutcome returns the outcome of the id that the call reveals, or ResultNoResponse.
func (call *Call) getOutcome() Result {
	switch {
	case call.isClaim() && (call.Result == ResultOK || call.Result == ResultSoldOut || call.Result == ResultCancelled):
		return call.Result
	case call.Result == ResultExpired, call.Result == ResultConfirmed:
		return ResultOK
	case call.Result != ResultOK:
		return ResultNoResponse
	case call.Operation == OperationRead:
		return call.Outcome
	case call.Operation == OperationConfirm || call.Operation == OperationExtend || call.Released > 0:
		return ResultOK
	}
	return ResultNoResponse
}

// hasSavedResponse reports whether every later retry must replay the call's response.
func (call *Call) hasSavedResponse() bool {
	if call.isClaim() {
		return call.getOutcome() != ResultNoResponse
	}
	if call.Operation == OperationExtend {
		return slices.Contains([]Result{ResultOK, ResultExpired, ResultReleased, ResultConfirmed}, call.Result)
	}
	return call.Operation == OperationRelease && call.Result == ResultOK || call.isRefusedCancel()
}

// isRefusedCancel reports whether the call is a conditional cancel that found a confirmed grant.
func (call *Call) isRefusedCancel() bool {
	return call.Operation == OperationCancel && call.Result == ResultConfirmed
}

// findFirstResponse returns the saved response that arrived first, or nil.
func findFirstResponse(retries []Call) (first *Call) {
	for index := range retries {
		if call := &retries[index]; call.hasSavedResponse() && (first == nil || call.End < first.End) {
			first = call
		}
	}
	return first
}
