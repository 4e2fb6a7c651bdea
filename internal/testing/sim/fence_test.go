package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// absenceTime exceeds the time after which the other two voters fence one that is down.
const absenceTime = 20 * time.Second

// newScenarioWithAbsentVoter leaves the voters 0 and 1 with fences against voter 2, whose arbiters are in site 1.
func newScenarioWithAbsentVoter(t *testing.T, seed uint64) *scenario {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 9000)
	scenario.grantAndWaitForReports()
	scenario.Kill(2)
	scenario.grantAtShard(0, 1)
	scenario.RunFor(absenceTime)
	return scenario
}

func TestVotersRebootInTurnWhileTheThirdIsDown(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenarioWithAbsentVoter(t, seed)
		for _, id := range []topology.NodeID{1, 0, 0, 1} {
			grant := scenario.grantAtShard(0, 5)
			scenario.Crash(id)
			scenario.RunFor(time.Duration(seed) * 5 * time.Second)
			scenario.Start(id)
			scenario.WaitForCommits("two voters run on intact disks", scenario.listSiteShards(0)...)
			scenario.requireNoLoss(0, grant)
		}
	})
}

// The other voter releases the fences during a cut, and any one arbiter does while that voter is down.
func TestFencedVoterReplacesAnotherAtItsReturn(t *testing.T) {
	t.Parallel()
	for runningIndex := range 4 {
		scenario := newScenarioWithAbsentVoter(t, 0)
		if witnesses := scenario.ListSiteNodes(1); runningIndex < len(witnesses) {
			restarted := slices.Delete(witnesses, runningIndex, runningIndex+1)
			scenario.stopAndBackUp((*Simulator).Kill, restarted)
			scenario.startNodes(restarted)
		} else {
			scenario.Partition(initialVoters)
			scenario.RunFor(progressDelay)
		}
		scenario.Kill(0)
		scenario.Start(2)
		scenario.WaitForCommits("two voters have proof", scenario.listSiteShards(0)...)
	}
}

// An empty disk, or a restarted holder, must wait for the absent voter.
func TestFenceNeedsALogAndARunningHolder(t *testing.T) {
	t.Parallel()
	for _, applyFault := range []func(*scenario){
		func(scenario *scenario) { scenario.WipeDisk(1) },
		func(scenario *scenario) { scenario.Kill(0) },
	} {
		scenario := newScenarioWithAbsentVoter(t, 0)
		scenario.Crash(1)
		applyFault(scenario)
		scenario.startNodes(initialVoters[:2])
		scenario.RunFor(2 * progressDelay)
		scenario.require(!scenario.hasLeadership(0), "expected no leader%s", scenario.describeReplicas(0))
		scenario.Start(2)
		scenario.WaitForCommits("every voter runs", scenario.listSiteShards(0)...)
	}
}

// Voter 0 and the arbiters know nothing of the time in which voter 1 could have sold with voter 2.
func TestFenceBlocksCommitsUntilItsRelease(t *testing.T) {
	t.Parallel()
	scenario := newScenarioWithAbsentVoter(t, 0)
	heal := scenario.Partition([]topology.NodeID{1, 2})
	scenario.Start(2)
	scenario.RunFor(5 * time.Second)
	status, _ := scenario.nodes[1].findReplica(0)
	scenario.require(!status.HasLeader && status.CanVouch, "status=%+v, expected no leader and CanVouch", status)
	heal()
	scenario.Kill(0)
	scenario.WaitForCommits("the arbiters are reachable", scenario.listSiteShards(0)...)
}

// Voter 0 still holds the fence that the arbiter has released, and the snapshot of voter 1 still has it.
func TestReleasedFenceConfirmsNoRestoredVoter(t *testing.T) {
	t.Parallel()
	scenario := newScenarioWithAbsentVoter(t, 0)
	restoreOld, reconnect := scenario.BackUpDisk(1), scenario.Partition(initialVoters[:1])
	scenario.RunFor(progressDelay)
	heal := scenario.Partition(initialVoters)
	scenario.Start(2)
	scenario.checkRestoreAfterUnwitnessedGrant(restoreOld, heal, reconnect)
}

// The first reboot of voter 1 hears both other voters, so nothing claims or releases its fence. The holder does not hear voter 2.
func TestFenceConfirmsOnlyTheNextRun(t *testing.T) {
	t.Parallel()
	scenario := newScenarioWithAbsentVoter(t, 0)
	restoreOld, heal := scenario.BackUpDisk(1), scenario.Partition(initialVoters)
	healLink := scenario.Cut(initialVoters[:1], initialVoters[2:])
	scenario.Crash(1)
	scenario.Start(2)
	scenario.RunFor(progressDelay)
	scenario.Start(1)
	scenario.RunFor(progressDelay)
	reconnect := scenario.Partition(initialVoters[:1])
	healLink()
	scenario.checkRestoreAfterUnwitnessedGrant(restoreOld, heal, reconnect)
}

// Two stopped witnesses keep the swap of voter 2 for voter 3 joint. Voter 3 commits with 1 and 2, which neither the holder 0 nor the arbiter 5 learns.
func TestFenceSkipsNoIncomingVoter(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{7}}, 9000)
	for _, id := range []topology.NodeID{6, 4} {
		scenario.Kill(id)
		scenario.RunFor(absenceTime)
	}
	scenario.Pause(2)
	scenario.RunFor(absenceTime)
	restoreOld, heal := scenario.BackUpDisk(1), scenario.Partition([]topology.NodeID{0, 5})
	scenario.Resume(2)
	scenario.RunFor(2 * progressDelay)
	grant := scenario.expectSuccess(3, makeGrant(scenario.MakeHomedID(0), 5))
	scenario.Kill(2)
	scenario.Kill(3)
	scenario.Crash(1)
	restoreOld()
	heal()
	scenario.Start(1)
	scenario.requireNoLoss(0, grant)
	scenario.startNodes([]topology.NodeID{2, 3})
	scenario.WaitForCommits("every voter runs", 0)
	scenario.expectReplay(grant)
}

// checkRestoreAfterUnwitnessedGrant leaves voter 2, which stops, with the only trace of a grant.
func (scenario *scenario) checkRestoreAfterUnwitnessedGrant(restoreOld, heal, reconnect func()) {
	scenario.RunFor(2 * progressDelay)
	grant := scenario.expectSuccess(1, makeGrant(scenario.MakeHomedID(0), 5))
	scenario.Kill(2)
	scenario.Crash(1)
	restoreOld()
	heal()
	reconnect()
	scenario.Start(1)
	scenario.requireNoLoss(0, grant)
	scenario.Start(2)
	scenario.WaitForCommits("every voter runs", 0)
	scenario.requireNoLoss(0, grant)
}

func (scenario *scenario) expectSuccess(node topology.NodeID, request protocol.Request) *Call {
	call := scenario.submitOnce(node, request)
	scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected ok%s", call, scenario.describeReplicas(0))
	return call
}

// The fence outlasts its owner's process, and a restarted arbiter cannot know that nobody has claimed it.
func TestVouchEndsAFenceWithoutHolderAndArbiter(t *testing.T) {
	t.Parallel()
	scenario := newScenarioWithAbsentVoter(t, 0)
	nodes := scenario.GetCluster().ListNodes()
	scenario.stopAndBackUp((*Simulator).Kill, nodes)
	scenario.startNodes(nodes[1:])
	scenario.RunFor(2 * progressDelay)
	scenario.require(!scenario.hasLeadership(0) && scenario.Vouch(1, 0) == nil, "expected no leader, and an accepted vouch%s", scenario.describeReplicas(0))
	scenario.WaitForCommits("an operator has vouched", 0)
}

// Simulated machines have no id, so the move looks like a reboot. Voter 2 never hears of the run on the new machine.
func TestFormerMachineWithAFenceNeitherServesNorHalts(t *testing.T) {
	t.Parallel()
	scenario := newScenarioWithAbsentVoter(t, 0)
	moveBack := scenario.MoveToNewMachine(1)
	scenario.Start(1)
	grant := scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.Kill(0)
	moveBack()
	scenario.startNodes([]topology.NodeID{1, 2})
	scenario.requireNoLoss(1, grant)
	scenario.require(len(scenario.haltRecords) == 0, "haltRecords=%q, expected none", scenario.haltRecords)
	scenario.Start(0)
	scenario.WaitForCommits("every voter runs", scenario.listSiteShards(0)...)
	scenario.requireNoLoss(1, grant)
}

// sellAfterVouchWithoutHolder lets voters 1 and 2 serve, while the holder 0 and the arbiters keep the fence of voter 1 claimable.
func (scenario *scenario) sellAfterVouchWithoutHolder(isRebooted bool) (heal func()) {
	heal = scenario.Partition([]topology.NodeID{1, 2})
	if isRebooted {
		scenario.Crash(1)
	}
	scenario.startNodes([]topology.NodeID{1, 2})
	scenario.RunFor(2 * progressDelay)
	scenario.require(scenario.Vouch(1, 0) == nil, "expected an accepted vouch%s", scenario.describeReplicas(0))
	scenario.RunFor(2 * progressDelay)
	_ = scenario.Vouch(2, 0) // It is refused if the first one sufficed.
	scenario.RunFor(2 * progressDelay)
	scenario.expectSuccess(1, makeGrant(scenario.MakeHomedID(0), 1))
	return heal
}

// After the heal the holder hears only one of the other two voters.
func TestHolderDropsAFenceThatAVouchHasEnded(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		for _, unreachable := range []topology.NodeID{1, 2} {
			t.Run(fmt.Sprintf("isRebooted=%v,unreachable=%d", isRebooted, unreachable), func(t *testing.T) {
				t.Parallel()
				scenario := newScenarioWithAbsentVoter(t, 0)
				heal := scenario.sellAfterVouchWithoutHolder(isRebooted)
				if unreachable == 1 { // Voter 2 must lead before the heal.
					scenario.StopGracefully(1, func() { scenario.Start(1) })
					scenario.WaitUntil("voter 2 leads", progressDelay, func() bool { return scenario.hasLeadership(0) && scenario.GetLeader(0) == 2 })
				}
				healLink := scenario.Cut(initialVoters[:1], []topology.NodeID{unreachable})
				heal()
				scenario.RunFor(2 * progressDelay)
				scenario.checkRestoreAfterUnwitnessedGrant(scenario.BackUpDisk(1), scenario.Partition(initialVoters[1:]), healLink)
			})
		}
	}
}

// For the holder and the arbiters, this is the execution of TestVotersRebootInTurnWhileTheThirdIsDown.
func TestAssumptionRestoreAfterAVouchWithoutTheHolder(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3, 3}, func(scenario *scenario) {
		scenario.Kill(2)
		scenario.RunFor(absenceTime)
		scenario.checkRestoreAfterUnwitnessedGrant(scenario.BackUpDisk(1), scenario.sellAfterVouchWithoutHolder(false), func() {})
	})
}
