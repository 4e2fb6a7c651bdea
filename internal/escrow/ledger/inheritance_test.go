package ledger

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A shard that was cut off learns of several calls in one merge, and so saves one record for them.
func TestSaleRecordKeepsTheLastCloseAndTheLastPlacement(t *testing.T) {
	for _, isPlacementLast := range []bool{true, false} {
		var sale, saved protocol.Sale
		for index := range byte(4) {
			sale.Calls = append(sale.Calls, protocol.SaleCall{IDHash: [16]byte{index}, TimeMillis: int64(index) + 1, IsPlacement: index%2 == 1 == isPlacementLast})
		}
		store := newMemoryStore()
		loadLedger(t, store).AddPool("show", 10).MergeSale(&sale)
		_, body, err := splitRecord(store.records[saleRecordPrefix+"show"])
		if err == nil {
			_, err = saved.UnmarshalMsg(body)
		}
		if expected := sale.Calls[2:]; err != nil || !slices.EqualFunc(saved.Calls, expected, protocol.AreSaleCallsEqual) {
			t.Errorf("calls=%+v err=%v, expected calls=%+v", saved.Calls, err, expected)
		}
	}
}
