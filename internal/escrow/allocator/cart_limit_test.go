package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

func TestStarvingCartLowersTheLimitOfEachPool(t *testing.T) {
	slots, blockedPool, otherPool := newParkingSlots(), &pool{}, &pool{}
	limit := &slots.cartWaiters
	fillSlots := func(now time.Duration, owner *pool) int {
		for limit.admitsCall(now, owner) {
			limit.TakeSlot(owner)
		}
		return limit.GetCount(owner)
	}
	oldest := &waiter{call: &call{cart: &cart{}}}
	now := oldest.getStarvationTime()
	limit.observeWaiter(now, oldest)
	if count := fillSlots(now, blockedPool); count != maxCongestedCartWaiters {
		t.Errorf("got count=%d during congestion, expected %d", count, maxCongestedCartWaiters)
	}
	if count := fillSlots(now, otherPool); count != maxCongestedCartWaiters/2 {
		t.Errorf("got count=%d beside a blocked pool, expected %d", count, maxCongestedCartWaiters/2)
	}
	now += congestionHoldTime
	limit.observeWaiter(now, &waiter{call: &call{cart: &cart{}, arrivedAt: now}})
	if count := fillSlots(now, blockedPool); count <= maxCongestedCartWaiters || count > maxCartWaiters/2 {
		t.Errorf("got count=%d after congestion, expected above %d and at most %d", count, maxCongestedCartWaiters, maxCartWaiters/2)
	}
}

// No units arrive, so the queue never advances.
func TestCartsBeyondTheLimitHaveNoWaitersAndAreShed(t *testing.T) {
	const callCount, admittedCount = maxCartWaiters / 2, maxCartWaiters / 4
	linked := newLinkedShards(t)
	linked.createPool("left", 100_000, false)
	linked.createPool("right", 100_000, false)
	shard := linked.getShard(linked.cluster.GetBroker("left", 1))
	shard.sendDelay = time.Hour
	for index := range callCount {
		shard.executeRequest(makeCart(fmt.Sprint("order-", index), 0, "left", "right"))
	}
	linked.runFor(time.Millisecond)
	pool := shard.allocator.pools.getPool("left")
	if len(pool.waiters) != admittedCount || pool.queuedUnits == 0 {
		t.Errorf("waiterCount=%d and queuedUnits=%d, expected %d and a queue", len(pool.waiters), pool.queuedUnits, admittedCount)
	}
	clear(linked.codes)
	linked.runFor(cartStarvationTime + timing.UrgentRetryInterval)
	shedCount := 0
	for _, code := range linked.codes {
		if code == protocol.CodeOverloaded {
			shedCount++
		}
	}
	if shedCount != callCount-admittedCount || pool.queuedUnits != 0 {
		t.Errorf("shedCount=%d and queuedUnits=%d, expected %d and 0", shedCount, pool.queuedUnits, callCount-admittedCount)
	}
	shard.sendDelay = 0
	linked.runFor(2 * timing.ShardCallTimeout)
	callID := shard.executeRequest(makeCart(fmt.Sprint("order-", callCount-1), 0, "left", "right"))
	if linked.runFor(time.Second); linked.codes[callID] != protocol.CodeOK {
		t.Errorf("code=%v for the repeat of a shed call, expected %v", linked.codes[callID], protocol.CodeOK)
	}
}

// No units arrive, so every choice keeps waiting.
func TestReviewsPerTickDoNotGrowWithTheWaitingChoices(t *testing.T) {
	const callCount, tickCount = 200, 8
	linked := newLinkedShards(t)
	rows := make([]string, protocol.MaxChoices)
	for index := range rows {
		rows[index] = fmt.Sprint("row-", index)
		linked.createPool(rows[index], 100_000, false)
	}
	shard := linked.getShard(linked.cluster.GetBroker(rows[0], 1))
	shard.sendDelay = time.Hour
	for index := range callCount {
		shard.executeRequest(makeChoice(fmt.Sprint("order-", index), 1, rows...))
	}
	linked.runFor(timing.ChoiceWaitTime)
	calls, reviewTimes := shard.allocator.calls, map[string]time.Duration{}
	reviewCounts, reviewedOptionCount := map[string]int{}, 0
	for range tickCount {
		for id, parked := range calls.parkedByID {
			reviewTimes[id] = parked.choice.nextReviewAt
		}
		linked.runFor(retry.Resolution)
		for id, parked := range calls.parkedByID {
			if parked.choice.nextReviewAt != reviewTimes[id] {
				reviewCounts[id]++
				reviewedOptionCount += len(rows)
			}
		}
	}
	// The interval of tickCount ticks can include a second review of a call.
	if maxOptionCount := 2 * tickCount * reviewedOptionsPerTick; len(reviewCounts) != callCount || reviewedOptionCount > maxOptionCount {
		t.Errorf("reviewedCallCount=%d and reviewedOptionCount=%d, expected %d and at most %d", len(reviewCounts), reviewedOptionCount, callCount, maxOptionCount)
	}
	if linked.runFor(2 * timing.ShardCallTimeout); calls.slots.cartWaiters.optionCount != 0 {
		t.Errorf("optionCount=%d after the timeouts, expected 0", calls.slots.cartWaiters.optionCount)
	}
}

func TestManyWaitingChoicesTakeFreeUnitsAtTheEndOfTheirWait(t *testing.T) {
	const callCount = 450
	linked := newLinkedShards(t)
	rows := make([]string, protocol.MaxChoices-1)
	for index := range rows {
		rows[index] = fmt.Sprint("row-", index)
		linked.createPool(rows[index], 100_000, false)
	}
	linked.getShard(linked.cluster.GetOrigin("local")).executeRequest(protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: "local", Quantity: 100_000, Query: &protocol.Query{SiteWeights: []int64{0, 1}},
	})
	linked.runFor(time.Second)
	rows = append(rows, "local")
	shard := linked.getShard(linked.cluster.GetBroker("local", 1))
	shard.sendDelay = time.Hour
	for index := range callCount {
		shard.executeRequest(makeChoice(fmt.Sprint("order-", index), 1, rows...))
	}
	linked.runFor(retry.Resolution)
	if parkedCount := len(shard.allocator.calls.parkedByID); parkedCount != callCount {
		t.Fatalf("parkedCount=%d before ChoiceWaitTime, expected %d", parkedCount, callCount)
	}
	linked.runFor(timing.ChoiceWaitTime + retry.Resolution)
	if parkedCount := len(shard.allocator.calls.parkedByID); parkedCount != 0 {
		t.Errorf("parkedCount=%d after ChoiceWaitTime, expected 0", parkedCount)
	}
}
