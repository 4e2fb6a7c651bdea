package changelog

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLogYieldsEachChangedItemOnceInBoundedMemory(t *testing.T) {
	random, items := rand.New(rand.NewPCG(1, 2)), make([]Item[int], 20)
	var log Log[int]
	var history []int
	for range 500 {
		index := random.IntN(1 + random.IntN(len(items)))
		items[index].Value, history = index, append(history, index)
		log.RecordChange(&items[index])
		version := random.IntN(len(history) + 1)
		var expected, actual []int
		for offset, changed := range history[version:] {
			if !slices.Contains(history[version+offset+1:], changed) {
				expected = append(expected, changed)
			}
		}
		for item := range log.RangeChanges(uint64(version)) {
			actual = append(actual, item.Value)
		}
		if !slices.Equal(actual, expected) || len(log.entries) > 2*len(items) {
			t.Fatalf("version=%d: got items=%v with entryCount=%d, expected %v", version, actual, len(log.entries), expected)
		}
	}
}
