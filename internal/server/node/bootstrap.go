package node

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Bootstrap takes one step toward creating a new cluster's shards, and returns the problems of those that remain.
// Beside the record of an earlier bootstrap it creates only added shards: the data directories may be unmounted.
func (node *Node) Bootstrap(isAddedOnly bool) (problems map[topology.ShardID]string, err error) {
	cluster, recordPath := node.GetCluster(), node.config.BootstrapRecordPath
	isRecorded, err := config.MayRecordCluster(recordPath, cluster.ID)
	if err != nil {
		return nil, err
	}
	err = errStopped
	node.runOnLoop(func() { problems, err = node.engine.GetReplicaManager().Bootstrap(isAddedOnly || isRecorded), nil })
	for shard, problem := range problems {
		if isRecorded && cluster.HasShard(shard) && cluster.GetShardMapVersion(shard) == 0 {
			problems[shard] = fmt.Sprintf("it exists according to file=%q; %s", recordPath, problem)
		}
	}
	return problems, err
}
