package node

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// creationRecordTimeout bounds the event loop's wait for the configuration's disk, which no shard needs in order to serve.
const creationRecordTimeout = 2 * time.Second

// creationRecords implements shard.CreationRecords with the files beside the configuration.
type creationRecords struct {
	getCluster      func() *topology.Cluster
	logger          *slog.Logger
	configDirectory string
	timeout         time.Duration
	// pendingCount is above 0 between calls only while an operation has exceeded the timeout.
	pendingCount atomic.Int32
}

func (node *Node) openCreationRecords() shard.CreationRecords {
	if node.config.BootstrapRecordPath == "" {
		return nil
	}
	return &creationRecords{
		getCluster: node.GetCluster, logger: node.config.Logger, configDirectory: filepath.Dir(node.config.BootstrapRecordPath), timeout: creationRecordTimeout,
	}
}

// FindRecord counts a hung disk as a record, like one that cannot be read.
func (records *creationRecords) FindRecord(id topology.ShardID) string {
	var path string
	if records.pendingCount.Load() == 0 && records.runWithTimeout(func() { path = config.FindCreationRecord(records.configDirectory, records.getCluster(), id) }) {
		return path
	}
	return records.getDirectory()
}

// SaveRecord does not stop the node after an error, because a read-only configuration directory is valid.
func (records *creationRecords) SaveRecord(id topology.ShardID) {
	cluster := records.getCluster()
	records.runWithTimeout(func() {
		if err := config.WriteCreationRecord(records.configDirectory, cluster, id); err != nil && config.FindCreationRecord(records.configDirectory, cluster, id) == "" {
			records.logger.Warn("cannot record that the shard exists, so a bootstrap on unmounted data directories could create it again; make the directory writable, and restart the node",
				"shard", cluster.FormatShard(id), "directory", records.getDirectory(), "error", err)
		}
	})
}

// runWithTimeout starts operation, and reports whether it has ended in time. It does not wait while an earlier one hangs.
func (records *creationRecords) runWithTimeout(operation func()) bool {
	isHung, done := records.pendingCount.Add(1) > 1, make(chan struct{})
	go func() {
		operation()
		records.pendingCount.Add(-1)
		close(done)
	}()
	if isHung {
		return false
	}
	select {
	case <-done:
		return true
	case <-time.After(records.timeout):
		records.logger.Warn("the configuration's disk does not respond; until it does, this node creates no shard, and its records of new shards are delayed",
			"directory", records.getDirectory(), "timeout", records.timeout)
		return false
	}
}

func (records *creationRecords) getDirectory() string {
	return filepath.Join(records.configDirectory, config.CreationRecordDirectoryName)
}
