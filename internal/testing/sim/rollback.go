package sim

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// rollback describes a node's disk that was replaced by an earlier copy.
type rollback struct {
	// appliedIndexes holds the copy's position in each shard.
	appliedIndexes map[topology.ShardID]uint64
	// lacksWatermark follows a reboot or a reverted move. Only the other voters can then reveal the rollback.
	lacksWatermark bool
}

// trackRollbacksAtStart outdates the records of each node whose rollback a leader can reveal, or a second voter that lags.
// If that voter has no proof, it cannot tell which of the two disks is old, so its records are outdated too.
func (simulator *Simulator) trackRollbacksAtStart(started *node) {
	started.rollback.lacksWatermark = started.rollback.lacksWatermark || started.watermarks == nil
	for _, id := range simulator.listSiteShards(started.id.GetSiteIndex()) {
		committed := simulator.getGroup(id).status
		isRolledBack := func(node *node) bool {
			index, hasLog := node.rollback.appliedIndexes[id]
			isRunning := node == started || node.process != nil
			lacksWatermark := node.rollback.lacksWatermark || isRunning && !node.recoveredShards[id]
			return lacksWatermark && hasLog && index < committed.AppliedIndex && !node.isIntact(id)
		}
		if simulator.countNodes(committed.Voters, isRolledBack) == 0 {
			continue
		}
		lagging := slices.DeleteFunc(slices.Clone(committed.Voters), func(voter topology.NodeID) bool {
			node := simulator.nodes[voter]
			return !isRolledBack(node) && (node.replicas[id] == nil || node.replicas[id].appliedIndex >= committed.AppliedIndex)
		})
		for _, voter := range lagging {
			if node := simulator.nodes[voter]; !node.isProven(id) && (len(lagging) > 1 || voter != simulator.GetLeader(id)) {
				node.outdatedShards = simulator.cluster.ListShards()
			}
		}
	}
}
