package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// restoreExpiredHold undoes an inherited expiry that a lost call contradicts. After a rollback, the hold has expired only in the
// history that lacked that call. lostIndexes are those of the acknowledged calls that the record lacks.
func (current *importer) restoreExpiredHold(lostIndexes []int) {
	record, calls := &current.record, current.imported.Calls
	if record.State != protocol.StateExpired || !slices.ContainsFunc(lostIndexes, func(index int) bool { return provesUnits(&calls[index]) }) {
		return
	}
	model := current.estimateExpiredUnits(lostIndexes)
	if model.sumRemaining() == 0 {
		return
	}
	itemUnits := []int64{model.items[0].Remaining}
	if record.IsCart() {
		itemUnits = make([]int64, len(record.Items))
		for index := range record.Items {
			record.addToLineage(itemUnits, index, model.items[index].Remaining)
		}
	}
	current.changeRecord(func() {
		for index, item := range slices.Collect(record.RangeItems) {
			current.GetPool(item.Pool).addAllocated(itemUnits[index], true)
			if record.Remaining += itemUnits[index]; record.IsCart() {
				record.Items[index].Remaining = itemUnits[index]
			}
		}
		record.HasCancelResult = false // The file's cancel applies again.
		current.saveGrant(current.id, record)
	})
}

// provesUnits reports whether a successful call has found an unexpired grant.
func provesUnits(call *protocol.ImportedCall) bool {
	switch call.Request.Operation {
	case protocol.OperationRelease:
		return call.Request.Quantity > 0 || call.Response != nil
	case protocol.OperationCancel:
		return false
	default:
		return true
	}
}

// estimateExpiredUnits returns the units before the expiry, which the record does not keep: its quantities less the saved
// removals, and less what the first response of a lost call shows to be missing.
func (current *importer) estimateExpiredUnits(lostIndexes []int) orderModel {
	start, calls := newOrderModel(&current.record), current.imported.Calls
	for index := range start.items {
		start.items[index].Remaining = start.items[index].Quantity
	}
	isCounted := map[callKey]bool{}
	for index := range calls {
		request := &calls[index].Request
		if key := current.getCallKey(request); !isCounted[key] {
			isCounted[key] = true
			current.subtractSavedRemovals(start, request)
		}
	}
	model := start
	for _, index := range lostIndexes {
		call := &calls[index]
		next, _, _ := model.executeRequest(&call.Request)
		reported := call.ListReportedItems()
		if itemIndex, isValid := model.findReleasedItem(&call.Request); call.Request.Operation == protocol.OperationRelease && call.Response != nil && isValid && itemIndex >= 0 {
			reported = []protocol.Item{{Pool: model.items[itemIndex].Pool, Remaining: call.Response.Grant.Remaining}}
		}
		if model = next; len(reported) == 0 || call.Request.Operation == protocol.OperationCancel {
			continue
		}
		for _, item := range reported {
			if itemIndex := start.findItem(item.Pool); itemIndex >= 0 {
				units := &start.items[itemIndex].Remaining
				*units = max(0, *units-max(0, model.items[itemIndex].Remaining-item.Remaining))
			}
		}
		break
	}
	return start
}

// subtractSavedRemovals modifies the items of model. It ignores read errors, after which the store commits nothing.
func (current *importer) subtractSavedRemovals(model orderModel, request *protocol.Request) {
	subtractUnits := func(index int, units int64) {
		if index >= 0 {
			model.items[index].Remaining = max(0, model.items[index].Remaining-units)
		}
	}
	switch request.Operation {
	case protocol.OperationRelease:
		saved, _, _ := current.GetRelease(current.id, current.record.GetChangeID(request), &current.record)
		index, _ := model.findReleasedItem(request)
		subtractUnits(index, saved.Released)
	case protocol.OperationAmend:
		if saved, found, _ := current.GetAmendment(request, &current.record); found && saved.Code == protocol.CodeOK {
			for _, item := range saved.Request.Items {
				subtractUnits(model.findItem(item.Pool), max(0, -item.Quantity))
			}
		}
	default:
	}
}
