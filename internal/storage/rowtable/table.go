// Package rowtable holds a shard's rows in memory: an ordered table with secondary indexes. A lookup or
// a write takes logarithmic time and a clone constant time, so an event loop can use a table of any size.
package rowtable

import (
	"iter"
	"maps"
)

// MaxIndexCount is the number of secondary indexes of a Table.
const MaxIndexCount = 5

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

// Table maps keys to values. It is not safe for concurrent use, but its clones are independent of it. It applies its writes
// in the background, and a read waits for those that it may depend on.
type Table struct {
	queue writeQueue
	// shortRows also has the rows whose key is one byte. A replica reads those after each commit, and must not wait.
	shortRows map[byte]string
}

// New returns an empty table.
func New(rankRow RankFunc) *Table {
	return &Table{writeQueue{tree: newRowTree(rankRow)}, map[byte]string{}}
}

// Load returns a table of the rows that putRows puts. It takes a fraction of the time of Put, if they are in key order.
func Load(rankRow RankFunc, putRows func(put func(key, value []byte))) *Table {
	table := &Table{shortRows: map[byte]string{}}
	table.queue.tree = loadRowTree(rankRow, func(put func(key, value []byte)) {
		putRows(func(key, value []byte) {
			table.putShortRow(key, value)
			put(key, value)
		})
	})
	return table
}

// Clone returns a copy-on-write copy, which another goroutine may use.
func (table *Table) Clone() *Table {
	return &Table{writeQueue{tree: table.queue.getCurrentTree().cloneTree()}, maps.Clone(table.shortRows)}
}

// Get returns the value of key.
func (table *Table) Get(key string) (value string, found bool) {
	if len(key) == 1 {
		value, found = table.shortRows[key[0]]
		return value, found
	}
	row, found := table.queue.getCurrentTree().rows.Get(makeRow(key, len(key)))
	return row.getValue(), found
}

// CountRows returns the number of rows.
func (table *Table) CountRows() int { return table.queue.getCurrentTree().rows.Len() }

// CountBytes returns the total size of the keys and values.
func (table *Table) CountBytes() int64 { return table.queue.getCurrentTree().byteCount }

// GetKeyAt returns the key that rowOffset other keys precede.
func (table *Table) GetKeyAt(rowOffset int) (key string, found bool) {
	row, found := table.queue.getCurrentTree().rows.GetAt(rowOffset)
	return row.getKey(), found
}

// Put copies a row into the table.
func (table *Table) Put(key, value []byte) {
	table.putShortRow(key, value)
	table.queue.addWrite(viewAsString(key), value, false)
}

func (table *Table) putShortRow(key, value []byte) {
	if len(key) == 1 {
		table.shortRows[key[0]] = string(value)
	}
}

// Delete removes the row of key, if there is one.
func (table *Table) Delete(key string) {
	if len(key) == 1 {
		delete(table.shortRows, key[0])
	}
	table.queue.addWrite(key, nil, true)
}

// RangeRows yields the rows whose keys are at least start, in key order. The table must not change meanwhile.
func (table *Table) RangeRows(start string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		table.queue.getCurrentTree().rows.Ascend(makeRow(start, len(start)), func(row storedRow) bool { return yield(row.getKey(), row.getValue()) })
	}
}

// GetIndex returns the index that bit id of Rank.Indexes defines. It is valid until the next write, and the caller may modify only a clone of it.
func (table *Table) GetIndex(id int) Index { return table.queue.getCurrentTree().indexes[id] }
