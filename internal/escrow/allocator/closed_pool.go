package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func (decider *decider) isClosed(pool *pool) bool {
	if pool.rights.Account == nil {
		return decider.now.WallMillis < pool.originClosedUntilMillis
	}
	return decider.now.WallMillis < pool.rights.Account.GetClosedUntilMillis()
}

// rejectAsClosed saves nothing. The routing hints let clients spread their ids before the opening.
func (decider *decider) rejectAsClosed(pool *pool, current *call) {
	decider.calls.completeCall(current, &protocol.Response{Code: protocol.CodePoolClosed, Grant: protocol.Grant{Pool: pool.name}, Routing: decider.getRouting(current)})
}

// rejectWaitersIfClosed follows each change that can close a pool. A closed pool thus has no waiting grant request
// that a transfer or a release could serve.
func (decider *decider) rejectWaitersIfClosed(pool *pool) {
	if failpoint.IsEnabled("waiter_outlives_close") {
		return
	}
	if !decider.isClosed(pool) {
		return
	}
	pool.dropCompletedWaiters()
	for _, waiter := range pool.waiters {
		if waiter.request.Operation == protocol.OperationGrant {
			decider.rejectAsClosed(pool, waiter.call)
		}
	}
	pool.dropCompletedCalls()
}
