package rowtable

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

const maxValueLength = 3

// rankByLength puts the rows that have a value in index 1.
func rankByLength(_, value string) Rank {
	if value == "" {
		return Rank{}
	}
	return Rank{Value: int64(len(value)), Indexes: 1 << 1}
}

type modeledTable struct {
	table    *Table
	expected map[string]string
}

func listKeys(table *Table, start string) (keys []string) {
	for key := range table.RangeRows(start) {
		keys = append(keys, key)
	}
	return keys
}

// reloadTable first puts the row at firstRow with another value, so that the rows are out of order and one is replaced.
func reloadTable(table *Table, firstRow int) *Table {
	return Load(rankByLength, func(put func(key, value []byte)) {
		if key, found := table.GetKeyAt(firstRow); found {
			put([]byte(key), []byte("x"))
		}
		for key, value := range table.RangeRows("") {
			put([]byte(key), []byte(value))
		}
	})
}

func (modeled modeledTable) checkContents(t *rapid.T) {
	for _, key := range []string{"a", "1", "10"} { // First, while writes may be queued.
		expected, isExpected := modeled.expected[key]
		if actual, found := modeled.table.Get(key); actual != expected || found != isExpected {
			t.Fatalf("key=%q has value=%q and found=%t, expected %q and %t", key, actual, found, expected, isExpected)
		}
	}
	if actual := maps.Collect(modeled.table.RangeRows("")); !maps.Equal(actual, modeled.expected) {
		t.Fatalf("rows=%q, expected %q", actual, modeled.expected)
	}
	keys := listKeys(modeled.table, "")
	if !slices.IsSorted(keys) || len(keys) > 0 && !slices.Equal(listKeys(modeled.table, keys[len(keys)/2]), keys[len(keys)/2:]) {
		t.Fatalf("keys=%q are not in order, or a range from their middle is no suffix", keys)
	}
	var keysByRank [maxValueLength + 1][]string
	for _, key := range keys {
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
	propertytest.Check(t, func(t *rapid.T) {
		tables := []modeledTable{{New(rankByLength), map[string]string{}}}
		for range rapid.IntRange(1, 30).Draw(t, "stepCount") {
			modeled := tables[rapid.IntRange(0, len(tables)-1).Draw(t, "table")]
			operation := rapid.SampledFrom([]string{"put", "delete", "clone", "load"}).Draw(t, "operation")
			if operation == "clone" {
				tables = append(tables, modeledTable{modeled.table.Clone(), maps.Clone(modeled.expected)})
				continue
			}
			if operation == "load" {
				tables = append(tables, modeledTable{reloadTable(modeled.table, rapid.IntRange(0, 5).Draw(t, "firstRow")), maps.Clone(modeled.expected)})
				continue
			}
			prefix := rapid.SampledFrom([]string{"", "\x00\x00", "long shared prefix"}).Draw(t, "prefix")
			// A range of keys is long enough to split and merge tree nodes.
			firstKey, value := rapid.IntRange(0, 300).Draw(t, "firstKey"), rapid.StringN(0, -1, maxValueLength).Draw(t, "value")
			for offset := range rapid.IntRange(1, 200).Draw(t, "keyCount") {
				if key := prefix + strconv.Itoa(firstKey+offset); operation == "put" {
					modeled.table.Put([]byte(key), []byte(value))
					modeled.expected[key] = value
					if actual, found := modeled.table.Get(prefix + strconv.Itoa(firstKey)); offset%50 == 0 && (!found || actual != value) {
						t.Fatalf("firstKey=%d: value=%q and found=%t, expected %q", firstKey, actual, found, value)
					}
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

// With few keys, most writes replace a row that was replaced before, deleted or cloned.
func TestReplacedRowsMatchMaps(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		tables := []modeledTable{{New(rankByLength), map[string]string{}}}
		drawRow := func(t *rapid.T) (modeledTable, string) {
			return rapid.SampledFrom(tables).Draw(t, "table"), rapid.SampledFrom([]string{"", "a", "ab"}).Draw(t, "key")
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				modeled, key := drawRow(t)
				previous, _ := modeled.table.Get(key)
				for _, value := range rapid.SliceOfN(rapid.StringN(0, -1, maxValueLength), 1, 3).Draw(t, "values") {
					modeled.table.Put([]byte(key), []byte(value))
					if previous != modeled.expected[key] {
						t.Fatalf("a Put changed the result of an earlier Get to %q, expected %q", previous, modeled.expected[key])
					}
					previous, _ = modeled.table.Get(key)
					modeled.expected[key] = value
				}
			},
			"delete": func(t *rapid.T) {
				modeled, key := drawRow(t)
				modeled.table.Delete(key)
				delete(modeled.expected, key)
			},
			"clone": func(t *rapid.T) {
				modeled, _ := drawRow(t)
				tables = append(tables, modeledTable{modeled.table.Clone(), maps.Clone(modeled.expected)})
			},
			"": func(t *rapid.T) {
				for _, modeled := range tables {
					modeled.checkContents(t)
				}
			},
		})
	})
}

func TestRepeatedReplacementAllocatesNothing(t *testing.T) {
	tree, key, value := newRowTree(rankByLength), "key", []byte("ab")
	tree.putRow(key, value)
	if count := testing.AllocsPerRun(10, func() { tree.putRow(key, value) }); count != 0 {
		t.Fatalf("putRow has allocationCount=%v, expected 0", count)
	}
}

func TestBackgroundBatchesKeepTheOrderOfWrites(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		modeled, keyCount := modeledTable{New(rankByLength), map[string]string{}}, rapid.SampledFrom([]int{1, 50, maxQueuedWrites, maxQueuedWrites + 50}).Draw(t, "keyCount")
		writeCount := maxQueuedWrites*rapid.IntRange(1, 4).Draw(t, "batchCount") + rapid.IntRange(-1, 2).Draw(t, "extraWriteCount")
		for index := range writeCount {
			if key, value := strconv.Itoa(index%keyCount), strconv.Itoa(index%997); index%7 == 0 {
				modeled.table.Delete(key)
				delete(modeled.expected, key)
			} else {
				modeled.table.Put([]byte(key), []byte(value))
				modeled.expected[key] = value
			}
		}
		if bound, size := modeled.table.GetMaxSize(), modeled.table.GetSize(); bound.RowCount < size.RowCount || bound.ByteCount < size.ByteCount {
			t.Fatalf("bound=%v is below size=%v", bound, size)
		}
		modeled.checkContents(t)
	})
}

func TestPointReadsLeaveTheWritesQueued(t *testing.T) {
	table := New(rankByLength)
	table.Put([]byte("s1"), []byte("x"))
	table.CountRows()
	for index := range maxQueuedWrites - 1 {
		expected := strconv.Itoa(index % 1000)
		table.Put([]byte("p1"), []byte(expected))
		if value, _ := table.Get("p1"); value != expected || table.GetIndexOfPrefix(1, 's').CountEntries() != 1 || table.GetMaxSize().RowCount != index+2 {
			t.Fatalf("index=%d: value=%q and maxSize=%v, expected %q, every write queued and 1 applied index entry", index, value, table.GetMaxSize(), expected)
		}
	}
	if entryCount := table.GetIndexOfPrefix(1, 'p').CountEntries(); entryCount != 2 {
		t.Fatalf("entryCount=%d, expected 2", entryCount)
	}
}
