package rowtable

import (
	"cmp"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/tidwall/btree"
)

// Entry refers to a row from an Index.
type Entry struct {
	Rank int64
	Key  string
}

type storedEntry struct {
	Entry
	sortKey uint64
}

func makeEntry(entry Entry) storedEntry { return storedEntry{entry, makeSortKey(entry.Key)} }

// makeSortKey returns the start of key. A comparison that it decides would otherwise miss the cache to read the key.
func makeSortKey(key string) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

func compareEntries(left, right storedEntry) int {
	switch {
	case left.Rank != right.Rank:
		return cmp.Compare(left.Rank, right.Rank)
	case left.sortKey != right.sortKey:
		return cmp.Compare(left.sortKey, right.sortKey)
	default:
		return strings.Compare(left.Key, right.Key)
	}
}

// Index is a reference to a set of entries, ordered by rank and then by key.
type Index struct{ entries *btree.BTreeG[storedEntry] }

func newIndex() Index {
	return Index{btree.NewBTreeGOptions(func(left, right storedEntry) bool { return compareEntries(left, right) < 0 }, btree.Options{NoLocks: true})}
}

// Clone returns a copy-on-write copy, which no Table updates.
func (index Index) Clone() Index { return Index{index.entries.Copy()} }

// Insert adds entry, unless it is present.
func (index Index) Insert(entry Entry) { index.entries.Set(makeEntry(entry)) }

// Delete removes entry, if it is present.
func (index Index) Delete(entry Entry) { index.entries.Delete(makeEntry(entry)) }

// Contains reports whether entry is present.
func (index Index) Contains(entry Entry) bool {
	_, found := index.entries.Get(makeEntry(entry))
	return found
}

// CountEntries returns the size of the index.
func (index Index) CountEntries() int { return index.entries.Len() }

// GetFirst returns the lowest entry.
func (index Index) GetFirst() (entry Entry, found bool) {
	stored, found := index.entries.Min()
	return stored.Entry, found
}

// PopFirst removes and returns the lowest entry.
func (index Index) PopFirst() (entry Entry, found bool) {
	stored, found := index.entries.PopMin()
	return stored.Entry, found
}

// RangeKeys yields the keys that have the given rank, in order. The index must not change meanwhile.
func (index Index) RangeKeys(rank int64) iter.Seq[string] { return index.RangeKeysBetween(rank, rank) }

// RangeKeysBetween is RangeKeys for the ranks from minRank to maxRank, inclusive.
func (index Index) RangeKeysBetween(minRank, maxRank int64) iter.Seq[string] {
	return func(yield func(key string) bool) {
		index.entries.Ascend(makeEntry(Entry{Rank: minRank}), func(entry storedEntry) bool { return entry.Rank <= maxRank && yield(entry.Key) })
	}
}
