package ledger

import (
	"encoding/binary"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxSavedAnswers bounds the rows. Older answers move to records.
const maxSavedAnswers = 4096

// CallKey names one client call. Routers and the network may deliver several copies of it.
type CallKey struct {
	Node   topology.NodeID
	CallID uint64
}

// answerTable is a ring of the latest answers that no id records. Without it, a late copy of a call
// that was answered "not found" could take effect once the pool or grant exists.
type answerTable struct {
	codes        map[CallKey]protocol.Code
	keysBySlot   map[uint16]CallKey
	nextSequence uint64
	ranges       map[topology.NodeID]callRange
}

func (table *answerTable) addRow(row *AnswerRow) (slot uint16) {
	if table.codes == nil {
		table.codes, table.keysBySlot = map[CallKey]protocol.Code{}, map[uint16]CallKey{}
		table.ranges = map[topology.NodeID]callRange{}
	}
	slot, key := uint16(row.Sequence%maxSavedAnswers), CallKey{topology.NodeID(row.Node), row.CallID}
	if evicted, found := table.keysBySlot[slot]; found {
		delete(table.codes, evicted)
	}
	table.codes[key], table.keysBySlot[slot] = protocol.Code(row.Code), key
	table.nextSequence = max(table.nextSequence, row.Sequence+1)
	return slot
}

// GetAnswer returns the code that was saved for a call, or 0.
func (ledger *Ledger) GetAnswer(key CallKey) protocol.Code {
	if code, found := ledger.answers.codes[key]; found {
		return code
	}
	return ledger.getArchivedAnswer(key)
}

// SaveAnswer saves the code for a call that has none yet.
func (ledger *Ledger) SaveAnswer(key CallKey, code protocol.Code) {
	if ledger.GetAnswer(key) != 0 {
		return
	}
	row := AnswerRow{Sequence: ledger.answers.nextSequence, Node: uint32(key.Node), CallID: key.CallID, Code: uint8(code)}
	if evicted, found := ledger.answers.keysBySlot[uint16(row.Sequence%maxSavedAnswers)]; found {
		ledger.archiveAnswer(evicted, ledger.answers.codes[evicted])
	}
	slot := ledger.answers.addRow(&row)
	ledger.store.PutRow(string(binary.BigEndian.AppendUint16([]byte(answerRowPrefix), slot)), ledger.encode(&row))
}
