package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// An import needs no free units. If its calls are in no known order, all additions therefore precede all removals, each of
// which then finds its units.

func (current *importer) importAdditions() error {
	calls := current.imported.Calls
	mayPrecedeConfirm := func(call *protocol.ImportedCall) bool {
		return call.IsSuccess() && (call.Response == nil || call.Response.Grant.State != protocol.StateConfirmed)
	}
	for _, isSelected := range []func(*protocol.ImportedCall) bool{mayPrecedeConfirm, (*protocol.ImportedCall).IsSuccess, current.isProvenAddition} {
		for index := range calls {
			if current.isApplied[index] || calls[index].Request.Operation != protocol.OperationAmend || !isSelected(&calls[index]) {
				continue
			}
			current.callIndex = index
			if err := current.importAdditionsOf(&calls[index].Request); err != nil {
				return err
			}
		}
		if err := current.importConfirmIfComplete(); err != nil {
			return err
		}
	}
	return current.verifyQuantities()
}

// importConfirmIfComplete keeps later additions out of the events of a confirm, once the hold has all units that its response shows.
func (current *importer) importConfirmIfComplete() error {
	calls := current.imported.Calls
	hasLaterAddition := slices.ContainsFunc(calls, func(call protocol.ImportedCall) bool {
		return call.Request.Operation == protocol.OperationAmend && call.ListReportedItems() != nil && call.Response.Grant.State == protocol.StateConfirmed && hasAddition(&call.Request)
	})
	for index := 0; hasLaterAddition && current.record.State == protocol.StateHeld && index < len(calls); index++ {
		if reported := calls[index].ListReportedItems(); calls[index].Request.Operation == protocol.OperationConfirm && reported != nil && current.hasQuantities(reported) {
			return current.applyCallAt(index, &calls[index])
		}
	}
	return nil
}

func findReportedQuantities(calls []protocol.ImportedCall) map[string]int64 {
	quantities := map[string]int64{}
	for index := range calls {
		for _, item := range calls[index].ListReportedItems() {
			quantities[item.Pool] = max(quantities[item.Pool], item.Quantity)
		}
	}
	return quantities
}

// getMissingUnits returns by how much the largest quantity that a response reports for pool exceeds the record's.
func (current *importer) getMissingUnits(pool string) int64 {
	return current.reportedQuantities[pool] - current.record.getPoolQuantity(pool)
}

// getPoolQuantity is getOwnQuantity for any record and pool.
func (record *Record) getPoolQuantity(pool string) int64 {
	if index := record.findItemIndex(pool); index >= 0 {
		return record.getOwnQuantity(index)
	}
	item, _ := record.FindItem(pool)
	return item.Quantity
}

func hasAddition(request *protocol.Request) bool {
	return slices.ContainsFunc(request.Cart.Items, func(item protocol.Item) bool { return item.Quantity > 0 })
}

// isProvenAddition reports whether other responses show the additions of an amendment that has none of its own.
func (current *importer) isProvenAddition(call *protocol.ImportedCall) bool {
	return call.IsUncertain() && current.record.Remaining > 0 && hasAddition(&call.Request) &&
		!slices.ContainsFunc(call.Request.Cart.Items, func(item protocol.Item) bool { return item.Quantity > max(current.getMissingUnits(item.Pool), 0) })
}

func (current *importer) importAdditionsOf(request *protocol.Request) error {
	if _, found, err := current.GetAmendment(request, &current.record); found || err != nil || current.pendingRemovals[request.ReleaseID] != nil {
		return err
	}
	if current.record.Remaining == 0 {
		return conflictError("the id was refused, or has no units left to amend")
	}
	plan, code := PlanAmendment(request, &current.record, current.getAncestors)
	if code != protocol.CodeOK {
		return conflictError("the amendment exceeds the limits of a grant")
	}
	current.changePools(plan.Record.Items, func() {
		current.allocateAdditions(request, plan)
		current.record = plan.Record
	})
	current.pendingRemovals[request.ReleaseID] = plan.selectUnits(-1)
	return nil
}

// importAmendment applies the removals. Those of a call without a response may have been resold, unless it needed additions.
func (current *importer) importAmendment(call *protocol.ImportedCall) (isAdded bool, err error) {
	request, record, code := &call.Request, &current.record, protocol.CodeOK
	if call.IsSoldOut() {
		code = protocol.CodeSoldOut
	}
	switch saved, found, err := current.GetAmendment(request, record); {
	case found && (!saved.MatchesRequest(request) || saved.Code != code):
		return false, conflictError("the amendment id was used with other parameters or another result")
	case found || err != nil:
		return false, err
	case call.IsSoldOut():
		current.PutAmendment(request, record, code, protocol.Grant{Pool: call.Response.Grant.Pool})
		return true, nil
	case current.pendingRemovals[request.ReleaseID] != nil:
	case call.IsUncertain() && (hasAddition(request) || record.FindExcessRemoval(request) != "" || cmp.Or(request.Cart.RequiredState, record.State) != record.State):
		return false, nil
	default:
		if err := current.importAdditionsOf(request); err != nil {
			return false, err
		}
	}
	removals := current.pendingRemovals[request.ReleaseID]
	for index, units := range removals {
		if units > record.Items[index].Remaining {
			return false, conflictError("the amendment removes more units than remain; add the line of each amendment that succeeded")
		}
	}
	record.editOrder().Return = &PartialReturn{ItemUnits: removals}
	current.returnItems(request)
	record.Order.Return = nil
	result := record.Describe(current.id)
	if reported := cmp.Or(call.Response, &protocol.Response{}).Grant; reported.Cart != nil {
		remaining, addedUnits := listReportedUnits(call, record)
		result = record.describeUnits(current.id, remaining, addedUnits)
		result.State, result.ExpiresAtMillis = reported.State, cmp.Or(reported.ExpiresAtMillis, result.ExpiresAtMillis)
	}
	current.PutAmendment(request, record, code, result)
	return true, nil
}
