package recordlog

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func TestQueuedInsertsEqualImmediateOnes(t *testing.T) {
	const entryCount = 20 * backgroundInsertCount
	// The race detector reports a worker that calls isSameKey, because the test appends to hashes meanwhile.
	var hashes []uint64
	isSameKey := func(first, second int64) bool { return hashes[first] == hashes[second] }
	queued, immediate, random := newTestIndex(t, isSameKey), newTestIndex(t, isSameKey), storagetest.NewRandom(0)
	assertEqualOffsets := func(hash uint64) {
		if offsets, expected := queued.appendOffsets(nil, hash), immediate.appendOffsets(nil, hash); !slices.Equal(offsets, expected) {
			t.Fatalf("hash=%x: offsets=%v, expected %v", hash, offsets, expected)
		}
	}
	for offset := range int64(entryCount) {
		hash := random.Uint64N(1 << hashBitCount)
		if offset > 0 && random.IntN(backgroundInsertCount/2) == 0 {
			hash = hashes[0]
		}
		hashes = append(hashes, hash)
		queued.addEntry(hash, offset)
		immediate.insertEntry(hash, offset)
		if random.IntN(3*backgroundInsertCount) == 0 {
			assertEqualOffsets(hash)
		}
	}
	for _, hash := range hashes {
		assertEqualOffsets(hash)
	}
}
