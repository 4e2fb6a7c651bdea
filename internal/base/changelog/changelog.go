// Package changelog orders items by their last change, so that a reader finds those that changed since a version
// without looking at the others.
package changelog

import (
	"iter"
	"slices"
	"sort"
)

// Item is a value in at most one Log.
type Item[T any] struct {
	Value   T
	version uint64
}

// GetVersion returns the version of the item's last change, or 0.
func (item *Item[T]) GetVersion() uint64 { return item.version }

type entry[T any] struct {
	version uint64
	item    *Item[T]
}

func (entry entry[T]) isSuperseded() bool { return entry.version != entry.item.version }

// Log takes memory in proportion to its items, however often they change. Its zero value is empty.
type Log[T any] struct {
	entries   []entry[T]
	version   uint64
	itemCount int
}

// GetVersion returns the version of the last change, or 0.
func (log *Log[T]) GetVersion() uint64 { return log.version }

// RecordChange gives item the next version, in amortized constant time.
func (log *Log[T]) RecordChange(item *Item[T]) {
	if item.version == 0 {
		log.itemCount++
	}
	log.version++
	item.version = log.version
	if len(log.entries) > log.itemCount+log.itemCount/2 {
		log.entries = slices.DeleteFunc(log.entries, entry[T].isSuperseded)
	}
	log.entries = append(log.entries, entry[T]{log.version, item})
}

func (log *Log[T]) listEntriesAfter(version uint64) []entry[T] {
	return log.entries[sort.Search(len(log.entries), func(index int) bool { return log.entries[index].version > version }):]
}

// GetMaxChangeCount returns an upper bound on the items of RangeChanges.
func (log *Log[T]) GetMaxChangeCount(version uint64) int {
	return min(len(log.listEntriesAfter(version)), log.itemCount)
}

// RangeChanges yields each item whose last change is after version, oldest first. The log must not change meanwhile.
func (log *Log[T]) RangeChanges(version uint64) iter.Seq[*Item[T]] {
	return func(yield func(*Item[T]) bool) {
		for _, entry := range log.listEntriesAfter(version) {
			if !entry.isSuperseded() && !yield(entry.item) {
				return
			}
		}
	}
}
