package shard

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// checkpointAmortization is the least ratio of WAL bytes to the checkpoint bytes that they trigger.
	checkpointAmortization = 2
	// paddingCostDivisor discounts the WAL's padding in that ratio, because a restart only has to read it.
	paddingCostDivisor = 4
	// After checkpointInterval, Tuning.CheckpointBytes is divided by lateCheckpointDivisor. A restart replays
	// the WAL at about 12 ms per MiB, which a lightly loaded node can avoid at little cost.
	checkpointInterval    = time.Minute
	lateCheckpointDivisor = 8
	// checkpointRetryInterval follows a checkpoint that lacked disk space.
	checkpointRetryInterval = time.Second
)

// checkpointer is the state of a replica's checkpoint file, which has one writer at a time.
type checkpointer struct {
	isWriting bool
	// segment is the WAL segment before which the file supersedes all of the replica's records.
	segment uint64
	// rowBytes is the size of the rows in the file.
	rowBytes int
	// currentRowBytes approximates their size in memory at the last tick.
	currentRowBytes int64
	// nextAttemptAt is a ReplicaManager.clock value.
	nextAttemptAt time.Duration
	// successor is the member that takes the place of a replica in recovery.PhaseRetiring.
	successor      group.MemberID
	lastCompaction compactionAttempt
}

// newCheckpoint describes an empty replica.
func (m *ReplicaManager) newCheckpoint(shard topology.ShardID, member group.MemberID) *checkpoint {
	initial := group.GetInitialMembership(m.config.Cluster, shard)
	return &checkpoint{
		Identity:       m.identity,
		Shard:          shard,
		Member:         member,
		RecoveryNumber: m.config.Cluster.GetRecoveryNumber(shard),
		Newest:         initial,
		Image:          image{Membership: initial},
		Log:            logRecord{Epoch: m.config.Random.Uint64()},
	}
}

func (r *replica) captureCheckpoint(applied image, unapplied []raftnode.Entry) *checkpoint {
	return &checkpoint{
		Identity:       r.manager.identity,
		Shard:          r.shard,
		Member:         r.id,
		RecoveryNumber: r.recoveryNumber,
		Newest:         r.recovery.Newest,
		Image:          applied,
		Log: logRecord{
			Epoch: r.epoch, Sequence: r.sequence, HardState: r.raft.GetHardState(), Entries: unapplied,
			Runs: r.recovery.Runs, IsUnwitnessed: r.recovery.IsUnwitnessed, WitnessedNodeCount: r.recovery.WitnessedNodeCount, DiskRunID: r.recovery.DiskRunID,
			HasJoinedCreation: r.recovery.HasJoinedCreation,
		},
	}
}

// advanceCheckpoints runs a round once the WAL has grown enough: it starts a segment, copies the witness
// records to it, checkpoints every replica, one at a time, and removes the earlier segments.
func (m *ReplicaManager) advanceCheckpoints() {
	if m.err != nil {
		return
	}
	rowBytes := 0
	for _, r := range m.replicas {
		rowBytes += r.checkpointer.rowBytes
		if r.recovery.Phase == recovery.PhaseRetiring && !r.checkpointer.isWriting {
			r.writeSuccessor()
		}
	}
	if m.log.checkpointSegment == 0 {
		if !m.isCheckpointDue(rowBytes) || !m.hasSpaceForCheckpointRound() || !m.log.wal.PrepareRotation() {
			return
		}
		m.log.wal.Rotate()
		m.log.checkpointOffset, m.log.checkpointTime, m.log.checkpointSegment = m.log.appendedOffset, m.clock, m.log.wal.GetSegment()
		m.saveWitnessRecords(m.witness.records)
		m.log.witnessCopyOffset = m.witness.writtenOffset
	}
	for _, r := range m.replicas {
		if r.recovery.Phase != recovery.PhaseRemoved && r.checkpointer.segment < m.log.checkpointSegment {
			if !r.checkpointer.isWriting && m.clock >= r.checkpointer.nextAttemptAt && r.hasSpaceForCheckpoint() {
				r.writeCurrentCheckpoint(r.recordCheckpointResult)
			}
			return
		}
	}
	if m.log.durableOffset >= m.log.witnessCopyOffset {
		m.log.wal.RemoveSegmentsBefore(m.log.checkpointSegment)
		m.log.checkpointSegment = 0
	}
}

func (r *replica) recordCheckpointResult(spaceErr error) {
	if spaceErr == nil {
		r.manager.counters.Checkpoints++
		return
	}
	r.checkpointer.nextAttemptAt = r.manager.clock + checkpointRetryInterval
	r.logger.Warn("checkpoint failed, and will be repeated", "error", spaceErr)
}

// isCheckpointDue compares the threshold with the WAL's size on disk, where each flush fills whole blocks.
func (m *ReplicaManager) isCheckpointDue(rowBytes int) bool {
	threshold := m.config.Tuning.CheckpointBytes
	if m.clock-m.log.checkpointTime >= checkpointInterval {
		threshold /= lateCheckpointDivisor
	}
	diskBytes, recordBytes := int(m.log.wal.GetSize()), m.log.appendedOffset-m.log.checkpointOffset
	if int64(diskBytes) >= m.space.headroomBytes && int64(diskBytes) >= m.getLowSpaceCheckpointBytes() {
		return true // On a filling disk, the WAL's space matters more than the amortization.
	}
	return diskBytes >= threshold && max(recordBytes, diskBytes/paddingCostDivisor) >= checkpointAmortization*rowBytes
}

// writeCurrentCheckpoint passes a lack of space to done. The previous file and the WAL then still hold the same state.
func (r *replica) writeCurrentCheckpoint(done func(spaceErr error)) {
	applied, rows, err := r.state.captureImage()
	if !r.manager.setError(r.manager.wrapShardError(r.shard, err)) {
		saved := r.captureCheckpoint(applied, slices.Collect(r.raft.RangeEntriesAfter(applied.Applied.Index)))
		fs, finishWrites := r.makeCheckpointFS()
		r.tryWriteCheckpoint(fs, saved, rows, func(spaceErr error) {
			finishWrites()
			done(spaceErr)
		})
	}
}

// writeCheckpoint saves a state that the WAL does not hold, so a lack of space stops the node.
func (r *replica) writeCheckpoint(saved *checkpoint, rows rowTable, done func()) {
	r.tryWriteCheckpoint(r.manager.config.FS, saved, rows, func(spaceErr error) {
		if !r.manager.setError(spaceErr) {
			done()
		}
	})
}

// tryWriteCheckpoint makes the records that saved covers durable, replaces the file and calls done. It encodes
// rows off the event loop, so they must not change until then. Any error but the file's ENOSPC stops the node.
func (r *replica) tryWriteCheckpoint(fs disk.FS, saved *checkpoint, rows rowTable, done func(spaceErr error)) {
	m := r.manager
	r.checkpointer.isWriting = true
	segment := m.log.wal.GetSegment()
	wrapError := func(err error) error {
		if err != nil {
			err = fmt.Errorf("write the checkpoint of shard=%s: %w", m.config.Cluster.FormatShard(r.shard), err)
		}
		return err
	}
	writeFile := func(err error) {
		if m.setError(wrapError(err)) {
			return
		}
		var rowBytes int
		m.config.Executor.Submit(func() (err error) {
			rowBytes, err = writeCheckpointFile(fs, saved, rows)
			return err
		}, func(err error) {
			if errors.Is(err, syscall.ENOSPC) && m.err == nil {
				r.checkpointer.isWriting = false
				done(wrapError(err))
			} else if !m.setError(wrapError(err)) {
				r.checkpointer.isWriting = false
				r.checkpointer.segment, r.checkpointer.rowBytes = segment, rowBytes
				done(nil)
			}
		})
	}
	if saved.Image.RecordLength == 0 || failpoint.IsEnabled("checkpoint_before_records_sync") {
		writeFile(nil)
	} else {
		r.state.records.Sync(writeFile)
	}
}

// replaceWithEmpty retires the replica in favor of an empty one with the id successor. That is a tombstone
// if the newest membership has removed successor.
func (r *replica) replaceWithEmpty(successor group.MemberID) {
	if r.recovery.Phase == recovery.PhaseRetiring {
		return
	}
	if r.recovery.HasLog(r.id) && r.manager.witness.getEvidence(r.shard).Committed.Index == 0 {
		r.manager.saveEvidence(r.shard, r.getEvidence()) // The node is a witness now, and no report may have reached it yet.
	}
	r.raft.Stop()
	r.recovery.Phase, r.checkpointer.successor = recovery.PhaseRetiring, successor
	r.deferred, r.download = nil, nil
}

// writeSuccessor replaces the checkpoint before it deletes the records, so that a crash between the two
// leaves a consistent directory.
func (r *replica) writeSuccessor() {
	if r.isRetired() {
		r.finishRetirement()
		return
	}
	m := r.manager
	empty := m.newCheckpoint(r.shard, r.checkpointer.successor)
	empty.Newest = r.recovery.Newest
	r.writeCheckpoint(empty, newRowTable(m.config.RankRow), func() { r.openSuccessor(empty) })
}

// openSuccessor replaces the record log off the event loop, which a frozen disk must not block.
func (r *replica) openSuccessor(empty *checkpoint) {
	m := r.manager
	r.checkpointer.isWriting = true
	finishRemoval := func() error { return nil }
	if r.state.records != nil {
		finishRemoval, r.state.records = r.state.records.StartRemoval(), nil
	}
	successor, config, options := newReplica(m, empty), m.config, m.makeRecordOptions(empty)
	m.config.Executor.Submit(func() error {
		if err := finishRemoval(); err != nil {
			return err
		}
		return startLoadingState(config, successor, empty, options)()
	}, func(err error) {
		if m.setError(m.wrapShardError(r.shard, err)) || m.setError(m.wrapShardError(r.shard, m.insertLoadedReplica(successor, empty))) {
			return
		}
		successor.checkpointer.segment, successor.recovery.Witnesses = r.checkpointer.segment, r.recovery.Witnesses // SetCluster may have run.
		successor.beginRecovery()
		if successor.recovery.Phase == recovery.PhaseRemoved {
			r.logger.Info("replica was removed from this node")
		} else {
			r.logger.Info("created an empty replica", "generation", successor.id.GetGeneration())
		}
	})
}
