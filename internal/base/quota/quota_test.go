package quota

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func takeAllSlots(table *Table[int], owner int) (takenCount int) {
	for ; table.HasRoom(owner); takenCount++ {
		table.TakeSlot(owner)
	}
	return takenCount
}

func TestOwnersThatNeverReleaseLeaveTheReserve(t *testing.T) {
	const limit = 8192
	table := NewTable[int](limit)
	if takenCount := takeAllSlots(table, 0); takenCount != limit/2 {
		t.Errorf("the first owner has takenCount=%d, expected %d", takenCount, limit/2)
	}
	ownerCount := 1
	for takeAllSlots(table, ownerCount) > 0 {
		ownerCount++
	}
	if minOwnerCount := limit / 4 / reservedSlotsPerOwner; ownerCount < minOwnerCount || table.GetTotalCount() != limit {
		t.Errorf("ownerCount=%d hold totalCount=%d, expected at least %d owners and %d slots", ownerCount, table.GetTotalCount(), minOwnerCount, limit)
	}
}

func TestFewOwnersCannotExcludeAnother(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const ownerCount, limit = 8, 256
		table := NewTable[int](limit)
		var counts [ownerCount]int
		for _, owner := range rapid.SliceOf(rapid.IntRange(0, ownerCount-1)).Draw(t, "owners") {
			counts[owner] += takeAllSlots(table, owner)
			if !table.HasRoom(ownerCount) || counts[owner] > limit/2 {
				t.Fatalf("counts=%v exclude a new owner, or exceed half of limit=%d", counts, limit)
			}
			for range rapid.IntRange(0, counts[owner]).Draw(t, "releaseCount") {
				table.ReleaseSlot(owner)
				counts[owner]--
			}
			if stored, found := table.counts[owner]; stored != counts[owner] || found != (stored > 0) {
				t.Fatalf("owner=%d has stored=%d found=%v, expected %d", owner, stored, found, counts[owner])
			}
		}
	})
}
