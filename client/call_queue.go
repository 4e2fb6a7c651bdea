package client

import (
	"sync/atomic"
	"time"
)

const (
	// maxQueuedCalls bounds the unsent calls of a link, including those whose callers have left.
	maxQueuedCalls = 1 << 16
	// maxQueuedCallsInOverload is enough to keep the node busy.
	maxQueuedCallsInOverload = 2 * windowSize
	// A call joins a backlog only if its timeout is at least this multiple of the backlog's delay.
	minTimeoutPerQueueDelay = 4
)

// callQueue holds the unsent calls of a link, oldest first. Callers add to it without a lock: under overload,
// thousands of them would wait for it in front of the link's reader and writer. It allocates nothing, so those two
// never have to assist the garbage collector. See journal/client-backlog.md.
type callQueue struct {
	// arrivals is a list through itemCall.next, newest first. head is the list of the calls before those, oldest first.
	arrivals atomic.Pointer[itemCall]
	head     *itemCall
	length   atomic.Int64
	// awaitedLength is the length below which the writer needs no signal.
	awaitedLength atomic.Int64
	// backlogStart is the start time of the oldest call while the writer cannot empty the queue, and otherwise 0.
	backlogStart atomic.Int64
}

// pushCall reports whether the writer needs a signal. With a backlog, it gets one from the next result.
func (queue *callQueue) pushCall(call *itemCall) (needsSignal bool) {
	length := queue.length.Add(1)
	for {
		newest := queue.arrivals.Load()
		if call.next = newest; queue.arrivals.CompareAndSwap(newest, call) {
			return queue.backlogStart.Load() == 0 && length >= queue.awaitedLength.Load()
		}
	}
}

// awaitLength reports whether the queue has length calls. If not, the call that completes them signals the writer.
func (queue *callQueue) awaitLength(length int64) (isReached bool) {
	if queue.awaitedLength.Load() != length {
		queue.awaitedLength.Store(length)
	}
	return queue.length.Load() >= length
}

// isFull keeps a long queue from sending each call just before its deadline, too late for the response. In a
// sustained overload, the queue holds only enough to keep the node busy.
func (queue *callQueue) isFull(call *itemCall) bool {
	now, length, backlogStart := call.ticket.startedAt, queue.length.Load(), time.Duration(queue.backlogStart.Load())
	maxDelay := getTimeout(call.ctx, now) / minTimeoutPerQueueDelay
	if call.isCompletion {
		maxDelay *= 2
	}
	return length >= maxQueuedCalls ||
		length >= maxQueuedCallsInOverload && call.getRetryQueue().isOverloadSustained(call.ctx) ||
		backlogStart != 0 && now-backlogStart > maxDelay
}

func (queue *callQueue) getBacklogLength() int64 {
	if queue.backlogStart.Load() == 0 {
		return 0
	}
	return queue.length.Load()
}

// peekCall returns the oldest call, or nil. It and the following methods require the link's mutex.
func (queue *callQueue) peekCall() *itemCall {
	if queue.head == nil && queue.arrivals.Load() != nil {
		for call := queue.arrivals.Swap(nil); call != nil; {
			older := call.next
			call.next, queue.head = queue.head, call
			call = older
		}
	}
	return queue.head
}

// popCall removes the call that peekCall returns.
func (queue *callQueue) popCall() *itemCall {
	call := queue.peekCall()
	if call != nil {
		queue.head, call.next = call.next, nil
		queue.length.Add(-1)
	}
	return call
}

// failCalls ends the calls that are queued now. The bound keeps retries that return to this queue from prolonging the loop.
func (queue *callQueue) failCalls(err error) {
	for range queue.length.Load() {
		if call := queue.popCall(); call != nil {
			call.failAttempt(err)
		}
	}
}

// recordBacklog reports whether calls remain. It clears backlogStart before it concludes that none does, so
// each call is either seen here or told to signal the writer.
func (queue *callQueue) recordBacklog(isBlocked bool) (hasCalls bool) {
	if oldest := queue.peekCall(); oldest != nil && isBlocked {
		queue.backlogStart.Store(int64(oldest.ticket.startedAt))
	} else if queue.backlogStart.Load() != 0 {
		queue.backlogStart.Store(0)
	}
	return queue.peekCall() != nil
}
