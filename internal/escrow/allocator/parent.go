package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Parents" in spec/orders.md.

// executeChildRegistration runs at the parent's origin, and returns the child's ancestors.
func (lifecycle *poolLifecycle) executeChildRegistration(current *call) {
	child, parent := current.request.Pool, lifecycle.pools.touchPool(current.request.Query.Ancestors[0])
	account := parent.account
	switch code := checkNewPoolName(child); {
	case code != protocol.CodeOK:
		lifecycle.calls.completeWithCode(current, code)
	case account == nil && lifecycle.rejectIfSpaceIsLow(current, getRefusalSpaceLevel(protocol.CodePoolNotFound)):
	case account == nil: // A delayed copy must not register the child after the parent's creation.
		lifecycle.ledger.SaveResult(current.caller, ledger.Result{Code: protocol.CodePoolNotFound, Pool: parent.name})
		lifecycle.calls.failForPool(current, parent, protocol.CodePoolNotFound)
	case account.IsDeleted():
		lifecycle.calls.failForPool(current, parent, protocol.CodePoolNotFound)
	case len(account.GetAncestors())+2 > protocol.MaxPoolLevels:
		lifecycle.calls.failForPool(current, parent, protocol.CodeTooManyLevels)
	case !lifecycle.ledger.HasChildRow(parent.name, child) && lifecycle.rejectIfSpaceIsLow(current, protocol.SpaceRefusesRows):
	default:
		lifecycle.ledger.RegisterChild(parent.name, child)
		lifecycle.core.followChildren(parent)
		report := &protocol.Report{Ancestors: slices.Concat([]string{parent.name}, account.GetAncestors())}
		lifecycle.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: report})
	}
}

// executeChildRejection undoes a registration, and responds in the name of the child's origin.
func (lifecycle *poolLifecycle) executeChildRejection(current *call) {
	lifecycle.ledger.RejectChild(current.request.Query.Ancestors[0], current.request.Pool)
	lifecycle.calls.completeWithCode(current, protocol.CodeOtherParent)
}

// restartSales must follow the news that a pool has a parent, which its waiting calls have not gathered.
func (calls *callTable) restartSales(pool *pool) {
	if failpoint.IsEnabled("waiter_ignores_new_parent") {
		return
	}
	for _, waiter := range pool.waiters {
		if waiter.isParked && waiter.request.Operation.IsSale() {
			calls.restartCall(waiter.call)
		}
	}
	pool.dropCompletedWaiters()
}

// placeAncestors passes a new placement call on, since a cut-off site needs the units of every ancestor too.
func (pools *poolTable) placeAncestors(pool *pool) {
	if pool.rights.Placement.TakeNewCall() {
		for _, ancestor := range pool.account.GetAncestors() {
			pools.touchPool(ancestor).rights.Placement.FollowDescendant(pools.now.Monotonic, &pool.rights.Placement)
		}
	}
}
