package disaster

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/offsite"
)

// minBackupAttempts lets a pass succeed although one silent node takes the whole timeout.
const minBackupAttempts = 2

// ErrBackupIncomplete means that a later pass may succeed. What has been added is synced.
var ErrBackupIncomplete = errors.New("the backup is incomplete")

// ShardBackup updates one shard's part of a Backup. Those of distinct shards may run concurrently, so that a lost shard delays
// no other. A recovery needs no consistent cut.
type ShardBackup struct {
	coordinator Coordinator
	backup      *Backup
	// task keeps its failureCount, which selects the node that last responded.
	task   task
	target *offsite.Copy
	// These describe the current pass.
	requiredLength, addedBytes int64
}

// NewShardBackup reads through the nodes of the shard's own site. The caller must call Close.
func (c *Coordinator) NewShardBackup(backup *Backup, shard topology.ShardID) *ShardBackup {
	b := &ShardBackup{coordinator: *c, backup: backup.UseFS(backup.fs)}
	b.task, b.coordinator.nodes = task{shard: shard, handleReport: b.handleReport}, map[topology.NodeID]*protocol.RecoveryReport{}
	b.coordinator.addSiteNodes(shard.GetSiteIndex())
	return b
}

// addSiteNodes lets steps go to a site's nodes without a survey.
func (c *Coordinator) addSiteNodes(siteIndex int) {
	for index, node := range c.Cluster.Sites[siteIndex].Nodes {
		if !node.IsRemoved() {
			c.nodes[topology.MakeNodeID(siteIndex, index)] = nil
		}
	}
}

// Close leaves the Backup open.
func (b *ShardBackup) Close() error { return b.backup.Close() }

// RunPass appends and syncs what the shard had committed when the pass began.
func (b *ShardBackup) RunPass() (addedBytes int64, err error) {
	shard := b.task.shard
	if b.target, err = b.backup.openCopy(protocol.CopyID{Shard: shard, RecoveryNumber: b.coordinator.Cluster.GetRecoveryNumber(shard)}); err != nil {
		return 0, err
	}
	if err = b.backup.syncCopy(b.target); err != nil { // A new copy gets its state file before any record.
		return 0, err
	}
	if isUnregistered, err := b.isUnregistered(); isUnregistered || err != nil {
		return 0, err
	}
	b.requiredLength, b.addedBytes = 0, 0
	startedAt := b.coordinator.Environment.GetTime()
	var readErr error
	for initialCount := b.task.failureCount; ; {
		previousCount := b.task.failureCount
		b.task.request = b.makeRequest()
		readErr = b.coordinator.runTasks([]*task{&b.task})
		if readErr == nil || b.task.failureCount == previousCount || b.task.failureCount-initialCount >= minBackupAttempts {
			break
		}
	}
	if readErr == nil && (b.addedBytes > 0 || b.target.GetCompleteTime() == 0) {
		b.target.SetCompleteTime(b.coordinator.convertToWallMillis(startedAt))
	}
	if err = b.backup.syncCopy(b.target); err == nil && readErr != nil {
		err = fmt.Errorf("%w: %w", ErrBackupIncomplete, readErr)
	}
	return b.addedBytes, err
}

// isUnregistered reports whether the shard has never served, and so has no records. It asks the first shard of each site.
func (b *ShardBackup) isUnregistered() (bool, error) {
	coordinator := b.coordinator
	if b.target.GetState().End.Length > 0 {
		return false, nil
	}
	var registrars []topology.ShardID
	coordinator.nodes = map[topology.NodeID]*protocol.RecoveryReport{}
	for siteIndex := range coordinator.Cluster.Sites {
		registrars = append(registrars, topology.MakeShardID(siteIndex, 0))
		coordinator.addSiteNodes(siteIndex)
	}
	unregistered, err := coordinator.listUnregisteredShards([]topology.ShardID{b.task.shard}, registrars)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrBackupIncomplete, err)
	}
	return len(unregistered) > 0, nil
}

func (b *ShardBackup) makeRequest() protocol.RecoveryRequest {
	received := protocol.StoredCopy{ID: b.target.GetState().ID, End: b.target.GetReceivedEnd()}
	return protocol.RecoveryRequest{Step: protocol.RecoveryStepReadUpdate, Log: received.DescribeLog(), CompactedGeneration: b.target.GetCompactedGeneration()}
}

func (b *ShardBackup) handleReport(current *task, report *protocol.RecoveryReport) error {
	update := report.Update
	if update == nil {
		return b.coordinator.makeError(current, "the backup has commits that the shard lacks, and stays unchanged; if a repeat says so too, see docs/runbook.md#diverged-copy")
	}
	if err := b.backup.identity.raiseVersion(update.ClusterVersion); err != nil {
		return err
	}
	if err := b.target.ApplyUpdate(update); err != nil {
		return err
	}
	b.backup.executor.Drain()
	b.addedBytes += int64(len(update.Chunk))
	if b.requiredLength = cmp.Or(b.requiredLength, update.CommittedLength); update.End.Length < b.requiredLength {
		current.request = b.makeRequest()
	}
	if update.End.Length-b.target.GetState().End.Length >= backupSyncBytes {
		return b.backup.syncCopy(b.target)
	}
	return nil
}
