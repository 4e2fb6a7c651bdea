package broker

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// IncreaseLimit raises the limit at the origin, and shares the new units among the sites.
func (pool *Pool) IncreaseLimit(id string, claim uint32, units int64) {
	pool.Account.IncreaseLimit(id, claim, units)
	pool.Distribute(units, pool.Account.GetSale().GetPlacement().SiteWeights)
	pool.announcer.AnnounceUnsettled(pool.Account)
}

// ApplySettlement frees the surplus at the origin, and shares it like a raise, so that a recovered site has units again.
func (pool *Pool) ApplySettlement(now time.Duration, settlement *protocol.Settlement) {
	previousFreeUnits := pool.Account.GetFree()
	pool.Account.Settle(settlement)
	surplus, weights := pool.Account.GetFree()-previousFreeUnits, pool.Account.GetSale().GetPlacement().SiteWeights
	if surplus > 0 {
		pool.Distribute(surplus, weights)
		pool.Placement.PlaceSurplus(now)
		pool.announcer.AnnounceUnsettled(pool.Account)
	}
}

// DecreaseLimit lowers the limit by free units of this shard, and starts to announce that.
func (pool *Pool) DecreaseLimit(units int64) {
	if origin := pool.tree.Cluster.GetOrigin(pool.name); origin == pool.tree.Shard {
		pool.Account.AdjustAtOrigin(-units)
	} else {
		pool.Account.OpenLink(origin).DecreaseLimit(units)
	}
	pool.announcer.AnnounceUnsettled(pool.Account)
}
