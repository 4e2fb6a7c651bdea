package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestRestoredSiteHaltsDespiteAWitnessWithoutARecord(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{3, 3}, {3, 3, 3}} {
		for _, action := range []string{"drain", "wipe"} {
			t.Run(fmt.Sprint(shardCounts, action), func(t *testing.T) {
				scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: true}, 900)
				nodes, witness := scenario.ListSiteNodes(0), topology.MakeNodeID(1, 0)
				scenario.AddSpare(1)
				restore := scenario.BackUpDisks(nodes)
				scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 900))
				scenario.RunFor(2 * time.Second)
				for _, node := range nodes {
					scenario.Crash(node)
				}
				if action == "drain" {
					scenario.Drain(witness)
				} else {
					scenario.WipeDisk(witness)
					scenario.Start(witness)
				}
				scenario.RunFor(5 * time.Second)
				restore()
				scenario.startNodes(nodes)
				scenario.RunFor(3 * time.Second)
				status, _ := scenario.nodes[nodes[0]].findReplica(0)
				scenario.require(status.IsHalted, "status=%+v, expected a halted shard", status)
			})
		}
	}
}

func TestRestartedSiteServesWhileARemoteNodeIsDown(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(time.Second)
	scenario.Kill(topology.MakeNodeID(1, 0))
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Kill(node)
	}
	scenario.startNodes(scenario.ListSiteNodes(0))
	scenario.WaitForCommits("two of three remote witnesses run", 0)
}

func TestWitnessesThatAreDrainedDuringAnOutagePassTheirRecordsOn(t *testing.T) {
	t.Parallel()
	witnesses := []topology.NodeID{topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 1)}
	for name, drainWitness := range map[string]func(*scenario, topology.NodeID){
		"running": func(scenario *scenario, id topology.NodeID) { scenario.Drain(id) },
		"stopped": func(scenario *scenario, id topology.NodeID) {
			scenario.Crash(id)
			scenario.Drain(id)
			scenario.Start(id)
		},
	} {
		for _, delay := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(name, delay), func(t *testing.T) {
				scenario := newScenario(t, Config{ShardCounts: []int{3, 5}}, 900)
				scenario.RunFor(3 * time.Second)
				scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
				for _, id := range witnesses {
					drainWitness(scenario, id)
					scenario.RunFor(delay)
				}
				scenario.RunFor(3 * time.Second)
				scenario.stopAndBackUp((*Simulator).Crash, witnesses)
				scenario.startNodes(initialVoters)
				scenario.WaitForCommits("the successors have the records", 0)
			})
		}
	}
}

// By then the record may be outdated, so it would confirm restored disks.
func TestDrainedWitnessPassesItsRecordOnOnlyOnce(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 5}}, 900)
	scenario.RunFor(3 * time.Second)
	scenario.Drain(topology.MakeNodeID(1, 0))
	scenario.Drain(topology.MakeNodeID(1, 1))
	scenario.RunFor(10 * time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for _, index := range []int{3, 4, 0, 1} {
		id := topology.MakeNodeID(1, index)
		if scenario.Crash(id); index >= 3 {
			scenario.WipeDisk(id)
		}
		scenario.Start(id)
		scenario.RunFor(3 * time.Second)
	}
	scenario.startNodes(initialVoters)
	scenario.RunFor(3 * time.Second)
	scenario.expectStoppedShard(0, "have no record")
}

// Those witnesses cannot pass their records on.
func TestUndrainEndsTheStallAfterStoppedWitnessesWereDrained(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 5}}, 900)
	witnesses := []topology.NodeID{topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 1)}
	scenario.RunFor(3 * time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, slices.Concat(initialVoters, witnesses))
	for _, id := range witnesses {
		scenario.Drain(id)
	}
	scenario.startNodes(initialVoters)
	scenario.RunFor(progressDelay)
	scenario.require(!scenario.hasLeadership(0) && !scenario.hasQuorum(0), "expected a permitted stall with one of three records")
	for _, id := range witnesses {
		scenario.Undrain(id)
	}
	scenario.startNodes(witnesses)
	scenario.WaitForCommits("the witnesses of shard 0 are back", 0)
}

func TestRemoteWitnessesEndASwapWhileSparesAreDown(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	for range 3 {
		scenario.AddSpare(0)
	}
	nodes := scenario.ListSiteNodes(0)
	for _, index := range []int{2, 4, 5} {
		scenario.Kill(nodes[index])
	}
	scenario.RunFor(20 * time.Second)
	scenario.Kill(nodes[1])
	scenario.WaitForCommits("two of the three new voters run", 0)
}

// Site 1 missed the sale. If site 2 is cut off at the restore, a vouch lets the copies elect a leader, whose short fork must not
// halt the latest disks.
func TestRestoredSiteWithStaleWitnesses(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for seed := range uint64(6) {
		isDetectable := seed > 0
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 900)
		nodes := scenario.ListSiteNodes(0)
		scenario.RunFor(2 * time.Second)
		restoreOld, heal := scenario.BackUpDisks(nodes), scenario.Partition(scenario.ListSiteNodes(1))
		for range 20 {
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 1))
		}
		scenario.RunFor(2 * time.Second)
		for _, node := range nodes {
			scenario.Crash(node)
		}
		restoreLatest := scenario.BackUpDisks(nodes)
		if heal(); !isDetectable {
			heal = scenario.Partition(scenario.ListSiteNodes(2))
		}
		restoreOld()
		reconnect := scenario.Partition(nodes)
		scenario.startNodes(nodes)
		scenario.RunFor(3 * time.Second)
		reconnect()
		hasLeader := func() bool { return scenario.hasLeadership(0) }
		scenario.require(!scenario.runUntil(3*time.Second, hasLeader), "shard 0 has a leader on the old disks")
		if !isDetectable {
			scenario.vouchForSite(0)
			scenario.WaitUntil("the old disks have a leader", 3*time.Second, hasLeader)
		}
		if scenario.RunFor(time.Second); !isDetectable {
			heal()
		}
		scenario.RunFor(3 * time.Second)
		restoreLatest()
		scenario.startNodes(nodes)
		scenario.WaitForCommits("the latest disks are back", 0)
	}
}

func TestDrainedNodeConfirmsNothingToAnotherSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	nodes, oldCluster := scenario.ListSiteNodes(0), scenario.cluster
	for _, node := range scenario.ListSiteNodes(1) {
		scenario.Drain(node)
	}
	scenario.RunFor(time.Second)
	for _, node := range nodes {
		scenario.Crash(node)
	}
	scenario.cluster = oldCluster
	scenario.startNodes(nodes)
	scenario.RunFor(3 * time.Second)
	scenario.require(!scenario.hasLeadership(0), "frozen witness records ended the poll")
}

func TestDrainedWitnessesHaltASiteThatIsRestoredAfterTheirReplacement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{4, 3}, SkipsStateChecks: true}, 900)
	nodes := scenario.ListSiteNodes(0)
	restore := scenario.BackUpDisks(nodes)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 900))
	scenario.RunFor(2 * time.Second)
	for _, node := range nodes {
		scenario.Crash(node)
	}
	for _, witness := range scenario.ListSiteNodes(1) {
		scenario.AddSpare(1)
		scenario.Drain(witness)
	}
	scenario.RunFor(10 * time.Second)
	restore()
	scenario.startNodes(nodes)
	scenario.RunFor(3 * time.Second)
	status, _ := scenario.nodes[nodes[0]].findReplica(0)
	scenario.require(status.IsHalted, "status=%+v, expected a halted shard", status)
}

func TestPowerLossSoonAfterRemoteDisksWereReplaced(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(3 * time.Second)
	for _, id := range scenario.ListSiteNodes(1) {
		scenario.WipeDisk(id)
		scenario.Start(id)
		scenario.RunFor(witnessDelay)
	}
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.startNodes(initialVoters)
	scenario.WaitForCommits("every node runs, and the site's disks are intact", 0)
}

// A damaged WAL leaves a witness with an earlier record too.
func TestIdleLeaderReportsToRestoredWitnesses(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	restoreSite, witnessRestores := scenario.BackUpDisks(initialVoters), map[topology.NodeID]func(){}
	for _, id := range scenario.ListSiteNodes(1) {
		witnessRestores[id] = scenario.BackUpDisk(id)
	}
	grant := scenario.grantAtShard(0, 5)
	scenario.RunFor(3 * time.Second)
	for _, id := range scenario.ListSiteNodes(1) {
		witnessRestores[id]()
		scenario.Start(id)
		scenario.RunFor(witnessDelay)
	}
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	restoreSite()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
}

// The remote witnesses have not heard of the new voters, which are down.
func TestDrainedVotersOnRestoredVolumesWaitForTheirSuccessors(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	for range initialVoters {
		scenario.AddSpare(0)
	}
	nodes := scenario.ListSiteNodes(0)
	restoreOld, heal := scenario.BackUpDisks(initialVoters), scenario.Partition(nodes)
	for _, id := range initialVoters {
		scenario.Drain(id)
		scenario.pollUntil("the node holds no replica", time.Minute, func() bool { return len(scenario.GetStatus(id).Replicas) == 0 })
	}
	grant := scenario.grantAtShard(0, 5)
	scenario.stopAndBackUp((*Simulator).Crash, nodes)
	restoreOld()
	heal()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "waiting for witnesses=[s0-3 s0-4 s0-5]")
	scenario.startNodes(nodes)
	scenario.expectReplay(grant)
}

// undrainWitnessesDuringOutage sells while two witnesses are drained, and undrains them after the site's power loss.
// The stopped nodes miss the undrain.
func undrainWitnessesDuringOutage(t *testing.T, stoppedIndexes ...int) (_ *scenario, restoreOld func(), grant *Call) {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 5}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	remoteNodes := scenario.ListSiteNodes(1)
	for _, id := range remoteNodes[:2] {
		scenario.Drain(id)
	}
	scenario.RunFor(10 * time.Second)
	restoreOld, grant = scenario.BackUpDisks(initialVoters), scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for _, index := range stoppedIndexes {
		scenario.Kill(remoteNodes[index])
	}
	for _, id := range remoteNodes[:2] {
		scenario.Undrain(id)
	}
	scenario.RunFor(8 * time.Second)
	scenario.stopAndBackUp((*Simulator).Kill, remoteNodes[2:])
	scenario.Crash(remoteNodes[2]) // The third witness responds, but without a record.
	scenario.WipeDisk(remoteNodes[2])
	scenario.Start(remoteNodes[2])
	return scenario, restoreOld, grant
}

func TestUndrainedWitnessesGetTheLatestRecordsBack(t *testing.T) {
	t.Parallel()
	scenario, restoreOld, grant := undrainWitnessesDuringOutage(t)
	restoreLatest := scenario.BackUpDisks(initialVoters)
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "halted")
	restoreLatest()
	scenario.startNodes(initialVoters)
	scenario.WaitForCommits("the latest disks are back", 0)
}

func TestUndrainedWitnessesConfirmNothingWhileTheirSuccessorsAreDown(t *testing.T) {
	t.Parallel()
	scenario, restoreOld, grant := undrainWitnessesDuringOutage(t, 3, 4)
	restoreLatest := scenario.BackUpDisks(initialVoters)
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
	restoreLatest()
	scenario.startNodes(slices.Concat(initialVoters, scenario.ListSiteNodes(1)[3:]))
	scenario.WaitForCommits("the successors run", 0)
}

// The drained witness has the only record of a sale, which the site has since lost in an undetected restore.
func TestUndrainedWitnessKeepsItsRecordOfAnotherHistory(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 5}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	witness, remoteNodes := topology.MakeNodeID(1, 0), scenario.ListSiteNodes(1)
	restoreOld, heal := scenario.BackUpDisks(initialVoters), scenario.Partition(remoteNodes[1:])
	scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, append(slices.Clone(initialVoters), witness))
	heal()
	scenario.Drain(witness)
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.WaitForCommits("no running node knows of the sale", 0)
	for range 10 {
		scenario.grantAtShard(0, 1)
	}
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.Undrain(witness)
	scenario.Start(witness)
	scenario.RunFor(3 * time.Second)
	scenario.startNodes(initialVoters)
	scenario.RunFor(5 * time.Second)
	scenario.expectStoppedShard(0, "another history")
}

// Both sites start on old volumes. The second has not rebooted, so it knows that its records are old.
func TestWitnessesBehindTheirWatermarksConfirmNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	nodes := scenario.GetCluster().ListNodes()
	restoreOld := scenario.BackUpDisks(nodes)
	grant := scenario.grantAtShard(0, 5)
	scenario.grantAtShard(topology.MakeShardID(1, 0), 5)
	scenario.RunFor(3 * time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.stopAndBackUp((*Simulator).Kill, scenario.ListSiteNodes(1))
	restoreOld()
	scenario.startNodes(nodes)
	scenario.stopAndBackUp((*Simulator).Kill, nodes) // The marks are saved, but no WAL record is.
	scenario.startNodes(nodes)
	scenario.requireNoLoss(0, grant)
}

// All four nodes start on old volumes. The spare has not rebooted, but has no replica whose watermark could show that.
func TestRestoredWitnessWithoutAReplicaHaltsRestoredVoters(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 900)
	scenario.AddSpare(0)
	scenario.RunFor(3 * time.Second)
	nodes := scenario.ListSiteNodes(0)
	restoreOld, grant := scenario.BackUpDisks(nodes), scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	restoreVoters, restoreWitness := scenario.stopAndBackUp((*Simulator).Crash, initialVoters), scenario.stopAndBackUp((*Simulator).Kill, nodes[3:])
	for range 2 { // A start on the old volume must not lower the watermark.
		restoreOld()
		scenario.startNodes(nodes)
		scenario.requireNoLoss(0, grant)
		scenario.expectStoppedShard(0, "halted")
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	}
	restoreVoters()
	restoreWitness()
	scenario.startNodes(nodes)
	scenario.expectReplay(grant)
}

// Their backups are from before the drain, but their watermarks show that successors have had the reports since.
func TestRestoreDoesNotUndoASuccession(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 5}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	remoteNodes := scenario.ListSiteNodes(1)
	restoredNodes := slices.Concat(initialVoters, remoteNodes[:2])
	restoreOld := scenario.BackUpDisks(restoredNodes)
	for _, id := range remoteNodes[:2] {
		scenario.Drain(id)
	}
	scenario.RunFor(10 * time.Second)
	grant := scenario.grantAtShard(0, 5)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.stopAndBackUp((*Simulator).Kill, remoteNodes)
	for _, id := range remoteNodes[:2] {
		scenario.Undrain(id)
		clear(scenario.nodes[id].watermarks[shard.ListWatermarkFiles(scenario.cluster, id)[0]]) // As on a node without replicas.
	}
	restoreOld()
	scenario.startNodes(restoredNodes)
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "waiting for witnesses")
}

func TestRestoredWitnessesConfirmIntactVotersWithTheirWatermarks(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(3 * time.Second)
	witnesses := scenario.ListSiteNodes(1)[:2]
	restores := []func(){scenario.BackUpDisk(witnesses[0]), scenario.BackUpDisk(witnesses[1])}
	grant := scenario.grantAtShard(0, 5)
	scenario.grantAtShard(topology.MakeShardID(1, 0), 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for index, id := range witnesses {
		restores[index]()
		scenario.Start(id)
		scenario.RunFor(3 * time.Second)
	}
	scenario.startNodes(initialVoters)
	scenario.expectReplay(grant)
}
