package ledger

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetRefusal returns the code that SaveRefusal has saved for a request with these parameters, or 0, and whether the
// request's id is closed. An id without refusals costs one lookup.
func (ledger *Ledger) GetRefusal(request *protocol.Request) (code protocol.Code, isClosed bool, err error) {
	value, found, err := ledger.store.GetRecord(refusalRecordPrefix + request.ID)
	if !found {
		return 0, false, err
	}
	if isClosed, _, err = msgp.ReadBoolBytes(value); err != nil {
		return 0, false, err
	}
	if value, found, err = ledger.store.GetRecord(getRefusalKey(request)); found {
		code = protocol.Code(value[0])
	}
	return code, isClosed, err
}

// SaveRefusal saves the code of a request that has none yet. CodeGrantNotFound, and any refusal of a cancel, also close the id:
// it must never be granted, because the refused write could not follow. A read error saves nothing, and the store commits nothing after one.
func (ledger *Ledger) SaveRefusal(request *protocol.Request, code protocol.Code) {
	saved, isClosed, err := ledger.GetRefusal(request)
	if err != nil || saved != 0 {
		return
	}
	isClosed = isClosed || code == protocol.CodeGrantNotFound || request.Operation == protocol.OperationCancel
	ledger.store.PutRecord(refusalRecordPrefix+request.ID, msgp.AppendBool(nil, isClosed))
	ledger.store.PutRecord(getRefusalKey(request), []byte{byte(code)})
}

func getRefusalKey(request *protocol.Request) string {
	return fmt.Sprintf("%s%s\x00%d\x00%s\x00%s\x00%d\x00%d",
		refusalRecordPrefix, request.ID, uint8(request.Operation), request.Pool, request.ReleaseID, request.Quantity, request.TTLMillis)
}

// GetDeletionFence returns 1 plus the number of refusals of the deletion with the Pool and Query.Force of request.
func (ledger *Ledger) GetDeletionFence(request *protocol.Request) (fence uint32, err error) {
	value, found, err := ledger.store.GetRecord(getDeletionFenceKey(request))
	if !found {
		return 1, err
	}
	fence, _, err = msgp.ReadUint32Bytes(value)
	return fence, err
}

// AdvanceDeletionFence counts a refusal. It treats a read error as SaveRefusal does.
func (ledger *Ledger) AdvanceDeletionFence(request *protocol.Request) {
	if fence, err := ledger.GetDeletionFence(request); err == nil {
		ledger.store.PutRecord(getDeletionFenceKey(request), msgp.AppendUint32(nil, fence+1))
	}
}

// getDeletionFenceKey returns the key of a refusal with an empty id.
func getDeletionFenceKey(request *protocol.Request) string {
	return fmt.Sprintf("%s\x00%s\x00%t", refusalRecordPrefix, request.Pool, request.Query.Force)
}
