package engine

import (
	"errors"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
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
	engine.layoutHashes = hashLayouts(cluster, engine.config.Node.GetSiteIndex())
	engine.updateServingCluster()
}

func hashLayouts(cluster *topology.Cluster, ownSiteIndex int) []uint64 {
	hashes := make([]uint64, len(cluster.Sites))
	for siteIndex, site := range cluster.Sites {
		if site.MapVersion > 0 || cluster.Sites[ownSiteIndex].MapVersion > 0 {
			hashes[siteIndex] = cluster.HashLayout(ownSiteIndex, siteIndex)
		}
	}
	return hashes
}

// getLayoutHash returns 0 for a node of a site that the configuration does not list.
func (engine *Engine) getLayoutHash(peer topology.NodeID) uint64 {
	if peer.GetSiteIndex() >= len(engine.layoutHashes) {
		return 0
	}
	return engine.layoutHashes[peer.GetSiteIndex()]
}

// admitLayout applies the layout check of a connection to relayed packets too. A node whose configuration omits a shard
// of an added site thus gets no reply from that site, and finishes no broadcast or read without the shard.
func (engine *Engine) admitLayout(from topology.NodeID, packet *protocol.Packet) bool {
	expectedHash := engine.getLayoutHash(from)
	if packet.LayoutHash == expectedHash || packet.LayoutHash == 0 || expectedHash == 0 || failpoint.IsEnabled("misrouted_id_executed") {
		return true
	}
	if !engine.hasLoggedLayoutConflict {
		engine.hasLoggedLayoutConflict = true
		engine.config.Logger.Error("dropping the packets of a peer whose configuration has other initial shards in its site or in this one",
			"peer", engine.config.Cluster.FormatNode(from))
	}
	return false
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
	return engine.getKnownMapVersion() > engine.config.Cluster.GetMapVersion()
}

// getKnownMapVersion includes the committed versions, because a restart loses servingMapVersion.
func (engine *Engine) getKnownMapVersion() uint32 {
	version := max(engine.servingMapVersion, engine.reportedMapVersion)
	for _, leader := range engine.leaders {
		if leader.IsServing() {
			version = max(version, leader.GetMapVersion())
		}
	}
	return version
}

// isMapUnconfirmed reports whether the node is out of contact with the serving shards, which would tell it of a newer map.
func (engine *Engine) isMapUnconfirmed() bool {
	if slices.ContainsFunc(engine.leaders, (*leader).IsServing) {
		return false
	}
	// IsReady probes that route on a node without voters. Any other node notices a cut by its replicas.
	route, replicas := engine.getOwnRoute(), engine.replicas.GetStatus()
	hasNoProblem := func(replica shard.ReplicaStatus) bool { return replica.Problem == "" }
	return !route.hasStarted || route.isUnreachable() || len(replicas) > 0 && !slices.ContainsFunc(replicas, hasNoProblem)
}

// getSingleSiteCode returns the result of a remotely durable request, if the configuration lists one site.
func (engine *Engine) getSingleSiteCode() protocol.Code {
	if engine.isConfigurationOutdated() || engine.isMapUnconfirmed() {
		return protocol.CodeHomeUnreachable
	}
	return protocol.CodeSingleSite
}

// getUnknownShardCode returns the result of a request for a site or shard that the configuration does not list.
func (engine *Engine) getUnknownShardCode(id string) protocol.Code {
	_, err := engine.config.Cluster.GetHomeShard(id)
	if engine.isConfigurationOutdated() || errors.Is(err, topology.ErrUnknownIncarnation) || errors.As(err, new(topology.UnlistedHomeError)) && engine.isMapUnconfirmed() {
		return protocol.CodeHomeUnreachable
	}
	return protocol.CodeInvalidRequest
}

// isMisrouted reports whether a forwarded id has another home than shard. Executing it would give the id
// a second home, if the layout hash had missed the sender's wrong configuration.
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
