package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The incoming voters count the outgoing one as a witness, and then wait for witness 5.
func TestOutgoingVoterWaitsForOneWitnessTimeout(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{6}}, 9000)
	scenario.RunFor(3 * time.Second)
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
}
