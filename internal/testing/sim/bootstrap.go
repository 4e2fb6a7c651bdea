package sim

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// CreateShards repeats `escrowd cluster bootstrap`, at each node in turn, until every shard has committed an entry.
func (simulator *Simulator) CreateShards() {
	nodes, shards, isCreated := simulator.cluster.ListNodes(), simulator.cluster.ListShards(), map[topology.ShardID]bool{}
	var runAttempt func(attemptIndex int)
	runAttempt = func(attemptIndex int) {
		for _, id := range nodes {
			if process := simulator.nodes[id].process; process != nil {
				process.engine.GetReplicaManager().RangeAppliedIndexes(func(shard topology.ShardID, appliedIndex uint64) {
					if appliedIndex > 0 {
						isCreated[shard] = true
					}
				})
			}
		}
		if slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return !isCreated[shard] }) {
			simulator.Bootstrap(nodes[attemptIndex%len(nodes)])
			simulator.Schedule(pollInterval, func() { runAttempt(attemptIndex + 1) })
		}
	}
	simulator.Schedule(0, func() { runAttempt(0) })
}

// Bootstrap sends a node one request of `escrowd cluster bootstrap`, unless it is down or paused.
func (simulator *Simulator) Bootstrap(id topology.NodeID) {
	if process := simulator.nodes[id].process; process != nil && !process.isPaused {
		process.enqueueCallback(func() { process.engine.GetReplicaManager().Bootstrap(false) })
	}
}
