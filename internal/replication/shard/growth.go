package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// createAddedReplicas starts this node's empty initial members of the shards that previous does not list. Like those of
// a new cluster, they wait for Bootstrap.
func (m *ReplicaManager) createAddedReplicas(previous *topology.Cluster) {
	for _, shard := range listSiteShards(m.config.Cluster, m.config.Node) {
		if !previous.HasShard(shard) && slices.Contains(m.config.Cluster.GetInitialReplicas(shard), m.config.Node) {
			m.createEmptyReplica(shard, makeMemberID(0, m.config.Node))
		}
	}
}

// checkShardsAreListed refuses a configuration that is older than one of the directory's replicas, whose WAL records
// the next checkpoint would drop.
func checkShardsAreListed(fileNames []string, shardCount int) error {
	for offset := range topology.MaxAddedShardCount {
		if name := getCheckpointName(topology.MakeShardID(0, shardCount+offset)); slices.Contains(fileNames, name) {
			return fmt.Errorf("file=%q is of a shard that the configuration does not list; copy the current configuration to this host", name)
		}
	}
	return nil
}
