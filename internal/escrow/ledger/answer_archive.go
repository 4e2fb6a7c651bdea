package ledger

import (
	"encoding/binary"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// An answer that leaves the ring becomes a record, so a flood of answers for one pool cannot erase another's.
// A second record marks its range of call ids. A router's ids are consecutive in their high bits, so one cached
// lookup of that marker spares thousands of calls their own. journal/shared-limits.md has the gain.
const callRangeShift = 28

// callRange is the range of a node's latest call.
type callRange struct {
	index      uint64
	hasRecords bool
}

func (ledger *Ledger) archiveAnswer(key CallKey, code protocol.Code) {
	if !ledger.hasArchivedRange(key) {
		index := key.CallID >> callRangeShift
		ledger.store.PutRecord(getCallRecordKey(rangeRecordPrefix, key, index), nil)
		ledger.answers.ranges[key.Node] = callRange{index, true}
	}
	ledger.store.PutRecord(getCallRecordKey(answerRecordPrefix, key, key.CallID), []byte{byte(code)})
}

// getArchivedAnswer ignores read errors: the store commits nothing after one, so no response can depend on the result.
func (ledger *Ledger) getArchivedAnswer(key CallKey) protocol.Code {
	if ledger.answers.nextSequence > maxSavedAnswers && ledger.hasArchivedRange(key) {
		if value, found, _ := ledger.store.GetRecord(getCallRecordKey(answerRecordPrefix, key, key.CallID)); found {
			return protocol.Code(value[0])
		}
	}
	return 0
}

func (ledger *Ledger) hasArchivedRange(key CallKey) bool {
	cached, isCached := ledger.answers.ranges[key.Node]
	if index := key.CallID >> callRangeShift; !isCached || cached.index != index {
		_, found, _ := ledger.store.GetRecord(getCallRecordKey(rangeRecordPrefix, key, index))
		cached = callRange{index, found}
		ledger.answers.ranges[key.Node] = cached
	}
	return cached.hasRecords
}

func getCallRecordKey(prefix string, key CallKey, number uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(prefix), uint32(key.Node)), number))
}
