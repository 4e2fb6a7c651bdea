package recordlog

import (
	"github.com/escrowd/escrowd/internal/base/cpucache"
	"github.com/escrowd/escrowd/internal/storage"
)

// An index entry is a 48-bit key hash and a 40-bit log offset. The offset is
// stored plus one, so that an all-zero slot is empty.
const (
	hashBitCount   = 48
	offsetBitCount = 40
	entrySize      = (hashBitCount + offsetBitCount) / 8
	maxLogLength   = 1<<offsetBitCount - 1

	// The load stays between these values, which is 12.9 to 15.7 bytes per entry. An insert moves about 1/(1-load)² entries.
	minLoadPercent = 70
	maxLoadPercent = 85

	overflowSlotCount = 64
	// prefetchSize covers the slots that most inserts read.
	prefetchSize = 160
)

// entryArray is a packed array of index entries.
type entryArray []byte

func (a entryArray) getLength() int { return len(a) / entrySize }

func (a entryArray) isEmpty(slot int) bool { return a.getOffset(slot) < 0 }

func (a entryArray) getHash(slot int) uint64 {
	return storage.ByteOrder.Uint64(a[slot*entrySize:]) & (1<<hashBitCount - 1)
}

func (a entryArray) getOffset(slot int) int64 {
	return int64(storage.ByteOrder.Uint64(a[slot*entrySize+entrySize-8:])>>(64-offsetBitCount)) - 1
}

func (a entryArray) setEntry(slot int, hash uint64, offset int64) {
	entry := a[slot*entrySize:][:entrySize]
	storage.ByteOrder.PutUint64(entry, hash|uint64(offset+1)<<hashBitCount)
	storage.ByteOrder.PutUint32(entry[entrySize-4:], uint32((offset+1)>>8))
}

// indexTable holds the entries whose hashes share their first depth bits. It
// uses linear probing without wrap-around and keeps entries sorted by hash, the
// newest first among equals. A miss therefore ends after a few slots even at
// high load, and resizing is a sequential copy. The last slot is always empty.
type indexTable struct {
	slots      entryArray
	region     *memoryRegion
	depth      int
	homeCount  int // slots that a hash can map to; the rest take the overflow
	entryCount int
}

// newIndexTable returns an empty table sized for entryCount entries. Varying
// the load with jitter keeps tables from all filling up at the same time.
func newIndexTable(depth, entryCount int, jitter uint64) *indexTable {
	table := &indexTable{depth: depth, homeCount: overflowSlotCount + entryCount*100/(minLoadPercent+int(jitter%4))}
	table.resizeSlots(table.homeCount + overflowSlotCount)
	return table
}

func (t *indexTable) resizeSlots(slotCount int) {
	region := allocateRegion(slotCount*entrySize, populateFlag)
	if t.region != nil {
		copy(region.data, t.slots)
		t.region.release()
	}
	t.region, t.slots = region, region.data
}

func (t *indexTable) isFull() bool { return t.entryCount*100 >= t.homeCount*maxLoadPercent }

// getHomeSlot is monotonic in hash within one table.
func (t *indexTable) getHomeSlot(hash uint64) int {
	return int(hash << (64 - hashBitCount + t.depth) >> 32 * uint64(t.homeCount) >> 32)
}

// prefetchSlots does not wait for the memory. The overflow slots keep the range within the table.
func (t *indexTable) prefetchSlots(hash uint64) {
	cpucache.LoadSlice(t.slots[t.getHomeSlot(hash)*entrySize:][:prefetchSize])
}

// findRun returns the slots [start, end) that hold hash. If there are none,
// start is where it belongs.
func (t *indexTable) findRun(hash uint64) (start, end int) {
	start = t.getHomeSlot(hash)
	for !t.slots.isEmpty(start) && t.slots.getHash(start) < hash {
		start++
	}
	for end = start; t.slots.getHash(end) == hash && !t.slots.isEmpty(end); {
		end++
	}
	return start, end
}

// findEmptySlot returns the first empty slot from start that may be filled.
func (t *indexTable) findEmptySlot(start int) int {
	for !t.slots.isEmpty(start) {
		start++
	}
	t.reserveSlot(start)
	return start
}

// reserveSlot keeps an empty slot after slot.
func (t *indexTable) reserveSlot(slot int) {
	if slot+1 == t.slots.getLength() {
		t.resizeSlots(slot + 1 + overflowSlotCount)
	}
}

// shiftAndSet puts an entry at start and moves [start, end) up, overwriting end.
func (t *indexTable) shiftAndSet(start, end int, hash uint64, offset int64) {
	copy(t.slots[(start+1)*entrySize:], t.slots[start*entrySize:end*entrySize])
	t.slots.setEntry(start, hash, offset)
}

// copyEntries fills this empty table from sorted slots, skipping empty ones.
func (t *indexTable) copyEntries(source entryArray) {
	slot := -1
	for sourceSlot := range source.getLength() {
		if offset := source.getOffset(sourceSlot); offset >= 0 {
			hash := source.getHash(sourceSlot)
			slot = max(slot+1, t.getHomeSlot(hash))
			t.reserveSlot(slot)
			t.slots.setEntry(slot, hash, offset)
			t.entryCount++
		}
	}
}
