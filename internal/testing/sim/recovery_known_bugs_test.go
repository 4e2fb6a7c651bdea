package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// Each TestKnownBug here is a known issue, and each TestAssumption breaks an assumption of docs/guarantees.md.
// journal/bug-undetectable-losses.md and journal/bug-necessary-stalls.md
// have the executions that no node can tell apart from these.

const (
	lossSymptom  = "an acknowledged grant is lost"
	stallSymptom = "has committed nothing"
)

// requireNoLoss accepts a retryable response.
func (scenario *scenario) requireNoLoss(node topology.NodeID, grant *Call) {
	scenario.t.Helper()
	scenario.RunFor(3 * time.Second)
	read := scenario.submitOnce(node, protocol.Request{Operation: protocol.OperationGetGrant, ID: grant.Request.ID})
	scenario.require(read.Response.Code != protocol.CodeGrantNotFound, "%s: %v", lossSymptom, read)
}

func expectScenarioFailure(t *testing.T, symptom string, shardCounts []int, run func(*scenario)) {
	t.Parallel()
	knownbug.ExpectFailure(t, symptom, func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: symptom == lossSymptom}, 9000)
		scenario.RunFor(3 * time.Second)
		run(scenario)
	})
}

func TestAssumptionVolumeRestoreAfterACut(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3, 3, 3}, func(scenario *scenario) {
		restoreOld, heal := scenario.BackUpDisks(initialVoters), scenario.Partition(initialVoters)
		grant := scenario.grantAtShard(0, 5)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		restoreOld()
		heal()
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
	})
}

// The vouch lets node 0 serve on its new machine although node 1 has not heard of that run, and there is no witness.
// Simulated machines have no id, which would reveal the move.
func TestAssumptionRevertedMoveAfterAVouch(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3}, func(scenario *scenario) {
		scenario.Kill(1)
		grant := scenario.sellOnVouchedMachine()
		scenario.startNodes(initialVoters[:2])
		scenario.requireNoLoss(0, grant)
	})
}

func TestAssumptionVolumeRestoreBesideAWipedAndALaggingVoter(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3}, func(scenario *scenario) {
		restoreOld, heal := scenario.BackUpDisk(0), scenario.Partition(initialVoters[2:])
		grant := scenario.grantAtShard(0, 5)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters[:2])
		restoreOld()
		scenario.WipeDisk(1)
		heal()
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
	})
}

// A snapshot of the memory restores the watermark with the disk.
func TestAssumptionMemorySnapshotBesideALaggingVoter(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3, 3}, func(scenario *scenario) {
		restoreOld, watermarks := scenario.BackUpDisk(1), scenario.nodes[1].watermarks.Clone()
		scenario.Partition(initialVoters)
		reconnect := scenario.Partition(initialVoters[2:])
		grant := scenario.grantAtShard(0, 5)
		scenario.Kill(0)
		restoreOld()
		scenario.nodes[1].watermarks = watermarks
		reconnect()
		scenario.Start(1)
		scenario.requireNoLoss(1, grant)
	})
}

func TestAssumptionRevertedMoveOfASiteWithoutWitnesses(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3}, func(scenario *scenario) {
		var moveBacks []func()
		for _, id := range initialVoters {
			moveBacks = append(moveBacks, scenario.MoveToNewMachine(id))
		}
		scenario.startNodes(initialVoters)
		grant := scenario.grantAtShard(0, 5)
		for _, moveBack := range moveBacks {
			moveBack()
		}
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
	})
}

func TestKnownBugRebootWhileAVoterIsDown(t *testing.T) {
	expectScenarioFailure(t, stallSymptom, []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Kill(2)
		scenario.RunFor(20 * time.Second)
		scenario.Crash(1)
		scenario.Start(1)
		scenario.WaitForCommits("two voters run on intact disks", 0)
	})
}

func TestKnownBugTwoRebootsDuringACut(t *testing.T) {
	expectScenarioFailure(t, stallSymptom, []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Partition(initialVoters)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters[1:])
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("every voter runs on an intact disk", 0)
	})
}

func TestKnownBugSecondFailureDuringAJointMembership(t *testing.T) {
	expectScenarioFailure(t, stallSymptom, []int{3, 3, 3}, func(scenario *scenario) {
		scenario.crashSecondVoterAfterPromotion(0)
	})
}

// The joint membership used to last until the leader's next tick.
func TestJointMembershipEndsWithinOneCommit(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 9000)
		scenario.crashSecondVoterAfterPromotion(15 * time.Millisecond)
	})
}

func (scenario *scenario) crashSecondVoterAfterPromotion(delay time.Duration) {
	scenario.AddSpare(0)
	scenario.Kill(2)
	scenario.WaitUntil("the spare is a voter", time.Minute, func() bool { return slices.Contains(scenario.getGroup(0).status.Voters, 3) })
	scenario.RunFor(delay)
	scenario.Kill(1)
	scenario.WaitForCommits("two of the three new voters run", 0)
}

// Only the record beside the operator's configuration stops this, and a command that runs elsewhere lacks it.
func TestAssumptionSecondBootstrapOnEmptyDirectories(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3}, func(scenario *scenario) {
		grant := scenario.grantAtShard(0, 5)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		for _, id := range initialVoters {
			scenario.WipeDisk(id)
		}
		scenario.startNodes(initialVoters)
		for range 10 {
			scenario.Bootstrap(0)
			scenario.RunFor(300 * time.Millisecond)
		}
		scenario.requireNoLoss(0, grant)
	})
}

// journal/bug-old-witness-confirms.md explains why the returned directories look old.
func TestKnownBugRemedyForAHaltLeavesAnotherSiteStalled(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "have no record of this shard", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{5, 3}, SkipsStateChecks: true}, 9000)
		scenario.RunFor(3 * time.Second)
		nodes := scenario.GetCluster().ListNodes()
		scenario.stopAndBackUp((*Simulator).Crash, nodes)
		var restores []func()
		for _, id := range scenario.ListSiteNodes(0) {
			restores = append(restores, scenario.BackUpDisk(id))
			scenario.WipeDisk(id)
		}
		scenario.startNodes(nodes)
		for index, id := range scenario.ListSiteNodes(0) {
			restores[index]()
			scenario.Start(id)
			scenario.RunFor(3 * time.Second)
			for range 20 { // Each shard that has resumed decides a request.
				scenario.Submit(id, protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeID(0)}, nil)
			}
			scenario.RunFor(3 * time.Second)
		}
		for _, id := range scenario.listSiteShards(1) {
			status, _ := scenario.nodes[topology.MakeNodeID(1, 0)].findReplica(id)
			scenario.require(status.Problem == "", "problem=%q, expected none", status.Problem)
		}
	})
}

// The only undrained witness is a former voter on an old disk. journal/bug-drained-local-records.md has the cause.
func TestKnownBugOnlyRecordIsOnADrainedNode(t *testing.T) {
	expectScenarioFailure(t, "have no record of this shard", []int{3}, func(scenario *scenario) {
		voters, restoreWitness := scenario.replaceVoterAndAddSpare()
		scenario.Drain(4)
		scenario.stopAndBackUp((*Simulator).Crash, voters)
		restoreWitness()
		scenario.startNodes(scenario.ListSiteNodes(0))
		scenario.WaitForCommits("every voter runs on an intact disk, and node 4 has a record", 0)
	})
}

// Three witnesses are drained while no leader reports. Only one successor has had reports, so two of four respond with a record.
func TestKnownBugDrainedLocalWitnessesPassNoRecordOn(t *testing.T) {
	expectScenarioFailure(t, "waiting for witnesses=[s0-5]", []int{10}, func(scenario *scenario) {
		scenario.drainLocalWitnessesDuringOutage()
		scenario.WaitForCommits("every voter runs on an intact disk, and five other running nodes have a record", 0)
	})
}

// The reboot erases the watermark of the last directory's record. journal/bug-stalls-at-depth-three.md has the details.
func TestKnownBugRemedyStallsAfterAWitnessLostItsDiskOutOfContact(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected no vouch", func(t *testing.T) {
		checkRemedyWithoutVouch(t, "cut-site,wipe-0,REBOOT-AND-WIPE-CLUSTER", 0, 5, 3, 1, 2, 4)
	})
}

// Shard 1 serves on the restored directories until the restart, after which the halt of shard 0 holds it back. Neither
// returned directory can then catch up. journal/fault-sequences.md has the details.
func TestKnownBugRemedyAfterARestartLeavesTwoOldDisks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "most voters have lost writes", func(t *testing.T) {
		checkDetectedDisaster(t, "9", "power-off-2,reboot-0,drain-0,REBOOT-AND-RESTORE-THREE,restart-site")
	})
}

// Node 1 was old before the disaster, and node 2 lagged. Its latest directory returns before that of node 0, and halts.
// In the second sequence it halts beside two empty disks.
func TestRemedyAcceptsAVouchForALaggingDisk(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "3,3", "isolate-2,restore-1,RESTORE-SITE", 2, 1, 0)
	checkDetectedDisaster(t, "4", "power-off-2,wipe-0,REBOOT-AND-WIPE-TWO", 0, 1)
}

// Without its watermark, node 2 cannot tell its directory from a backup.
func TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the disk of s0-2 is old", func(t *testing.T) {
		checkDetectedDisaster(t, "3,3", "isolate-2,restore-1,REBOOT-AND-RESTORE-SITE", 2, 1, 0)
	})
}

// journal/bug-necessary-stalls.md explains why the joint membership cannot end.
func TestKnownBugReplacementWaitsForStoppedWitnesses(t *testing.T) {
	expectScenarioFailure(t, "waiting for voters=[s0-2]", []int{7}, func(scenario *scenario) {
		scenario.killTwoWitnessesAndAVoter()
		scenario.Crash(1)
		scenario.Start(1)
		scenario.WaitForCommits("all three new voters run on intact disks", 0)
	})
}

func TestDrainOfStoppedWitnessesEndsAReplacement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{7}}, 9000)
	scenario.killTwoWitnessesAndAVoter()
	scenario.require(len(scenario.getGroup(0).status.OutgoingVoters) > 0, "expected a joint membership")
	scenario.Drain(6)
	scenario.Drain(4)
	scenario.RunFor(progressDelay)
	scenario.Crash(1)
	scenario.Start(1)
	scenario.WaitForCommits("the replacement has ended", 0)
}

func (scenario *scenario) killTwoWitnessesAndAVoter() {
	for _, id := range []topology.NodeID{6, 4, 2} {
		scenario.Kill(id)
		scenario.RunFor(20 * time.Second)
	}
}

// journal/bug-halt-after-false-vouch.md explains why the watermark must count.
func TestKnownBugEmptiedWitnessHaltsAShardAfterAFalseVouch(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "halted", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 9000)
		scenario.AddSpare(0)
		scenario.RunFor(3 * time.Second)
		restoreOld := scenario.BackUpDisks(initialVoters)
		scenario.grantAtShard(0, 5)
		scenario.RunFor(witnessDelay)
		scenario.WipeDisk(3)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		restoreOld()
		scenario.startNodes(initialVoters)
		scenario.RunFor(time.Second)
		for _, id := range initialVoters {
			_ = scenario.Vouch(id, 0) // WaitUntil reports a refusal.
		}
		scenario.WaitUntil("shard 0 has a leader", progressDelay, func() bool { return scenario.hasLeadership(0) })
		scenario.stopAndBackUp((*Simulator).Kill, initialVoters)
		scenario.startNodes(scenario.ListSiteNodes(0))
		scenario.WaitForCommits("the witness has an empty directory", 0)
	})
}

// The spare replaces node 2, whose watermark outlives its directory.
func TestKnownBugEmptiedVoterHaltsAServingShardAfterAFalseVouch(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "but no voter holds it", func(t *testing.T) { checkEmptiedVoterAfterFalseVouch(t, (*Simulator).Kill) })
}

func TestEmptiedAndRebootedVoterHaltsNoShardAfterAFalseVouch(t *testing.T) {
	t.Parallel()
	checkEmptiedVoterAfterFalseVouch(t, (*Simulator).Crash)
}

func checkEmptiedVoterAfterFalseVouch(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 9000)
	scenario.AddSpare(0)
	scenario.RunFor(3 * time.Second)
	scenario.Kill(3) // It must get no report of the grants, or the vouch is refused.
	scenario.Kill(1)
	restoreOld := scenario.BackUpDisk(0)
	for range 20 {
		scenario.grantAtShard(0, 5)
	}
	scenario.Crash(0)
	stopNode(scenario.Simulator, 2)
	restoreOld()
	scenario.startNodes([]topology.NodeID{0, 1, 3})
	scenario.RunFor(3 * time.Second)
	for _, id := range initialVoters[:2] {
		_ = scenario.Vouch(id, 0) // WaitUntil reports a refusal.
	}
	scenario.WaitUntil("shard 0 has a leader", progressDelay, func() bool { return scenario.hasLeadership(0) })
	scenario.RunFor(20 * time.Second)
	scenario.WipeDisk(2)
	scenario.Start(2)
	scenario.RunFor(5 * time.Second)
	scenario.WaitForCommits("the replaced voter has an empty directory", 0)
}
