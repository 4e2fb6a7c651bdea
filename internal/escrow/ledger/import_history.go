package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Writes without a response" in spec/settlement.md.

const errAmbiguousAmendment conflictError = "the amendment is ambiguous: the id's responses do not show whether it took effect; " +
	"add the id's missing lines, or list it as a success, or remove it"

// callKey is equal for the repeats of a call on one grant.
type callKey struct {
	operation protocol.Operation
	id        string
}

func (current *importer) getCallKey(request *protocol.Request) callKey {
	if request.Operation == protocol.OperationRelease {
		return callKey{request.Operation, current.getImportedReleaseID(request)}
	}
	return callKey{request.Operation, request.ReleaseID}
}

// getImportedReleaseID is Record.GetChangeID after the lost amendments, which can add request.Pool or make the grant a cart.
func (current *importer) getImportedReleaseID(request *protocol.Request) string {
	itemPool, _, code := current.record.SelectReleasedItem(request)
	isAddition := func(call protocol.ImportedCall) bool {
		return call.Request.Operation == protocol.OperationAmend && (call.IsSuccess() || call.IsUncertain()) && hasAddition(&call.Request)
	}
	if request.ReleaseID == "" && itemPool != request.Pool &&
		(code == protocol.CodePoolNotInGrant || request.Quantity == 0 && current.record.Remaining > 0 && slices.ContainsFunc(current.imported.Calls, isAddition)) {
		itemPool = request.Pool
	}
	return GetReleaseID(request.ReleaseID, itemPool)
}

// listLostCalls returns the calls that the record lacks and that bear on its units, each once.
func (current *importer) listLostCalls() (*historySearch, error) {
	search := &historySearch{calls: current.imported.Calls}
	isListed := map[callKey]bool{}
	for _, isUncertain := range []bool{false, true} {
		for index := range search.calls {
			call := &search.calls[index]
			if current.isApplied[index] || call.IsUncertain() != isUncertain || call.IsClosure() || call.GetRefusingState() != protocol.StateNone {
				continue
			}
			isSaved, err := current.isCallSaved(call)
			if err != nil {
				return nil, err
			}
			key, operation := current.getCallKey(&call.Request), call.Request.Operation
			switch {
			case isSaved || isListed[key]:
			case current.predatesExchange(call):
				current.isApplied[index] = true
			case isUncertain && (operation == protocol.OperationRelease || operation == protocol.OperationAmend):
				search.unanswered = append(search.unanswered, index)
			case call.IsSuccess() && !isOptionalRelease(call):
				search.acknowledged = append(search.acknowledged, index)
			}
			isListed[key] = true
		}
	}
	slices.SortStableFunc(search.acknowledged, func(left, right int) int {
		return cmp.Compare(search.calls[left].LineNumber, search.calls[right].LineNumber)
	})
	return search, nil
}

// applyLostCalls applies the history that explains the responses, if an unanswered write can be a part of it, or if the results
// and the events depend on the order of different kinds of call. Otherwise, or if the file lacks a release or has two histories of a
// rollback, it applies only the additions.
func (current *importer) applyLostCalls() error {
	search, err := current.listLostCalls()
	if err != nil {
		return err
	}
	current.restoreExpiredHold(search.acknowledged)
	isEdit := func(index int) bool { return search.calls[index].Request.Operation != protocol.OperationRelease }
	if len(search.unanswered) == 0 && (len(search.acknowledged) < 2 || !slices.ContainsFunc(search.acknowledged, isEdit)) {
		return current.importAdditions()
	}
	if !search.findHistory(newOrderModel(&current.record)) {
		return current.importWithoutHistory(search)
	}
	if search.ambiguousIndex >= 0 {
		current.callIndex = search.ambiguousIndex
		return errAmbiguousAmendment
	}
	for _, step := range search.history {
		call := search.calls[step.index]
		if call.IsUncertain() {
			call.Response = step.response
		}
		if call.Request.Operation == protocol.OperationCancel { // Nothing follows it.
			continue
		}
		if err := current.applyCallAt(step.index, &call); err != nil {
			return err
		}
	}
	return nil
}

// importWithoutHistory fails if only a release's response could show whether an unanswered addition took effect.
func (current *importer) importWithoutHistory(search *historySearch) error {
	if err := current.importAdditions(); err != nil {
		return err
	}
	hasRelease := slices.ContainsFunc(search.acknowledged, func(index int) bool {
		return search.calls[index].Request.Operation == protocol.OperationRelease && search.calls[index].Response != nil
	})
	for _, index := range search.unanswered {
		if hasRelease && search.isAddition(index) && current.pendingRemovals[search.calls[index].Request.ReleaseID] == nil {
			current.callIndex = index
			return errAmbiguousAmendment
		}
	}
	return nil
}
