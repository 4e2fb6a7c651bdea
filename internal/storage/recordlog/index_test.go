package recordlog

import (
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func newTestIndex(t testing.TB, isSameKey func(firstOffset, secondOffset int64) bool) *recordIndex {
	index := newIndexLoader(0).buildIndex(isSameKey)
	t.Cleanup(index.release)
	return &index
}

// getMemorySize counts whole pages.
func (x *recordIndex) getMemorySize() (size int) {
	for _, table := range slices.Compact(slices.Clone(x.directory)) {
		size += (len(table.slots)/os.Getpagesize() + 1) * os.Getpagesize()
	}
	return size
}

func TestIndexFindsEveryEntryWithin16BytesEach(t *testing.T) {
	const entryCount = 500_000
	index, random := newTestIndex(t, nil), storagetest.NewRandom(0)
	hashes := make([]uint64, entryCount)
	for position := range hashes {
		hashes[position] = random.Uint64N(1 << hashBitCount)
		index.insertEntry(hashes[position], int64(position), true)
		if position%100 == 0 && index.getMemorySize() > 16*position+2*os.Getpagesize() {
			t.Fatalf("memorySize=%d at entryCount=%d", index.getMemorySize(), position)
		}
	}
	for position, hash := range hashes {
		if offsets := index.listOffsets(hash); !slices.Equal(offsets, []int64{int64(position)}) {
			t.Fatalf("hash=%x: offsets=%v, expected [%d]", hash, offsets, position)
		}
	}
}

// The hashes cluster at both ends of the range, and several keys share each.
func TestIndexKeepsTheLatestOffsetOfCollidingKeys(t *testing.T) {
	const keysPerHash = 3
	hashKey := func(key int) uint64 { return uint64(key/keysPerHash-200) % (1 << hashBitCount) }
	propertytest.Check(t, func(check *rapid.T) {
		keys := rapid.SliceOfN(rapid.IntRange(0, 1000), 500, 1000).Draw(check, "keys")
		firstOffset := rapid.SampledFrom([]int64{0, maxLogLength - 1000}).Draw(check, "firstOffset")
		getKey := func(offset int64) int { return keys[offset-firstOffset] }
		index := newTestIndex(t, func(first, second int64) bool { return getKey(first) == getKey(second) })
		latestOffsets := map[int]int64{}
		for position, key := range keys {
			latestOffsets[key] = firstOffset + int64(position)
			index.insertEntry(hashKey(key), latestOffsets[key], true)
		}
		for key, expected := range latestOffsets {
			offsets := index.listOffsets(hashKey(key))
			match := slices.IndexFunc(offsets, func(offset int64) bool { return getKey(offset) == key })
			if match < 0 || offsets[match] != expected || len(offsets) >= maxRunLength+keysPerHash {
				check.Fatalf("key=%d: offsets=%v, expected a short run whose first match is %d", key, offsets, expected)
			}
		}
	})
}

// Frequent keys fill their runs, so the goroutine leaves them to the caller.
func TestBackgroundInsertsEqualImmediateOnes(t *testing.T) {
	random := storagetest.NewRandom(0)
	var keys []int // The race detector reports a call of isSameKey from the goroutine.
	hashKey := func(key int) uint64 { return uint64(key/2) * 0x9e3779b97f4a7c15 >> (64 - hashBitCount) }
	isSameKey := func(first, second int64) bool { return keys[first] == keys[second] }
	deferred, immediate := newTestIndex(t, isSameKey), newTestIndex(t, isSameKey)
	for round := range 8 {
		for range random.IntN(4 * backgroundEntryCount) {
			key, offset := random.IntN([...]int{20, 1 << 20}[random.IntN(2)]), int64(len(keys))
			keys = append(keys, key)
			deferred.addEntry(hashKey(key), offset)
			immediate.insertEntry(hashKey(key), offset, true)
		}
		if round%2 == 0 {
			deferred.shrinkTable()
		}
		for _, key := range keys {
			if actual, expected := deferred.listOffsets(hashKey(key)), immediate.listOffsets(hashKey(key)); !slices.Equal(actual, expected) {
				t.Fatalf("round=%d key=%d: offsets=%v, expected %v", round, key, actual, expected)
			}
		}
	}
}

func (x *recordIndex) listOffsets(hash uint64) (offsets []int64) {
	for _, entry := range x.appendEntries(nil, hash&^maxKeyKind, hash|maxKeyKind) {
		if entry.hash == hash {
			offsets = append(offsets, entry.offset)
		}
	}
	return offsets
}

func TestRangeOfEntriesCrossesAnEmptyHomeSlot(t *testing.T) {
	table := newIndexTable(0, 1000, 0)
	index := recordIndex{directory: []*indexTable{table}}
	const hash = 1 << (hashBitCount - 1)
	index.addEntry(hash, 7)
	minHash := uint64(hash - hash/100)
	if entries := index.appendEntries(nil, minHash, hash); table.getHomeSlot(minHash) == table.getHomeSlot(hash) || !slices.Equal(entries, []indexEntry{{hash, 7}}) {
		t.Errorf("entries=%v, expected the one of hash=%d", entries, uint64(hash))
	}
}

// BenchmarkIndex grows an index as a leader does, in groups of prefetched lookups that are followed by their inserts, or as a follower does.
func BenchmarkIndex(b *testing.B) {
	for _, role := range []string{"leader", "follower"} {
		b.Run(role, func(b *testing.B) {
			index, random := newTestIndex(b, nil), storagetest.NewRandom(0)
			group, found := make([]indexEntry, insertGroupSize), []indexEntry{}
			var byteSum, entrySum int64
			for offset := int64(0); offset < int64(b.N); {
				for position := range group {
					group[position], offset = indexEntry{random.Uint64N(1 << hashBitCount), offset}, offset+1
				}
				if role == "leader" {
					index.prefetchEntries(group)
					for _, entry := range group {
						found = index.appendEntries(found[:0], entry.hash&^maxKeyKind, entry.hash|maxKeyKind)
					}
				}
				if index.insertEntries(group, true); offset%(1<<18) == 0 {
					entryCount, byteCount := index.measureUsage()
					entrySum, byteSum = entrySum+entryCount, byteSum+byteCount
				}
			}
			b.ReportMetric(float64(byteSum)/float64(max(entrySum, 1)), "B/entry")
		})
	}
}
