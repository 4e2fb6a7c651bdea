package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// createAddedReplicas starts this node's empty initial members of addedShards. Like those of a new cluster, they wait
// for Bootstrap.
func (m *ReplicaManager) createAddedReplicas(addedShards []topology.ShardID) {
	for _, shard := range addedShards {
		if m.isInitial(shard) {
			m.createEmptyReplica(shard, group.MakeMemberID(0, m.config.Node))
		}
	}
}

// isCreatedWithDirectory reports whether this node's first start creates a replica of shard. A shard can be added to a
// site while one of its initial voters is down.
func (m *ReplicaManager) isCreatedWithDirectory(shard topology.ShardID) bool {
	return m.isInitial(shard) && m.config.Cluster.GetRecoveryNumber(shard) == 0 &&
		shard.GetIndex() < m.config.Cluster.Sites[shard.GetSiteIndex()].GetInitialShardCount()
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
