package allocator

import (
	"testing"
	"time"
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
