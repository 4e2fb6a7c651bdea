package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Unknown sales" in spec/opening.md. A shard without an account for a pool knows neither its sale nor its ancestors. No sale
// is refused, and no unit moves for it, before the shard knows both for each of its pools.

func (leader *leader) isSaleUnknown(pool *pool) bool {
	if failpoint.IsEnabled("sold_out_before_opening") {
		return false
	}
	return pool.account == nil && (!pool.hasObservedSale || pool.isKnownAsChild)
}

// hasUnknownSale reports whether a call that needs the units of pool, and those of any items, may still get CodePoolClosed.
func (leader *leader) hasUnknownSale(current *call, pool *pool, items []cartItem) bool {
	return current.request.Operation.IsSale() &&
		(leader.isSaleUnknown(pool) || slices.ContainsFunc(items, func(item cartItem) bool { return leader.isSaleUnknown(item.pool) }))
}

// awaitsOtherSale reports whether a cart must not demand the units of pool yet. If no query gets a reply, the pools whose sales are
// unknown demand theirs, which reaches every shard that has some.
func (leader *leader) awaitsOtherSale(waiter *waiter, pool *pool) bool {
	if leader.isSaleUnknown(pool) && leader.now.Monotonic-waiter.arrivedAt >= timing.GatherTimeout {
		return false
	}
	return slices.ContainsFunc(waiter.cart.getItems(), func(item cartItem) bool { return item.pool != pool && leader.isSaleUnknown(item.pool) })
}

// needsSaleQuery is false while the reply to the waiter's demand or lease request can be expected to have the sale.
func (leader *leader) needsSaleQuery(waiter *waiter, pool *pool) bool {
	return pool.isKnownAsChild || waiter.cart != nil && (leader.now.Monotonic-waiter.arrivedAt >= queryDelay || leader.awaitsOtherSale(waiter, pool))
}

// querySale asks the site's broker, and the origin if that has no account either.
func (leader *leader) querySale(pool *pool) {
	now := leader.now.Monotonic
	if !leader.isSaleUnknown(pool) || now < pool.nextSaleQueryAt ||
		!slices.ContainsFunc(pool.waiters, func(waiter *waiter) bool { return leader.needsSaleQuery(waiter, pool) }) {
		return
	}
	pool.nextSaleQueryAt = now + timing.RetryInterval
	broker := leader.tree.SelectBroker(pool.name, leader.shard.GetSiteIndex())
	targets := []topology.ShardID{broker}
	if broker == leader.shard || pool.isUnknownAtBroker {
		targets = slices.Compact(append(targets, leader.Cluster.GetOrigin(pool.name)))
	}
	for _, target := range targets {
		if target != leader.shard {
			envelope := leader.outbox.GetEnvelope(target)
			envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeSaleQuery})
		}
	}
}

// markUnknownAtBroker makes the next query go to the origin at once.
func (pool *pool) markUnknownAtBroker() {
	if !pool.isUnknownAtBroker {
		pool.isUnknownAtBroker, pool.nextSaleQueryAt = true, 0
	}
}

// mayBeClosed reports whether a request could get CodePoolClosed from sale, which may be nil, or from an ancestor.
func (leader *leader) mayBeClosed(sale *protocol.Sale) bool {
	return len(sale.GetAncestors()) > 0 || !sale.GetStatus().IsOpen("", leader.now.WallMillis)
}

// reportSale requires an account.
func (leader *leader) reportSale(pool *pool, to topology.ShardID) {
	account := pool.account
	leader.sendPoolNotice(to, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeSaleReport, CreatedLimit: account.GetCreatedLimit(), Sale: account.GetSale()})
}

// handleSaleReport starts no account for an open pool. A cart would take that as a sign that its item is obtainable.
func (controller *saleController) handleSaleReport(pool *pool, notice protocol.PoolNotice) {
	if failpoint.IsEnabled("sold_out_before_opening") {
		return
	}
	if controller.mayBeClosed(notice.Sale) {
		controller.openAccountWithSale(pool, notice.CreatedLimit, notice.Sale)
	} else {
		controller.observeSale(pool, notice.Sale.GetStatus(), false)
	}
}

// observeSale keeps the sale of a pool without an account, for as long as its volatile state. A later call starts an account.
func (controller *saleController) observeSale(pool *pool, status protocol.SaleStatus, hasParent bool) {
	if pool.account != nil {
		return
	}
	if !pool.hasObservedSale {
		controller.touchWaitingCarts(pool)
	}
	pool.hasObservedSale, pool.originSale, pool.isKnownAsChild = true, pool.originSale.Merge(status), hasParent
	controller.decider.rejectWaitersIfClosed(pool)
}

func (leader *leader) touchWaitingCarts(pool *pool) {
	for _, waiter := range pool.waiters {
		leader.pools.touchCart(waiter.cart)
	}
}

// openAccountWithSale takes the message of a shard that has an account. A nil sale is always open, or known to this shard already.
func (controller *saleController) openAccountWithSale(pool *pool, createdLimit int64, sale *protocol.Sale) {
	isNew := pool.account == nil
	controller.pools.openAccount(pool, createdLimit)
	if sale != nil {
		previous, hadParent := pool.account.GetSale().GetStatus(), pool.account.HasParent()
		if pool.account.MergeSale(sale); !hadParent && pool.account.HasParent() {
			controller.core.restartSales(pool)
		}
		controller.applySaleChange(pool, previous)
	}
	if isNew {
		controller.core.handleFirstSale(pool, sale)
	}
}
