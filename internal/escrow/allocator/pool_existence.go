package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// queryDelay gives the broker time to send rights, which also proves that the pool exists.
const queryDelay = 20 * time.Millisecond

// queryExistence asks the origin about a pool that this shard has never heard of.
func (lifecycle *poolLifecycle) queryExistence(pool *pool) {
	now := lifecycle.now.Monotonic
	if pool.account != nil || pool.isKnownToExist || now < pool.waiters[0].arrivedAt+queryDelay {
		return
	}
	if !pool.isUnknownAtBroker && lifecycle.tree.SelectBroker(pool.name, lifecycle.shard.GetSiteIndex()) != lifecycle.shard {
		return // A slow broker would otherwise cause a query for each request.
	}
	lifecycle.sendExistenceQuery(pool)
}

// sendExistenceQuery sends or repeats the query if that is due.
func (lifecycle *poolLifecycle) sendExistenceQuery(pool *pool) {
	now, origin := lifecycle.now.Monotonic, lifecycle.Cluster.GetOrigin(pool.name)
	originTerm := lifecycle.outbox.GetLeaderTerm(origin)
	if now < pool.queryTimer.GetDueTime(now, timing.RetryInterval, lifecycle.outbox, origin) {
		return
	}
	pool.queryTimer.RecordSend(now, originTerm)
	envelope := lifecycle.outbox.GetEnvelope(origin)
	envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeQuery, QueryTerm: lifecycle.Log.GetTerm(), QueriedAt: now,
	})
}

// reportUnknownPool tells a member to ask the origin, if this shard has no account either.
func (lifecycle *poolLifecycle) reportUnknownPool(pool *pool, to topology.ShardID) {
	if pool.account == nil && to.GetSiteIndex() == lifecycle.shard.GetSiteIndex() {
		envelope := lifecycle.outbox.GetEnvelope(to)
		envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeUnknown})
	}
}

// failAbsentWaiters responds to the waiters during whose call the origin did not have the pool.
func (lifecycle *poolLifecycle) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	pool.queryTimer.Reset()
	pool.dropCompletedWaiters()
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool {
		arrivedBeforeQuery := waiter.arrivedAt < queriedAt
		if arrivedBeforeQuery {
			lifecycle.calls.failForPool(waiter.call, pool, protocol.CodePoolNotFound)
		}
		return arrivedBeforeQuery
	})
}

func (lifecycle *poolLifecycle) handleExistenceQuery(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	if pool.account == nil && lifecycle.ledger.IsFrozen() {
		return // The creation may be among the lost commits.
	}
	notice.Kind = protocol.PoolNoticeExists
	if pool.account == nil || pool.account.IsDeleted() {
		notice.Kind = protocol.PoolNoticeAbsent
		lifecycle.outbox.RequireNewEntry()
	}
	lifecycle.sendPoolNotice(from, notice)
}
