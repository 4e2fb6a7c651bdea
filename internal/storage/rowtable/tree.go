package rowtable

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// rowTree holds the rows of a Table and their indexes, but for its queued writes.
type rowTree struct {
	rows    *btree.BTreeG[storedRow]
	rankRow RankFunc
	indexes [MaxIndexCount]Index
	// mutableRows has, by the hash of their keys, rows that were replaced since the last cloneTree. Their next putRow needs neither
	// a search of the tree nor an allocation: see journal/escrow-cpu.md.
	mutableRows map[uint64]*mutableRow
	byteCount   int64
}

func newRowTree(rankRow RankFunc) *rowTree {
	tree := &rowTree{rows: btree.NewBTreeGOptions(isRowBefore, btree.Options{NoLocks: true}), rankRow: rankRow, mutableRows: map[uint64]*mutableRow{}}
	for id := range tree.indexes {
		tree.indexes[id] = newIndex()
	}
	return tree
}

func loadRowTree(rankRow RankFunc, putRows func(put func(key, value []byte))) *rowTree {
	tree := newRowTree(rankRow)
	putRows(func(key, value []byte) {
		tree.rows.Load(makeRow(string(key)+string(value), len(key)))
	})
	var entries [MaxIndexCount][]storedEntry
	tree.rows.Scan(func(row storedRow) bool {
		tree.byteCount += row.getSize()
		rank := tree.getRank(row)
		for id := range entries {
			if rank.isInIndex(id) {
				entries[id] = append(entries[id], storedEntry{Entry{rank.Value, row.getKey()}, row.sortKey})
			}
		}
		return true
	})
	for id, index := range tree.indexes {
		slices.SortFunc(entries[id], compareEntries)
		for _, entry := range entries[id] {
			index.entries.Load(entry)
		}
	}
	return tree
}

func (tree *rowTree) cloneTree() *rowTree {
	tree.mutableRows = map[uint64]*mutableRow{}
	clone := &rowTree{rows: tree.rows.Copy(), rankRow: tree.rankRow, mutableRows: map[uint64]*mutableRow{}, byteCount: tree.byteCount}
	for id, index := range tree.indexes {
		clone.indexes[id] = index.Clone()
	}
	return clone
}

func (tree *rowTree) putRow(key, value []byte) {
	hash, rank := xxhash.Sum64(key), tree.rankRow(viewAsString(key), viewAsString(value))
	if mutable := tree.mutableRows[hash]; mutable != nil && bytes.Equal(mutable.content[:len(mutable.key)], key) {
		tree.updateIndexes(mutable.key, mutable.rank, rank)
		tree.byteCount += int64(len(key) + len(value) - len(mutable.content))
		mutable.content, mutable.rank = append(mutable.content[:len(key)], value...), rank
		return
	}
	row := makeRow(string(key)+string(value), len(key))
	previous, isReplaced := tree.rows.Set(row)
	tree.byteCount += row.getSize() - previous.getSize()
	if !isReplaced {
		tree.updateIndexes(row.getKey(), Rank{}, rank)
		return
	}
	row.content = string(key)
	row.mutable = &mutableRow{key: row.content, content: slices.Concat(key, value), rank: rank}
	tree.rows.Set(row)
	tree.mutableRows[hash] = row.mutable
	tree.updateIndexes(row.getKey(), tree.getRank(previous), rank)
}

func (tree *rowTree) deleteRow(key string) {
	previous, found := tree.rows.Delete(makeRow(key, len(key)))
	if !found {
		return
	}
	tree.byteCount -= previous.getSize()
	if previous.mutable != nil {
		delete(tree.mutableRows, xxhash.Sum64String(key))
	}
	tree.updateIndexes(previous.getKey(), tree.getRank(previous), Rank{})
}

func (tree *rowTree) getRank(row storedRow) Rank {
	if row.mutable != nil {
		return row.mutable.rank
	}
	return tree.rankRow(row.getKey(), row.getValue())
}

func (tree *rowTree) updateIndexes(key string, previous, current Rank) {
	if previous == current {
		return
	}
	for id, index := range tree.indexes {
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
