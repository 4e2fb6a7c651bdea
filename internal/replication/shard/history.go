package shard

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A shard that has served on restored disks has two histories, and a position does not tell them apart: both can have
// an entry of the same term and index. The record log does. It holds every decided request and a digest of every
// batch, and its checksums are chained.

// historyRelation is how a commitPoint compares with a replica's applied state.
type historyRelation int

const (
	// relationCovered: the replica has every record of the point.
	relationCovered historyRelation = iota
	// relationAhead: the point may follow the applied state.
	relationAhead
	// relationConflicting: the point is of another history, and has records that this one will never have.
	relationConflicting
)

func (r *replica) compareHistory(point recovery.CommitPoint) historyRelation {
	isAhead, records := point.Index > r.state.applied.Index, point.Records
	if failpoint.IsEnabled("history_identified_by_index") || r.hasCompactedBatchEnd(records.Length) {
		records = recovery.RecordPrefix{}
	}
	switch {
	case !records.IsKnown():
	case records.Length > r.state.recordLength:
		if !isAhead {
			return relationConflicting
		}
	case records != r.readRecordPrefix(records.Length) && r.manager.err == nil: // Damage is no evidence of another history.
		return relationConflicting
	case records.Length < r.state.recordLength:
		return relationCovered // At a higher index, it is of a fork that has decided nothing.
	}
	if isAhead {
		return relationAhead
	}
	return relationCovered
}

// hasCompactedBatchEnd reports whether length is inside a gap, and may have been the end of a batch. After
// undigestedLength every batch ends with a digest, which compaction keeps, so a length in a gap is of another history.
func (r *replica) hasCompactedBatchEnd(length int64) bool {
	return length > 0 && length <= r.state.undigestedLength && !r.readRecordPrefix(length).IsKnown()
}

// getAppliedPoint names the records only if their checksum is in memory, and no failure has interrupted a batch. A wrong
// one would halt every other replica.
func (r *replica) getAppliedPoint() recovery.CommitPoint {
	if r.state.records == nil || r.state.records.GetLength() != r.state.recordLength || r.manager.err != nil {
		return recovery.CommitPoint{Position: r.state.applied}
	}
	return recovery.CommitPoint{Position: r.state.applied, Records: r.readRecordPrefix(r.state.recordLength)}
}

// readRecordPrefix returns an unknown prefix if length is inside a gap. It stops the ReplicaManager if the disk fails.
func (r *replica) readRecordPrefix(length int64) recovery.RecordPrefix {
	checksum, isKnown, err := r.state.records.GetChecksum(length)
	if r.manager.setError(r.manager.wrapShardError(r.shard, err)); !isKnown {
		return recovery.RecordPrefix{}
	}
	return recovery.RecordPrefix{Length: length, Checksum: checksum}
}

// getLoggedRecordLength includes the unapplied entries, since the commit index lags on disk.
func (r *replica) getLoggedRecordLength() int64 {
	length := r.state.recordLength
	for logEntry := range r.raft.RangeEntriesAfter(r.state.applied.Index) {
		if !logEntry.IsMembershipChange {
			_ = rangeOperations(logEntry.Data, func(kind operationKind, key, value []byte) error { // It was validated on receipt.
				if kind == operationPutRecord {
					length += int64(len(key) + len(value) + recordlog.RecordOverhead)
				}
				return nil
			})
		}
	}
	return length
}
