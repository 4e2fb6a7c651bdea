package shard

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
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
)

// checkpointer is the state of a replica's checkpoint file, which has one writer at a time.
type checkpointer struct {
	isWriting bool
	// segment is the WAL segment before which the file supersedes all of the replica's records.
	segment uint64
	// rowBytes is the size of the rows in the file.
	rowBytes int
	// successor is the member that takes the place of a replica in phaseRetiring.
	successor memberID
}

// newCheckpoint describes an empty replica.
func (h *Host) newCheckpoint(shard topology.ShardID, member memberID) *checkpoint {
	founding := getFoundingMembership(h.config.Cluster, shard)
	return &checkpoint{
		Identity: h.identity,
		Shard:    shard,
		Member:   member,
		Newest:   founding,
		Image:    image{Membership: founding},
		Log:      logRecord{Epoch: h.config.Random.Uint64()},
	}
}

func (r *replica) captureCheckpoint(applied image, unapplied []*raftpb.Entry) *checkpoint {
	return &checkpoint{
		Identity: r.host.identity,
		Shard:    r.shard,
		Member:   r.id,
		Newest:   r.newest,
		Image:    applied,
		Log: logRecord{
			Epoch: r.epoch, Sequence: r.sequence, HardState: r.hardState, Entries: encodeEntries(unapplied),
			Runs: r.runs, IsUnwitnessed: r.recovery.isUnwitnessed, WitnessedNodeCount: r.recovery.witnessedNodeCount, DiskRunID: r.recovery.diskRunID,
		},
	}
}

// advanceCheckpoints runs a round once the WAL has grown enough: it starts a segment, copies the witness
// records to it, checkpoints every replica, one at a time, and removes the earlier segments.
func (h *Host) advanceCheckpoints() {
	if h.err != nil {
		return
	}
	rowBytes := 0
	for _, r := range h.replicas {
		rowBytes += r.checkpointer.rowBytes
		if r.phase == phaseRetiring && !r.checkpointer.isWriting {
			r.writeSuccessor()
		}
	}
	if h.log.checkpointSegment == 0 {
		if !h.isCheckpointDue(rowBytes) || !h.log.wal.PrepareRotation() {
			return
		}
		h.log.wal.Rotate()
		h.log.checkpointOffset, h.log.checkpointTime, h.log.checkpointSegment = h.log.appendedOffset, h.clock, h.log.wal.GetSegment()
		h.saveWitnessRecords(h.witness.records)
		h.log.witnessCopyOffset = h.witness.writtenOffset
	}
	for _, r := range h.replicas {
		if r.phase != phaseRemoved && r.checkpointer.segment < h.log.checkpointSegment {
			if !r.checkpointer.isWriting {
				r.writePeriodicCheckpoint()
			}
			return
		}
	}
	if h.log.durableOffset >= h.log.witnessCopyOffset {
		h.log.wal.RemoveSegmentsBefore(h.log.checkpointSegment)
		h.log.checkpointSegment = 0
	}
}

// isCheckpointDue compares the threshold with the WAL's size on disk, where each flush fills whole blocks.
func (h *Host) isCheckpointDue(rowBytes int) bool {
	threshold := h.config.Tuning.CheckpointBytes
	if h.clock-h.log.checkpointTime >= checkpointInterval {
		threshold /= lateCheckpointDivisor
	}
	diskBytes, recordBytes := int(h.log.wal.GetSize()), h.log.appendedOffset-h.log.checkpointOffset
	return diskBytes >= threshold && max(recordBytes, diskBytes/paddingCostDivisor) >= checkpointAmortization*rowBytes
}

func (r *replica) writePeriodicCheckpoint() {
	applied, rows, err := r.state.captureImage()
	if !r.host.setError(r.host.wrapShardError(r.shard, err)) {
		saved := r.captureCheckpoint(applied, r.log.getEntriesAfter(applied.Applied.Index))
		r.writeCheckpoint(saved, rows, func() { r.host.counters.Checkpoints++ })
	}
}

// writeCheckpoint makes the records that saved covers durable, replaces the file and calls done. It encodes
// rows off the event loop, so they must not change until then.
func (r *replica) writeCheckpoint(saved *checkpoint, rows rowTable, done func()) {
	h := r.host
	r.checkpointer.isWriting = true
	segment := h.log.wal.GetSegment()
	hasFailed := func(err error) bool {
		if err != nil {
			err = fmt.Errorf("write the checkpoint of shard=%s: %w", h.config.Cluster.FormatShard(r.shard), err)
		}
		return h.setError(err)
	}
	fs := h.config.FS
	writeFile := func(err error) {
		if hasFailed(err) {
			return
		}
		var rowBytes int
		h.config.Executor.Submit(func() (err error) {
			rowBytes, err = writeCheckpointFile(fs, saved, rows)
			return err
		}, func(err error) {
			if !hasFailed(err) {
				r.checkpointer.isWriting = false
				r.checkpointer.segment, r.checkpointer.rowBytes = segment, rowBytes
				done()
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
func (r *replica) replaceWithEmpty(successor memberID) {
	if r.phase == phaseRetiring {
		return
	}
	if r.hasLog(r.id) && r.host.witness.getEvidence(r.shard).Committed.Index == 0 {
		r.host.saveEvidence(r.shard, r.getEvidence()) // The node is a witness now, and no report may have reached it yet.
	}
	r.stopRaft()
	r.phase, r.checkpointer.successor = phaseRetiring, successor
	r.deferred, r.download = nil, nil
}

// writeSuccessor replaces the checkpoint before it deletes the records, so that a crash between the two
// leaves a consistent directory.
func (r *replica) writeSuccessor() {
	h := r.host
	empty := h.newCheckpoint(r.shard, r.checkpointer.successor)
	empty.Newest = r.newest
	r.writeCheckpoint(empty, newRowTable(h.config.RankRow), func() { r.openSuccessor(empty) })
}

// openSuccessor replaces the record log off the event loop, which a frozen disk must not block.
func (r *replica) openSuccessor(empty *checkpoint) {
	h := r.host
	r.checkpointer.isWriting = true
	finishRemoval := func() error { return nil }
	if r.state.records != nil {
		finishRemoval, r.state.records = r.state.records.StartRemoval(), nil
	}
	successor, config, options := newReplica(h, empty), h.config, h.makeRecordOptions(empty)
	h.config.Executor.Submit(func() error {
		if err := finishRemoval(); err != nil {
			return err
		}
		return startLoadingState(config, successor, empty, options)()
	}, func(err error) {
		if h.setError(h.wrapShardError(r.shard, err)) || h.setError(h.wrapShardError(r.shard, h.insertLoadedReplica(successor, empty))) {
			return
		}
		successor.checkpointer.segment, successor.witnesses = r.checkpointer.segment, r.witnesses // SetCluster may have run.
		successor.beginRecovery()
		if successor.phase == phaseRemoved {
			r.logger.Info("replica was removed from this node")
		} else {
			r.logger.Info("created an empty replica", "generation", successor.id.getGeneration())
		}
	})
}
