package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// An import needs no free units, and its calls are in no known order. All additions therefore precede all removals, each of
// which then finds its units.

// importAdditions runs once, as soon as the id has a record. With an error it returns the index of the call.
func (current *importer) importAdditions() (callIndex int, err error) {
	if !current.found || current.pendingRemovals != nil {
		return 0, nil
	}
	current.pendingRemovals = map[string][]int64{}
	calls := current.imported.Calls
	for _, isSelected := range []func(*protocol.ImportedCall) bool{(*protocol.ImportedCall).IsSuccess, current.isProvenAddition} {
		for index := range calls {
			if calls[index].Request.Operation != protocol.OperationAmend || !isSelected(&calls[index]) {
				continue
			}
			if err := current.importAdditionsOf(&calls[index].Request); err != nil {
				return index, err
			}
		}
	}
	for index := range calls {
		if slices.ContainsFunc(listReportedItems(&calls[index]), func(item protocol.Item) bool { return current.getMissingUnits(item.Pool) > 0 }) {
			return index, conflictError("the response has units that no line adds; add the line of each amendment")
		}
	}
	return 0, nil
}

func listReportedItems(call *protocol.ImportedCall) []protocol.Item {
	if !call.IsSuccess() || call.Response == nil || call.Response.Grant.Cart == nil {
		return nil
	}
	return call.Response.Grant.Cart.Items
}

// getMissingUnits returns by how much the largest quantity that a response reports for pool exceeds the record's.
func (current *importer) getMissingUnits(pool string) (units int64) {
	for index := range current.imported.Calls {
		for _, item := range listReportedItems(&current.imported.Calls[index]) {
			if item.Pool == pool {
				units = max(units, item.Quantity)
			}
		}
	}
	if index := current.record.findItemIndex(pool); index >= 0 {
		return units - current.record.getOwnQuantity(index)
	}
	item, _ := current.record.FindItem(pool)
	return units - item.Quantity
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
	case call.IsUncertain():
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
