package disaster

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// inferChoice adds the pool and the quantity to an unanswered choice in calls[0], if the releases of its id show them. If those
// have returned every unit, each option explains them and changes no count, so it takes the first.
func (s *settlement) inferChoice(calls []RecordedCall) {
	choice := &calls[0]
	if !choice.Request.IsChoice() || !choice.IsUncertain() || choice.Response.Grant.Outcome != 0 {
		return
	}
	options, quantity, isReleased := slices.Clone(choice.Request.Cart.Items), int64(0), false
	for _, call := range calls[1:] {
		switch request := &call.Request; {
		case call.IsUncertain() && isReleased: // orderCalls puts it after the acknowledged calls.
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
