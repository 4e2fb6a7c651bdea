package engine

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A pool probes only a few fallback brokers per site, and all of those can be down. The queries about them rotate
// over all the site's nodes, so each response also names a shard that is serving.

// servingShard is the shard of another site that is in use as a fallback broker, and the last one that the site has named.
type servingShard struct{ current, advertised topology.ShardID }

func (engine *Engine) advertiseServingShard(to topology.NodeID) {
	index := slices.IndexFunc(engine.leaders, (*leader).IsServing)
	if index >= 0 && to.GetSiteIndex() != engine.config.Node.GetSiteIndex() {
		engine.directory.sendNotice(to, engine.leaders[index].leadership.GetShard())
	}
}

func (engine *Engine) recordServingShard(notice protocol.LeaderNotice) {
	siteIndex := notice.Shard.GetSiteIndex()
	if !notice.IsServing || siteIndex == engine.config.Node.GetSiteIndex() || !engine.config.Cluster.HasShard(notice.Shard) {
		return
	}
	known, found := engine.servingShards[siteIndex]
	if !found {
		known.current = notice.Shard
	}
	engine.servingShards[siteIndex] = servingShard{current: known.current, advertised: notice.Shard}
}

// FindServingShard replaces a site's shard only once that is suspected, because a change of broker discards leases. It
// does not wait for another notice then, which can take a whole rotation.
func (network network) FindServingShard(siteIndex int) (topology.ShardID, bool) {
	known, found := network.servingShards[siteIndex]
	if found && network.IsSuspected(known.current) {
		known.current = known.advertised
		network.servingShards[siteIndex] = known
	}
	return known.current, found
}
