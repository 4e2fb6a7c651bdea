// Package deadline provides timers for state machines that have no clock of their own.
package deadline

import (
	"container/heap"
	"math"
	"time"
)

// Never is the deadline of something that needs no wake-up.
const Never = time.Duration(math.MaxInt64)

// AlignUp rounds a deadline up to a multiple of interval, so that the periodic messages of many
// pools fall into the same iteration of the event loop and share an envelope.
func AlignUp(at, interval time.Duration) time.Duration {
	return (at + interval - 1) / interval * interval
}

// Queue holds at most one deadline per key. Its zero value is empty. The order of equal deadlines
// depends only on the sequence of calls.
type Queue[Key comparable] struct {
	entries entryHeap[Key]
	byKey   map[Key]*entry[Key]
}

// Set replaces the key's deadline. Never removes it.
func (queue *Queue[Key]) Set(key Key, at time.Duration) {
	existing := queue.byKey[key]
	switch {
	case existing == nil && at == Never:
	case existing == nil:
		if queue.byKey == nil {
			queue.byKey = map[Key]*entry[Key]{}
		}
		added := &entry[Key]{key: key, at: at}
		queue.byKey[key] = added
		heap.Push(&queue.entries, added)
	case at == Never:
		heap.Remove(&queue.entries, existing.index)
		delete(queue.byKey, key)
	default:
		existing.at = at
		heap.Fix(&queue.entries, existing.index)
	}
}

// GetEarliest returns the earliest deadline, or Never.
func (queue *Queue[Key]) GetEarliest() time.Duration {
	if len(queue.entries) == 0 {
		return Never
	}
	return queue.entries[0].at
}

// PopDue removes and returns the key with the earliest deadline, if that is at or before now.
func (queue *Queue[Key]) PopDue(now time.Duration) (key Key, isDue bool) {
	if queue.GetEarliest() > now {
		return key, false
	}
	key = queue.entries[0].key
	queue.Set(key, Never)
	return key, true
}

type entry[Key comparable] struct {
	key   Key
	at    time.Duration
	index int
}

type entryHeap[Key comparable] []*entry[Key]

func (entries entryHeap[Key]) Len() int { return len(entries) }

func (entries entryHeap[Key]) Less(left, right int) bool { return entries[left].at < entries[right].at }

func (entries entryHeap[Key]) Swap(left, right int) {
	entries[left], entries[right] = entries[right], entries[left]
	entries[left].index, entries[right].index = left, right
}

func (entries *entryHeap[Key]) Push(value any) {
	added := value.(*entry[Key])
	added.index = len(*entries)
	*entries = append(*entries, added)
}

func (entries *entryHeap[Key]) Pop() any {
	lastIndex := len(*entries) - 1
	last := (*entries)[lastIndex]
	(*entries)[lastIndex] = nil
	*entries = (*entries)[:lastIndex]
	return last
}
