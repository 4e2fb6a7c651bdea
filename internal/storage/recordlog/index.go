package recordlog

import (
	"slices"
	"sync"
)

const (
	// maxTableEntryCount bounds the pause for resizing one table.
	maxTableEntryCount = 16 << 10
	// maxRunLength is the number of entries with one hash beyond which an insert
	// reads the log to replace a superseded one. Below it, inserts read nothing.
	maxRunLength = 8
	// insertGroupSize is the number of inserts whose cache misses overlap.
	insertGroupSize = 64
	// backgroundEntryCount is the number of inserts, about 1.5 ms of work, that are worth a goroutine. Lookups keep a
	// leader's queue shorter, so this mostly takes the followers' indexes off the event loop.
	backgroundEntryCount = 4096
)

// recordIndex maps key hashes to log offsets by extendible hashing: the leading
// bits of a hash select a table, and tables grow and split one at a time.
type recordIndex struct {
	directory []*indexTable // 1<<depth elements; a table of lower depth repeats
	depth     int
	isSameKey func(firstOffset, secondOffset int64) bool
	// queued holds the entries that are not in a table yet, oldest first.
	queued []indexEntry
	// waitForInserts is nil unless a goroutine owns the tables. It returns the entries that insertEntries has left. Every
	// use of the tables waits first, so no result depends on that goroutine's timing.
	waitForInserts func() []indexEntry
}

type indexEntry struct {
	hash   uint64
	offset int64
}

// addEntry is a deferred insertEntry. Lookups and removals must follow insertQueuedEntries.
func (x *recordIndex) addEntry(hash uint64, offset int64) {
	if x.queued = append(x.queued, indexEntry{hash, offset}); len(x.queued) == backgroundEntryCount {
		entries := x.queued
		x.queued = x.finishBackgroundInserts()
		// A caller that arrives before the goroutine has started does the work itself.
		x.waitForInserts = sync.OnceValue(func() []indexEntry { return x.insertEntries(entries, false) })
		go x.waitForInserts()
	}
}

func (x *recordIndex) finishBackgroundInserts() (emptyBuffer []indexEntry) {
	if x.waitForInserts == nil {
		return nil
	}
	remaining := x.waitForInserts()
	x.waitForInserts = nil
	return x.insertEntries(remaining, true)
}

func (x *recordIndex) insertQueuedEntries() {
	if x.finishBackgroundInserts(); len(x.queued) > 0 {
		x.queued = x.insertEntries(x.queued, true)
	}
}

// insertEntries overwrites entries with those that insertEntry has declined, in order.
func (x *recordIndex) insertEntries(entries []indexEntry, canReadLog bool) (remaining []indexEntry) {
	remaining = entries[:0]
	for group := range slices.Chunk(entries, insertGroupSize) {
		x.prefetchEntries(group)
		for _, entry := range group {
			if !x.insertEntry(entry.hash, entry.offset, canReadLog) {
				remaining = append(remaining, entry)
			}
		}
	}
	return remaining
}

// prefetchEntries overlaps the misses of the cache and the TLB that each access to a large index has.
func (x *recordIndex) prefetchEntries(entries []indexEntry) {
	for _, entry := range entries {
		x.getTable(entry.hash).prefetchSlots(entry.hash)
	}
}

func (x *recordIndex) getTable(hash uint64) *indexTable {
	return x.directory[hash>>(hashBitCount-x.depth)]
}

// appendEntries appends the entries from minHash to maxHash, which must be of one table, the highest offset of each hash first.
func (x *recordIndex) appendEntries(entries []indexEntry, minHash, maxHash uint64) []indexEntry {
	x.insertQueuedEntries()
	table := x.getTable(minHash)
	for slot, lastHomeSlot := table.getHomeSlot(minHash), table.getHomeSlot(maxHash); ; slot++ {
		switch hash, offset := table.slots.getHash(slot), table.slots.getOffset(slot); {
		case offset < 0 && slot >= lastHomeSlot, hash > maxHash:
			return entries
		case offset >= 0 && hash >= minHash:
			entries = append(entries, indexEntry{hash, offset})
		}
	}
}

// insertEntry requires offset to exceed the offsets already stored under hash. Without canReadLog it declines a full
// run, and therefore every later entry of that hash too.
func (x *recordIndex) insertEntry(hash uint64, offset int64, canReadLog bool) (isInserted bool) {
	if x.getTable(hash).isFull() {
		x.growTable(hash)
	}
	table := x.getTable(hash)
	start, end := table.findRun(hash)
	if end-start >= maxRunLength {
		if !canReadLog {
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
	if x.waitForInserts != nil {
		x.waitForInserts()
	}
	for _, table := range x.directory {
		table.region.release()
	}
	x.directory, x.queued, x.waitForInserts = nil, nil, nil
}
