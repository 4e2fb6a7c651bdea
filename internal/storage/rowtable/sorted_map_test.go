package rowtable

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Runs of adjacent keys fill and empty whole pages, and the large values split them by size.
func TestSortedMapAndItsClonesMatchMaps(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		actuals, expecteds := []*SortedMap{{}}, []map[string][]byte{{}}
		for range 150 {
			index := random.IntN(len(actuals))
			actual, expected := actuals[index], expecteds[index]
			if random.IntN(40) == 0 {
				actuals, expecteds = append(actuals, actual.Clone()), append(expecteds, maps.Clone(expected))
			}
			format, firstKey, isPut := [...]string{"%d", "shared/%04d", "shared/%04d\x00\x00"}[random.IntN(3)], random.IntN(600), random.IntN(2) == 0
			for offset := range random.IntN(400) {
				if key := fmt.Sprintf(format, firstKey+offset); isPut {
					expected[key] = bytes.Repeat([]byte{byte(offset)}, random.IntN([...]int{4, 60, 60, 1500}[random.IntN(4)]))
					actual.Put(key, expected[key])
				} else {
					delete(expected, key)
					actual.Delete(key)
				}
			}
		}
		for index, actual := range actuals {
			checkSortedMap(t, actual, expecteds[index])
		}
	}
}

func checkSortedMap(t *testing.T, actual *SortedMap, expected map[string][]byte) {
	var keys []string
	actual.visitRows("", func(key string, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	if !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) || actual.CountRows() != len(keys) {
		t.Fatalf("keys=%q and rowCount=%d, expected %q", keys, actual.CountRows(), slices.Sorted(maps.Keys(expected)))
	}
	start := ""
	for rowOffset, key := range keys {
		value, found := actual.getValue(key)
		if first, _ := actual.GetFirstKey(start); !found || !bytes.Equal(value, expected[key]) || first != key || actual.getKeyAt(rowOffset) != key {
			t.Fatalf("key=%q at rowOffset=%d: found=%t, value=%x and first=%q, expected value=%x", key, rowOffset, found, value, first, expected[key])
		}
		start = key + "\x00"
	}
}

func TestDeletionsReleaseTheMemoryOfPages(t *testing.T) {
	const rowCount, survivorInterval, valueSize = 10_000, 50, 200
	var rows SortedMap
	for index := range rowCount {
		rows.Put(fmt.Sprintf("%05d", index), make([]byte, valueSize))
	}
	for index := range rowCount {
		if index%survivorInterval != 0 {
			rows.Delete(fmt.Sprintf("%05d", index))
		}
	}
	size := 0
	for _, p := range rows.pages.Values() {
		size += cap(p.data)
	}
	if size > rowCount*valueSize/5 {
		t.Fatalf("size=%d for rowCount=%d of valueSize=%d", size, rows.CountRows(), valueSize)
	}
}
