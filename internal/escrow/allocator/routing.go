package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// getRouting returns the hints for the result of a call.
func (leader *leader) getRouting(current *call) protocol.Routing {
	pool := leader.pools.byName[current.request.Pool]
	if pool == nil || current.request.Operation != protocol.OperationGrant {
		return protocol.Routing{}
	}
	share := rebalance.Share{FreeUnits: pool.account.GetFree(), IsBroker: pool.isBroker, IsScarce: leader.core.isScarce(pool)}
	if pool.account != nil {
		share.Limit = pool.account.GetKnownLimit()
	}
	now := leader.now.Monotonic
	return protocol.Routing{Load: leader.meter.GetLoad(now), IsSpread: rebalance.IsSpread(now, share, &pool.attempts, leader.servingCluster, leader.shard.GetSiteIndex())}
}

// recordAttempt counts a grant request towards the routing hints and the pool's reported rate. It moves no rights.
func (leader *leader) recordAttempt(pool *pool) {
	leader.recordOption(pool)
	pool.reportedAttempts.Record(leader.now.Monotonic)
}

// recordOption counts a choice, which another pool may grant, towards the routing hints alone.
func (leader *leader) recordOption(pool *pool) {
	pool.attempts.Record(leader.now.Monotonic)
	leader.meter.RecordAttempt(leader.now.Monotonic)
}
