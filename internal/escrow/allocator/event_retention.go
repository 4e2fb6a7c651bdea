package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
)

// freeDuePools ends the event retention of deleted pools.
func (leader *leader) freeDuePools() {
	for count := 0; count < maxPoolsPerAdvance && leader.getRetentionDeadline() <= leader.now.Monotonic; count++ {
		leader.ledger.FreeOldestPool()
	}
}

// getRetentionDeadline is Never at a frozen shard, because a settlement assigns its lines by the records of deleted pools.
func (leader *leader) getRetentionDeadline() time.Duration {
	purgedAtMillis, found := leader.ledger.GetOldestPurgeTime()
	if !found || leader.ledger.IsFrozen() || !leader.outbox.hasRoom(maxExpiryBacklog) {
		return deadline.Never
	}
	age := leader.getShardTime() - time.Duration(purgedAtMillis)*time.Millisecond
	return leader.now.Monotonic + leader.Cluster.EventRetention - age
}
