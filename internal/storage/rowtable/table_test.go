package rowtable

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

const maxValueLength = 3

// rankByLength puts the rows that have a value in index 1.
func rankByLength(_, value string) Ranks {
	return Ranks{1: {Value: int64(len(value)), IsIndexed: value != ""}}
}

type modeledTable struct {
	table    *Table
	expected map[string]string
}

func (modeled modeledTable) checkContents(t *rapid.T) {
	if actual := maps.Collect(modeled.table.RangeRows("")); !maps.Equal(actual, modeled.expected) {
		t.Fatalf("rows=%q, expected %q", actual, modeled.expected)
	}
	var keysByRank [maxValueLength + 1][]string
	for _, key := range slices.Sorted(maps.Keys(modeled.expected)) {
		if rank := len(modeled.expected[key]); rank > 0 {
			keysByRank[rank] = append(keysByRank[rank], key)
		}
	}
	for rank, expected := range keysByRank {
		if actual := slices.Collect(modeled.table.GetIndex(1).RangeKeys(int64(rank))); !slices.Equal(actual, expected) {
			t.Fatalf("rank=%d has keys=%q, expected %q", rank, actual, expected)
		}
	}
}

func TestTableAndItsClonesMatchMaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := []modeledTable{{New(rankByLength), map[string]string{}}}
		for range rapid.IntRange(1, 30).Draw(t, "stepCount") {
			modeled := tables[rapid.IntRange(0, len(tables)-1).Draw(t, "table")]
			operation := rapid.SampledFrom([]string{"put", "delete", "clone"}).Draw(t, "operation")
			if operation == "clone" {
				tables = append(tables, modeledTable{modeled.table.Clone(), maps.Clone(modeled.expected)})
				continue
			}
			// A range of keys is long enough to split and merge tree nodes.
			firstKey, value := rapid.IntRange(0, 300).Draw(t, "firstKey"), rapid.StringN(0, -1, maxValueLength).Draw(t, "value")
			for offset := range rapid.IntRange(1, 200).Draw(t, "keyCount") {
				if key := strconv.Itoa(firstKey + offset); operation == "put" {
					modeled.table.Put([]byte(key), []byte(value))
					modeled.expected[key] = value
				} else {
					modeled.table.Delete(key)
					delete(modeled.expected, key)
				}
			}
		}
		for _, modeled := range tables {
			modeled.checkContents(t)
		}
	})
}
