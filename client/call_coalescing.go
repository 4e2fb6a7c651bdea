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
	oldest, queuedCount := link.queue.peekCall(), link.queue.length.Load()
	// A forwarded call may be behind many others only because its shard is distant, and must not delay the node's own.
	if oldest == nil || !link.endsAtNode(oldest.shard.leader.Load()) || queuedCount >= fullCallCount || link.queue.getBacklogLength() > 0 ||
		queuedCount*messagesPerRoundTrip >= oldest.shard.latency.requestCount.Load() {
		return 0
	}
	return oldest.ticket.startedAt + maxCoalescingDelay - readClock()
}

// waitUntilCallsAreDue is woken by each new call and each result.
func (link *link) waitUntilCallsAreDue() {
	for delay := link.getCoalescingDelay(); delay > 0; delay = link.getCoalescingDelay() {
		select {
		case <-link.wakeup:
		case <-time.After(delay):
		}
	}
}
