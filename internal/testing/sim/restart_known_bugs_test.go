package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The outgoing voter is a witness of the other voters, but not of itself, so it begins its recovery.WitnessTimeout
// after theirs has ended. See journal/bug-outgoing-voter-waits-twice.md.
func TestKnownBugOutgoingVoterWaitsForASecondWitnessTimeout(t *testing.T) {
	expectScenarioFailure(t, "committed nothing for timeout=2s, although a majority of both", []int{6}, func(scenario *scenario) {
		const outgoingVoter, incomingVoter topology.NodeID = 2, 3
		scenario.grantAtShard(0, 1)
		scenario.RunFor(3 * time.Second)
		healWitnesses := scenario.Partition([]topology.NodeID{4, 5})
		healVoter := scenario.Partition([]topology.NodeID{outgoingVoter})
		scenario.RunFor(30 * time.Second)
		status := scenario.getGroup(0).status
		scenario.require(slices.Contains(status.OutgoingVoters, outgoingVoter) && slices.Contains(status.Voters, incomingVoter),
			"status=%+v, expected a joint membership", status)
		for _, id := range scenario.ListSiteNodes(0) {
			scenario.Kill(id)
		}
		healWitnesses()
		healVoter()
		scenario.startNodes([]topology.NodeID{0, outgoingVoter, incomingVoter, 4})
		scenario.WaitForCommits("a majority of both voter sets runs on intact disks", 0)
	})
}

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
