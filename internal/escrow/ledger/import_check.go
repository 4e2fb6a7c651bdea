package ledger

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The comparison of an imported record with the acknowledged responses.

// applyReportedState ends a hold that a response shows to be confirmed or expired, also if the file lacks that step.
func (current *importer) applyReportedState() {
	isReported := func(state protocol.State) bool {
		return current.record.State == protocol.StateHeld && slices.ContainsFunc(current.imported.Calls, func(call protocol.ImportedCall) bool {
			return call.GetRefusingState() == state || call.IsSuccess() && (call.Response != nil && call.Response.Grant.State == state || call.Request.Cart != nil && call.Request.Cart.RequiredState == state)
		})
	}
	if isReported(protocol.StateConfirmed) {
		current.changeRecord(func() { current.Confirm(current.id, &current.record) })
	} else if isReported(protocol.StateExpired) {
		current.returnAllUnits(protocol.OperationExpire)
	}
}

// isReportedAsReleased reports whether a refusal shows that a release or a cancel has preceded the expiry.
func (current *importer) isReportedAsReleased() bool {
	return slices.ContainsFunc(current.imported.Calls, func(call protocol.ImportedCall) bool { return call.GetRefusingState() == protocol.StateReleased })
}

// mayBeForeignReturn reports whether call is an unanswered cancel, release or removal that may never have reached the grant. Only
// the grant itself, and no closure for another scope, refuses a write as released.
func (current *importer) mayBeForeignReturn(call *protocol.ImportedCall) bool {
	return current.mayHaveForeignCalls && call.IsUncertain() && call.IsUnprovenReturn() &&
		(call.Request.Operation == protocol.OperationCancel || !slices.ContainsFunc(current.imported.Calls, func(refusal protocol.ImportedCall) bool {
			return refusal.GetRefusingState() == protocol.StateReleased && refusal.Response.Grant.State != protocol.StateNone
		}))
}

func (current *importer) hasQuantities(items []protocol.Item) bool {
	return !slices.ContainsFunc(items, func(item protocol.Item) bool { return item.Quantity > current.record.getPoolQuantity(item.Pool) })
}

// verifyQuantities fails if a response shows units that the record has never had.
func (current *importer) verifyQuantities() error {
	for index := range current.imported.Calls {
		if !current.hasQuantities(current.imported.Calls[index].ListReportedItems()) {
			current.callIndex = index
			return conflictError("the response has units that no line adds; add the line of each amendment")
		}
	}
	return nil
}

// verifyResponses accepts a record with more remaining units than a response, because the file may lack a release.
func (current *importer) verifyResponses() error {
	if current.record.Outcome != protocol.OutcomeGranted || current.record.IsAdjustment {
		return nil
	}
	model := newOrderModel(&current.record)
	for index := range current.imported.Calls {
		call := &current.imported.Calls[index]
		if call.Request.Operation != protocol.OperationRelease || call.Response == nil || !call.IsSuccess() {
			continue
		}
		var quantity int64
		releasedIndex, _ := model.findReleasedItem(&call.Request)
		for itemIndex, item := range model.items {
			if releasedIndex < 0 || releasedIndex == itemIndex {
				quantity += item.Quantity
			}
		}
		if released, remaining := call.Response.Released, call.Response.Grant.Remaining; released > quantity-remaining {
			current.callIndex = index
			return conflictError(fmt.Sprintf("released=%d and remaining=%d exceed the grant's quantity=%d; add the line of each amendment", released, remaining, quantity))
		}
	}
	return current.verifyQuantities()
}
