package disaster

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// listUnregisteredShards returns those of shards that have never served, because a registrar that serves has not committed
// their map version: see rule 2 of spec/growth.md. It returns none unless one of registrars responds.
func (c *Coordinator) listUnregisteredShards(shards, registrars []topology.ShardID) ([]topology.ShardID, error) {
	tasks, startedAt := makeTasks(registrars, protocol.RecoveryStepDescribe, nil), c.Environment.GetTime()
	for hasResponse := false; ; {
		shards = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return c.Cluster.GetShardMapVersion(shard) <= c.reportedMapVersion })
		if len(shards) == 0 || hasResponse {
			return shards, nil
		}
		reports, err := c.executeSteps(tasks)
		if hasResponse = slices.ContainsFunc(reports, func(report *protocol.RecoveryReport) bool { return report != nil }); err != nil {
			return nil, err
		}
		if !hasResponse {
			if c.Environment.Sleep(retryInterval); c.Environment.GetTime()-startedAt >= stoppedShardTimeout {
				return nil, nil
			}
		}
	}
}

// isUnknownAtAllNodes reports whether no responding node has any data of shard.
func (c *Coordinator) isUnknownAtAllNodes(shard topology.ShardID) bool {
	return !slices.ContainsFunc(c.listRespondingNodes(), func(node topology.NodeID) bool {
		report := c.nodes[node]
		return report.Data == nil || slices.Contains(report.Data.KnownShards, shard) ||
			slices.ContainsFunc(report.Logs, func(log protocol.StoredLog) bool { return log.Shard == shard })
	})
}

// listUncreatedShards returns those of shards that have lost nothing, and that a bootstrap can create.
func (c *Coordinator) listUncreatedShards(shards []topology.ShardID) ([]topology.ShardID, error) {
	// A new incarnation can have the map version of its recovery's file.
	registrars := slices.DeleteFunc(c.Cluster.ListShards(), func(shard topology.ShardID) bool {
		return c.Cluster.CountRecoveries() > 0 && c.Cluster.GetRecoveryNumber(shard) == c.Cluster.CountRecoveries()
	})
	return c.listUnregisteredShards(slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool {
		return c.Cluster.GetRecoveryNumber(shard) > 0 || !c.isUnknownAtAllNodes(shard)
	}), registrars)
}
