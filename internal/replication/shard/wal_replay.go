package shard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/wal"
)

// firstBoundsVersion is the first diskVersion whose WAL has the file wal.bounds.
const firstBoundsVersion = 4

// replayLog adds to damages the replicas whose records do not continue their checkpoints.
func (m *ReplicaManager) replayLog(damages map[topology.ShardID]replicaDamage) error {
	options := wal.Options{
		SegmentSize: m.config.Tuning.CheckpointBytes / segmentsPerCheckpoint, KeepValidPrefix: m.isReplicated(),
		MustExist: len(m.replicas)+len(damages) > 0, // The WAL is created before the first checkpoint.

		BeforeDroppingDamage: func() error {
			return m.markDamaged(slices.AppendSeq(m.listReplicaShards(), maps.Keys(damages))...)
		},
	}
	hasReplayed := map[*replica]bool{}
	var walVersion byte
	var firstBoundedSegment uint64
	opened, report, err := wal.Open(m.config.FS, m.config.Executor, options, func(segment uint64, data []byte) error {
		m.log.checkpointOffset -= len(data) // Replayed records count toward the next checkpoint.
		var record logRecord
		if err := decodeFromDisk(data, &record); err != nil {
			return err
		}
		if walVersion = max(walVersion, data[0]); firstBoundedSegment == 0 && walVersion >= firstBoundsVersion {
			firstBoundedSegment = segment
		}
		if len(record.Witnessed) > 0 {
			m.witness.restoreRecords(record.Witnessed)
			return nil
		}
		index := slices.IndexFunc(m.replicas, func(r *replica) bool { return r.epoch == record.Epoch && r.recovery.Phase != recovery.PhaseRemoved })
		if index < 0 && (m.isReplicated() || m.config.Cluster.CountRecoveries() > 0) {
			return nil // The replica has been replaced.
		} else if index < 0 {
			return newGapError(&record)
		}
		r := m.replicas[index]
		switch damage, isDamaged := damages[r.shard]; {
		case isDamaged && damage.image == nil:
		case r.isContinuedBy(&record):
			hasReplayed[r] = true
			return m.wrapShardError(r.shard, r.replayRecord(&record))
		case record.Sequence <= r.sequence && !hasReplayed[r]: // The checkpoint supersedes it.
		case !m.isReplicated():
			return newGapError(&record)
		default:
			// The replica needs a new epoch, or it would reuse the sequence numbers of the records that it skips.
			damages[r.shard] = replicaDamage{cause: newGapError(&record)}
		}
		return nil
	})
	if err != nil {
		return err
	}
	m.log.wal = opened
	switch {
	case report.Corruption != nil:
		failpoint.Count("corrupt_wal_suffix_dropped")
		m.config.Logger.Error("the WAL is damaged; fetching its suffix from peers", "error", report.Corruption)
		m.counters.Rebuilds++
		m.markRecordsOutdated()
		m.restoreMarker.foundSequence = 0 // The damage explains a shorter WAL.
	case report.TornTail:
		m.config.Logger.Warn("dropped an incomplete last write from the WAL")
	case report.IsTailRestored:
		m.config.Logger.Warn("restored an incomplete or damaged last write of the WAL from its copy")
	}
	if report.Corruption == nil && firstBoundedSegment != 0 && report.UnboundedSegment >= firstBoundedSegment {
		m.config.Logger.Warn("the file wal.bounds is missing, so the WAL may lack its last writes")
		return m.markCopy()
	}
	return m.markRestoredLog(walVersion)
}

func newGapError(record *logRecord) error {
	return fmt.Errorf("%w: the predecessor of WAL record epoch=%d sequence=%d is missing", storage.ErrCorrupt, record.Epoch, record.Sequence)
}

// isContinuedBy also compares indexes, because the checkpoint of a snapshot extends the log without a record, and
// because earlier builds reused sequence numbers after a gap.
func (r *replica) isContinuedBy(record *logRecord) bool {
	lastIndex := r.raft.GetLast().Index
	if len(record.Entries) > 0 {
		firstIndex := record.Entries[0].Position.Index
		if firstIndex <= r.raft.GetCommit() || firstIndex > lastIndex+1 {
			return false
		}
		lastIndex = record.Entries[len(record.Entries)-1].Position.Index
	}
	return record.Sequence == r.sequence+1 && record.HardState.Commit <= lastIndex
}

// replayRecord applies no entry to a replica whose record log is damaged.
func (r *replica) replayRecord(record *logRecord) error {
	r.sequence = record.Sequence
	if record.Newest != nil {
		r.adoptIncarnation(record.Newest.Incarnation)
		r.learnMembership(*record.Newest)
	}
	if len(record.Runs) > 0 {
		r.recovery.Runs, r.recovery.IsUnwitnessed, r.recovery.WitnessedNodeCount = record.Runs, record.IsUnwitnessed, record.WitnessedNodeCount
		r.recovery.DiskRunID, r.recovery.HasJoinedCreation = record.DiskRunID, record.HasJoinedCreation
	}
	r.raft.Replay(record.HardState, record.Entries)
	if r.state.records == nil {
		return nil
	}
	for r.state.applied.Index < r.raft.GetCommit() {
		if err := r.applyEntry(r.raft.GetEntry(r.state.applied.Index + 1)); err != nil {
			return err
		}
	}
	r.compactLog()
	return nil
}
