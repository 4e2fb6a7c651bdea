package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestCallWatermarksCoverEachProcessOfANode(t *testing.T) {
	const topBit, firstID, secondID = 1 << 63, 5, 1 << 60 // The first process's ids have just wrapped around.
	ledger := &Ledger{watermarks: callWatermarks{byNode: map[topology.NodeID][]uint64{}}}
	ledger.RaiseCallWatermark(CallKey{Node: 1, CallID: firstID | topBit})
	for offset := range uint64(2 * maxWatermarks) {
		ledger.RaiseCallWatermark(CallKey{Node: 1, CallID: secondID + offset})
	}
	for key, expected := range map[CallKey]bool{
		{1, firstID}: true, {1, topBit - 1}: true, {1, firstID + 1}: false, {2, firstID}: false,
		{1, secondID | topBit}: true, {1, secondID + 2*maxWatermarks}: false, {1, secondID - watermarkSpan}: false,
	} {
		if isBelow := ledger.IsBelowCallWatermark(key); isBelow != expected {
			t.Errorf("key=%+v has isBelow=%t, expected %t", key, isBelow, expected)
		}
	}
}
