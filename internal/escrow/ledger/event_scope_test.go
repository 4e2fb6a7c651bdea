package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A token with a pool prefix gets each event whose common prefix starts with it.
func TestCartReturnOfAnEarlierReleaseIsFilteredByAllPoolsOfItsCart(t *testing.T) {
	for _, isIDReused := range []bool{false, true} {
		for _, laterWriteCount := range []int{0, 12} {
			store := newLoggedStore()
			store.hasHeaders = true
			ledger, cart := loadLedger(t, store), Record{Items: []Item{{Pool: "show-a", Quantity: 1}, {Pool: "show-b", Quantity: 1}}}
			for _, name := range []string{"show-a", "show-b", "other"} {
				ledger.AddPool(name, 10).AdjustLimit(10)
			}
			ledger.GrantCart("order", &cart)
			summary := cart
			summary.Items = nil
			body, _ := summary.MarshalMsg(nil) // An earlier release appended no suffix length.
			ledger.putDependentRecord(itemEventRecordPrefix+"order", &Record{Pool: "show-a"}, change{eventType: protocol.EventReleased, pool: "show-a", units: 1}, body)
			if isIDReused {
				cart = Record{Pool: "other", Quantity: 1}
				ledger.GetPool("other").Grant("order", &cart)
			}
			for range laterWriteCount {
				ledger.PutRecord("order", &cart)
			}
			for _, limit := range []int{1, 10} {
				if event := store.readEvents(t, limit)[2]; event.Type != protocol.EventReleased || event.GetCommonPoolPrefix() != "show-" {
					t.Errorf("isIDReused=%t laterWriteCount=%d: event=%+v, expected a release with the common prefix show-", isIDReused, laterWriteCount, event)
				}
			}
		}
	}
}
