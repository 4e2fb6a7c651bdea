package core

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// Distribute shares units that the origin has just created among the sites, equally unless weights gives one relative share per site.
func (pool *Pool) Distribute(units int64, weights []int64) {
	cluster := pool.core.Cluster
	pool.spreadInSite(rebalance.DivideAmongSites(units, weights, len(cluster.Sites), pool.core.Shard.GetSiteIndex(), func(siteIndex int, part int64) {
		pool.getLinkTo(cluster.GetBroker(pool.name, siteIndex)).offerUnits(part)
	}))
	pool.addNewUnits()
	pool.AnnounceChanges()
}

// IsDistributed reports whether every reachable peer has confirmed its part. If not, Host.ReviewPool follows each confirmation.
func (pool *Pool) IsDistributed() bool {
	pool.isDistributing = slices.ContainsFunc(pool.links, func(link *link) bool {
		return link.totals != nil && (link.needsDetails() || link.totals.GetUnconfirmed() > 0) && pool.core.Detector.IsReachable(link.session.Peer)
	})
	return !pool.isDistributing
}

// offerUnits transfers units once the peer responds. Until then they stay on sale here.
func (link *link) offerUnits(units int64) {
	link.openTotals().totals.SetOwed(min(link.totals.GetRow().Owed+units, protocol.MaxUnits))
	link.announceTotals()
}

func (link *link) payOwedUnits() {
	if owed := link.totals.GetOwed(); owed > 0 {
		link.totals.SetOwed(0)
		link.sendUnits(owed)
	}
}

// spreadInSite hands a part of a site's new units to its other shards.
func (pool *Pool) spreadInSite(units int64) {
	core := pool.core
	if pool.interest.units > 0 {
		return // Units that this broker has asked for would be stranded at a shard whose failure is not yet known.
	}
	shardCount, part := rebalance.DivideInSite(min(units, pool.getAvailableUnits()), &core.Cluster.Sites[core.Shard.GetSiteIndex()])
	for rank := 1; rank < shardCount; rank++ {
		switch peer := core.Cluster.GetRankedShard(pool.broker, rank); {
		case core.Detector.IsSpaceLow(peer): // The pool's row would use its disk reserve.
		case core.Detector.HasResponded(peer):
			pool.getLinkTo(peer).sendUnits(part)
		case core.Detector.IsReachable(peer):
			pool.getLinkTo(peer).offerUnits(part)
		}
	}
}

// DecreaseLimit lowers the limit by free units of this shard, and starts to announce that.
func (pool *Pool) DecreaseLimit(units int64) {
	if pool.origin == pool.core.Shard {
		pool.account.AdjustAtOrigin(-units)
	} else {
		pool.account.OpenLink(pool.origin).DecreaseLimit(units)
	}
	pool.AnnounceChanges()
}
