package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// newRollbackScenario disables the state checks, so that a loss fails requireNoLoss.
func newRollbackScenario(t *testing.T, shardCounts ...int) *scenario {
	scenario := newScenario(t, Config{ShardCounts: shardCounts}, 9000)
	scenario.RunFor(3 * time.Second)
	scenario.config.SkipsStateChecks = true
	return scenario
}

// requireWaitForNodes requires that shard 0 waits for stoppedNodes, and loses nothing once they run.
func (scenario *scenario) requireWaitForNodes(grant *Call, stoppedNodes ...topology.NodeID) {
	scenario.t.Helper()
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "waiting for witnesses=")
	scenario.startNodes(stoppedNodes)
	scenario.requireNoLoss(0, grant)
}

// Every node but one witness reboots on a snapshot.
func TestRestoredWitnessesConfirmNothingWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		shardCounts []int
		intactNode  topology.NodeID
	}{
		{[]int{3, 3}, topology.MakeNodeID(1, 2)},
		{[]int{3, 3, 3}, topology.MakeNodeID(2, 1)},
		{[]int{4, 3}, 3},
		{[]int{6}, 5},
	} {
		t.Run(fmt.Sprint(test.shardCounts), func(t *testing.T) {
			scenario := newRollbackScenario(t, test.shardCounts...)
			restoredNodes := scenario.listOtherNodes([]topology.NodeID{test.intactNode})
			restoreOld, grant := scenario.BackUpDisks(restoredNodes), scenario.grantAtShard(0, 5)
			scenario.RunFor(witnessDelay)
			scenario.stopAndBackUp((*Simulator).Crash, scenario.cluster.ListNodes())
			restoreOld()
			scenario.startNodes(restoredNodes)
			scenario.requireWaitForNodes(grant, test.intactNode)
		})
	}
}

// The witnesses are down from before their drain until after their undrain, so they cannot know their records to be old.
func TestWitnessesThatMissedTheirDrainConfirmNothing(t *testing.T) {
	t.Parallel()
	for _, drainedCount := range []int{2, 3} {
		t.Run(fmt.Sprint(drainedCount), func(t *testing.T) {
			scenario := newRollbackScenario(t, 3, 3)
			for range drainedCount {
				scenario.AddSpare(1)
			}
			remoteNodes, restoreOld := scenario.ListSiteNodes(1), scenario.BackUpDisks(initialVoters)
			scenario.stopAndBackUp((*Simulator).Kill, remoteNodes[:drainedCount])
			for _, id := range remoteNodes[:drainedCount] {
				scenario.Drain(id)
			}
			grant := scenario.grantAtShard(0, 5)
			scenario.RunFor(3 * time.Second)
			scenario.stopAndBackUp((*Simulator).Crash, slices.Concat(initialVoters, remoteNodes[drainedCount:]))
			for _, id := range remoteNodes[:drainedCount] {
				scenario.Undrain(id)
			}
			restoreOld()
			scenario.startNodes(slices.Concat(initialVoters, remoteNodes[:drainedCount]))
			scenario.requireWaitForNodes(grant, remoteNodes[drainedCount:]...)
		})
	}
}

// The added site has the only later records.
func TestRestoredFirstSiteWaitsForTheAddedSiteDuringACut(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.AddSite(3)
	scenario.finishGrowth()
	scenario.RunFor(3 * time.Second)
	scenario.config.SkipsStateChecks = true
	restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	restoreOld()
	heal := scenario.Partition(initialVoters)
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
	heal()
	scenario.requireNoLoss(0, grant)
	scenario.requireHalt(0, 0)
}

// The added site has had no report, which must not make intact disks wait for a vouch.
func TestFirstSiteResumesBesideAnAddedSiteWithoutRecords(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.RunFor(3 * time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.AddSite(3)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.WaitForCommits("every node runs on an intact disk", 0)
}

// Two voters are replaced because they are down, and the remote witnesses have not heard of it. In a site of nine the
// spares are no witnesses.
func TestRestoredFormerVotersWaitForTheirReplacements(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{3, 9} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			t.Parallel()
			scenario := newRollbackScenario(t, shardCount, 3)
			scenario.AddSpare(0)
			scenario.AddSpare(0)
			nodes := scenario.ListSiteNodes(0)
			restoreOld, heal := scenario.BackUpDisks(nodes[:shardCount]), scenario.Partition(nodes)
			for _, id := range initialVoters[1:] {
				scenario.Kill(id)
				scenario.RunFor(20 * time.Second)
			}
			grant := scenario.grantAtShard(0, 5)
			scenario.stopAndBackUp((*Simulator).Crash, nodes)
			restoreOld()
			heal()
			scenario.startNodes(nodes[:shardCount])
			scenario.requireWaitForNodes(grant, nodes[shardCount:]...)
		})
	}
}

func TestPowerLossWaitsForAStoppedWitnessUntilItsStartOrDrain(t *testing.T) {
	t.Parallel()
	for _, witness := range []topology.NodeID{3, topology.MakeNodeID(1, 2)} {
		for _, endWait := range []func(*Simulator, topology.NodeID){(*Simulator).Start, (*Simulator).Drain} {
			scenario := newScenario(t, Config{ShardCounts: []int{4, 4}}, 9000)
			scenario.grantAndWaitForReports()
			scenario.stopAndBackUp((*Simulator).Crash, append([]topology.NodeID{witness}, initialVoters...))
			scenario.startNodes(initialVoters)
			scenario.RunFor(progressDelay)
			scenario.require(!scenario.hasQuorum(0), "witness=%v: hasQuorum=true, expected false", witness)
			scenario.expectStoppedShard(0, fmt.Sprintf("waiting for witnesses=[%s]", scenario.cluster.GetNode(witness).Name))
			endWait(scenario.Simulator, witness)
			scenario.RunFor(maxLayoutDelay)
			scenario.WaitForCommits("every undrained witness responds", 0)
		}
	}
}

// Node 8 is no witness of shard 0, and nor are the two nodes of site 1.
func TestPowerLossDoesNotWaitForOtherStoppedNodes(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{9, 6}}, 9000)
	scenario.grantAndWaitForReports()
	scenario.stopAndBackUp((*Simulator).Crash, append([]topology.NodeID{8, topology.MakeNodeID(1, 3), topology.MakeNodeID(1, 5)}, initialVoters...))
	scenario.startNodes(initialVoters)
	scenario.require(scenario.canReachRequiredWitnesses(0, 0), "canReachRequiredWitnesses=false, expected true")
	scenario.WaitForCommits("every witness responds", 0)
}

// The former machines have their watermarks, so only the drains make them wait for the local witnesses.
func TestDrainedVotersOnFormerMachinesWaitForTheirSuccessors(t *testing.T) {
	t.Parallel()
	scenario := newRollbackScenario(t, 3, 3)
	for range initialVoters {
		scenario.AddSpare(0)
	}
	nodes := scenario.ListSiteNodes(0)
	heal := scenario.Partition(nodes)
	var moveBacks []func()
	for _, id := range initialVoters {
		moveBacks = append(moveBacks, scenario.MoveToNewMachine(id))
	}
	scenario.startNodes(initialVoters)
	scenario.RunFor(2 * time.Second)
	scenario.vouchForSite(0)
	for _, id := range initialVoters {
		scenario.Drain(id)
		scenario.pollUntil("the node holds no replica", time.Minute, func() bool { return len(scenario.GetStatus(id).Replicas) == 0 })
	}
	grant := scenario.grantAtShard(0, 5)
	scenario.stopAndBackUp((*Simulator).Crash, nodes)
	for _, moveBack := range moveBacks {
		moveBack()
	}
	heal()
	scenario.startNodes(initialVoters)
	scenario.requireWaitForNodes(grant, nodes[len(initialVoters):]...)
}

// The oracle must permit exactly the waits for an added site's nodes that rule 17 requires. Its node 0 is the witness of shard 0.
func TestRebootWaitsForTheWitnessOfAnAddedSite(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stoppedIndexes []int
		isResumed      bool
	}{{[]int{0}, false}, {[]int{1, 2}, true}, {[]int{1, 2, 3}, false}} {
		t.Run(fmt.Sprint(test.stoppedIndexes), func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 9000)
			siteIndex := scenario.AddSite(4)
			scenario.finishGrowth()
			scenario.RunFor(witnessDelay)
			for _, index := range test.stoppedIndexes {
				scenario.Kill(topology.MakeNodeID(siteIndex, index))
			}
			scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			scenario.startNodes(initialVoters)
			hasQuorum := scenario.hasQuorum(0)
			scenario.RunFor(3 * time.Second)
			scenario.require(scenario.hasLeadership(0) == test.isResumed && hasQuorum == test.isResumed,
				"hasLeadership=%v hasQuorum=%v, expected both to be %v", scenario.hasLeadership(0), hasQuorum, test.isResumed)
		})
	}
}
