package sim

import (
	"fmt"
	"io"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// sellOnVouchedMachine moves node 0, vouches for it, and sells with node 2, which then fails. Node 1 must be unreachable.
// Node 0 ends up stopped, on its former machine.
func (scenario *scenario) sellOnVouchedMachine() *Call {
	moveBack := scenario.MoveToNewMachine(0)
	scenario.Start(0)
	scenario.RunFor(time.Second)
	err := scenario.Vouch(0, 0)
	scenario.require(err == nil, "vouch error=%v", err)
	grant := scenario.grantAtShard(0, 5)
	scenario.Crash(2)
	moveBack()
	return grant
}

// No witness gets a report of the sale, and each reboots after it.
func TestWitnessesRevealAMoveThatIsRevertedAfterAVouch(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{4}, {3, 3}} {
		for _, isSkippedVoterRunning := range []bool{false, true} {
			t.Run(fmt.Sprint(shardCounts, isSkippedVoterRunning), func(t *testing.T) {
				scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: true}, 9000)
				scenario.RunFor(3 * time.Second)
				witnesses, heal := scenario.GetCluster().ListNodes()[3:], scenario.Partition(initialVoters[1:2])
				if !isSkippedVoterRunning {
					scenario.Kill(1)
				}
				grant := scenario.sellOnVouchedMachine()
				scenario.stopAndBackUp((*Simulator).Crash, witnesses)
				heal()
				scenario.startNodes(append(witnesses, 0, 1))
				scenario.requireNoLoss(0, grant)
				scenario.expectStoppedShard(0, "waiting for voters=[s0-2]")
				scenario.Start(2)
				scenario.WaitForCommits("every voter responds", 0)
				scenario.requireNoLoss(0, grant)
			})
		}
	}
}

// The witness has responded before the vouch, and is unreachable during the first half of the wait.
func TestVouchWaitsUntilAWitnessHasSyncedTheRun(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{4}}, 9000)
	scenario.RunFor(3 * time.Second)
	scenario.Kill(1)
	scenario.Crash(0)
	scenario.Start(0)
	scenario.RunFor(time.Second)
	heal := scenario.Cut([]topology.NodeID{0}, []topology.NodeID{3})
	err := scenario.Vouch(0, 0)
	scenario.require(err == nil, "vouch error=%v", err)
	scenario.RunFor(500 * time.Millisecond)
	scenario.require(!scenario.hasLeadership(0), "shard 0 has a leader before its witness has responded")
	heal()
	scenario.WaitForCommits("the witness responds", 0)
}

// In one execution node 0 only restarts, and the shard must serve. In the other it has sold on another machine. Nodes 0
// and 1 have the same files in both, and can reach no other node, so no rule prevents TestAssumptionRevertedMoveAfterAVouch.
func TestRevertedMoveWithoutAReachableWitnessEqualsARestart(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{3}, {3, 3}} {
		runExecution := func(stopNode func(*scenario)) (states []any) {
			scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: true}, 9000)
			scenario.RunFor(3 * time.Second)
			heal := scenario.Partition(initialVoters[1:2])
			scenario.RunFor(2 * time.Second)
			stopNode(scenario)
			scenario.Partition(initialVoters)
			scenario.RunFor(scenario.config.MaxRoundTrip) // A witness's response from before the cut would still reach node 0.
			for _, id := range initialVoters[:2] {
				states = append(states, readFiles(t, scenario.nodes[id].fs), fmt.Sprint(scenario.nodes[id].watermarks))
			}
			heal()
			scenario.Start(0)
			scenario.RunFor(time.Second)
			scenario.WaitForCommits("two voters have proof, and one has kept running", 0)
			return states
		}
		restarted := runExecution(func(scenario *scenario) {
			scenario.Kill(0)
			scenario.Crash(2)
		})
		if moved := runExecution(func(scenario *scenario) { scenario.sellOnVouchedMachine() }); !reflect.DeepEqual(restarted, moved) {
			t.Errorf("shardCounts=%v: the disks or watermarks of the two executions differ", shardCounts)
		}
	}
}

func readFiles(t *testing.T, fs *disk.MemoryFS) map[string][]byte {
	names, listErr := fs.List()
	files := map[string][]byte{}
	for _, name := range names {
		file, err := fs.OpenFile(name)
		if err == nil {
			files[name], err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(files) == 0 {
		t.Fatalf("the disk has no files, err=%v", listErr)
	}
	return files
}

// The witness is down, so the vouch waits for WitnessTimeout. At that time the other voter's last response is too old.
func TestPendingVouchSurvivesOnlyABriefLackOfResponses(t *testing.T) {
	t.Parallel()
	for _, isBrief := range []bool{true, false} {
		scenario := newScenario(t, Config{ShardCounts: []int{4}}, 9000)
		scenario.RunFor(3 * time.Second)
		scenario.Kill(1)
		scenario.Kill(3)
		scenario.Crash(0)
		scenario.Start(0)
		scenario.RunFor(time.Second)
		heal := scenario.Partition(initialVoters[:1])
		err := scenario.Vouch(0, 0)
		scenario.require(err == nil, "vouch error=%v", err)
		if scenario.RunFor(recovery.WitnessTimeout + recovery.MaxResponseAge/4); !isBrief {
			scenario.RunFor(recovery.MaxResponseAge)
		}
		heal()
		scenario.RunFor(progressDelay)
		scenario.require(scenario.hasLeadership(0) == isBrief, "hasLeadership=%t, expected %t", !isBrief, isBrief)
	}
}
