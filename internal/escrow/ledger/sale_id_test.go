package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-sale-event-lacks-id.md.
func TestKnownBugCallThatARepeatHadSupersededLosesItsID(t *testing.T) {
	knownbug.ExpectFailure(t, `expected id="open"`, func(t *testing.T) {
		origin, cutOff := loadLedger(t, newMemoryStore()).AddPool("show", 10), loadLedger(t, newMemoryStore()).AddPool("show", 10)
		origin.AddSaleCall("close", protocol.SaleCall{}, 1, 0)
		cutOff.AddSaleCall("open", protocol.SaleCall{IsOpen: true}, 2, 1)
		cutOff.AddSaleCall("close", protocol.SaleCall{}, 3, 1)
		origin.MergeSale(cutOff.GetSale())
		if call := origin.GetSale().GetStatus().LastCall; call.IsOpen && call.ID != "open" {
			t.Errorf(`call=%+v, expected id="open"`, call)
		}
	})
}
