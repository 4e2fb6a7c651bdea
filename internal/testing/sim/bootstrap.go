package sim

import (
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// bootstrapCluster repeats the operator's command, at each node in turn, until every shard has committed an entry.
func (simulator *Simulator) bootstrapCluster() {
	nodes, isCreated := simulator.cluster.ListNodes(), map[topology.ShardID]bool{}
	var runAttempt func(attemptIndex int)
	runAttempt = func(attemptIndex int) {
		for _, id := range nodes {
			if process := simulator.nodes[id].process; process != nil {
				process.engine.GetHost().RangeAppliedIndexes(func(shard topology.ShardID, appliedIndex uint64) {
					if appliedIndex > 0 {
						isCreated[shard] = true
					}
				})
			}
		}
		if len(isCreated) < len(simulator.cluster.ListShards()) {
			simulator.Bootstrap(nodes[attemptIndex%len(nodes)])
			simulator.Schedule(pollInterval, func() { runAttempt(attemptIndex + 1) })
		}
	}
	simulator.Schedule(0, func() { runAttempt(0) })
}

// Bootstrap sends a node one request of `escrowd cluster bootstrap`, unless it is down or paused.
func (simulator *Simulator) Bootstrap(id topology.NodeID) {
	if process := simulator.nodes[id].process; process != nil && !process.isPaused {
		process.enqueueCallback(func() { process.engine.GetHost().Bootstrap() })
	}
}
