package ledger

import (
	"encoding/binary"
)

// A result that leaves the ring becomes a record, so a flood of results for one pool cannot erase another's.
// A second record marks its range of call ids. A router's ids are consecutive in their high bits, so one cached
// lookup of that marker spares thousands of calls their own. journal/shared-limits.md has the gain.
const callRangeShift = 28

// callRange is the range of a node's latest call.
type callRange struct {
	index      uint64
	hasRecords bool
}

func (ledger *Ledger) archiveResult(key CallKey, result Result) {
	if !ledger.hasArchivedRange(key) {
		index := key.CallID >> callRangeShift
		ledger.store.PutRecord(getCallRecordKey(rangeRecordPrefix, key, index), nil)
		ledger.results.ranges[key.Node] = callRange{index, true}
	}
	ledger.store.PutRecord(getCallRecordKey(resultRecordPrefix, key, key.CallID), encodeResult(result))
}

// getArchivedResult ignores read errors: the store commits nothing after one, so no response can depend on the result.
func (ledger *Ledger) getArchivedResult(key CallKey) Result {
	if ledger.results.nextSequence > maxSavedResults && ledger.hasArchivedRange(key) {
		if value, found, _ := ledger.store.GetRecord(getCallRecordKey(resultRecordPrefix, key, key.CallID)); found {
			return decodeResult(value)
		}
	}
	return Result{}
}

func (ledger *Ledger) hasArchivedRange(key CallKey) bool {
	cached, isCached := ledger.results.ranges[key.Node]
	if index := key.CallID >> callRangeShift; !isCached || cached.index != index {
		_, found, _ := ledger.store.GetRecord(getCallRecordKey(rangeRecordPrefix, key, index))
		cached = callRange{index, found}
		ledger.results.ranges[key.Node] = cached
	}
	return cached.hasRecords
}

func getCallRecordKey(prefix string, key CallKey, number uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(prefix), uint32(key.Node)), number))
}
