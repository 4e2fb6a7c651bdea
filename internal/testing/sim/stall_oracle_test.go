package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The spare's backup is from its time as a voter, but also has the record from before that.
func TestRestoredWitnessWithARecordPermitsNoStall(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.AddSpare(0)
	scenario.grantAndWaitForReports()
	scenario.Drain(2)
	scenario.RunFor(10 * time.Second)
	restoreWitness := scenario.BackUpDisk(3)
	scenario.Undrain(2)
	scenario.RunFor(40 * time.Second)
	scenario.grantAndWaitForReports()
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	restoreWitness()
	scenario.startNodes(scenario.ListSiteNodes(0))
	scenario.require(scenario.canConfirmDisks(0), "canConfirmDisks=false, expected true")
	scenario.WaitForCommits("the witness has a record and its watermark", 0)
}

func TestDrainsBesideAnIdleLeaderPermitNoStall(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{10}}, 9000)
	scenario.grantAndWaitForReports()
	scenario.RunFor(20 * time.Second)
	scenario.Drain(3)
	scenario.Drain(4)
	scenario.RunFor(10 * time.Second)
	scenario.stopAndBackUp((*Simulator).Kill, initialVoters)
	scenario.Kill(5)
	scenario.startNodes(initialVoters)
	scenario.require(scenario.canConfirmDisks(0), "canConfirmDisks=false, expected true")
	scenario.WaitForCommits("the new witnesses have had reports", 0)
}

// Shard 0 has the witnesses 3 to 9. Nodes 10 to 13 are none, so their state neither permits nor forbids the stall.
func TestDrainedVotersWaitOnlyForWitnesses(t *testing.T) {
	t.Parallel()
	for _, stoppedNodes := range [][]topology.NodeID{{3, 4, 5, 6}, {3, 4, 10, 11, 12, 13}} {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 9000)
		for range 11 {
			scenario.AddSpare(0)
		}
		scenario.grantAndWaitForReports()
		scenario.stopAndBackUp((*Simulator).Kill, slices.Concat(initialVoters, stoppedNodes))
		scenario.Drain(0)
		scenario.Drain(1)
		scenario.startNodes(initialVoters)
		expected, canConfirm := len(stoppedNodes) > 4, scenario.canConfirmDisks(0)
		scenario.RunFor(progressDelay)
		scenario.require(canConfirm == expected && scenario.hasLeadership(0) == expected, "stoppedNodes=%v has canConfirmDisks=%t hasLeadership=%t, expected both %t",
			stoppedNodes, canConfirm, scenario.hasLeadership(0), expected)
	}
}

func (scenario *scenario) grantAndWaitForReports() {
	scenario.RunFor(time.Second)
	scenario.grantAtShard(0, 1)
	scenario.RunFor(3 * time.Second)
}

// A voter gets no reports, so after its replacement its only record is the log, which its watermark shows to be old.
func TestRestoredFormerVoterAsOnlyWitnessNeedsAVouch(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.AddSpare(0)
	scenario.grantAndWaitForReports()
	restoreVoter := scenario.BackUpDisk(2)
	scenario.grantAndWaitForReports()
	restoreVoter()
	scenario.RunFor(25 * time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, []topology.NodeID{0, 1, 3})
	scenario.startNodes(scenario.ListSiteNodes(0))
	scenario.RunFor(progressDelay)
	scenario.require(!scenario.hasLeadership(0) && !scenario.canConfirmDisks(0), "hasLeadership=%t canConfirmDisks=%t, expected both false",
		scenario.hasLeadership(0), scenario.canConfirmDisks(0))
	scenario.vouchForUnconfirmedShards()
	scenario.WaitForCommits("an operator has vouched", 0)
}
