package history

import "slices"

// CartItem is one pool of a grant over several.
type CartItem struct {
	// ID stands for the item in a history. It must differ from that of every other item and grant.
	ID       uint64
	Pool     uint32
	Quantity int64
}

// CartCall is a call on the id of a cart. Call.ID is unused.
type CartCall struct {
	Call
	// NamesPool is set if Call.Pool is the item that a release selects, or that a refusal names.
	NamesPool bool
	// RemainingByItem is set by a successful read.
	RemainingByItem []int64
}

// SplitCart appends to history the calls on one cart, as if each item were a grant of its own. Since every item gets
// the cart's outcome and states, the checks of the pools then fail unless it was granted, confirmed and returned whole.
func SplitCart(history []Call, items []CartItem, calls []CartCall) []Call {
	hasOutcome := func(outcome Result) bool {
		return slices.ContainsFunc(calls, func(call CartCall) bool { return call.getOutcome() == outcome })
	}
	isRefused, isCancelled := hasOutcome(ResultSoldOut) && !hasOutcome(ResultOK), hasOutcome(ResultCancelled)
	for index, item := range items {
		// A refusal claims nothing about the other pools, and their audits show that it took nothing.
		if isRefused && !slices.ContainsFunc(calls, func(call CartCall) bool {
			return call.isClaim() && call.Result == ResultSoldOut && (!call.NamesPool || call.Pool == item.Pool)
		}) {
			continue
		}
		for _, call := range calls {
			item := item
			if isCancelled && call.Operation == OperationRelease && call.NamesPool {
				item.Pool = call.Pool // The release of any item can have closed the id.
			}
			if converted, isRelevant := call.convertForItem(index, item); isRelevant {
				history = append(history, converted)
			}
		}
	}
	return history
}

func (call *CartCall) convertForItem(index int, item CartItem) (converted Call, isRelevant bool) {
	converted = call.Call
	converted.ID, converted.Pool, converted.IsItem = item.ID, item.Pool, true
	switch isRelease := call.Operation == OperationRelease; {
	case call.Result == ResultPoolClosed && call.Pool != item.Pool:
		converted.Quantity, converted.Result = item.Quantity, ResultUnavailable
	case call.NamesPool && call.Pool != item.Pool,
		call.Result == ResultPoolNotFound && !call.NamesPool,
		call.Result == ResultIDConflict && isRelease: // The other use of its id may be on another item.
		return Call{}, false
	case call.isClaim():
		converted.Quantity = item.Quantity
	case call.RemainingByItem != nil:
		converted.Remaining = call.RemainingByItem[index]
	case isRelease && !call.NamesPool && (call.Result == ResultOK || !call.Result.IsFinal()):
		// Its response has only sums, and its effect on an item is that of a cancel.
		converted.Operation, converted.ReleaseID, converted.Released = OperationCancel, 0, 0
	}
	return converted, true
}
