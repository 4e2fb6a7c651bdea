package ledger

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestHeaderlessEventsSurviveLaterChangesOfTheirIDs(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const idCount, quantity = 3, 20
		store := newLoggedStore()
		ledger := loadLedger(t, store)
		oldPool, newPool := ledger.AddPool(poolName, 1000), ledger.AddPool("new", 1000)
		oldPool.AdjustLimit(1000)
		newPool.AdjustLimit(1000)
		for index := range idCount {
			id, record := fmt.Sprint(index), Record{Pool: poolName, Quantity: quantity}
			oldPool.Grant(id, &record)
			for release := range rapid.IntRange(0, 12).Draw(t, "releaseCount") {
				oldPool.Release(id, &record, 1, protocol.EventReleased, fmt.Sprint(release))
				ledger.PutRelease(id, fmt.Sprint(release), &record, ReleaseRecord{Quantity: 1, Released: 1})
			}
			if rapid.Bool().Draw(t, "isCancelled") {
				record.HasCancelResult, record.IsCancelled = true, true
				oldPool.Release(id, &record, record.Remaining, protocol.EventCancelled, "")
			}
		}
		expected := store.readEvents(t, 100)

		store.hasHeaders = true
		isDeleted := rapid.Bool().Draw(t, "isDeleted")
		if isDeleted {
			oldPool.SetDeleted(false)
			oldPool.Purge()
			ledger.Flush()
		}
		for index := range idCount {
			id := fmt.Sprint(index)
			record, _, _ := ledger.GetRecord(id)
			if isDeleted {
				record = Record{Pool: "new", Quantity: quantity}
				newPool.Grant(id, &record)
			} else {
				record.convertToCart() // As an amendment does.
			}
			for range rapid.IntRange(0, 12).Draw(t, "writeCount") {
				ledger.PutRecord(id, &record)
			}
		}
		actual := store.readEvents(t, rapid.IntRange(1, 100).Draw(t, "limit"))
		if actual = slices.DeleteFunc(actual, func(event protocol.Event) bool { return event.Pool == "new" }); !slices.Equal(actual, expected) {
			t.Fatalf("events=%+v, expected %+v", actual, expected)
		}
	})
}
