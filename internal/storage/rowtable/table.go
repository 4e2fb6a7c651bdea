// Package rowtable holds a shard's rows in memory: an ordered table with secondary indexes. A lookup or
// a write takes logarithmic time and a clone constant time, so an event loop can use a table of any size.
package rowtable

import (
	"iter"
	"maps"
	"strings"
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
	stored, found := table.queue.getValue(key)
	return string(stored), found
}

// Size is the number of rows, and the total size of their keys and values.
type Size struct {
	RowCount  int
	ByteCount int64
}

func (size Size) add(other Size) Size {
	return Size{size.RowCount + other.RowCount, size.ByteCount + other.ByteCount}
}

// GetSize applies the queued writes.
func (table *Table) GetSize() Size { return table.queue.getCurrentTree().size }

// GetMaxSize waits for no write. It exceeds GetSize by at most two batches of queued writes.
func (table *Table) GetMaxSize() Size { return table.queue.getMaxSize() }

// CountRows returns the number of rows.
func (table *Table) CountRows() int { return table.GetSize().RowCount }

// GetKeyAt returns the key that rowOffset other keys precede. Its time is proportional to the number of pages before it.
func (table *Table) GetKeyAt(rowOffset int) (key string, found bool) {
	for _, partition := range &table.queue.getCurrentTree().partitions {
		if partition == nil {
			continue
		}
		if rowOffset < partition.rowCount {
			return strings.Clone(partition.getKeyAt(rowOffset)), true
		}
		rowOffset -= partition.rowCount
	}
	return "", false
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
		for key, value := range table.RangeRowViews(start) {
			if !yield(strings.Clone(key), string(value)) {
				return
			}
		}
	}
}

// RangeRowViews is RangeRows without copies. A key and a value are valid until the next write, and must not be modified.
func (table *Table) RangeRowViews(start string) iter.Seq2[string, []byte] {
	return func(yield func(key string, value []byte) bool) {
		table.queue.getCurrentTree().visitRankedRows(start, func(key string, stored []byte) bool {
			value, _ := splitRank(stored)
			return yield(key, value)
		})
	}
}

// CloneKeys returns a copy-on-write map that has the keys which start with prefix. Its values have no meaning.
func (table *Table) CloneKeys(prefix byte) *SortedMap {
	if partition := table.queue.getTreeForPartition(int(prefix)).partitions[prefix]; partition != nil {
		return partition.Clone()
	}
	return &SortedMap{}
}

// GetIndex returns the index that bit id of Rank.Indexes defines. It is valid until the next write, and the caller may modify only a clone of it.
func (table *Table) GetIndex(id int) Index { return table.queue.getCurrentTree().indexes[id] }

// GetIndexOfPrefix is GetIndex for an index whose keys all start with prefix. It leaves the writes queued unless one has that prefix.
func (table *Table) GetIndexOfPrefix(id int, prefix byte) Index {
	return table.queue.getTreeForPartition(int(prefix)).indexes[id]
}
