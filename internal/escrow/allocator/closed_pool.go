package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func (pool *pool) getSaleStatus() protocol.SaleStatus {
	if pool.account == nil && pool.leasePool != nil {
		return pool.originSale
	}
	return pool.account.GetSale().GetStatus()
}

func (decider *decider) isClosed(pool *pool, channel string) bool {
	return !pool.getSaleStatus().IsOpen(channel, decider.now.WallMillis)
}

// getChannel returns the grant's for an amendment.
func (current *call) getChannel() string {
	if current.amendment != nil {
		return current.amendment.Record.Channel
	}
	return current.request.Channel
}

// watchClosing must follow the addition of a waiter.
func (decider *decider) watchClosing(pool *pool) {
	if closesAtMillis, found := pool.getSaleStatus().FindNextClosing(decider.now.WallMillis); found {
		decider.closings.Set(pool.name, time.Duration(closesAtMillis))
	}
}

// closeDueWindows must precede every step that can grant a waiter, so that none is granted after its window.
func (decider *decider) closeDueWindows() {
	for {
		name, isDue := decider.closings.PopDue(time.Duration(decider.now.WallMillis))
		if !isDue {
			return
		}
		decider.core.reviewSale(decider.pools.touchPool(name))
	}
}

// rejectAsClosed saves nothing. The routing hints let clients spread their ids before the opening.
func (decider *decider) rejectAsClosed(pool *pool, current *call) {
	decider.recordClosedRefusal(current)
	decider.calls.completeCall(current, &protocol.Response{Code: protocol.CodePoolClosed, Grant: protocol.Grant{Pool: pool.name}, Routing: decider.getRouting(current)})
}

// rejectWaitersIfClosed follows each change that can close a pool. A closed pool thus has no waiting grant request
// that a transfer or a release could serve.
func (decider *decider) rejectWaitersIfClosed(pool *pool) {
	if failpoint.IsEnabled("waiter_outlives_close") {
		return
	}
	if len(pool.waiters) == 0 {
		return
	}
	isExcluded := func(waiter *waiter) bool {
		return waiter.request.Operation.IsSale() && decider.isClosed(pool, waiter.getChannel())
	}
	if decider.watchClosing(pool); !slices.ContainsFunc(pool.waiters, isExcluded) {
		return
	}
	pool.dropCompletedWaiters()
	for _, waiter := range pool.waiters {
		if isExcluded(waiter) && waiter.choice != nil {
			decider.restartChoice(waiter.call)
		} else if isExcluded(waiter) {
			decider.rejectAsClosed(pool, waiter.call)
		}
	}
	pool.dropCompletedCalls()
}
