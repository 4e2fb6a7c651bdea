// Package quota divides a limited number of slots between owners, so that no owner can take them all.
package quota

// reservedSlotsPerOwner is how many slots an owner may hold and still draw on the reserve.
const reservedSlotsPerOwner = 4

// Table counts the slots that each owner holds.
//
// A quarter of the limit is reserved for owners that hold almost nothing. Of the rest, an owner may hold
// twice what remains free. One owner thus gets half of the limit, and competing owners whose slots turn
// over converge on equal shares. See journal/shared-limits.md.
type Table[Owner comparable] struct {
	limit      int
	totalCount int
	counts     map[Owner]int
}

// NewTable returns a table of limit free slots.
func NewTable[Owner comparable](limit int) *Table[Owner] {
	return &Table[Owner]{limit: limit, counts: map[Owner]int{}}
}

// SetLimit changes the number of slots. Owners keep those that they hold.
func (table *Table[Owner]) SetLimit(limit int) { table.limit = limit }

// HasRoom reports whether owner may take another slot.
func (table *Table[Owner]) HasRoom(owner Owner) bool {
	return HasRoom(table.limit, table.totalCount, table.counts[owner])
}

// ExceedsShare reports whether owner could not take a slot again after releasing it.
func (table *Table[Owner]) ExceedsShare(owner Owner) bool {
	return !HasRoom(table.limit, table.totalCount-1, table.counts[owner]-1)
}

// HasRoom is the rule of a Table, for owners that count their own slots.
func HasRoom(limit, totalCount, ownCount int) bool {
	freeCount := limit - totalCount
	return freeCount > 0 && ownCount < max(reservedSlotsPerOwner, 2*(freeCount-limit/4))
}

// TakeSlot counts a slot for owner, whether or not it has room.
func (table *Table[Owner]) TakeSlot(owner Owner) {
	table.counts[owner]++
	table.totalCount++
}

// ReleaseSlot frees a slot that owner holds.
func (table *Table[Owner]) ReleaseSlot(owner Owner) { table.ReleaseSlots(owner, 1) }

// ReleaseSlots frees slotCount slots that owner holds.
func (table *Table[Owner]) ReleaseSlots(owner Owner, slotCount int) {
	if ownCount := table.counts[owner]; ownCount > slotCount {
		table.counts[owner] = ownCount - slotCount
	} else {
		delete(table.counts, owner)
	}
	table.totalCount -= slotCount
}

// GetCount returns the slots that owner holds.
func (table *Table[Owner]) GetCount(owner Owner) int { return table.counts[owner] }

// GetOwnerCount returns the number of owners that hold a slot.
func (table *Table[Owner]) GetOwnerCount() int { return len(table.counts) }

// GetTotalCount returns the slots that all owners hold.
func (table *Table[Owner]) GetTotalCount() int { return table.totalCount }
