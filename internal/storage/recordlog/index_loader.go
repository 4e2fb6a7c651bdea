package recordlog

import (
	"math/bits"
	"runtime"
	"sync"
)

// maxLoaderWorkerCount leaves the sequential scan as the bottleneck of a load.
const maxLoaderWorkerCount = 4

// indexLoader builds the index of an existing log. It first partitions the
// entries by table, so that each table is sized once and filled while it is in
// the CPU cache.
type indexLoader struct {
	partitions []indexPartition
	depth      int
}

type indexPartition struct {
	entries entryArray
	region  *memoryRegion
}

func newIndexLoader(logLength int64) *indexLoader {
	const smallRecordSize = 64
	depth := computeIndexDepth(int(logLength / smallRecordSize))
	return &indexLoader{partitions: make([]indexPartition, 1<<depth), depth: depth}
}

func (l *indexLoader) addEntry(hash uint64, offset int64) {
	partition := &l.partitions[hash>>(hashBitCount-l.depth)]
	size := len(partition.entries)
	if size+entrySize > cap(partition.entries) {
		capacity := max(2*size, overflowSlotCount*entrySize)
		if l.depth > 0 { // Untouched pages of a mapping take no memory.
			capacity = max(capacity, maxTableEntryCount*entrySize)
		}
		region := allocateRegion(capacity, 0)
		copy(region.data, partition.entries)
		partition.release()
		partition.region, partition.entries = region, region.data
	}
	partition.entries = partition.entries[:size+entrySize]
	partition.entries.setEntry(size/entrySize, hash, offset)
}

// buildIndex fills the tables in parallel. The result is deterministic, because
// each table is filled in log order and is too large to grow or split.
func (l *indexLoader) buildIndex(isSameKey func(firstOffset, secondOffset int64) bool) recordIndex {
	// Large records leave the partitions too small for a table each.
	depth := min(l.depth, computeIndexDepth(countEntries(l.partitions)))
	index := recordIndex{directory: make([]*indexTable, 1<<depth), depth: depth}
	var mutex sync.Mutex
	index.isSameKey = func(firstOffset, secondOffset int64) bool {
		mutex.Lock()
		defer mutex.Unlock()
		return isSameKey(firstOffset, secondOffset)
	}
	var workers sync.WaitGroup
	workerCount := min(len(index.directory), runtime.GOMAXPROCS(0), maxLoaderWorkerCount)
	for worker := range workerCount {
		workers.Go(func() {
			for position := worker; position < len(index.directory); position += workerCount {
				l.fillTable(&index, position)
			}
		})
	}
	workers.Wait()
	index.isSameKey = isSameKey
	return index
}

func (l *indexLoader) fillTable(index *recordIndex, position int) {
	groupSize := 1 << (l.depth - index.depth)
	group := l.partitions[position*groupSize:][:groupSize]
	index.createTable(uint64(position)<<(hashBitCount-index.depth), index.depth, countEntries(group))
	for member := range group {
		entries := group[member].entries
		for slot := range entries.getLength() {
			index.insertEntry(entries.getHash(slot), entries.getOffset(slot), true)
		}
		group[member].release()
	}
}

// computeIndexDepth returns the depth that keeps tables below maxTableEntryCount.
func computeIndexDepth(entryCount int) int { return bits.Len(uint(entryCount / maxTableEntryCount)) }

func countEntries(partitions []indexPartition) (entryCount int) {
	for _, partition := range partitions {
		entryCount += partition.entries.getLength()
	}
	return entryCount
}

func (l *indexLoader) release() {
	for position := range l.partitions {
		l.partitions[position].release()
	}
}

func (p *indexPartition) release() {
	if p.region != nil {
		p.region.release()
	}
	*p = indexPartition{}
}
