package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// logAge tracks when a replica last had every commit, on ReplicaManager.now. The times in its records cannot bound what a
// recovery has lost, since the leader's wall clock may have been ahead.
type logAge struct {
	// completeAt is 0 while it is unknown.
	completeAt time.Duration
	// commitIndex was the leader's at observedAt.
	commitIndex uint64
	observedAt  time.Duration
}

// recordLeaderCommit must not take the index of a heartbeat, which is limited to the follower's log.
func (r *replica) recordLeaderCommit(commitIndex uint64) {
	r.logAge = logAge{r.getCompleteTime(), commitIndex, r.manager.now}
}

func (r *replica) getCompleteTime() time.Duration {
	if r.state.applied.Index >= r.logAge.commitIndex {
		return r.logAge.observedAt
	}
	return r.logAge.completeAt
}

// ListRetiredLogAges omits the logs that have not been complete since the process started.
func (m *ReplicaManager) ListRetiredLogAges(now time.Duration) (ages []protocol.CopyAge) {
	for _, retired := range m.retiredLogs {
		if retired.completeAt != 0 {
			ages = append(ages, protocol.CopyAge{ID: protocol.CopyID{Shard: retired.Shard, RecoveryNumber: retired.RecoveryNumber}, Age: now - retired.completeAt})
		}
	}
	return ages
}
