package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// grantAtShard sends grantCount sequential grants of one unit to a shard, and returns the last.
func (scenario *scenario) grantAtShard(home topology.ShardID, grantCount int) (last *Call) {
	for range grantCount {
		last = scenario.expectCode(protocol.CodeOK, home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1))
	}
	return last
}

// expectStoppedShard checks that a shard of site 0 decides no grant, and that node 0 reports a problem with the text.
func (scenario *scenario) expectStoppedShard(id topology.ShardID, text string) {
	scenario.t.Helper()
	call := scenario.submitOnce(0, makeGrant(scenario.MakeHomedID(id), 1))
	scenario.require(!call.IsFinal(), "%v, expected a retryable response", call)
	status, _ := scenario.nodes[0].findReplica(id)
	scenario.require(strings.Contains(status.Problem, text), "problem=%q, expected text=%q", status.Problem, text)
}

func (scenario *scenario) expectReplay(grant *Call) {
	scenario.t.Helper()
	retry := scenario.expectCode(protocol.CodeOK, 0, grant.Request)
	scenario.require(retry.Response.Replayed, "%v, expected a replay", retry)
}

// The old machines never rebooted, so their disks still match their watermarks.
func TestRevertedMoveSellsNothing(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 90_000)
		scenario.RunFor(3 * time.Second)
		var moveBacks []func()
		for _, id := range initialVoters {
			moveBacks = append(moveBacks, scenario.MoveToNewMachine(id))
		}
		scenario.startNodes(initialVoters)
		scenario.grantAtShard(0, 5)
		scenario.RunFor(witnessDelay)
		for _, moveBack := range moveBacks {
			moveBack()
		}
		scenario.startNodes(initialVoters)
		calls := scenario.runArrivals(2*time.Millisecond, time.Second, func() *Call { return scenario.Submit(0, makeGrant(scenario.MakeHomedID(0), 1), nil) })
		grantCount := len(selectCalls(calls, protocol.CodeOK))
		scenario.require(grantCount == 0, "the old disks acknowledged grantCount=%d", grantCount)
		scenario.expectStoppedShard(0, "halted")
	})
}

// Nothing but a witness can contradict the old machines, so no timeout replaces its response.
func TestMoveRevertedDuringACutSellsNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 9000)
	scenario.RunFor(3 * time.Second)
	var moveBacks []func()
	for _, id := range initialVoters {
		moveBacks = append(moveBacks, scenario.MoveToNewMachine(id))
	}
	scenario.startNodes(initialVoters)
	scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	heal := scenario.Partition(initialVoters)
	for _, moveBack := range moveBacks {
		moveBack()
	}
	scenario.startNodes(initialVoters[:2])
	scenario.RunFor(10 * time.Second)
	scenario.expectStoppedShard(0, "waiting for")
	heal()
	scenario.RunFor(progressDelay)
	scenario.expectStoppedShard(0, "halted")
}

func TestOneSiteOnOldDisksWithAWipedWitnessSellsNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.AddSpare(0)
	scenario.RunFor(3 * time.Second)
	nodes, restoreOld := scenario.ListSiteNodes(0), scenario.BackUpDisks(initialVoters)
	grant := scenario.grantAtShard(0, 20)
	scenario.RunFor(witnessDelay)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, nodes)
	restoreOld()
	scenario.WipeDisk(nodes[3])
	scenario.startNodes(nodes)
	scenario.RunFor(10 * time.Second)
	scenario.expectStoppedShard(0, "have no record")
	restoreLatest()
	scenario.startNodes(nodes)
	scenario.expectReplay(grant)
}

// No witness has heard of the sales, but two empty logs show that a majority has lost its writes.
func TestTwoEmptyVotersDoNotElectALaggingOne(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 900)
	scenario.RunFor(3 * time.Second)
	heal := scenario.Partition(initialVoters)
	scenario.Crash(2)
	grant := scenario.grantAtShard(0, 20)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters[:2])
	scenario.WipeDisk(0)
	scenario.WipeDisk(1)
	heal()
	scenario.startNodes(initialVoters)
	scenario.RunFor(10 * time.Second)
	scenario.expectStoppedShard(0, "voters=[s0-0 s0-1] have empty disks")
	restoreLatest()
	scenario.startNodes(initialVoters)
	scenario.expectReplay(grant)
}

// The other sites replace every witness by a documented procedure. A drained one passes its records on, and a wiped one loses them.
func TestSiteRestoredAfterWitnessReplacementSellsNothing(t *testing.T) {
	t.Parallel()
	for name, replaceNode := range map[string]func(*scenario, topology.NodeID){
		"empty directory": func(scenario *scenario, id topology.NodeID) {
			scenario.Crash(id)
			scenario.WipeDisk(id)
			scenario.Start(id)
			scenario.pollUntil("the node is ready", 10*time.Second, scenario.nodes[id].isReady)
		},
		"add, drain and remove": func(scenario *scenario, id topology.NodeID) {
			scenario.AddSpare(id.GetSiteIndex())
			scenario.Drain(id)
			scenario.pollUntil("the node holds no replica", time.Minute, func() bool { return len(scenario.GetStatus(id).Replicas) == 0 })
			scenario.Remove(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 9000)
			scenario.RunFor(3 * time.Second)
			restoreOld := scenario.BackUpDisks(initialVoters)
			grant := scenario.grantAtShard(0, 20)
			scenario.RunFor(witnessDelay)
			restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			for _, witness := range scenario.ListSiteNodes(1) {
				replaceNode(scenario, witness)
			}
			restoreOld()
			scenario.startNodes(initialVoters)
			scenario.RunFor(10 * time.Second)
			if name != "empty directory" {
				scenario.expectStoppedShard(0, "halted")
				restoreLatest()
				scenario.startNodes(initialVoters)
				scenario.expectReplay(grant)
				return
			}
			scenario.expectStoppedShard(0, "have no record")

			restoreLatest()
			scenario.startNodes(initialVoters)
			scenario.RunFor(time.Second)
			for _, id := range initialVoters[:2] {
				err := scenario.Vouch(id, 0)
				scenario.require(err == nil, "the vouch for the latest disks failed: %v", err)
			}
			scenario.expectReplay(grant)
		})
	}
}

// Shard 1 has committed nothing since the copy. If it served there, the remedy for shard 0 would roll it back.
func TestRemedyForAHaltedShardKeepsTheOtherShards(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "three sites", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario, restoreLatest := startSiteWithOneOldShard(t, 3, stopNode)
		scenario.expectStoppedShard(1, "halted shard=s0/0")
		for _, restore := range restoreLatest {
			restore()
		}
		scenario.finish()
	})
}

// In a larger site, the shards that share no node with the halted one serve on the copies. For them, each latest
// directory is one old disk.
func TestShardThatServedOnTheCopiesKeepsItsGrants(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "three sites", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario, restoreLatest := startSiteWithOneOldShard(t, 6, stopNode)
		var grant *Call
		for _, index := range scenario.random.Perm(len(restoreLatest)) {
			grant = scenario.grantAtShard(3, 1)
			restoreLatest[index]()
			scenario.Start(topology.MakeNodeID(0, index))
			scenario.RunFor(progressDelay)
		}
		scenario.expectReplay(grant)
		scenario.finish()
	})
}

// Returning all directories at once halts those shards instead, until two of their voters have the replaced ones.
func TestReplacedDirectoriesReturnAfterAllLatestOnes(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "three sites", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario, restoreLatest := startSiteWithOneOldShard(t, 6, stopNode)
		grant, nodes := scenario.grantAtShard(3, 1), scenario.ListSiteNodes(0)
		scenario.RunFor(witnessDelay)
		var restoreReplaced []func()
		for index, id := range nodes {
			restoreReplaced = append(restoreReplaced, scenario.stopAndBackUp((*Simulator).Kill, []topology.NodeID{id}))
			restoreLatest[index]()
		}
		scenario.startNodes(nodes)
		scenario.pollUntil("shard 3 has halted", progressDelay, func() bool { return scenario.nodes[4].process.engine.GetReplicaManager().IsHalted(3) })
		scenario.RunFor(time.Second)
		for _, id := range nodes {
			for _, shard := range scenario.listSiteShards(0) {
				_ = scenario.Vouch(id, shard) // Only the shards that the halted ones hold back accept it.
			}
		}
		for index, id := range nodes {
			scenario.RunFor(progressDelay)
			restoreReplaced[index]()
			scenario.Start(id)
		}
		scenario.expectReplay(grant)
		scenario.finish()
	})
}

// Such a shard has only had an election on the copies, so one replaced directory and a vouch resume it.
func TestIdleShardResumesAfterAllLatestDirectoriesReturn(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "three sites", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario, restoreLatest := startSiteWithOneOldShard(t, 6, stopNode)
		nodes := scenario.ListSiteNodes(0)
		restoreReplaced := scenario.stopAndBackUp((*Simulator).Kill, nodes[4:5])
		for _, restore := range restoreLatest {
			restore()
		}
		scenario.startNodes(nodes)
		scenario.pollUntil("shard 3 has halted", progressDelay, func() bool { return scenario.nodes[4].process.engine.GetReplicaManager().IsHalted(3) })
		restoreReplaced()
		scenario.Start(4)
		for range 2 {
			scenario.RunFor(time.Second)
			for _, id := range nodes {
				for _, shard := range scenario.listSiteShards(0) {
					_ = scenario.Vouch(id, shard) // Not every replica is waiting.
				}
			}
		}
		scenario.WaitForCommits("an operator has vouched", scenario.listSiteShards(0)...)
		scenario.finish()
	})
}

// startSiteWithOneOldShard restores site 0 from copies that lack one grant of shard 0. Each function that it returns
// puts one node's latest disk back.
func startSiteWithOneOldShard(t *testing.T, shardCount int, stopNode func(*Simulator, topology.NodeID)) (scenario *scenario, restoreLatest []func()) {
	scenario = newScenario(t, Config{ShardCounts: []int{shardCount, 3, 3}}, 9000)
	nodes := scenario.ListSiteNodes(0)
	scenario.waitForQuiescence()
	restoreOld := scenario.BackUpDisks(nodes)
	scenario.grantAtShard(0, 1)
	scenario.RunFor(witnessDelay)
	for _, id := range nodes {
		restoreLatest = append(restoreLatest, scenario.stopAndBackUp(stopNode, []topology.NodeID{id}))
	}
	restoreOld()
	scenario.startNodes(nodes)
	scenario.RunFor(3 * time.Second)
	scenario.expectStoppedShard(0, "halted")
	return scenario, restoreLatest
}

// Every node starts with a wrong --data-dir after a reboot, and the application repeats the creation of its pool.
func TestClusterOnEmptyDirectoriesCreatesNoShard(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 900)
	nodes := scenario.cluster.ListNodes()
	scenario.grantAtShard(0, 20)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, nodes)
	for _, id := range nodes {
		scenario.WipeDisk(id)
	}
	scenario.startNodes(nodes)
	scenario.RunFor(5 * time.Second)
	creation := scenario.submitOnce(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 900})
	scenario.require(!creation.IsFinal(), "%v, expected a retryable response", creation)
	scenario.expectStoppedShard(0, "escrowd cluster bootstrap")
	restoreLatest()
	scenario.startNodes(nodes)
	scenario.WaitForCommits("the right directories are back", 0)
}

func TestRepeatedBootstrapCreatesNoShardOfAWipedSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(witnessDelay)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for _, id := range initialVoters {
		scenario.WipeDisk(id)
	}
	heal := scenario.Partition(initialVoters)
	scenario.startNodes(initialVoters)
	for _, expectedProblem := range []string{"start nodes=[s1-0 s1-1 s1-2]", "halted"} {
		for range 30 {
			scenario.Bootstrap(0)
			scenario.RunFor(100 * time.Millisecond)
		}
		scenario.expectStoppedShard(0, expectedProblem)
		heal()
	}
	restoreLatest()
	scenario.finish()
}

// No founding member is left, and a reboot has erased the watermarks, so only the witnesses know the voters.
func TestAddedNodesOnEmptyDirectoriesReportAHalt(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	for _, id := range initialVoters {
		scenario.AddSpare(0)
		scenario.Drain(id)
		scenario.pollUntil("the node holds no replica", time.Minute, func() bool { return len(scenario.GetStatus(id).Replicas) == 0 })
		scenario.Remove(id)
	}
	grant, voters := scenario.grantAtShard(0, 1), scenario.ListSiteNodes(0)[len(initialVoters):]
	scenario.RunFor(witnessDelay)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, voters)
	for _, id := range voters {
		scenario.WipeDisk(id)
	}
	scenario.startNodes(voters)
	scenario.RunFor(5 * time.Second)
	for _, id := range voters {
		status, _ := scenario.nodes[id].findReplica(0)
		scenario.require(status.IsHalted, "node=%d has status=%+v, expected a halted shard", id, status)
	}
	restoreLatest()
	scenario.startNodes(voters)
	scenario.expectReplay(grant)
}
