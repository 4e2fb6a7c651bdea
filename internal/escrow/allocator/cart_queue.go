package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// cartsPerDequeue bounds the restarts that one free slot of cartLimit causes.
const cartsPerDequeue = 64

// queuedCart is a parked call that cartLimit has not admitted. It has no waiter, so no advance of a pool visits it.
type queuedCart struct {
	call *call
	// shortItems are demanded from other shards meanwhile, so that one transfer can serve the whole queue.
	shortItems []cartItem
}

// queueCart parks a call until slotOwner has room for its waiters. It rejects the call if the admitted ones are starving.
func (decider *decider) queueCart(slotOwner *pool, current *call, items []cartItem) {
	if decider.calls.slots.cartWaiters.isCongested(decider.now.Monotonic) {
		decider.calls.rejectCall(slotOwner, current)
		return
	}
	queued := queuedCart{call: decider.calls.parkCall(slotOwner, current)}
	if queued.call == nil {
		return
	}
	for _, item := range items {
		if item.isShort() && !item.pool.rights.IsOversized(item.units) {
			item.pool.queuedUnits += item.units
			queued.shortItems = append(queued.shortItems, item)
		}
	}
	slotOwner.queuedCarts = append(slotOwner.queuedCarts, queued)
	decider.pools.markTouched(slotOwner)
}

// dequeueCarts restarts the oldest calls if there is room, and rejects those that would starve. It returns the next deadline.
func (decider *decider) dequeueCarts(pool *pool) time.Duration {
	now := decider.now.Monotonic
	for restartCount := 0; len(pool.queuedCarts) > 0; pool.queuedCarts = pool.queuedCarts[1:] {
		switch oldest := pool.queuedCarts[0].call; {
		case decider.calls.slots.cartWaiters.admitsCall(now, pool):
			if restartCount++; restartCount > cartsPerDequeue { // Those calls touch the pool again.
				return retry.GetNextTick(now)
			}
			decider.calls.restartCall(oldest)
		case now-oldest.arrivedAt >= cartStarvationTime:
			decider.calls.completeWithCode(oldest, protocol.CodeOverloaded)
		default:
			return retry.GetNextTick(now)
		}
		for _, item := range pool.queuedCarts[0].shortItems {
			item.pool.queuedUnits -= item.units
		}
	}
	pool.queuedCarts = nil
	return deadline.Never
}
