package shard

import (
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// recoveryView implements recovery.Replica.
type recoveryView struct{ *replica }

func (r recoveryView) GetLast() group.Position { return r.raft.GetLast() }

func (r recoveryView) HasLeader() bool { return r.raft.GetLeader() != 0 }

func (r recoveryView) ListPendingMemberships() []group.Membership { return r.listPendingMemberships() }

func (r recoveryView) GetApplied() recovery.Applied {
	return recovery.Applied{Position: r.state.applied, Membership: r.state.membership, RecordLength: r.state.recordLength}
}

// GetAppliedRecords names no records after a failure, which may have interrupted a batch. A wrong checksum would halt every
// other replica.
func (r recoveryView) GetAppliedRecords() recovery.RecordPrefix {
	if r.state.records == nil || r.state.records.GetLength() != r.state.recordLength || r.manager.err != nil {
		return recovery.RecordPrefix{}
	}
	return r.ReadRecordPrefix(r.state.recordLength)
}

// ReadRecordPrefix stops the ReplicaManager if the disk fails.
func (r recoveryView) ReadRecordPrefix(length int64) recovery.RecordPrefix {
	checksum, isKnown, err := r.state.records.GetChecksum(length)
	r.manager.setError(r.manager.wrapShardError(r.shard, err))
	if !isKnown {
		return recovery.RecordPrefix{}
	}
	return recovery.RecordPrefix{Length: length, Checksum: checksum}
}

func (r recoveryView) ListNeighbors() (neighbors []*recovery.State) {
	for _, other := range r.manager.replicas {
		if other != r.replica {
			neighbors = append(neighbors, other.recovery)
		}
	}
	return neighbors
}
