package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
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

func TestRebootedSiteServesWhileARemoteNodeIsDown(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.RunFor(time.Second)
	scenario.Kill(topology.MakeNodeID(1, 0))
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Crash(node)
	}
	scenario.startNodes(scenario.ListSiteNodes(0))
	scenario.WaitForCommits("two of three remote witnesses run", 0)
}

func TestSuccessorsOfDrainedWitnessesConfirmOnlyAfterAReport(t *testing.T) {
	t.Parallel()
	for _, isDownDuringDrain := range []bool{false, true} {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 5}}, 900)
		nodes := scenario.ListSiteNodes(0)
		crashSite := func() {
			for _, node := range nodes {
				scenario.Crash(node)
			}
		}
		scenario.RunFor(3 * time.Second)
		if isDownDuringDrain {
			crashSite()
		}
		scenario.Drain(topology.MakeNodeID(1, 0))
		scenario.Drain(topology.MakeNodeID(1, 1))
		scenario.RunFor(3 * time.Second)
		crashSite()
		scenario.startNodes(nodes)
		if isDownDuringDrain {
			scenario.RunFor(progressDelay)
			scenario.require(!scenario.hasLeadership(0) && !scenario.hasQuorum(0), "expected a permitted stall with one of three records")
			for _, node := range nodes {
				scenario.require(scenario.Vouch(node, 0) == nil, "node=%d refused the vouch", node)
			}
		}
		scenario.WaitForCommits("the new witnesses have a record, or an operator has vouched", 0)
	}
}

// The oracle does not know which nodes are witnesses, so it would permit a stall in the second case.
func TestDrainsDuringAnOutageNeedNoVouchIfTheWitnessesRemain(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		nodeIndexes []int
		isUndrained bool
	}{{[]int{0, 1}, true}, {[]int{3, 4}, false}} {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 5}}, 900)
		nodes := scenario.ListSiteNodes(0)
		scenario.RunFor(3 * time.Second)
		for _, node := range nodes {
			scenario.Crash(node)
		}
		for _, index := range testCase.nodeIndexes {
			scenario.Drain(topology.MakeNodeID(1, index))
		}
		scenario.startNodes(nodes)
		if testCase.isUndrained {
			scenario.RunFor(progressDelay)
			scenario.require(!scenario.hasLeadership(0), "expected a stall while two witnesses are drained")
			for _, index := range testCase.nodeIndexes {
				scenario.Undrain(topology.MakeNodeID(1, index))
			}
		}
		scenario.WaitForCommits("the witnesses of shard 0 are undrained", 0)
	}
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

// Site 1 missed the sale. If site 2 is cut off at the restore, the copies elect a leader, whose short fork must not
// halt the latest disks.
func TestRestoredSiteWithStaleWitnesses(t *testing.T) {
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
		hasLeader := scenario.runUntil(3*time.Second, func() bool { return scenario.hasLeadership(0) })
		scenario.require(hasLeader != isDetectable, "hasLeader=%t on the old disks", hasLeader)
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
