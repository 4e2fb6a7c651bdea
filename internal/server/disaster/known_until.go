package disaster

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// makeKnownUntilLimit describes the log that shard inherits. The shard saves the result, so it also holds for a repeat.
func (c *Coordinator) makeKnownUntilLimit(shard topology.ShardID, inherited protocol.StoredLog, options *RecoverOptions) protocol.KnownUntilLimit {
	replicaCount := 0
	for _, source := range c.listSources(shard, nil) {
		if !source.Log.IsCopy && source.Log.RecoveryNumber == inherited.RecoveryNumber {
			replicaCount++
		}
	}
	// A shard that is retired although most of its logs exist was not stopped by the loss of disks, and may have served on old ones.
	limit := protocol.KnownUntilLimit{IsUnknown: options.IsForced || 2*replicaCount > c.Cluster.ReplicaCount}
	limit.InheritedAtMillis = options.WallClockOrigin.Add(c.Environment.GetTime()).UnixMilli()
	for _, report := range c.nodes { // Computes a maximum, so the order is irrelevant.
		for _, described := range report.CopyAges {
			if described.ID == (protocol.CopyID{Shard: shard, RecoveryNumber: inherited.RecoveryNumber}) {
				limit.CompleteAtMillis = max(limit.CompleteAtMillis, options.WallClockOrigin.Add(c.surveyedAt-described.Age).UnixMilli())
			}
		}
	}
	return limit
}

// convertKnownUntil returns the zero time for an unknown one.
func convertKnownUntil(timeMillis int64) time.Time {
	if timeMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(timeMillis).UTC()
}
