package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetRefusal returns what SaveRefusal has saved for a request with these parameters, or the zero Result, and whether the
// request's id is closed. An id without refusals costs one lookup.
func (ledger *Ledger) GetRefusal(request *protocol.Request) (refusal Result, isClosed bool, err error) {
	marker, found, err := ledger.getRefusalMarker(request.ID)
	if !found {
		return refusal, false, err
	}
	value, found, err := ledger.store.GetRecord(GetRefusalKey(request))
	if found {
		refusal = decodeResult(value)
	}
	return refusal, marker.isClosedFor(request), err
}

// SaveRefusal saves the result of a request that has none yet. It outlives every pool. The refusal of a write to a grant
// therefore closes the id: if that is unused, it must never be granted, because the refused write could not follow.
// A read error saves nothing, and the store commits nothing after one.
func (ledger *Ledger) SaveRefusal(request *protocol.Request, refusal Result) {
	saved, _, err := ledger.GetRefusal(request)
	marker, _, markerErr := ledger.getRefusalMarker(request.ID)
	if err != nil || markerErr != nil || saved.Code != 0 {
		return
	}
	marker.isClosed = marker.isClosed || IsWriteToGrant(request)
	ledger.putRefusalMarker(request.ID, marker)
	ledger.store.PutRecord(GetRefusalKey(request), encodeResult(refusal))
}

// IsWriteToGrant reports whether the request changes whichever grant has its id.
func IsWriteToGrant(request *protocol.Request) bool {
	switch request.Operation {
	case protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationRelease, protocol.OperationCancel, protocol.OperationAmend:
		return true
	default:
		return false
	}
}

// GetRefusalMarkerKey returns the key of the record that an id has if any of its requests was refused.
func GetRefusalMarkerKey(id string) string { return refusalRecordPrefix + id }

// GetRefusalKey returns the key of a request's refusal. The parameters of format 6 add to it only if they are set.
func GetRefusalKey(request *protocol.Request) string {
	pool := request.Pool
	if request.Cart != nil {
		pool = "" // It is the item that was listed first, which a repeat may change.
	}
	key := fmt.Appendf(nil, "%s%s\x00%d\x00%s\x00%s\x00%d\x00%d",
		refusalRecordPrefix, request.ID, uint8(request.Operation), pool, request.ReleaseID, request.Quantity, request.TTLMillis)
	if request.Reference != "" || request.Channel != "" {
		key = fmt.Appendf(key, "\x01%s\x01%s", request.Reference, request.Channel)
	}
	if request.IfHeld {
		key = append(key, "\x00held"...)
	}
	if request.Cart != nil {
		for _, item := range request.Cart.Items {
			key = fmt.Appendf(key, "\x00%s\x00%d", item.Pool, item.Quantity)
		}
		if cart := request.Cart; cart.MinQuantity != 0 || cart.RequiredState != protocol.StateNone {
			key = fmt.Appendf(key, "\x02%d\x02%d", cart.MinQuantity, uint8(cart.RequiredState))
		}
	}
	return string(key)
}
