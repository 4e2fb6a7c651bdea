package recordlog

import "slices"

// shrinkLoadPercent is the load below which a removal replaces a table with a smaller one.
const shrinkLoadPercent = 63

// removeEntries ignores entries that the index does not have.
func (x *recordIndex) removeEntries(entries []indexEntry) {
	x.insertQueuedEntries()
	for group := range slices.Chunk(entries, insertGroupSize) {
		x.prefetchEntries(group)
		for _, entry := range group {
			x.getTable(entry.hash).removeEntry(entry)
		}
	}
}

// shrinkTable replaces the first table that is too large for its entries, and reports whether there was one.
func (x *recordIndex) shrinkTable() bool {
	x.insertQueuedEntries()
	position := slices.IndexFunc(x.directory, func(table *indexTable) bool {
		return table.entryCount*100 < (table.homeCount-2*overflowSlotCount)*shrinkLoadPercent
	})
	if position >= 0 {
		old := x.directory[position]
		x.createTable(uint64(position)<<(hashBitCount-x.depth), old.depth, old.entryCount).copyEntries(old.slots)
		old.region.release()
	}
	return position >= 0
}

func (t *indexTable) removeEntry(entry indexEntry) {
	slot, end := t.findRun(entry.hash)
	for slot < end && t.slots.getOffset(slot) != entry.offset {
		slot++
	}
	if slot == end {
		return
	}
	// The entries that follow move down, up to the first that is in its home slot.
	for end = slot + 1; !t.slots.isEmpty(end) && t.getHomeSlot(t.slots.getHash(end)) < end; {
		end++
	}
	copy(t.slots[slot*entrySize:], t.slots[(slot+1)*entrySize:end*entrySize])
	clear(t.slots[(end-1)*entrySize : end*entrySize])
	t.entryCount--
}

func (x *recordIndex) measureUsage() (entryCount, byteCount int64) {
	x.insertQueuedEntries()
	for position, table := range x.directory {
		if position == 0 || table != x.directory[position-1] {
			entryCount, byteCount = entryCount+int64(table.entryCount), byteCount+int64(len(table.slots))
		}
	}
	return entryCount, byteCount
}
