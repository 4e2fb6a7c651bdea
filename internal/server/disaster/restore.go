package disaster

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
)

const (
	// restoreNumberFileName is an atomic file of a backup with the number of the last recovery that has used the backup.
	restoreNumberFileName = "last-restore"
	// maxLostRecoveryCount is the number of recoveries that the configuration of a restore may lack.
	maxLostRecoveryCount = 16
)

// AddToOptions verifies the logs of options.Shards, and makes Recover consider them.
func (b *Backup) AddToOptions(cluster *topology.Cluster, options *RecoverOptions) (err error) {
	if options.Sources, err = b.ListSources(cluster, options.Shards); err != nil {
		return err
	}
	content, err := storage.ReadAtomicFile(b.fs, restoreNumberFileName)
	if len(content) == 4 {
		options.LastRestoreNumber = storage.ByteOrder.Uint32(content)
	}
	return storage.IgnoreNotExist(err)
}

// SaveRestoreNumber must precede the use of a new recovery's number.
func (b *Backup) SaveRestoreNumber(number uint32) error {
	return storage.WriteAtomicFile(b.fs, restoreNumberFileName, storage.ByteOrder.AppendUint32(nil, number))
}

// adoptClusterVersion raises the nodes' version to that of sources, unless one of them could not read their records.
func (c *Coordinator) adoptClusterVersion(sources []Source) error {
	var version protocol.Version
	for _, source := range sources {
		version = max(version, source.ClusterVersion)
	}
	if version == 0 {
		return nil
	}
	for _, node := range c.listRespondingNodes() {
		if c.nodes[node].MaxClusterVersion < version {
			return fmt.Errorf("node=%s runs a build that does not support the backup's cluster_version=%d; upgrade it", c.Cluster.FormatNode(node), version)
		}
	}
	var tasks []*task
	for _, node := range c.listRespondingNodes() {
		tasks = append(tasks, &task{node: node, request: protocol.RecoveryRequest{Step: protocol.RecoveryStepRaiseVersion, ClusterVersion: version}})
	}
	return c.runTasks(tasks)
}

// skipLostRecoveries returns the layout to which a recovery is appended. Once every node has lost its records, none can show that
// the configuration lacks recoveries. Their numbers are in cursors, event ids and grant ids, so empty recoveries take them.
func (c *Coordinator) skipLostRecoveries(options *RecoverOptions) *topology.Cluster {
	hasLogs := slices.ContainsFunc(c.listRespondingNodes(), func(node topology.NodeID) bool { return len(c.nodes[node].Logs) > 0 })
	hasData := slices.ContainsFunc(c.listRespondingNodes(), func(node topology.NodeID) bool {
		return c.nodes[node].Data == nil || len(c.nodes[node].Data.ReplicaShards) > 0
	})
	if hasLogs || hasData && len(options.Sources) == 0 && len(c.Cluster.Sites) == 1 { // Only a cluster of several sites always lists logs: its copies.
		return c.Cluster
	}
	count := c.Cluster.CountRecoveries()
	// Drills on one backup must not use up the numbers.
	paddedCount := max(count, min(max(count, options.LastRestoreNumber)+maxLostRecoveryCount, topology.MaxRecoveryCount/2))
	padded := *c.Cluster
	padded.Recoveries = slices.Concat(padded.Recoveries, make([]topology.Recovery, paddedCount-count))
	return &padded
}
