// Package rowtable holds a shard's rows in memory: an ordered table with secondary indexes. A lookup or
// a write takes logarithmic time and a clone constant time, so an event loop can use a table of any size.
package rowtable

import (
	"iter"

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
	rows    *btree.Map[string, storedRow]
	rankRow RankFunc
	indexes [MaxIndexCount]Index
}

type storedRow struct {
	value string
	// isIndexed is false if the row is in no index, so that replacing it need not decode value.
	isIndexed bool
}

// New returns an empty table.
func New(rankRow RankFunc) *Table {
	table := &Table{rows: &btree.Map[string, storedRow]{}, rankRow: rankRow}
	for id := range table.indexes {
		table.indexes[id] = newIndex()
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
	row, found := table.rows.Get(key)
	return row.value, found
}

// CountRows returns the number of rows.
func (table *Table) CountRows() int { return table.rows.Len() }

// GetKeyAt returns the key that rowOffset other keys precede.
func (table *Table) GetKeyAt(rowOffset int) (key string, found bool) {
	key, _, found = table.rows.GetAt(rowOffset)
	return key, found
}

// Put copies a row into the table.
func (table *Table) Put(key, value []byte) {
	row := string(key) + string(value) // One allocation, and one object for the garbage collector to mark.
	storedKey, storedValue := row[:len(key)], row[len(key):]
	ranks := table.rankRow(storedKey, storedValue)
	previous, _ := table.rows.Set(storedKey, storedRow{value: storedValue, isIndexed: ranks != Ranks{}})
	table.updateIndexes(storedKey, table.getRanks(storedKey, previous), ranks)
}

// Delete removes the row of key, if there is one.
func (table *Table) Delete(key string) {
	if previous, found := table.rows.Delete(key); found {
		table.updateIndexes(key, table.getRanks(key, previous), Ranks{})
	}
}

func (table *Table) getRanks(key string, row storedRow) Ranks {
	if !row.isIndexed {
		return Ranks{}
	}
	return table.rankRow(key, row.value)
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
		table.rows.Ascend(start, func(key string, row storedRow) bool { return yield(key, row.value) })
	}
}

// GetIndex returns the index that element id of Ranks defines. The caller may modify only a clone of it.
func (table *Table) GetIndex(id int) Index { return table.indexes[id] }
