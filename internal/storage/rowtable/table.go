// Package rowtable holds a shard's rows in memory: an ordered table with secondary indexes. A lookup or
// a write takes logarithmic time and a clone constant time, so an event loop can use a table of any size.
package rowtable

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// MaxIndexCount is the number of secondary indexes of a Table.
const MaxIndexCount = 4

// IndexSet has the bit 1<<id for each of its indexes.
type IndexSet uint8

// Rank is a row's sort key in each of Indexes. The zero Rank leaves the row out of all.
type Rank struct {
	Value   int64
	Indexes IndexSet
}

func (rank Rank) isInIndex(id int) bool { return rank.Indexes&(1<<id) != 0 }

// RankFunc defines the indexes of a Table. It must be a pure function, accept any key and value, and keep neither.
type RankFunc func(key, value string) Rank

// Table maps keys to values. It is not safe for concurrent use, but its clones are independent of it.
type Table struct {
	rows    *btree.BTreeG[storedRow]
	rankRow RankFunc
	indexes [MaxIndexCount]Index
	// mutableRows has, by the hash of their keys, rows that were replaced since the last Clone. Their next Put needs neither
	// a search of the tree nor an allocation: see journal/escrow-cpu.md.
	mutableRows map[uint64]*mutableRow
}

// New returns an empty table.
func New(rankRow RankFunc) *Table {
	table := &Table{rows: btree.NewBTreeGOptions(isRowBefore, btree.Options{NoLocks: true}), rankRow: rankRow, mutableRows: map[uint64]*mutableRow{}}
	for id := range table.indexes {
		table.indexes[id] = newIndex()
	}
	return table
}

// Load returns a table of the rows that putRows puts. It takes a fraction of the time of Put, if they are in key order.
func Load(rankRow RankFunc, putRows func(put func(key, value []byte))) *Table {
	table := New(rankRow)
	putRows(func(key, value []byte) {
		table.rows.Load(makeRow(string(key)+string(value), len(key)))
	})
	var entries [MaxIndexCount][]storedEntry
	table.rows.Scan(func(row storedRow) bool {
		rank := table.getRank(row)
		for id := range entries {
			if rank.isInIndex(id) {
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
	table.mutableRows = map[uint64]*mutableRow{}
	clone := &Table{rows: table.rows.Copy(), rankRow: table.rankRow, mutableRows: map[uint64]*mutableRow{}}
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
	hash, rank := xxhash.Sum64(key), table.rankRow(viewAsString(key), viewAsString(value))
	if mutable := table.mutableRows[hash]; mutable != nil && bytes.Equal(mutable.content[:len(mutable.key)], key) {
		table.updateIndexes(mutable.key, mutable.rank, rank)
		mutable.content, mutable.rank = append(mutable.content[:len(key)], value...), rank
		return
	}
	row := makeRow(string(key)+string(value), len(key))
	previous, isReplaced := table.rows.Set(row)
	if !isReplaced {
		table.updateIndexes(row.getKey(), Rank{}, rank)
		return
	}
	row.content = string(key)
	row.mutable = &mutableRow{key: row.content, content: slices.Concat(key, value), rank: rank}
	table.rows.Set(row)
	table.mutableRows[hash] = row.mutable
	table.updateIndexes(row.getKey(), table.getRank(previous), rank)
}

// Delete removes the row of key, if there is one.
func (table *Table) Delete(key string) {
	previous, found := table.rows.Delete(makeRow(key, len(key)))
	if !found {
		return
	}
	if previous.mutable != nil {
		delete(table.mutableRows, xxhash.Sum64String(key))
	}
	table.updateIndexes(previous.getKey(), table.getRank(previous), Rank{})
}

func (table *Table) getRank(row storedRow) Rank {
	if row.mutable != nil {
		return row.mutable.rank
	}
	return table.rankRow(row.getKey(), row.getValue())
}

func (table *Table) updateIndexes(key string, previous, current Rank) {
	if previous == current {
		return
	}
	for id, index := range table.indexes {
		if previous.Value == current.Value && previous.isInIndex(id) == current.isInIndex(id) {
			continue
		}
		if previous.isInIndex(id) {
			index.Delete(Entry{previous.Value, key})
		}
		if current.isInIndex(id) {
			index.Insert(Entry{current.Value, key})
		}
	}
}

// RangeRows yields the rows whose keys are at least start, in key order. The table must not change meanwhile.
func (table *Table) RangeRows(start string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		table.rows.Ascend(makeRow(start, len(start)), func(row storedRow) bool { return yield(row.getKey(), row.getValue()) })
	}
}

// GetIndex returns the index that bit id of Rank.Indexes defines. The caller may modify only a clone of it.
func (table *Table) GetIndex(id int) Index { return table.indexes[id] }
