package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Delayed copies" in spec/opening.md. A closed pool refuses too many calls to save a result for each. A process's call ids rise
// from a random start, so the highest refused one covers all the others.

const (
	// watermarkSpan is the range of call ids that a watermark covers: 2^32 calls, or 1/16384 of all ids.
	watermarkSpan = 1 << 49
	// maxWatermarks is the number of a node's processes whose watermarks are kept.
	maxWatermarks = 8
	watermarkSize = 8
)

// callWatermarks holds the watermarks of each node, newest process first.
type callWatermarks struct {
	byNode     map[topology.NodeID][]uint64
	dirtyNodes []topology.NodeID
}

// isCoveredByWatermark ignores the top bit of a call id, which is a flag.
func isCoveredByWatermark(callID, watermark uint64) bool {
	return (watermark-callID)<<1>>1 < watermarkSpan
}

// IsBelowCallWatermark is true for each key that RaiseCallWatermark has had, and for the earlier calls of its process.
func (ledger *Ledger) IsBelowCallWatermark(key CallKey) bool {
	return slices.ContainsFunc(ledger.watermarks.byNode[key.Node], func(watermark uint64) bool { return isCoveredByWatermark(key.CallID, watermark) })
}

// RaiseCallWatermark records a refusal that is not saved.
func (ledger *Ledger) RaiseCallWatermark(key CallKey) {
	if ledger.IsBelowCallWatermark(key) {
		return
	}
	table := &ledger.watermarks
	watermarks := slices.DeleteFunc(table.byNode[key.Node], func(watermark uint64) bool { return isCoveredByWatermark(watermark, key.CallID) })
	table.byNode[key.Node] = slices.Insert(watermarks[:min(len(watermarks), maxWatermarks-1)], 0, key.CallID)
	if !slices.Contains(table.dirtyNodes, key.Node) {
		table.dirtyNodes = append(table.dirtyNodes, key.Node)
	}
}

func (ledger *Ledger) flushCallWatermarks() {
	for _, node := range ledger.watermarks.dirtyNodes {
		ledger.buffer = ledger.buffer[:0]
		for _, watermark := range ledger.watermarks.byNode[node] {
			ledger.buffer = binary.BigEndian.AppendUint64(ledger.buffer, watermark)
		}
		ledger.store.PutRow(string(binary.BigEndian.AppendUint32([]byte(watermarkRowPrefix), uint32(node))), ledger.buffer)
	}
	ledger.watermarks.dirtyNodes = ledger.watermarks.dirtyNodes[:0]
}

func (table *callWatermarks) loadRow(suffix string, value []byte) error {
	if len(suffix) != 4 || len(value)%watermarkSize != 0 {
		return fmt.Errorf("value=%x is no list of call ids for node=%x", value, suffix)
	}
	node := topology.NodeID(binary.BigEndian.Uint32([]byte(suffix)))
	for encoded := range slices.Chunk(value, watermarkSize) {
		table.byNode[node] = append(table.byNode[node], binary.BigEndian.Uint64(encoded))
	}
	return nil
}
