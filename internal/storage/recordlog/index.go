package recordlog

const (
	// maxTableEntryCount bounds the pause for resizing one table.
	maxTableEntryCount = 16 << 10
	// maxRunLength is the number of entries with one hash beyond which an insert
	// reads the log to replace a superseded one. Below it, inserts read nothing.
	maxRunLength = 8
)

// recordIndex maps key hashes to log offsets by extendible hashing: the leading
// bits of a hash select a table, and tables grow and split one at a time.
type recordIndex struct {
	directory []*indexTable // 1<<depth elements; a table of lower depth repeats
	depth     int
	isSameKey func(firstOffset, secondOffset int64) bool
	insertQueue
	// prefetchSum keeps the compiler from removing the loads that fill the cache.
	prefetchSum byte
}

type indexEntry struct {
	hash   uint64
	offset int64
}

func (x *recordIndex) getTable(hash uint64) *indexTable {
	return x.directory[hash>>(hashBitCount-x.depth)]
}

// appendOffsets appends the offsets stored under hash, highest first.
func (x *recordIndex) appendOffsets(offsets []int64, hash uint64) []int64 {
	x.insertQueuedEntries()
	table := x.getTable(hash)
	for slot, end := table.findRun(hash); slot < end; slot++ {
		offsets = append(offsets, table.slots.getOffset(slot))
	}
	return offsets
}

// insertEntry requires offset to exceed the offsets already stored under hash.
func (x *recordIndex) insertEntry(hash uint64, offset int64) { x.tryInsertEntry(hash, offset, true) }

func (x *recordIndex) tryInsertEntry(hash uint64, offset int64, mayReadLog bool) (isInserted bool) {
	if x.getTable(hash).isFull() {
		x.growTable(hash)
	}
	table := x.getTable(hash)
	start, end := table.findRun(hash)
	if end-start >= maxRunLength {
		if !mayReadLog {
			return false
		}
		for slot := end - 1; slot >= start; slot-- { // The oldest goes, as ReadVersions requires.
			if x.isSameKey(table.slots.getOffset(slot), offset) {
				table.shiftAndSet(start, slot, hash, offset)
				return true
			}
		}
	}
	table.shiftAndSet(start, table.findEmptySlot(end), hash, offset)
	table.entryCount++
	return true
}

// growTable replaces the table of hash with a larger one, or with two.
func (x *recordIndex) growTable(hash uint64) {
	old := x.getTable(hash)
	defer old.region.release()
	if old.entryCount < maxTableEntryCount {
		x.createTable(hash, old.depth, old.entryCount).copyEntries(old.slots)
		return
	}
	if old.depth == x.depth {
		doubled := make([]*indexTable, 2*len(x.directory))
		for position := range doubled {
			doubled[position] = x.directory[position/2]
		}
		x.directory, x.depth = doubled, x.depth+1
	}
	splitBit := uint64(1) << (hashBitCount - 1 - old.depth)
	splitSlot, _ := old.findRun((hash | splitBit) &^ (splitBit - 1))
	lowCount := 0
	for slot := range splitSlot {
		if !old.slots.isEmpty(slot) {
			lowCount++
		}
	}
	x.createTable(hash&^splitBit, old.depth+1, lowCount).copyEntries(old.slots[:splitSlot*entrySize])
	x.createTable(hash|splitBit, old.depth+1, old.entryCount-lowCount).copyEntries(old.slots[splitSlot*entrySize:])
}

// createTable installs an empty table for the first depth bits of hash.
func (x *recordIndex) createTable(hash uint64, depth, entryCount int) *indexTable {
	table := newIndexTable(depth, entryCount, hash+uint64(entryCount))
	first := int(hash>>(hashBitCount-depth)) << (x.depth - depth)
	for position := range 1 << (x.depth - depth) {
		x.directory[first+position] = table
	}
	return table
}

func (x *recordIndex) release() {
	x.discardQueuedEntries()
	for _, table := range x.directory {
		table.region.release()
	}
	x.directory = nil
}
