package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetDeletionResult returns the code that was saved for a deletion's pool, force and key, or 0.
func (ledger *Ledger) GetDeletionResult(request *protocol.Request) (protocol.Code, error) {
	value, found, err := ledger.store.GetRecord(getDeletionResultKey(request))
	if !found {
		return 0, err
	}
	return protocol.Code(value[0]), nil
}

// SaveDeletionResult writes a record without a header, which outlives the pool.
func (ledger *Ledger) SaveDeletionResult(request *protocol.Request, code protocol.Code) {
	ledger.store.PutRecord(getDeletionResultKey(request), []byte{byte(code)})
}

// getDeletionResultKey returns the key of a refusal with an empty id.
func getDeletionResultKey(request *protocol.Request) string {
	return fmt.Sprintf("%s\x00%s\x00%t\x00%s", refusalRecordPrefix, request.Pool, request.Query.Force, request.Query.DeletionKey)
}
