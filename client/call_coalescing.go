package client

import "time"

// On a small machine a packet costs more than several calls. A call that is behind many others therefore waits briefly for
// more to share its message, so a stream carries only a few messages per round trip. See journal/client-batching.md.
const (
	messagesPerRoundTrip = 2
	// A message of fullCallCount calls amortizes its packet.
	fullCallCount      = 16
	maxCoalescingDelay = 16 * time.Millisecond
)

// getCoalescingDelay returns how much longer the queued calls should wait for others. It is not positive if they are due.
func (link *link) getCoalescingDelay() time.Duration {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	oldest := link.queue.peekCall()
	// A forwarded call may be behind many others only because its shard is distant, and must not delay the node's own.
	if oldest == nil || !link.endsAtNode(oldest.shard.leader.Load()) || link.queue.getBacklogLength() > 0 {
		return 0
	}
	dueCount := min(fullCallCount, (oldest.shard.latency.requestCount.Load()+messagesPerRoundTrip-1)/messagesPerRoundTrip)
	if link.queue.awaitLength(dueCount) {
		return 0
	}
	return oldest.ticket.startedAt + maxCoalescingDelay - readClock()
}

// waitUntilCallsAreDue is woken by each result, and by the call that completes a message.
func (link *link) waitUntilCallsAreDue(timer *time.Timer) {
	for delay := link.getCoalescingDelay(); delay > 0; delay = link.getCoalescingDelay() {
		timer.Reset(delay)
		select {
		case <-link.wakeup:
		case <-timer.C:
		}
	}
	link.queue.awaitLength(0)
}
