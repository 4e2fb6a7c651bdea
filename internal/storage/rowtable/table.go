// Package rowtable holds a shard's rows in memory: an ordered table with secondary indexes. A lookup or
// a write takes logarithmic time and a clone constant time, so an event loop can use a table of any size.
package rowtable

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// MaxIndexCount is the number of secondary indexes of a Table.
const MaxIndexCount = 4

// Rank is a row's sort key in one index. The zero Rank leaves the row out of that index.
type Rank struct {
	Value     int64
	IsIndexed bool
}

// Ranks has one Rank for each index.
type Ranks [MaxIndexCount]Rank

// RankFunc defines the indexes of a Table. It must be a pure function, and accept any key and value.
type RankFunc func(key, value string) Ranks

// Table maps keys to values. It is not safe for concurrent use, but its clones are independent of it.
type Table struct {
	rows    *btree.BTreeG[storedRow]
	rankRow RankFunc
	indexes [MaxIndexCount]Index
}

// New returns an empty table.
func New(rankRow RankFunc) *Table {
	table := &Table{rows: btree.NewBTreeGOptions(isRowBefore, btree.Options{NoLocks: true}), rankRow: rankRow}
	for id := range table.indexes {
		table.indexes[id] = newIndex()
	}
	return table
}

// Load returns a table of the rows that putRows puts. It takes a fraction of the time of Put, if they are in key order.
func Load(rankRow RankFunc, putRows func(put func(key, value []byte))) *Table {
	table := New(rankRow)
	putRows(func(key, value []byte) {
		row := makeRow(string(key)+string(value), len(key))
		row.isIndexed = true
		table.rows.Load(row)
	})
	var entries [MaxIndexCount][]storedEntry
	table.rows.Scan(func(row storedRow) bool {
		for id, rank := range table.getRanks(row) {
			if rank.IsIndexed {
				entries[id] = append(entries[id], storedEntry{Entry{rank.Value, row.getKey()}, row.sortKey})
			}
		}
		return true
	})
	for id, index := range table.indexes {
		slices.SortFunc(entries[id], compareEntries)
		for _, entry := range entries[id] {
			index.entries.Load(entry)
		}
	}
	return table
}

// Clone returns a copy-on-write copy, which another goroutine may use.
func (table *Table) Clone() *Table {
	clone := &Table{rows: table.rows.Copy(), rankRow: table.rankRow}
	for id, index := range table.indexes {
		clone.indexes[id] = index.Clone()
	}
	return clone
}

// Get returns the value of key.
func (table *Table) Get(key string) (value string, found bool) {
	row, found := table.rows.Get(makeRow(key, len(key)))
	return row.getValue(), found
}

// CountRows returns the number of rows.
func (table *Table) CountRows() int { return table.rows.Len() }

// GetKeyAt returns the key that rowOffset other keys precede.
func (table *Table) GetKeyAt(rowOffset int) (key string, found bool) {
	row, found := table.rows.GetAt(rowOffset)
	return row.getKey(), found
}

// Put copies a row into the table.
func (table *Table) Put(key, value []byte) {
	row := makeRow(string(key)+string(value), len(key))
	ranks := table.rankRow(row.getKey(), row.getValue())
	row.isIndexed = ranks != Ranks{}
	previous, _ := table.rows.Set(row)
	table.updateIndexes(row.getKey(), table.getRanks(previous), ranks)
}

// Delete removes the row of key, if there is one.
func (table *Table) Delete(key string) {
	if previous, found := table.rows.Delete(makeRow(key, len(key))); found {
		table.updateIndexes(key, table.getRanks(previous), Ranks{})
	}
}

func (table *Table) getRanks(row storedRow) Ranks {
	if !row.isIndexed {
		return Ranks{}
	}
	return table.rankRow(row.getKey(), row.getValue())
}

func (table *Table) updateIndexes(key string, previous, current Ranks) {
	for id, index := range table.indexes {
		if previous[id] == current[id] {
			continue
		}
		if previous[id].IsIndexed {
			index.Delete(Entry{previous[id].Value, key})
		}
		if current[id].IsIndexed {
			index.Insert(Entry{current[id].Value, key})
		}
	}
}

// RangeRows yields the rows whose keys are at least start, in key order. The table must not change meanwhile.
func (table *Table) RangeRows(start string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		table.rows.Ascend(makeRow(start, len(start)), func(row storedRow) bool { return yield(row.getKey(), row.getValue()) })
	}
}

// GetIndex returns the index that element id of Ranks defines. The caller may modify only a clone of it.
func (table *Table) GetIndex(id int) Index { return table.indexes[id] }
