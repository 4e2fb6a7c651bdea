package engine

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A pool probes only a few fallback brokers per site, and all of those can be down. The queries about them rotate
// over all the site's nodes, so each response also names a shard that is serving.

func (engine *Engine) advertiseServingShard(to topology.NodeID) {
	index := slices.IndexFunc(engine.leaders, (*leader).IsServing)
	if index >= 0 && to.GetSiteIndex() != engine.config.Node.GetSiteIndex() {
		engine.directory.sendNotice(to, engine.leaders[index].leadership.GetShard())
	}
}

// recordServingShard replaces a site's shard only once that is suspected, because a change of broker discards leases.
func (engine *Engine) recordServingShard(notice protocol.LeaderNotice) {
	siteIndex := notice.Shard.GetSiteIndex()
	if !notice.IsServing || siteIndex == engine.config.Node.GetSiteIndex() || !engine.config.Cluster.HasShard(notice.Shard) {
		return
	}
	if current, found := engine.servingShards[siteIndex]; !found || (network{engine}).IsSuspected(current) {
		engine.servingShards[siteIndex] = notice.Shard
	}
}

func (network network) FindServingShard(siteIndex int) (topology.ShardID, bool) {
	shard, found := network.servingShards[siteIndex]
	return shard, found
}
