package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/engine"
)

// countUnreadyChecks checks nodes for duration, as their processes do.
func (scenario *scenario) countUnreadyChecks(duration time.Duration, nodes ...topology.NodeID) (unreadyCount int) {
	for end := scenario.GetTime() + duration; scenario.GetError() == nil && scenario.GetTime() < end; scenario.RunFor(engine.ReadinessInterval) {
		for _, id := range nodes {
			if !scenario.nodes[id].isReady() {
				unreadyCount++
			}
		}
	}
	return unreadyCount
}

func TestSurvivorsAreReadyWhileOneOfTheirShardsServes(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{4}}, 100)
		scenario.countUnreadyChecks(2*time.Second, 0, 1, 2, 3)
		scenario.Kill(0)
		scenario.Kill(1)
		scenario.countUnreadyChecks(3*time.Second, 2, 3)
		scenario.require(scenario.countUnreadyChecks(20*time.Second, 2, 3) == 0, "a survivor was unready while two shards served")

		scenario.Kill(2)
		scenario.countUnreadyChecks(4*time.Second, 3)
		scenario.require(!scenario.nodes[3].isReady(), "the last node is ready, although no shard serves")

		scenario.Start(2)
		scenario.require(!scenario.nodes[2].isReady(), "a node is ready at its start")
		scenario.countUnreadyChecks(15*time.Second, 2, 3)
		scenario.require(scenario.countUnreadyChecks(5*time.Second, 2, 3) == 0, "a restarted survivor was unready while two shards served")
	})
}

func TestNodesStayReadyWhileTheyReplaceDeadVoters(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{6}}, 100)
		for id := range topology.NodeID(3) {
			scenario.Kill(id)
			scenario.countUnreadyChecks(30*time.Second, 3, 4, 5)
		}
		scenario.require(scenario.countUnreadyChecks(5*time.Second, 3, 4, 5) == 0, "a survivor was unready while every shard served")
	})
}

func TestVoterThatCatchesUpWithAServingShardIsNotReady(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 100)
		scenario.Kill(0)
		scenario.WipeDisk(0)
		scenario.RunFor(2 * time.Second)
		scenario.SetDiskLatency(0, 200*time.Millisecond)
		scenario.Start(0)
		scenario.pollUntil("the wiped node is ready", time.Minute, scenario.nodes[0].isReady)
		replicas := scenario.GetStatus(0).Replicas
		scenario.require(len(replicas) == 3, "the node is ready with replicas=%+v", replicas)
		for _, replica := range replicas {
			scenario.require(replica.Problem == "", "the node is ready with replica=%+v", replica)
		}
	})
}

// The next step of a rolling replacement of disks would destroy the shard's last copy.
func TestWipedVoterOfAStoppedShardIsNotReady(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{5}}, 100)
		scenario.Kill(2)
		scenario.RunFor(3 * time.Second)
		scenario.Kill(0)
		scenario.WipeDisk(0)
		scenario.Start(0)
		scenario.require(scenario.countUnreadyChecks(30*time.Second, 0) == 30, "the node was ready with replicas=%+v", scenario.GetStatus(0).Replicas)
	})
}

func TestWipedVoterOnAnAddedNodeIsNotReadyEarly(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		const added = 3
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 100)
		scenario.AddSpare(0)
		scenario.Drain(0)
		scenario.RunFor(20 * time.Second)
		scenario.Kill(added)
		scenario.WipeDisk(added)
		// While its connections open, the node's probe can get a response before its polls do.
		scenario.Schedule(time.Duration(seed)*40*time.Millisecond, scenario.Partition([]topology.NodeID{added}))
		scenario.Start(added)
		for end := scenario.GetTime() + 3*time.Second; scenario.GetError() == nil && scenario.GetTime() < end; scenario.RunFor(time.Millisecond) {
			replicas := scenario.GetStatus(added).Replicas
			isEmpty := len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica protocol.ReplicaStatus) bool { return replica.IsProven })
			scenario.require(!scenario.nodes[added].isReady() || !isEmpty, "the node is ready with replicas=%+v", replicas)
		}
		scenario.WaitUntilReady()
	})
}

// No peer runs that could tell the node of its replica, and its founding shards serve.
func TestWipedAddedVoterOfAStoppedShardIsNotReady(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{9, 3}}, 100)
	const added = 6
	for _, id := range []topology.NodeID{0, 3, 4, 5} {
		scenario.Drain(id)
	}
	scenario.RunFor(20 * time.Second)
	for _, id := range []topology.NodeID{3, 4, 5} {
		scenario.Undrain(id)
	}
	voters := scenario.getGroup(0).status.Voters
	scenario.require(slices.Equal(voters, []topology.NodeID{1, 2, added}), "voters=%v", voters)
	scenario.Kill(1)
	scenario.Kill(2)
	scenario.RunFor(30 * time.Second)
	scenario.Kill(added)
	scenario.WipeDisk(added)
	scenario.Start(added)
	for end := scenario.GetTime() + 5*time.Second; scenario.GetError() == nil && scenario.GetTime() < end; scenario.RunFor(10 * time.Millisecond) {
		scenario.require(!scenario.nodes[added].isReady(), "the node is ready with replicas=%+v", scenario.GetStatus(added).Replicas)
	}
}

func TestHaltedShardFailsReadinessOnlyWhileOtherReplicasWait(t *testing.T) {
	t.Parallel()
	runWithAndWithoutReboots(t, "three sites", func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
		scenario, _ := startSiteWithOneOldShard(t, 3, stopNode)
		scenario.expectStoppedShard(1, "halted shard=s0/0")
		scenario.require(scenario.countUnreadyChecks(20*time.Second, initialVoters...) == 60, "a node was ready while all of its shards were stopped")
		for _, id := range initialVoters[:2] {
			for _, shard := range []topology.ShardID{1, 2} {
				err := scenario.Vouch(id, shard)
				scenario.require(err == nil, "the vouch failed: %v", err)
			}
		}
		scenario.countUnreadyChecks(5*time.Second, initialVoters...)
		scenario.require(scenario.countUnreadyChecks(20*time.Second, initialVoters...) == 0, "a node's readiness waited for the halted shard")
		scenario.expectStoppedShard(0, "halted")
	})
}

// The runbook permits emptying the next directory as soon as a node is ready.
func TestPowerLossAsSoonAsWipedWitnessesAreReady(t *testing.T) {
	for _, shardCounts := range [][]int{{4}, {3, 3}} {
		t.Run(fmt.Sprint(shardCounts), func(t *testing.T) {
			runSeeds(t, 5, func(t *testing.T, seed uint64) {
				scenario := newScenario(t, Config{Seed: seed, ShardCounts: shardCounts}, 100)
				scenario.RunFor(3*time.Second + time.Duration(seed)*200*time.Millisecond)
				nodes := scenario.GetCluster().ListNodes()
				for _, id := range nodes[len(initialVoters):] {
					scenario.WipeDisk(id)
					scenario.Start(id)
					for end := scenario.GetTime() + 3*time.Second; !scenario.nodes[id].isReady(); scenario.RunFor(time.Millisecond) {
						scenario.require(scenario.GetError() == nil && scenario.GetTime() < end, "node %s is not ready", formatID(id))
					}
				}
				scenario.stopAndBackUp((*Simulator).Crash, nodes)
				if len(shardCounts) > 1 {
					scenario.WipeDisk(nodes[len(initialVoters)]) // The last two witnesses must have their records.
				}
				scenario.startNodes(nodes)
				scenario.WaitForCommits("every node runs, and a quorum of witnesses has a record", 0)
			})
		})
	}
}

func TestWipedWitnessOfAnUnreachableSiteBecomesReady(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 100)
	scenario.Partition(initialVoters)
	scenario.WipeDisk(0)
	scenario.Start(0)
	scenario.pollUntil("the wiped node is ready", 6*time.Second, scenario.nodes[0].isReady)
}
