package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// initialVoters are the first voters of shard 0.
var initialVoters = []topology.NodeID{0, 1, 2}

// runWithAndWithoutReboots runs test with process kills, which keep the watermarks, and with power losses.
func runWithAndWithoutReboots(t *testing.T, name string, test func(t *testing.T, stopNode func(*Simulator, topology.NodeID))) {
	for stopName, stopNode := range map[string]func(*Simulator, topology.NodeID){"kill": (*Simulator).Kill, "reboot": (*Simulator).Crash} {
		t.Run(name+"/"+stopName, func(t *testing.T) {
			t.Parallel()
			test(t, stopNode)
		})
	}
}

// replaceInitialVoters drains the initial voters, and waits until those that run hold no replica.
func (scenario *scenario) replaceInitialVoters() {
	for !scenario.canDrain(initialVoters...) {
		scenario.AddSpare(0)
	}
	for _, id := range initialVoters {
		scenario.Drain(id)
	}
	scenario.pollUntil("the drains have finished", time.Minute, func() bool {
		return !slices.ContainsFunc(initialVoters, func(id topology.NodeID) bool {
			return !scenario.hasFinishedDrain(id) || scenario.nodes[id].process != nil && len(scenario.GetStatus(id).Replicas) > 0
		})
	})
}

// requestAtEveryShard asks each shard of site 0 for one unit, through the node entry.
func (scenario *scenario) requestAtEveryShard(entry topology.NodeID) (calls []*Call) {
	for _, home := range scenario.listSiteShards(0) {
		calls = append(calls, scenario.Submit(entry, makeGrant(scenario.MakeHomedID(home), 1), nil))
	}
	scenario.WaitForResponses(calls...)
	return calls
}

func (scenario *scenario) expectAtEveryShard(expected protocol.Code, entries ...topology.NodeID) {
	scenario.t.Helper()
	for _, entry := range entries {
		for _, call := range scenario.requestAtEveryShard(entry) {
			scenario.require(call.Response.Code == expected, "%v, expected %s", call, codeNames[expected])
		}
	}
}

func TestFormerInitialVotersSellNoUnitTwice(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const limit = 600
	// A stale initial voter is down during the migration, and keeps its disk.
	const stale, wiped, restored = "stale", "wiped", "restored"
	for _, shardCounts := range [][]int{{3}, {6}, {3, 3, 3}} {
		for _, disks := range [][]string{{stale, wiped, wiped}, {wiped, wiped, wiped}, {restored, restored, restored}, {stale, restored, wiped}} {
			runWithAndWithoutReboots(t, fmt.Sprint(shardCounts, disks), func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
				scenario := newScenario(t, Config{ShardCounts: shardCounts}, limit)
				scenario.waitForQuiescence()
				var restores []func()
				for _, id := range initialVoters {
					if restores = append(restores, scenario.BackUpDisk(id)); disks[id] == stale {
						stopNode(scenario.Simulator, id)
					}
				}
				scenario.replaceInitialVoters()
				scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), limit))
				for _, id := range initialVoters {
					switch stopNode(scenario.Simulator, id); disks[id] {
					case wiped:
						scenario.WipeDisk(id)
					case restored:
						restores[id]()
					}
				}
				scenario.Heal()
				scenario.RunFor(20 * time.Second)
				scenario.expectAtEveryShard(protocol.CodeSoldOut, initialVoters...)
				scenario.finish()
			})
		}
	}
}

func TestWipedFormerInitialVotersDoNotDisturbSales(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{3}, {3, 3, 3}} {
		runWithAndWithoutReboots(t, fmt.Sprint(shardCounts), func(t *testing.T, stopNode func(*Simulator, topology.NodeID)) {
			scenario := newScenario(t, Config{ShardCounts: shardCounts}, 100_000)
			scenario.replaceInitialVoters()
			for index, id := range initialVoters {
				stopNode(scenario.Simulator, id)
				scenario.WipeDisk(id)
				scenario.Schedule(time.Duration(index)*3*time.Second, func() { scenario.Start(id) })
			}
			// At first the initial voters hear only each other.
			scenario.Schedule(12*time.Second, scenario.Partition(initialVoters))
			spares := scenario.ListSiteNodes(0)[len(initialVoters):]
			for _, call := range scenario.runArrivals(50*time.Millisecond, 40*time.Second, func() *Call {
				return scenario.Submit(drawElement(scenario.GetRandom(), spares), makeGrant(scenario.MakeID(0), 1), nil)
			}) {
				scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected ok", call)
			}
			scenario.finish()
		})
	}
}

// Only the leader and the drained node learn that a step of the drain has committed, and then the leader fails.
func TestDrainSurvivesLeaderFailureAtEveryStep(t *testing.T) {
	t.Parallel()
	runAtEveryDrainStep(t, Config{ShardCounts: []int{3}}, func(scenario *scenario) {
		heal := scenario.Partition([]topology.NodeID{1, 3})
		scenario.RunFor(time.Second)
		scenario.Crash(0)
		heal()
	})
}

func TestDrainSurvivesHostFailureAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, failed := range initialVoters {
		runAtEveryDrainStep(t, Config{ShardCounts: []int{6}, HostCount: 3}, func(scenario *scenario) {
			for _, id := range scenario.ListHostNodes(failed) {
				scenario.Crash(id)
			}
		})
	}
}

// runAtEveryDrainStep drains node 2, and calls injectFault after the first membership change of shard 0. It repeats
// that in a new cluster for each later change. The shard must keep committing.
func runAtEveryDrainStep(t *testing.T, config Config, injectFault func(*scenario)) {
	const drained = 2
	for stepCount, isMember := 1, true; isMember; stepCount++ {
		scenario := newScenario(t, config, 1000)
		scenario.AddSpare(0)
		scenario.waitForQuiescence()
		scenario.Drain(drained)
		group := scenario.getGroup(0)
		stepIndex := group.status.AppliedIndex + uint64(stepCount)
		scenario.WaitUntil("the change has committed", repairTimeout, func() bool { return group.status.AppliedIndex >= stepIndex })
		_, isMember = group.joinIndexes[drained]
		injectFault(scenario)
		scenario.WaitForCommits(fmt.Sprintf("only one host has failed after stepCount=%d", stepCount), 0)
		scenario.finish()
	}
}
