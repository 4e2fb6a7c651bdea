package engine

import (
	"errors"
	"maps"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The configuration lists a shard before it exists, so new ids and rights go only to the shards of the serving map
// version. Every packet carries that number. It is a hint: see spec/growth.md.

// SetCluster adopts a legal successor of the current layout.
func (engine *Engine) SetCluster(cluster *topology.Cluster) {
	// A ledger can name a shard that this node did not know, and its route has no valid node.
	maps.DeleteFunc(engine.directory.routes, func(shard topology.ShardID, _ *route) bool { return !engine.config.Cluster.HasShard(shard) })
	previous := engine.config.Cluster
	engine.config.Cluster, engine.copyConfig.Cluster = cluster, cluster
	engine.replicas.SetCluster(cluster)
	engine.adoptRecoveries(previous)
	engine.budget.siteQueries.rate = newPacketBudget(len(cluster.Sites)).siteQueries.rate
	engine.updateServingCluster()
}

func (engine *Engine) raiseServingMapVersion(version uint32) {
	if version > engine.servingMapVersion {
		engine.servingMapVersion = version
		engine.updateServingCluster()
	}
}

func (engine *Engine) updateServingCluster() {
	cluster := engine.config.Cluster
	engine.servingCluster = cluster.LimitToMapVersion(max(engine.servingMapVersion, cluster.Sites[engine.config.Node.GetSiteIndex()].MapVersion))
	for _, leader := range engine.leaders {
		leader.SetCluster(cluster, engine.servingMapVersion)
	}
	if engine.isConfigurationOutdated() {
		engine.config.Logger.Warn("the configuration lacks a shard that serves; copy the current one to this host",
			"map_version", cluster.GetMapVersion(), "serving_map_version", engine.servingMapVersion)
	}
}

func (engine *Engine) isConfigurationOutdated() bool {
	return engine.servingMapVersion > engine.config.Cluster.GetMapVersion()
}

// getUnknownShardCode returns the result of a request for a site or shard that the configuration does not list.
func (engine *Engine) getUnknownShardCode(id string) protocol.Code {
	_, err := engine.config.Cluster.GetHomeShard(id)
	if engine.isConfigurationOutdated() || errors.Is(err, topology.ErrUnknownIncarnation) {
		return protocol.CodeHomeUnreachable
	}
	return protocol.CodeInvalidRequest
}

// isMisrouted reports whether a forwarded id has another home than shard. Nodes compare the layout of an added site only
// when they connect to it, so a relayed sender with a wrong configuration would give the id a second home.
func (engine *Engine) isMisrouted(shard topology.ShardID, request *protocol.Request) bool {
	if failpoint.IsEnabled("misrouted_id_executed") {
		return false
	}
	cluster := engine.config.Cluster
	if cluster.Sites[engine.config.Node.GetSiteIndex()].MapVersion == 0 || request.Operation.GetProperties().Executor != protocol.ExecutorHome {
		return false
	}
	home, err := cluster.GetHomeShard(request.ID)
	return err != nil || home != shard
}
