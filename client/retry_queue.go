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
	// A decided retry adds slotsPerRecovery, and decisionsPerSlot other decided calls add one. A failed retry halves the extra slots.
	slotsPerRecovery = 3
	decisionsPerSlot = 10
	// A site's shards divide extraSlotsPerSite, so that a backlog drains without displacing new calls.
	extraSlotsPerSite     = 2048
	minExtraSlotsPerShard = 16
	// In a sustained overload, waitersPerSlot calls may wait for each extra slot.
	waitersPerSlot = 4
	// An overload is sustained, for a call, once it has lasted for this fraction of the call's timeout.
	minTimeoutPerOverloadTime = 8
	// A long queue without a decision for minOutageDuration is the backlog of an outage. A garbage collection is shorter.
	minOutageDuration = time.Second
)

// retryQueue limits the retries in progress at one shard. A call that waits for a slot has no timer, and is woken only
// to make an attempt, so the cost of an outage does not depend on the number of calls.
type retryQueue struct {
	maxExtraSlots float64
	// waiterCount keeps the calls of a healthy shard away from the mutex.
	waiterCount atomic.Int64
	// overloadTime is the time.Duration for which the shard has been deciding calls while many others waited.
	overloadTime  atomic.Int64
	decisionCount atomic.Int64
	// hasOutageBacklog is set from the end of an outage until the queue is short again.
	hasOutageBacklog atomic.Bool

	mutex         sync.Mutex
	extraSlots    float64
	usedSlotCount int
	decidedAt     time.Duration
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
	if queue.waiterCount.Load() == 0 || queue.decisionCount.Add(1)%decisionsPerSlot != 0 {
		return
	}
	queue.updateSlots(func() {
		now := readClock()
		if now-queue.decidedAt >= minOutageDuration {
			queue.hasOutageBacklog.Store(true)
		}
		queue.overloadTime.Add(int64(min(now-queue.decidedAt, slotBackoff))) // A longer gap is an outage.
		queue.extraSlots, queue.decidedAt = queue.extraSlots+1, now
	})
}

// isOverloadSustained tells an overload from a burst, which may end well before the deadline of ctx.
func (queue *retryQueue) isOverloadSustained(ctx context.Context) bool {
	overloadTime := time.Duration(queue.overloadTime.Load())
	if queue.hasOutageBacklog.Load() { // It may drain without failing a call, so it gets the whole timeout.
		overloadTime /= minTimeoutPerOverloadTime
	}
	deadline, hasDeadline := ctx.Deadline()
	return overloadTime > 0 && hasDeadline && overloadTime > time.Until(deadline)/minTimeoutPerOverloadTime
}

// shouldShed reports whether a call that was refused as overloaded must return at once. It would almost certainly wait
// until its deadline, and the garbage collector stalls the other calls while it scans the stacks of such callers.
func (queue *retryQueue) shouldShed(ctx context.Context) bool {
	return queue.waiterCount.Load() >= queue.getWaiterLimit() && queue.isOverloadSustained(ctx)
}

func (queue *retryQueue) getWaiterLimit() int64 { return waitersPerSlot * int64(queue.maxExtraSlots) }

// removeLimit gives every present and future call a slot.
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
	waiterCount := int64(queue.waiters.Len())
	if queue.waiterCount.Store(waiterCount); waiterCount < queue.getWaiterLimit()/2 {
		queue.overloadTime.Store(0)
		queue.hasOutageBacklog.Store(false)
		queue.decidedAt = readClock()
	}
}
