package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The first three tests leave the running nodes with the disks of a stall in recovery_known_bugs_test.go, but after a sale that
// those disks lack. A rule that ended the stall would lose the sale.

// Only node 2 records the sale of site 1, and the remedy returns its directory from before that. Without a reboot, the
// watermark of its record shows the difference.
func TestOldDirectoryThatReturnsLastConfirmsNoOtherSite(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "remedy", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 9000)
		scenario.RunFor(3 * time.Second)
		remoteNodes, heal := scenario.ListSiteNodes(1), scenario.Partition(initialVoters)
		scenario.WipeDisk(0)
		scenario.Start(0)
		scenario.RunFor(3 * time.Second)
		restoreRemoteSite := scenario.BackUpDisks(remoteNodes)
		var restores []func()
		for _, id := range initialVoters {
			restores = append(restores, scenario.stopAndBackUp(stopNode, []topology.NodeID{id}))
		}
		heal()
		scenario.Start(2)
		grant := scenario.grantAtShard(topology.MakeShardID(1, 0), 5)
		scenario.RunFor(witnessDelay)
		scenario.stopAndBackUp((*Simulator).Crash, remoteNodes)
		restoreRemoteSite()
		for _, id := range initialVoters {
			stopNode(scenario.Simulator, id)
			scenario.WipeDisk(id)
		}
		scenario.startNodes(scenario.GetCluster().ListNodes())
		for index, id := range initialVoters {
			restores[index]()
			scenario.Start(id)
			if scenario.RunFor(3 * time.Second); index > 0 {
				if status, _ := scenario.nodes[remoteNodes[0]].findReplica(topology.MakeShardID(1, 0)); status.IsHalted {
					scenario.vouchForSite(0) // A halted site confirms no disk.
				}
				scenario.grantAtShard(0, 5)
			}
		}
		scenario.requireNoLoss(remoteNodes[0], grant)
	})
}

// Node 4 is switched off and drained before the sale, which only its replacement, node 5, records. That has no backup.
func TestDrainedNodeConfirmsNoRestoredVoters(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 9000)
	scenario.RunFor(3 * time.Second)
	voters, restoreWitness := scenario.replaceVoterAndAddSpare()
	restoreVoters := scenario.BackUpDisks(voters)
	scenario.Crash(4)
	scenario.Drain(4)
	scenario.AddSpare(0)
	grant := scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, voters)
	scenario.Crash(5)
	scenario.WipeDisk(5)
	restoreVoters()
	restoreWitness()
	scenario.startNodes(scenario.ListSiteNodes(0))
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "have no record of this shard")
}

// replaceVoterAndAddSpare replaces node 2, which stays down, by node 3, and adds node 4. restoreWitness gives node 2 a
// disk from its time as a voter.
func (scenario *scenario) replaceVoterAndAddSpare() (voters []topology.NodeID, restoreWitness func()) {
	scenario.AddSpare(0)
	restoreWitness = scenario.BackUpDisk(2)
	scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.Kill(2)
	scenario.RunFor(20 * time.Second)
	scenario.AddSpare(0)
	scenario.RunFor(3 * time.Second)
	return []topology.NodeID{0, 1, 3}, restoreWitness
}

// All five witnesses record a sale after the drains. Only node 5, which is down, keeps its disk.
func TestDrainedLocalWitnessesCompleteNoMajority(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{10}, SkipsStateChecks: true}, 9000)
	scenario.RunFor(3 * time.Second)
	restoredNodes := slices.Delete(scenario.ListSiteNodes(0), 5, 6)
	restoreOld := scenario.BackUpDisks(restoredNodes)
	scenario.Drain(3)
	scenario.Drain(4)
	grant := scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, scenario.ListSiteNodes(0))
	restoreOld()
	scenario.startNodes(restoredNodes)
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "waiting for witnesses=[s0-5]")
	scenario.Start(5)
	scenario.RunFor(3 * time.Second)
	scenario.expectStoppedShard(0, "halted")
}

func TestUndrainEndsTheStallAfterLocalWitnessesWereDrained(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{10}}, 9000)
	scenario.RunFor(3 * time.Second)
	scenario.drainLocalWitnessesDuringOutage()
	scenario.RunFor(progressDelay)
	scenario.expectStoppedShard(0, "waiting for witnesses=[s0-5]")
	scenario.Undrain(3)
	scenario.Undrain(4)
	scenario.WaitForCommits("four of five witnesses respond with a record", 0)
}

func (scenario *scenario) drainLocalWitnessesDuringOutage() {
	scenario.stopAndBackUp((*Simulator).Kill, initialVoters)
	scenario.Drain(3)
	scenario.Drain(4)
	scenario.Drain(6)
	scenario.Kill(5)
	scenario.startNodes(initialVoters)
}

// Node 3 is paused during its drain and the sale, so its process has run throughout, as in the promise check's
// random-single-site. See journal/bug-drained-local-records.md.
func TestDrainedNodeThatNeverStoppedConfirmsNoRestoredVoters(t *testing.T) {
	t.Parallel()
	scenario := newRollbackScenario(t, 5)
	restoreOld := scenario.BackUpDisks(initialVoters)
	scenario.Pause(3)
	heal := scenario.Partition([]topology.NodeID{3})
	scenario.Drain(3)
	grant := scenario.grantAtShard(0, 5)
	scenario.stopAndBackUp((*Simulator).Crash, []topology.NodeID{0, 1, 2, 4})
	restoreOld()
	scenario.WipeDisk(4)
	heal()
	scenario.Resume(3)
	scenario.startNodes([]topology.NodeID{0, 1, 2, 4})
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "have no record of this shard")
}

// The twin of TestKnownBugIntactWitnessThatLagsBesideARestoredVoterConfirmsNothing: node 2 lags in shard 1 because it is restored too.
func TestWitnessThatLagsBesideARestoredVoterMayBeRestoredToo(t *testing.T) {
	t.Parallel()
	scenario := newRollbackScenario(t, 5)
	restoredNodes := []topology.NodeID{0, 2, 3, 4}
	restoreOld := scenario.BackUpDisks(restoredNodes)
	scenario.grantAtShard(1, 5)
	heal := scenario.Partition([]topology.NodeID{1})
	grant := scenario.expectSuccess(4, protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeHomedID(4), Pool: showPool, Quantity: 1})
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, restoredNodes)
	restoreOld()
	heal()
	scenario.startNodes([]topology.NodeID{2, 3})
	scenario.RunFor(progressDelay)
	scenario.startNodes([]topology.NodeID{0, 4})
	scenario.requireNoLoss(4, grant)
	scenario.expectStoppedShard(4, "have no record of this shard")
}
