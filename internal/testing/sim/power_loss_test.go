package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// expectRecoveryWithout cuts the power of site 0, and starts all of its nodes but the last downCount.
func (scenario *scenario) expectRecoveryWithout(downCount int) {
	nodes := scenario.ListSiteNodes(0)
	for _, id := range nodes {
		scenario.Crash(id)
	}
	scenario.startNodes(nodes[:len(nodes)-downCount])
	scenario.WaitForCommits("the other nodes have long been dead", scenario.listSiteShards(0)...)
}

func TestSiteRecoversFromAPowerLossWithoutItsSpares(t *testing.T) {
	t.Parallel()
	const spareCount = 3
	for _, shardCounts := range [][]int{{3, 3}, {12, 3, 3}, {12}} {
		t.Run(fmt.Sprint(shardCounts), func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: shardCounts}, 900)
			for range spareCount {
				scenario.AddSpare(0)
			}
			scenario.RunFor(3 * time.Second)
			scenario.stopAndBackUp((*Simulator).Crash, scenario.ListSiteNodes(0)[shardCounts[0]:])
			scenario.RunFor(retirementDelay)
			scenario.expectRecoveryWithout(spareCount)
		})
	}
}

func TestSiteRecoversFromAPowerLossWithoutAReplacedNode(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{4, 3, 3}}, 900)
	scenario.Crash(topology.MakeNodeID(0, 3))
	scenario.RunFor(20 * time.Second)
	scenario.expectRecoveryWithout(1)
}

func TestRebootedSiteServesOnceItsWitnessesHaveTheirDisksBack(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(witnessDelay)
	witnesses := scenario.ListSiteNodes(1)
	restoreWitnesses := scenario.stopAndBackUp((*Simulator).Kill, witnesses)
	for index, id := range initialVoters {
		scenario.Crash(id)
		scenario.WipeDisk(witnesses[index])
	}
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.expectStoppedShard(0, "have no record")
	restoreWitnesses()
	scenario.startNodes(witnesses)
	scenario.WaitForCommits("the witnesses have their records again", 0)
}
