package rowtable

import (
	"encoding/binary"
	"slices"
	"strings"
)

// rowTree holds the rows of a Table and their indexes, but for its queued writes.
type rowTree struct {
	// partitions holds the rows by the first byte of their keys, and is nil for one that has had none. Each value ends with its Rank.
	partitions [partitionCount]*SortedMap
	rankRow    RankFunc
	indexes    [MaxIndexCount]Index
	size       Size
	buffer     []byte
}

const partitionCount = 256

func getPartitionIndex(key string) int {
	if key == "" {
		return 0
	}
	return int(key[0])
}

func newRowTree(rankRow RankFunc) *rowTree {
	tree := &rowTree{rankRow: rankRow}
	for id := range tree.indexes {
		tree.indexes[id] = newIndex()
	}
	return tree
}

// loadRowTree builds each index from sorted entries.
func loadRowTree(rankRow RankFunc, putRows func(put func(key, value []byte))) *rowTree {
	tree := newRowTree(rankRow)
	putRows(func(key, value []byte) { tree.storeRow(viewAsString(key), value) })
	var entries [MaxIndexCount][]storedEntry
	tree.visitRankedRows("", func(key string, stored []byte) bool {
		if _, rank := splitRank(stored); rank.Indexes != 0 {
			entry := makeEntry(Entry{rank.Value, strings.Clone(key)})
			for id := range entries {
				if rank.isInIndex(id) {
					entries[id] = append(entries[id], entry)
				}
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
	clone := &rowTree{rankRow: tree.rankRow, size: tree.size}
	for index, partition := range &tree.partitions {
		if partition != nil {
			clone.partitions[index] = partition.Clone()
		}
	}
	for id, index := range tree.indexes {
		clone.indexes[id] = index.Clone()
	}
	return clone
}

func (tree *rowTree) getValue(key string) (value []byte, found bool) {
	if partition := tree.partitions[getPartitionIndex(key)]; partition != nil {
		if value, found = partition.getValue(key); found {
			value, _ = splitRank(value)
		}
	}
	return value, found
}

func (tree *rowTree) visitRankedRows(start string, visit func(key string, stored []byte) bool) {
	for _, partition := range tree.partitions[getPartitionIndex(start):] {
		if partition != nil && !partition.visitRows(start, visit) {
			return
		}
	}
}

func (tree *rowTree) putRow(key string, value []byte) {
	previous, current := tree.storeRow(key, value)
	tree.updateIndexes(key, previous, current)
}

// storeRow leaves the indexes to its caller.
func (tree *rowTree) storeRow(key string, value []byte) (previous, current Rank) {
	partition := &tree.partitions[getPartitionIndex(key)]
	if *partition == nil {
		*partition = &SortedMap{}
	}
	current = tree.rankRow(key, viewAsString(value))
	tree.buffer = appendRank(append(tree.buffer[:0], value...), current)
	(*partition).replaceValue(key, tree.buffer, func(stored []byte) { previous = tree.subtractRow(key, stored) })
	tree.size = tree.size.add(Size{1, int64(len(key) + len(value))})
	return previous, current
}

func (tree *rowTree) deleteRow(key string) {
	if partition := tree.partitions[getPartitionIndex(key)]; partition != nil {
		partition.deleteValue(key, func(stored []byte) { tree.updateIndexes(key, tree.subtractRow(key, stored), Rank{}) })
	}
}

func (tree *rowTree) subtractRow(key string, stored []byte) Rank {
	value, rank := splitRank(stored)
	tree.size = tree.size.add(Size{-1, -int64(len(key) + len(value))})
	return rank
}

func (tree *rowTree) updateIndexes(key string, previous, current Rank) {
	if previous == current || previous.Indexes|current.Indexes == 0 {
		return
	}
	key = strings.Clone(key)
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

// appendRank saves the next write of the row from decoding this value. It omits the Value of a row that is in no index.
func appendRank(value []byte, rank Rank) []byte {
	if rank.Indexes != 0 {
		value = binary.LittleEndian.AppendUint64(value, uint64(rank.Value))
	}
	return append(value, byte(rank.Indexes))
}

func splitRank(stored []byte) (value []byte, rank Rank) {
	end := len(stored) - 1
	if rank.Indexes = IndexSet(stored[end]); rank.Indexes != 0 {
		end -= 8
		rank.Value = int64(binary.LittleEndian.Uint64(stored[end:]))
	}
	return stored[:end:end], rank
}
