package disaster

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// inferChoice adds the pool and the quantity to an unanswered choice in calls[0], if the amendments or the releases of its id show them.
// If the releases have returned every unit, each option explains them and changes no count, so it takes the first.
func (s *settlement) inferChoice(calls []RecordedCall) {
	choice := &calls[0]
	if !choice.Request.IsChoice() || !choice.IsUncertain() || choice.Response.Grant.Outcome != 0 {
		return
	}
	if item, found := findReportedOption(calls); found {
		choice.Response = &protocol.Response{Code: choice.Response.Code, Grant: protocol.Grant{Pool: item.Pool, Quantity: item.Quantity}}
		return
	}
	options, quantity, isReleased := slices.Clone(choice.Request.Cart.Items), int64(0), false
	for _, call := range calls[1:] {
		switch request := &call.Request; {
		case call.IsUncertain() && isReleased: // orderCalls puts it after the acknowledged calls.
		case call.GetRefusingState() != protocol.StateNone:
		case call.ListReportedItems() != nil || request.Operation == protocol.OperationAmend:
			return
		case request.Operation == protocol.OperationRelease && call.Response != nil && call.IsSuccess() && call.Response.Released > 0:
			quantity, isReleased = max(quantity, call.Response.Released+call.Response.Grant.Remaining), isReleased || call.Response.Grant.Remaining == 0
			options = slices.DeleteFunc(options, func(item protocol.Item) bool { return request.Pool != "" && item.Pool != request.Pool })
		}
	}
	options = slices.DeleteFunc(options, func(item protocol.Item) bool { return !s.isPoolKnown(item.Pool) })
	// Below the requested quantity, a release without a response or a line can have come first.
	if len(options) == 1 && quantity == options[0].Quantity || len(options) > 0 && isReleased {
		chosen := protocol.Grant{Pool: options[0].Pool, Quantity: max(quantity, choice.Request.Cart.MinQuantity)}
		choice.Response = &protocol.Response{Code: choice.Response.Code, Grant: chosen}
	}
}

// findReportedOption returns an option of calls[0] that a response lists and no amendment adds to, so all its units are the choice's.
func findReportedOption(calls []RecordedCall) (option protocol.Item, found bool) {
	pools := listPoolNames(calls[0].Request.ListItems())
	for _, call := range calls {
		for _, item := range call.Request.ListItems() {
			if call.Request.Operation == protocol.OperationAmend && item.Quantity > 0 && (call.IsSuccess() || call.IsUncertain()) {
				pools = slices.DeleteFunc(pools, func(pool string) bool { return pool == item.Pool })
			}
		}
	}
	for _, call := range calls {
		for _, item := range call.ListReportedItems() {
			if slices.Contains(pools, item.Pool) {
				return item, true
			}
		}
	}
	return option, false
}
