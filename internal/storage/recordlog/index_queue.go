package recordlog

import "slices"

const (
	// insertGroupSize is the number of inserts whose cache misses overlap.
	insertGroupSize = 64
	// backgroundInsertCount entries take about 1 ms to insert, which is worth a goroutine.
	backgroundInsertCount = 4096
)

// insertQueue holds the entries of a recordIndex that are not in a table yet. A follower looks nothing up, so its
// inserts leave the event loop: see journal/throughput.md. No result depends on when they run.
type insertQueue struct {
	// queued is oldest first, and all newer than the entries of the worker.
	queued, spare []indexEntry
	// While workerResult is not nil, a goroutine owns the tables and spare. It sends the entries that it has not inserted.
	workerResult chan []indexEntry
}

// addEntry is a deferred insertEntry. Every other use of the tables must follow insertQueuedEntries or waitForWorker.
func (x *recordIndex) addEntry(hash uint64, offset int64) {
	if x.queued = append(x.queued, indexEntry{hash, offset}); len(x.queued) < backgroundInsertCount {
		return
	}
	x.waitForWorker()
	entries, result := x.queued, make(chan []indexEntry, 1)
	x.queued, x.spare, x.workerResult = x.spare[:0], entries, result
	go func() { result <- x.insertEntries(entries, false) }()
}

func (x *recordIndex) waitForWorker() {
	if x.workerResult != nil {
		x.insertEntries(<-x.workerResult, true)
		x.workerResult = nil
	}
}

func (x *recordIndex) insertQueuedEntries() {
	if x.waitForWorker(); len(x.queued) > 0 {
		x.insertEntries(x.queued, true)
		x.queued = x.queued[:0]
	}
}

// discardQueuedEntries reads no log, which may be closed.
func (x *recordIndex) discardQueuedEntries() {
	if x.workerResult != nil {
		<-x.workerResult
	}
	x.insertQueue = insertQueue{}
}

// insertEntries stops at the first entry that needs the log, unless mayReadLog is set.
func (x *recordIndex) insertEntries(entries []indexEntry, mayReadLog bool) (remaining []indexEntry) {
	for group := range slices.Chunk(entries, insertGroupSize) {
		x.prefetchEntries(group)
		for _, entry := range group {
			if !x.tryInsertEntry(entry.hash, entry.offset, mayReadLog) {
				return entries
			}
			entries = entries[1:]
		}
	}
	return nil
}

// prefetchEntries overlaps the misses of the cache and the TLB that each access to a large index has.
func (x *recordIndex) prefetchEntries(entries []indexEntry) {
	var sum byte
	for _, entry := range entries {
		sum += x.getTable(entry.hash).prefetchSlots(entry.hash)
	}
	x.prefetchSum = sum
}
