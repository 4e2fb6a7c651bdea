package node

import (
	"fmt"
	"path/filepath"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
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

// creationRecords implements shard.CreationRecords with the files beside the configuration.
type creationRecords struct {
	node            *Node
	configDirectory string
}

func (node *Node) openCreationRecords() shard.CreationRecords {
	if node.config.BootstrapRecordPath == "" {
		return nil
	}
	return creationRecords{node, filepath.Dir(node.config.BootstrapRecordPath)}
}

func (records creationRecords) FindRecord(id topology.ShardID) string {
	return config.FindCreationRecord(records.configDirectory, records.node.GetCluster(), id)
}

// SaveRecord does not stop the node after an error, because a read-only configuration directory is valid.
func (records creationRecords) SaveRecord(id topology.ShardID) {
	cluster := records.node.GetCluster()
	if err := config.WriteCreationRecord(records.configDirectory, cluster, id); err != nil && records.FindRecord(id) == "" {
		records.node.config.Logger.Warn("cannot record that the shard exists, so a bootstrap on unmounted data directories could create it again; make the directory writable, and restart the node",
			"shard", cluster.FormatShard(id), "directory", filepath.Join(records.configDirectory, config.CreationRecordDirectoryName), "error", err)
	}
}
