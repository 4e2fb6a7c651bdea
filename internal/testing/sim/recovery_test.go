package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestTwoIntactVotersServeAfterProcessCrashes(t *testing.T) {
	t.Parallel()
	for name, injectFaults := range map[string]func(scenario *scenario, down, restarted topology.NodeID){
		"restart while another node is down": func(scenario *scenario, down, restarted topology.NodeID) {
			scenario.Kill(down)
			scenario.RunFor(2 * time.Second)
			scenario.Kill(restarted)
		},
		"kill of the site": func(scenario *scenario, _, _ topology.NodeID) {
			for _, id := range initialVoters {
				scenario.Kill(id)
			}
		},
		"return after a long absence": func(scenario *scenario, down, restarted topology.NodeID) {
			scenario.Kill(restarted)
			scenario.RunFor(20 * time.Second)
			scenario.expectAtEveryShard(protocol.CodeOK, down)
			scenario.Crash(down)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, nodes := range [][2]topology.NodeID{{0, 1}, {0, 2}, {1, 0}, {1, 2}, {2, 0}, {2, 1}} {
				scenario, down, restarted := newScenario(t, Config{ShardCounts: []int{3}}, 1000), nodes[0], nodes[1]
				injectFaults(scenario, down, restarted)
				scenario.startNodes(scenario.listOtherNodes([]topology.NodeID{down}))
				scenario.WaitForCommits("two voters are intact", scenario.listSiteShards(0)...)
				scenario.expectAtEveryShard(protocol.CodeOK, restarted)
				scenario.finish()
			}
		})
	}
}

func TestVoterWithHungDiskIsReplaced(t *testing.T) {
	t.Parallel()
	const hung, other = 1, 2
	for name, injectFault := range map[string]func(*scenario){
		"pause": func(scenario *scenario) {
			scenario.Pause(other)
			scenario.RunFor(6 * time.Second)
			scenario.Resume(other)
		},
		"reboot": func(scenario *scenario) {
			scenario.Crash(other)
			scenario.Start(other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{5}}, 100_000)
			scenario.HangDisk(hung)
			scenario.runArrivals(time.Second, 30*time.Second, func() *Call { return scenario.SubmitUntilFinal(0, makeGrant(scenario.MakeHomedID(0), 1), nil) })
			voters := scenario.getGroup(0).status.Voters
			injectFault(scenario)
			scenario.WaitForCommits("only one disk hangs", scenario.listSiteShards(0)...)
			scenario.require(!slices.Contains(voters, hung), "voters=%v include the node with the hung disk", voters)
			scenario.require(!scenario.nodes[hung].isReady(), "the node with the hung disk is ready")
			scenario.finish()
		})
	}
}

// A broker that responds but cannot commit would keep the other shards from choosing a fallback broker.
func TestBrokerThatCannotCommitStepsDown(t *testing.T) {
	t.Parallel()
	const shardCount, limit = 7, 1400
	for _, replicaCount := range []int{1, 3} {
		scenario := newScenario(t, Config{ShardCounts: []int{shardCount}, ReplicaCount: replicaCount}, limit)
		scenario.waitForQuiescence()
		broker := scenario.GetCluster().GetBroker(showPool, 0)
		for _, id := range scenario.GetCluster().GetInitialReplicas(broker)[replicaCount/2:] {
			scenario.HangDisk(id)
		}
		scenario.checkProgressDuringOutage()
		allocated := scenario.GetTotals(showPool).Allocated
		scenario.require(allocated > limit/shardCount, "allocated=%d, expected the units of several shards", allocated)
		scenario.finish()
	}
}

func (scenario *scenario) startNodes(ids []topology.NodeID) {
	for _, id := range ids {
		scenario.Start(id)
	}
}

// stopAndBackUp stops nodes and copies their disks. Calling restore kills them, and puts the copies back.
func (scenario *scenario) stopAndBackUp(stopNode func(*Simulator, topology.NodeID), ids []topology.NodeID) (restore func()) {
	for _, id := range ids {
		stopNode(scenario.Simulator, id)
	}
	return scenario.BackUpDisks(ids)
}

func TestRestoredSiteSellsNothing(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		runWithAndWithoutReboots(t, fmt.Sprint("replicas=", replicaCount), func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
			checkRestoredSite(t, Config{ShardCounts: []int{3, 3, 3}, ReplicaCount: replicaCount}, stopNode)
		})
	}
	// Only the watermarks can tell, since every witness is restored as well.
	t.Run("single site", func(t *testing.T) { checkRestoredSite(t, Config{ShardCounts: []int{3}}, (*Simulator).Kill) })
}

func checkRestoredSite(t *testing.T, config Config, stopNode func(*Simulator, topology.NodeID)) {
	scenario := newScenario(t, config, 900)
	scenario.waitForQuiescence()
	restoreOld := scenario.stopAndBackUp(stopNode, initialVoters)
	scenario.startNodes(initialVoters)
	scenario.expectAtEveryShard(protocol.CodeOK, 0)
	scenario.RunFor(witnessDelay)
	restoreLatest := scenario.stopAndBackUp(stopNode, initialVoters)
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.RunFor(20 * time.Second)
	for _, call := range scenario.requestAtEveryShard(0) {
		scenario.require(!call.IsFinal(), "%v, expected a retryable response", call)
	}
	for _, id := range initialVoters {
		replicas := scenario.GetStatus(id).Replicas
		isRunning := func(replica protocol.ReplicaStatus) bool { return !replica.IsHalted }
		scenario.require(len(replicas) > 0 && !slices.ContainsFunc(replicas, isRunning), "replicas=%+v, expected all to be halted", replicas)
		scenario.require(scenario.Vouch(id, replicas[0].Shard) != nil, "node %s accepted a vouch for a proven loss", formatID(id))
	}
	restoreLatest()
	scenario.finish()
}

// startOnEmptyDisks restarts site 0 on empty directories startCount times, under requests from site 1.
func (scenario *scenario) startOnEmptyDisks(startCount int) {
	nodes := scenario.ListSiteNodes(0)
	for _, id := range nodes {
		scenario.WipeDisk(id)
	}
	for range startCount {
		for _, id := range nodes {
			scenario.Kill(id)
			scenario.Start(id)
		}
		for _, call := range scenario.runArrivals(100*time.Millisecond, 3*time.Second, func() *Call {
			return scenario.Submit(scenario.drawSiteNode(1), makeGrant(scenario.MakeID(0), 1), nil)
		}) {
			scenario.require(!call.IsFinal(), "%v, expected a retryable response", call)
		}
	}
}

func TestSiteServesAgainAfterStartingOnEmptyDisks(t *testing.T) {
	t.Parallel()
	for _, startCount := range []int{1, 4} {
		runWithAndWithoutReboots(t, fmt.Sprint("starts=", startCount), func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
			scenario.waitForQuiescence()
			restore := scenario.stopAndBackUp(stopNode, initialVoters)
			scenario.startOnEmptyDisks(startCount)
			restore()
			scenario.startNodes(initialVoters)
			scenario.RunFor(progressDelay)
			scenario.Kill(0) // The other site must also follow the next change of leader.
			scenario.RunFor(progressDelay)
			scenario.expectAtEveryShard(protocol.CodeOK, scenario.ListSiteNodes(1)...)
			scenario.finish()
		})
	}
}

func TestShardsOnEmptyDisksHaltNoIntactShard(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "six shards", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario := newScenario(t, Config{ShardCounts: []int{6, 3}}, 100_000)
		scenario.waitForQuiescence()
		restoreInitialVoters := scenario.stopAndBackUp(stopNode, initialVoters)
		restoreOthers := scenario.stopAndBackUp(stopNode, scenario.ListSiteNodes(0)[len(initialVoters):])
		scenario.startOnEmptyDisks(1)
		restoreInitialVoters()
		scenario.startNodes(initialVoters)
		scenario.RunFor(5 * time.Second)
		// As the broker of a new pool, shard 0 sends a transfer to every shard of its site.
		creation := protocol.Request{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 100_000}
		for scenario.GetCluster().GetBroker(creation.Pool, 0) != 0 {
			creation.Pool += "x"
		}
		scenario.SubmitUntilFinal(1, creation, nil)
		scenario.RunFor(5 * time.Second)
		scenario.WaitForCommits("its voters have their own disks", 0)
		restoreOthers()
		scenario.finish()
	})
}

func TestVouchFailsOrEndsTheStall(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
	for _, id := range initialVoters {
		scenario.Crash(id)
	}
	scenario.Start(0)
	scenario.RunFor(progressDelay)
	scenario.require(scenario.Vouch(0, 0) != nil, "one of three voters accepted a vouch")
	scenario.Start(1)
	scenario.RunFor(progressDelay)
	scenario.require(len(scenario.listServingShards()) == 0, "two rebooted voters serve without a vouch")
	scenario.checkVouching()
	scenario.expectAtEveryShard(protocol.CodeOK, 0, 1)
	scenario.finish()
}

// The old machine's disk matches its watermark, but lacks a sale that only the stopped leader holds as well.
func TestReturnToAnOldMachineLosesNoSale(t *testing.T) {
	t.Parallel()
	const leader, moved, lagging = 0, 1, 2
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
	moveBack := scenario.MoveToNewMachine(moved)
	scenario.Start(moved)
	scenario.waitForQuiescence()
	scenario.Kill(lagging)
	grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 1))
	scenario.Kill(leader)
	moveBack()
	scenario.startNodes([]topology.NodeID{moved, lagging})
	retry := scenario.submitOnce(moved, grant.Request)
	scenario.require(!retry.IsFinal(), "%v, expected a retryable response", retry)
	scenario.finish()
}

// The restored log is the longest, so the other voters wait for it. The watermark names a later entry that never
// committed, and that no voter holds.
func TestLossOfAnUncommittedEntryCausesNoStall(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "followers", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
		scenario.waitForQuiescence()
		stopNode(scenario.Simulator, 1)
		stopNode(scenario.Simulator, 2)
		scenario.submitWrite(0)
		scenario.RunFor(50 * time.Millisecond)
		restore := scenario.BackUpDisk(0)
		scenario.submitWrite(0)
		scenario.RunFor(50 * time.Millisecond)
		restore()
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("all voters run, and only one disk has lost writes", 0)
		scenario.finish()
	})
}
