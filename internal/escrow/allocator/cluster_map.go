package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// mapArbiter is the registrar that decides between two maps of one version. If several decided, they could commit
// different maps, and no configuration would satisfy them all.
const mapArbiter topology.ShardID = 0

// SetCluster adopts a successor of Config.Cluster, and a later Config.ServingMapVersion.
func (leader *leader) SetCluster(cluster *topology.Cluster, servingMapVersion uint32) {
	leader.Cluster, leader.ServingMapVersion = cluster, servingMapVersion
	leader.servingCluster = leader.getServingCluster()
	leader.core.setCluster()
}

// getServingCluster omits the shards that are not known to serve, since rights sent there would be stranded.
func (config *Config) getServingCluster() *topology.Cluster {
	return config.Cluster.LimitToMapVersion(max(config.ServingMapVersion, config.Cluster.GetShardMapVersion(config.Log.GetShard())))
}

// GetMapVersion returns a version of the map that has every shard that may serve. Config.Cluster can be older.
func (leader *leader) GetMapVersion() uint32 { return leader.ledger.GetIdentity().MapVersion }

// includeInMap makes later broadcasts and reads include shard, which Config.Cluster must list.
func (leader *leader) includeInMap(shard topology.ShardID) {
	if failpoint.IsEnabled("map_version_not_saved") {
		return
	}
	if identity, version := leader.ledger.GetIdentity(), leader.Cluster.GetShardMapVersion(shard); version > identity.MapVersion && !leader.hasDivergentMap() {
		identity.MapVersion, identity.MapHash = version, leader.Cluster.HashMap(version)
		leader.ledger.SetIdentity(identity)
	}
}

func (leader *leader) hashShardMap(shard topology.ShardID) uint64 {
	return leader.Cluster.HashMap(leader.Cluster.GetShardMapVersion(shard))
}

// hasDivergentMap reports whether this shard is mapArbiter, and Config.Cluster lacks the map that it has committed.
func (leader *leader) hasDivergentMap() bool {
	if failpoint.IsEnabled("divergent_map_registered") {
		return false
	}
	identity := leader.ledger.GetIdentity()
	return leader.shard == mapArbiter && leader.Cluster.HashMap(identity.MapVersion) != identity.MapHash
}
