package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// NewRecord returns the undecided record of a grant or an adjustment.
func NewRecord(request *protocol.Request) Record {
	if request.Cart != nil {
		return newCartRecord(request)
	}
	return Record{
		Pool: request.Pool, Quantity: request.Quantity, TTLMillis: request.TTLMillis, Reference: request.Reference, Channel: request.Channel,
		IsAdjustment: request.Operation == protocol.OperationAdjust,
	}
}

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
	if request.Cart == nil {
		return record.Pool == request.Pool && record.Quantity == request.Quantity
	}
	return slices.EqualFunc(record.Items, request.Cart.Items, func(saved Item, requested protocol.Item) bool {
		return saved.Pool == requested.Pool && saved.Quantity == requested.Quantity
	})
}

// SelectReleasedItem returns the item of a cart that a release names, or "", and the units that it can return.
func (record *Record) SelectReleasedItem(request *protocol.Request) (itemPool string, remaining int64, code protocol.Code) {
	switch item, found := record.FindItem(request.Pool); {
	case request.Pool != "" && !found && record.Outcome != protocol.OutcomeCancelled:
		return "", 0, protocol.CodePoolNotInGrant
	case !record.IsCart():
	case found:
		return item.Pool, item.Remaining, protocol.CodeOK
	case request.Quantity > 0:
		return "", 0, protocol.CodePoolRequired
	}
	return "", record.Remaining, protocol.CodeOK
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
}
