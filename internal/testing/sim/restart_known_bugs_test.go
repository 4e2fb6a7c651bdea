package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Nodes 2 and 3 are voters of shard 1, and the witnesses of shard 4. See journal/bug-lagging-witness-is-outdated.md.
func TestKnownBugIntactWitnessThatLagsBesideARestoredVoterConfirmsNothing(t *testing.T) {
	expectScenarioFailure(t, "witnesses=[s0-2 s0-3] have no record of this shard", []int{5}, func(scenario *scenario) {
		const laggingNode, restoredNode topology.NodeID = 2, 3
		rebootedVoters := []topology.NodeID{0, 4}
		scenario.grantAtShard(4, 1)
		scenario.RunFor(3 * time.Second)
		restoreDisk := scenario.BackUpDisk(restoredNode)
		scenario.Crash(laggingNode)
		scenario.grantAtShard(1, 5)
		scenario.stopAndBackUp((*Simulator).Crash, append(rebootedVoters, restoredNode))
		restoreDisk()
		scenario.startNodes([]topology.NodeID{laggingNode, restoredNode})
		scenario.RunFor(progressDelay)
		scenario.startNodes(rebootedVoters)
		scenario.WaitForCommits("every voter and one witness run on intact disks", 4)
	})
}
