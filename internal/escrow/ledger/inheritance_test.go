package ledger

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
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

// appendingStore keeps every version of a record, as a record log does.
type appendingStore struct {
	*memoryStore
	log []recordlog.Record
}

func (store *appendingStore) PutRecord(key string, value []byte) {
	store.log = append(store.log, recordlog.Record{Key: []byte(key), Value: slices.Clone(value)})
	store.memoryStore.PutRecord(key, value)
}

func TestSuccessorInheritsEverySaleCallWithItsLowestStamp(t *testing.T) {
	var sale protocol.Sale
	for index := range protocol.MaxCallsBeforeReopening {
		sale.Calls = append(sale.Calls, protocol.SaleCall{IDHash: [16]byte{byte(index), byte(index >> 8)}, TimeMillis: int64(index) + 1, IsOpen: index%2 == 0})
	}
	store := &appendingStore{memoryStore: newMemoryStore()}
	pool := loadLedger(t, store).AddPool("show", 10)
	pool.MergeSale(&protocol.Sale{Calls: []protocol.SaleCall{{IDHash: sale.Calls[1].IDHash, TimeMillis: 1e12}}})
	pool.MergeSale(&sale)
	recordCount := len(store.log)
	if pool.FinishSaleAnnouncement(); len(store.log) != recordCount+1 {
		t.Errorf("recordCount=%d without a new call, expected %d", len(store.log), recordCount+1)
	}
	var page InheritedPage
	for _, record := range store.log {
		if err := page.AddRecord(record); err != nil || len(record.Value) > recordlog.MaxValueSize {
			t.Fatalf("valueSize=%d err=%v", len(record.Value), err)
		}
	}
	successor := loadLedger(t, newMemoryStore())
	err := successor.InheritPage(Placement{}, &page, 0)
	hasSameStamp := func(left, right protocol.SaleCall) bool { return protocol.CompareSaleCalls(left, right) == 0 }
	if calls := successor.GetPool("show").GetSale().Calls; err != nil || !slices.EqualFunc(calls, sale.Calls, hasSameStamp) {
		t.Errorf("callCount=%d err=%v, expected the original stamps of callCount=%d", len(calls), err, len(sale.Calls))
	}
}

func TestFirstUnitsOfALinkCarryTheSaleAfterARecovery(t *testing.T) {
	const peer = 1
	for _, recoveryCount := range []uint32{0, 1} {
		ledger := loadLedger(t, newMemoryStore())
		ledger.SetIdentity(Identity{RecoveryCount: recoveryCount})
		pool := ledger.AddPool("show", 10)
		pool.AdjustLimit(10)
		link := pool.OpenLink(peer)
		_, err := link.Merge(0, 0)
		pool.MergeSale(&protocol.Sale{Calls: []protocol.SaleCall{{TimeMillis: 1}}})
		if link.Debit(1); err != nil || (pool.GetSaleForPeer(peer) != nil) != (recoveryCount > 0) {
			t.Errorf("recoveryCount=%d: sale=%v err=%v, expected a sale only after a recovery", recoveryCount, pool.GetSaleForPeer(peer), err)
		}
		if _, err := link.Merge(0, 1); err != nil || pool.GetSaleForPeer(peer) != nil {
			t.Errorf("recoveryCount=%d: sale=%v err=%v after a confirmation, expected neither", recoveryCount, pool.GetSaleForPeer(peer), err)
		}
	}
}
