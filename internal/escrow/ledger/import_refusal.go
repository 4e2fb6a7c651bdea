package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The imports that keep an id from being used, and move no units.

const errAmbiguousScope conflictError = "the call is ambiguous: a token of another scope can have sent it before the grant; add its response"

// importClosure leaves a decided id alone: an earlier release saved no refusal, and an earlier settlement may have lacked it.
func (current *importer) importClosure(call *protocol.ImportedCall) (isAdded bool, err error) {
	switch {
	case current.found && current.record.Outcome != protocol.OutcomeCancelled:
		return false, nil
	case call.Response.Code == protocol.CodeGrantNotFound:
		return current.importRefusal(&call.Request, protocol.CodeGrantNotFound)
	case current.found:
		return false, nil
	default:
		current.record.Outcome, current.found = protocol.OutcomeCancelled, true
		current.PutRecord(current.id, &current.record)
		return true, nil
	}
}

// skipCallsOnClosedID keeps from a granted record the calls that another scope may have made while the id was closed for it.
// It fails for a success that can be one of those.
func (current *importer) skipCallsOnClosedID() error {
	marker, _, err := current.getRefusalMarker(current.id)
	current.hasScopedClosure = len(marker.closedScopes) > 0
	calls, closureLine, grantLine := current.imported.Calls, 0, 0
	for index := range calls {
		switch call := &calls[index]; {
		case call.Response != nil && call.Response.Grant.Outcome == protocol.OutcomeCancelled:
			current.isApplied[index], current.hasScopedClosure, closureLine = true, true, max(closureLine, call.LineNumber)
		case call.IsClosure():
			closureLine = max(closureLine, call.LineNumber)
		case call.IsDecision() && call.IsSuccess():
			grantLine = min(cmp.Or(grantLine, call.LineNumber), call.LineNumber)
		}
	}
	endLine := cmp.Or(grantLine, closureLine)
	if !current.hasScopedClosure {
		endLine = min(endLine, closureLine)
	}
	// The closure before a lost grant is lost too, and the grant's response can overtake that of the closing call.
	grant, isGrantLost := current.record.Describe(current.id), current.result.AddedCount > 0
	current.mayHaveForeignCalls = current.hasScopedClosure ||
		slices.ContainsFunc(current.imported.SharedScopes, func(scope protocol.GrantScope) bool { return !scope.HasGrant(&grant) })
	for index := 0; err == nil && index < len(calls); index++ {
		call := &calls[index]
		current.isApplied[index] = current.isApplied[index] || call.IsUncertain() && call.LineNumber < endLine
		isWholeReturn := call.Response == nil && call.IsUnprovenReturn() && call.Request.Quantity == 0 // A closed id accepts no other.
		if current.mayHaveForeignCalls && isWholeReturn && (current.hasScopedClosure || isGrantLost || call.LineNumber < grantLine) {
			var isSaved bool
			if isSaved, err = current.isCallSaved(call); err == nil && !isSaved {
				current.callIndex, err = index, errAmbiguousScope
			}
		}
	}
	return err
}

// skipAnsweredAttempts keeps from the record an unanswered write whose result is known from another line or from a saved refusal.
// After a scoped closure, only a result that has returned units is certain to be the grant's.
func (current *importer) skipAnsweredAttempts() error {
	calls, isAnswered := current.imported.Calls, map[string]bool{}
	if !slices.ContainsFunc(calls, func(call protocol.ImportedCall) bool { return call.IsUncertain() }) {
		return nil
	}
	for index := range calls {
		// An attempt of a cancel shows that the hold can have ended before the line of its response.
		if call := &calls[index]; call.Request.Operation != protocol.OperationCancel && (call.IsSuccess() || call.IsSoldOut()) &&
			(!current.hasScopedClosure || !isOptionalRelease(call)) {
			isAnswered[GetRefusalKey(&call.Request)] = true
		}
	}
	for index := range calls {
		if call := &calls[index]; call.IsUncertain() && !current.isApplied[index] {
			refusal, _, err := current.GetRefusal(&call.Request)
			if err != nil {
				return err
			}
			current.isApplied[index] = refusal.Code != 0 || isAnswered[GetRefusalKey(&call.Request)]
		}
	}
	return nil
}

// importBareMint restores the claim of a raise whose parameters are unknown. A repeat of the raise then finds the mint, and
// neither a cancel nor a grant can take the id.
func (current *importer) importBareMint(mint *protocol.Request) (isAdded bool, err error) {
	if err = current.importClaimNumber(getImportedClaim(mint)); err != nil || current.found {
		return false, err
	}
	for _, ifHeld := range []bool{false, true} {
		cancel := protocol.Request{Operation: protocol.OperationCancel, ID: current.id, IfHeld: ifHeld}
		if isAdded, err = current.importRefusal(&cancel, protocol.CodeIDConflict); err != nil {
			break
		}
	}
	return isAdded, err
}

func (current *importer) importRefusal(request *protocol.Request, code protocol.Code) (isAdded bool, err error) {
	saved, _, err := current.GetRefusal(request)
	current.SaveRefusal(request, Result{Code: code})
	return saved.Code == 0, err
}
