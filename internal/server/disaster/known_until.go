package disaster

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// makeKnownUntilLimit describes the log that shard inherits. The shard saves the result, so it also holds for a repeat.
func (c *Coordinator) makeKnownUntilLimit(shard topology.ShardID, inherited *Source, sources []Source, options *RecoverOptions) protocol.KnownUntilLimit {
	id, replicaCount := protocol.CopyID{Shard: shard, RecoveryNumber: inherited.Log.RecoveryNumber}, 0
	isReplicaLatest := false
	limit := protocol.KnownUntilLimit{InheritedAtMillis: c.convertToWallMillis(c.Environment.GetTime())}
	for _, source := range sources {
		if source.Log.RecoveryNumber != id.RecoveryNumber {
			continue
		}
		if limit.CompleteAtMillis = max(limit.CompleteAtMillis, source.completeAtMillis); !source.Log.IsCopy {
			replicaCount, isReplicaLatest = replicaCount+1, isReplicaLatest || source.Log.Length == inherited.Log.Length
		}
	}
	for _, report := range c.nodes { // Computes a maximum, so the order is irrelevant.
		for _, described := range report.CopyAges {
			if described.ID == id {
				limit.CompleteAtMillis = max(limit.CompleteAtMillis, c.convertToWallMillis(c.surveyedAt-described.Age))
			}
		}
	}
	// A shard that is retired although most of its logs exist was not stopped by the loss of disks, and may have served on old
	// ones. It has not if a copy continues them all.
	mayFollowRollback := options.IsForced || 2*replicaCount > c.Cluster.ReplicaCount && isReplicaLatest
	hasOnlyLostClocks := limit.CompleteAtMillis == 0
	limit.IsUnknown = mayFollowRollback || hasOnlyLostClocks
	return limit
}

// convertToWallMillis takes a result of Environment.GetTime.
func (c *Coordinator) convertToWallMillis(monotonic time.Duration) int64 {
	return c.WallClockOrigin.Add(monotonic).UnixMilli()
}

// convertKnownUntil returns the zero time for an unknown one.
func convertKnownUntil(timeMillis int64) time.Time {
	if timeMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(timeMillis).UTC()
}
