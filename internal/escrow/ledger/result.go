package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxSavedResults bounds the rows. Older results move to records.
const maxSavedResults = 4096

// CallKey names one client call. Routers and the network may deliver several copies of it.
type CallKey struct {
	Node   topology.NodeID
	CallID uint64
}

// Result is what a later copy of a call must be told.
type Result struct {
	Code protocol.Code
	// Pool is the one that caused Code, if the response names it.
	Pool string
	// Version is that of a grant whose state caused Code, or 0.
	Version uint64
}

func encodeResult(result Result) []byte {
	value := append([]byte{byte(result.Code)}, result.Pool...)
	if result.Version != 0 {
		value = binary.AppendUvarint(append(value, 0), result.Version)
	}
	return value
}

func decodeResult(value []byte) Result {
	pool, encodedVersion, _ := bytes.Cut(value[1:], []byte{0})
	version, _ := binary.Uvarint(encodedVersion)
	return Result{Code: protocol.Code(value[0]), Pool: string(pool), Version: version}
}

// resultTable is a ring of the latest results that no id records. Without it, a late copy of a call
// that got "not found" could take effect once the pool or grant exists.
type resultTable struct {
	byKey        map[CallKey]Result
	keysBySlot   map[uint16]CallKey
	nextSequence uint64
	ranges       map[topology.NodeID]callRange
}

func (table *resultTable) addRow(row *ResultRow) (slot uint16) {
	if table.byKey == nil {
		table.byKey, table.keysBySlot = map[CallKey]Result{}, map[uint16]CallKey{}
		table.ranges = map[topology.NodeID]callRange{}
	}
	slot, key := uint16(row.Sequence%maxSavedResults), CallKey{topology.NodeID(row.Node), row.CallID}
	if evicted, found := table.keysBySlot[slot]; found {
		delete(table.byKey, evicted)
	}
	table.byKey[key], table.keysBySlot[slot] = Result{Code: protocol.Code(row.Code), Pool: row.Pool}, key
	table.nextSequence = max(table.nextSequence, row.Sequence+1)
	return slot
}

// GetResult returns what was saved for a call, or the zero Result.
func (ledger *Ledger) GetResult(key CallKey) Result {
	if result, found := ledger.results.byKey[key]; found {
		return result
	}
	return ledger.getArchivedResult(key)
}

// SaveResult saves the result of a call that has none yet.
func (ledger *Ledger) SaveResult(key CallKey, result Result) {
	if ledger.GetResult(key).Code != 0 {
		return
	}
	row := ResultRow{Sequence: ledger.results.nextSequence, Node: uint32(key.Node), CallID: key.CallID, Code: uint8(result.Code), Pool: result.Pool}
	if evicted, found := ledger.results.keysBySlot[uint16(row.Sequence%maxSavedResults)]; found {
		ledger.archiveResult(evicted, ledger.results.byKey[evicted])
	}
	slot := ledger.results.addRow(&row)
	ledger.store.PutRow(string(binary.BigEndian.AppendUint16([]byte(resultRowPrefix), slot)), ledger.encode(&row))
}
