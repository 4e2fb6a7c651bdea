package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// A token with a pool prefix gets each event whose common prefix starts with it. See journal/bug-feed-reveals-hidden-grants.md.
func TestKnownBugCartReturnOfAnEarlierReleaseIsFilteredByItsOwnPool(t *testing.T) {
	knownbug.ExpectFailure(t, `has commonPrefix="a"`, func(t *testing.T) {
		store := newLoggedStore()
		store.hasHeaders = true
		ledger, cart := loadLedger(t, store), Record{Items: []Item{{Pool: "a", Quantity: 1}, {Pool: "b", Quantity: 1}}}
		for _, item := range cart.Items {
			ledger.AddPool(item.Pool, 10).AdjustLimit(10)
		}
		ledger.GrantCart("order", &cart)
		summary := cart
		summary.Items = nil
		body, _ := summary.MarshalMsg(nil) // An earlier release appended no suffix length.
		ledger.putDependentRecord(itemEventRecordPrefix+"order", &Record{Pool: "a"}, change{eventType: protocol.EventReleased, pool: "a", units: 1}, body)
		events := store.readEvents(t, 10)
		if event := events[len(events)-1]; event.Type != protocol.EventReleased || event.GetCommonPoolPrefix() != "" {
			t.Errorf("event=%+v has commonPrefix=%q, expected a release without one", event, event.GetCommonPoolPrefix())
		}
	})
}
