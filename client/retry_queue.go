package client

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// The reasons for these values are in journal/client-backlog.md.
const (
	// While nothing is decided, minRetrySlots calls probe the shard, and each failure keeps its slot for slotBackoff.
	minRetrySlots = 4
	slotBackoff   = 250 * time.Millisecond
	// A decided retry adds slotsPerRecovery, and any other decided call slotsPerDecision. A failed retry halves the extra slots.
	slotsPerRecovery = 3
	slotsPerDecision = 0.1
	// A site's shards divide extraSlotsPerSite, so that a backlog drains without displacing new calls.
	extraSlotsPerSite     = 2048
	minExtraSlotsPerShard = 16
)

// retryQueue limits the retries in progress at one shard. A call that waits for a slot has no timer, and is woken only
// to make an attempt, so the cost of an outage does not depend on the number of calls.
type retryQueue struct {
	maxExtraSlots float64
	// hasWaiters keeps the calls of a healthy shard away from the mutex.
	hasWaiters atomic.Bool

	mutex         sync.Mutex
	extraSlots    float64
	usedSlotCount int
	// waiters holds a chan struct{} per call, which is closed when the call gets a slot.
	waiters list.List
}

func newRetryQueue(siteShardCount int) *retryQueue {
	return &retryQueue{maxExtraSlots: float64(max(extraSlotsPerSite/siteShardCount, minExtraSlotsPerShard))}
}

// acquireSlot reports false if ctx ends first. The newest call goes first, because the oldest is about to
// miss its deadline. One that hadSlot goes last, so that calls which always fail cannot block the others.
func (queue *retryQueue) acquireSlot(ctx context.Context, hadSlot bool) bool {
	acquired, push := make(chan struct{}), queue.waiters.PushFront
	if hadSlot {
		push = queue.waiters.PushBack
	}
	var element *list.Element
	queue.updateSlots(func() { element = push(acquired) })
	select {
	case <-acquired:
		return true
	case <-ctx.Done():
	}
	queue.updateSlots(func() {
		select {
		case <-acquired:
			queue.usedSlotCount--
		default:
			queue.waiters.Remove(element)
		}
	})
	return false
}

// releaseSlot follows each successful acquireSlot.
func (queue *retryQueue) releaseSlot(isDecided bool) {
	queue.updateSlots(func() {
		if isDecided {
			queue.extraSlots += slotsPerRecovery
		} else if queue.extraSlots /= 2; queue.usedSlotCount <= minRetrySlots {
			time.AfterFunc(drawBackoff(slotBackoff, slotBackoff, 0), func() { queue.updateSlots(func() { queue.usedSlotCount-- }) })
			return
		}
		queue.usedSlotCount--
	})
}

// recordDecision counts a call that was decided without a slot.
func (queue *retryQueue) recordDecision() {
	if queue.hasWaiters.Load() {
		queue.updateSlots(func() { queue.extraSlots += slotsPerDecision })
	}
}

// removeLimit gives every present and future call a slot, so that it finds the client closed.
func (queue *retryQueue) removeLimit() {
	queue.updateSlots(func() { queue.usedSlotCount = math.MinInt / 2 })
}

// updateSlots calls update under the mutex, and then hands out the free slots.
func (queue *retryQueue) updateSlots(update func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	update()
	queue.extraSlots = min(queue.extraSlots, queue.maxExtraSlots)
	for ; queue.waiters.Len() > 0 && queue.usedSlotCount < minRetrySlots+int(queue.extraSlots); queue.usedSlotCount++ {
		close(queue.waiters.Remove(queue.waiters.Front()).(chan struct{}))
	}
	queue.hasWaiters.Store(queue.waiters.Len() > 0)
}
