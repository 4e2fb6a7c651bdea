package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// NewRecord returns the undecided record of a grant or an adjustment.
func NewRecord(request *protocol.Request) Record {
	if request.IsChoice() {
		return NewChoiceRecord(request, request.Cart.Items[0])
	}
	if request.Cart != nil {
		return newCartRecord(request)
	}
	return Record{
		Pool: request.Pool, Quantity: request.Quantity, TTLMillis: request.TTLMillis, Reference: request.Reference, Channel: request.Channel,
		IsAdjustment: request.Operation == protocol.OperationAdjust,
	}
}

// NewChoiceRecord returns the undecided record of a choice that takes chosen.
func NewChoiceRecord(request *protocol.Request, chosen protocol.Item) Record {
	items := request.Cart.Items
	order := &Order{MinQuantity: request.Cart.MinQuantity, MaxQuantity: items[0].Quantity, ChoiceCount: len(items), Choices: make([]string, len(items))}
	for index, item := range items {
		order.Choices[index] = item.Pool
	}
	return Record{Pool: chosen.Pool, Quantity: chosen.Quantity, TTLMillis: request.TTLMillis, Reference: request.Reference, Channel: request.Channel, Order: order}
}

// NewCancelledRecord returns the record of an id that was closed without a grant. isReserved is that of FindOutcome.
func NewCancelledRecord(isReserved bool) Record {
	record := Record{Outcome: protocol.OutcomeCancelled, Version: FirstVersion}
	if isReserved {
		record.Order = &Order{ReplacesDeletedOrder: true}
	}
	return record
}

// IsChoice reports whether the id was requested as one.
func (record *Record) IsChoice() bool { return record.getOrder().MinQuantity > 0 }

func newCartRecord(request *protocol.Request) Record {
	record := Record{TTLMillis: request.TTLMillis, Reference: request.Reference, Channel: request.Channel, Items: make([]Item, len(request.Cart.Items))}
	for index, item := range request.Cart.Items {
		record.Items[index] = Item{Pool: item.Pool, Quantity: item.Quantity}
		record.Quantity += item.Quantity
	}
	return record
}

// MatchesRequest reports whether a grant or an adjustment repeats the one that the record was made for.
func (record *Record) MatchesRequest(request *protocol.Request) bool {
	if record.IsAdjustment != (request.Operation == protocol.OperationAdjust) || record.TTLMillis != request.TTLMillis ||
		record.Reference != request.Reference || record.Channel != request.Channel {
		return false
	}
	switch order, first := record.getOrder(), record.GetFirstItem(); {
	case record.IsChoice() || request.IsChoice():
		return request.IsChoice() && order.MinQuantity == request.Cart.MinQuantity &&
			slices.EqualFunc(order.Choices, request.Cart.Items, func(pool string, item protocol.Item) bool {
				return pool == item.Pool && order.MaxQuantity == item.Quantity
			})
	case !record.IsCart() || order.IsSingle:
		return request.Cart == nil && first.Pool == request.Pool && first.Quantity == request.Quantity
	default:
		return request.Cart != nil && slices.Equal(record.listRequestedItems(), request.Cart.Items)
	}
}

// findReleasedIndex returns the item of a cart that a request releases, or -1.
func (record *Record) findReleasedIndex(request *protocol.Request) int {
	if request.Pool == "" && request.Quantity > 0 && record.getOrder().IsSingle {
		return 0
	}
	return record.findItemIndex(request.Pool)
}

// SelectReleasedItem returns the pool that is part of a release's identity, or "", and the own units that it can return.
// A release from a grant of one pool has the same identity with and without that pool's name, also after an amendment.
func (record *Record) SelectReleasedItem(request *protocol.Request) (itemPool string, remaining int64, code protocol.Code) {
	order, index := record.getOrder(), record.findReleasedIndex(request)
	switch isNamed := request.Pool == record.Pool || index >= 0 && record.getOwnQuantity(index) > 0; {
	case request.Pool != "" && !isNamed && record.Outcome != protocol.OutcomeCancelled:
		return "", 0, protocol.CodePoolNotInGrant
	case index == 0 && order.IsSingle && (request.Quantity > 0 || len(order.AddedUnits) == 0):
		return "", record.getOwnRemaining(0), protocol.CodeOK
	case index >= 0:
		return record.Items[index].Pool, record.getOwnRemaining(index), protocol.CodeOK
	case record.IsCart() && request.Quantity > 0:
		return "", 0, protocol.CodePoolRequired
	}
	return "", record.SumOwnRemaining(), protocol.CodeOK
}

// GetChangeID returns the id in the events of a request that returns units.
func (record *Record) GetChangeID(request *protocol.Request) string {
	itemPool, _, _ := record.SelectReleasedItem(request)
	return GetReleaseID(request.ReleaseID, itemPool)
}

// GetReleaseID gives each item of a cart an implicit release id of its own. itemPool is "" unless one was requested.
func GetReleaseID(requestedID, itemPool string) string {
	if requestedID == "" && itemPool != "" {
		return "\x00" + itemPool
	}
	return requestedID
}

// ReturnEventTypes is indexed by the operations that return units.
var ReturnEventTypes = [...]protocol.EventType{
	protocol.OperationRelease: protocol.EventReleased, protocol.OperationCancel: protocol.EventCancelled, protocol.OperationExpire: protocol.EventExpired,
	protocol.OperationAmend: protocol.EventAmended,
}
