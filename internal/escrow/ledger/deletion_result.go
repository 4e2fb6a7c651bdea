package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetDeletionResult returns what was saved for a deletion's pool, force and key, or the zero Result.
func (ledger *Ledger) GetDeletionResult(request *protocol.Request) (Result, error) {
	value, found, err := ledger.store.GetRecord(getDeletionResultKey(request))
	if !found {
		return Result{}, err
	}
	return decodeResult(value), nil
}

// SaveDeletionResult writes a record without a header, which outlives the pool.
func (ledger *Ledger) SaveDeletionResult(request *protocol.Request, result Result) {
	ledger.store.PutRecord(getDeletionResultKey(request), encodeResult(result))
}

// getDeletionResultKey returns the key of a refusal with an empty id.
func getDeletionResultKey(request *protocol.Request) string {
	return fmt.Sprintf("%s\x00%s\x00%t\x00%s", refusalRecordPrefix, request.Pool, request.Query.Force, request.Query.DeletionKey)
}
