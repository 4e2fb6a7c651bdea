package sim

import "time"

type event struct {
	at time.Duration
	// sequence orders events with equal times by insertion.
	sequence uint64
	action   func()
}

func (event *event) isBefore(other *event) bool {
	return event.at < other.at || (event.at == other.at && event.sequence < other.sequence)
}

// eventQueue is a binary min-heap. container/heap would allocate on every push and pop.
type eventQueue struct {
	heap     []event
	sequence uint64
}

func (queue *eventQueue) push(at time.Duration, action func()) {
	queue.sequence++
	heap := append(queue.heap, event{at, queue.sequence, action}) //nolint:gocritic // It is assigned back below.
	for index := len(heap) - 1; index > 0 && heap[index].isBefore(&heap[(index-1)/2]); index = (index - 1) / 2 {
		heap[index], heap[(index-1)/2] = heap[(index-1)/2], heap[index]
	}
	queue.heap = heap
}

// popDue removes and returns the earliest event, if its time is at or before limit.
func (queue *eventQueue) popDue(limit time.Duration) (earliest event, isDue bool) {
	heap, lastIndex := queue.heap, len(queue.heap)-1
	if lastIndex < 0 || heap[0].at > limit {
		return event{}, false
	}
	earliest, heap[0] = heap[0], heap[lastIndex]
	heap[lastIndex], queue.heap = event{}, heap[:lastIndex]
	for parent, child := 0, 1; child < lastIndex; parent, child = child, 2*child+1 {
		if child+1 < lastIndex && heap[child+1].isBefore(&heap[child]) {
			child++
		}
		if !heap[child].isBefore(&heap[parent]) {
			break
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
	return earliest, true
}
