package shard

import "slices"

// maxShiftedQueueLength bounds the elements that removeFirst copies.
const maxShiftedQueueLength = 8

// removeFirst returns queue without element 0. A short queue keeps its capacity, so that the next append
// does not allocate.
func removeFirst[Element any](queue []Element) []Element {
	if len(queue) <= maxShiftedQueueLength {
		return slices.Delete(queue, 0, 1)
	}
	clear(queue[:1])
	return queue[1:]
}
