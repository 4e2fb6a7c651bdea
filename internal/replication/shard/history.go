package shard

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A shard that has served on restored disks has two histories, and a position does not tell them apart: both can have
// an entry of the same term and index. The record log does. It holds every decided request and a digest of every
// batch, and its checksums are chained.

// commitPoint is a state that a shard has committed.
type commitPoint struct {
	position
	records recordPrefix
}

func (prefix recordPrefix) isKnown() bool { return prefix != recordPrefix{} }

// extendTo returns the later of two points. Of two histories, that is the one with more records.
func (point commitPoint) extendTo(other commitPoint) commitPoint {
	isLater := other.Index > point.Index || (other.position == point.position && other.records.isKnown())
	if point.records.isKnown() && other.records.isKnown() && point.records.Length != other.records.Length {
		isLater = other.records.Length > point.records.Length
	}
	if isLater {
		return other
	}
	return point
}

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

func (r *replica) compareHistory(point commitPoint) historyRelation {
	isAhead, records := point.Index > r.state.applied.Index, point.records
	if failpoint.IsEnabled("history_identified_by_index") || r.hasCompactedBatchEnd(records.Length) {
		records = recordPrefix{}
	}
	switch {
	case !records.isKnown():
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
	return length > 0 && length <= r.state.undigestedLength && !r.readRecordPrefix(length).isKnown()
}

// getAppliedPoint names the records only if their checksum is in memory, and no failure has interrupted a batch. A wrong
// one would halt every other replica.
func (r *replica) getAppliedPoint() commitPoint {
	if r.state.records == nil || r.state.records.GetLength() != r.state.recordLength || r.manager.err != nil {
		return commitPoint{position: r.state.applied}
	}
	return commitPoint{r.state.applied, r.readRecordPrefix(r.state.recordLength)}
}

// readRecordPrefix returns an unknown prefix if length is inside a gap. It stops the ReplicaManager if the disk fails.
func (r *replica) readRecordPrefix(length int64) recordPrefix {
	checksum, isKnown, err := r.state.records.GetChecksum(length)
	if r.manager.setError(r.manager.wrapShardError(r.shard, err)); !isKnown {
		return recordPrefix{}
	}
	return recordPrefix{Length: length, Checksum: checksum}
}

// getLoggedRecordLength includes the unapplied entries, since the commit index lags on disk.
func (r *replica) getLoggedRecordLength() int64 {
	length := r.state.recordLength
	for _, logEntry := range r.log.getEntriesAfter(r.state.applied.Index) {
		if logEntry.GetType() == raftpb.EntryNormal {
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
