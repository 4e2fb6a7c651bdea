package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// orderModel is a grant as responses show it. It is immutable.
type orderModel struct {
	// items has the own units. The first is the one that a release without a pool means, if isSingle is set.
	items                 []protocol.Item
	isSingle, isConfirmed bool
	// replayedUnits is the result of a release without an id that has emptied a single grant. Its repeat may name the pool or omit it.
	replayedUnits int64
}

func newOrderModel(record *Record) orderModel {
	model := orderModel{isSingle: !record.IsCart() || record.getOrder().IsSingle, isConfirmed: record.ConfirmedUnits > 0}
	remaining := record.listOwnRemaining()
	for index, item := range slices.Collect(record.RangeItems) {
		model.items = append(model.items, protocol.Item{Pool: item.Pool, Quantity: record.getPoolQuantity(item.Pool), Remaining: remaining[index]})
	}
	return model
}

func (model orderModel) findItem(pool string) int {
	return slices.IndexFunc(model.items, func(item protocol.Item) bool { return item.Pool == pool })
}

func (model orderModel) sumRemaining() (units int64) {
	for _, item := range model.items {
		units += item.Remaining
	}
	return units
}

// findReleasedItem returns -1 for a release of all items.
func (model orderModel) findReleasedItem(request *protocol.Request) (index int, isValid bool) {
	switch {
	case request.Pool != "":
		index = model.findItem(request.Pool)
		return index, index >= 0
	case request.Quantity > 0:
		return 0, model.isSingle
	default:
		return -1, true
	}
}

// executeRequest returns the grant after a successful request, and the response if that is a release.
func (model orderModel) executeRequest(request *protocol.Request) (_ orderModel, response protocol.Response, isPossible bool) {
	previousUnits := model.sumRemaining()
	model.items, response.Code = slices.Clone(model.items), protocol.CodeOK
	index, isValid := model.findReleasedItem(request)
	switch operation := request.Operation; {
	case operation == protocol.OperationConfirm:
		model.isConfirmed = true
		return model, response, previousUnits > 0
	case operation == protocol.OperationExtend:
		return model, response, previousUnits > 0 && !model.isConfirmed
	case operation == protocol.OperationAmend:
		for _, change := range request.Cart.Items {
			if index = model.findItem(change.Pool); index < 0 {
				index, model.items = len(model.items), append(model.items, protocol.Item{Pool: change.Pool})
			}
			model.items[index].Quantity += max(change.Quantity, 0)
			model.items[index].Remaining += change.Quantity
		}
		isValid = previousUnits > 0 && (request.Cart.RequiredState != protocol.StateHeld || !model.isConfirmed)
	case !isValid:
	case index >= 0:
		response.Released = cmp.Or(request.Quantity, model.items[index].Remaining)
		model.items[index].Remaining -= response.Released
		response.Grant.Remaining = model.items[index].Remaining
	default:
		response.Released = previousUnits
		for index := range model.items {
			model.items[index].Remaining = 0
		}
	}
	if request.Operation == protocol.OperationRelease && request.ReleaseID == "" && request.Quantity == 0 && model.isSingle && index <= 0 && model.sumRemaining() == 0 {
		response.Released = cmp.Or(response.Released, model.replayedUnits)
		model.replayedUnits = response.Released
	}
	return model, response, isValid && !slices.ContainsFunc(model.items, func(item protocol.Item) bool { return item.Remaining < 0 })
}

// matchesResponse reports whether call has acknowledged model and response, the results of its request.
func (model orderModel) matchesResponse(call *protocol.ImportedCall, response *protocol.Response) bool {
	if call.Request.Operation == protocol.OperationRelease {
		return call.Response == nil || call.Response.Released == response.Released && call.Response.Grant.Remaining == response.Grant.Remaining
	}
	reported := call.ListReportedItems()
	shownItems := slices.DeleteFunc(slices.Clone(model.items), func(item protocol.Item) bool { return item.Quantity == 0 })
	return reported == nil || len(reported) == len(shownItems) && !slices.ContainsFunc(reported, func(item protocol.Item) bool { return !slices.Contains(shownItems, item) })
}

func (model orderModel) hasSameQuantities(other orderModel) bool {
	return len(model.items) == len(other.items) && !slices.ContainsFunc(model.items, func(item protocol.Item) bool {
		index := other.findItem(item.Pool)
		return index < 0 || other.items[index].Quantity != item.Quantity
	})
}
