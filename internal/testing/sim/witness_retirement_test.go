package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// retirementDelay is the time from a node's failure within which every serving shard retires it.
const retirementDelay = defaultReplacementTimeout + time.Second

func (scenario *scenario) rebootNodes(nodes []topology.NodeID) {
	scenario.stopAndBackUp((*Simulator).Crash, nodes)
	scenario.startNodes(nodes)
}

func (scenario *scenario) requireRetiredWitnesses(expected ...topology.NodeID) {
	scenario.t.Helper()
	status, _ := scenario.nodes[scenario.GetLeader(0)].findReplica(0)
	retired := status.RetiredWitnesses
	scenario.require(slices.Equal(retired, expected), "retired=%v, expected %v", formatIDs(retired), formatIDs(expected))
}

func listNodeIDs(siteIndex int, indexes ...int) (nodes []topology.NodeID) {
	for _, index := range indexes {
		nodes = append(nodes, topology.MakeNodeID(siteIndex, index))
	}
	return nodes
}

func TestPowerLossDoesNotWaitForLongDeadNodes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		config    Config
		deadNodes []topology.NodeID
	}{
		"remote witness":          {Config{ShardCounts: []int{3, 3, 3}}, listNodeIDs(1, 1)},
		"most remote witnesses":   {Config{ShardCounts: []int{3, 6}}, listNodeIDs(1, 0, 2)},
		"all but one remote node": {Config{ShardCounts: []int{4, 3}}, listNodeIDs(1, 0, 1)},
		"a site and a node":       {Config{ShardCounts: []int{3, 5, 3}}, append(listNodeIDs(1, 0, 1, 2, 3, 4), topology.MakeNodeID(2, 0))},
		"three substitutes":       {Config{ShardCounts: []int{3, 9}}, listNodeIDs(1, 3, 5, 7)},
		"the only local witness":  {Config{ShardCounts: []int{4}}, listNodeIDs(0, 3)},
		"most local witnesses":    {Config{ShardCounts: []int{6}}, listNodeIDs(0, 3, 5)},
		"replaced voter":          {Config{ShardCounts: []int{4, 3}}, listNodeIDs(0, 0)},
		"witness of a sole voter": {Config{ShardCounts: []int{2, 2}, ReplicaCount: 1}, listNodeIDs(1, 0)},
	} {
		for stopName, stopNode := range map[string]func(*Simulator, topology.NodeID){"reboot": (*Simulator).Crash, "restart": (*Simulator).Kill} {
			t.Run(name+"/"+stopName, func(t *testing.T) {
				t.Parallel()
				scenario := newScenario(t, test.config, 9000)
				scenario.grantAndWaitForReports()
				scenario.stopAndBackUp((*Simulator).Crash, test.deadNodes)
				scenario.RunFor(retirementDelay + time.Second)
				scenario.requireRetiredWitnesses(test.deadNodes...)
				scenario.WaitUntil("the oracle permits no wait for the nodes", time.Minute, func() bool {
					return scenario.countNodes(test.deadNodes, func(node *node) bool { return node.isLongDead(0) }) == len(test.deadNodes)
				})
				survivors := slices.DeleteFunc(scenario.ListSiteNodes(0), func(id topology.NodeID) bool { return slices.Contains(test.deadNodes, id) })
				for range 2 { // The second leader must keep the retirements.
					scenario.stopAndBackUp(stopNode, survivors)
					scenario.startNodes(survivors)
					scenario.require(scenario.hasQuorum(0), "hasQuorum=false, expected true")
					scenario.WaitForCommits("the stopped nodes have long been dead", 0)
				}
			})
		}
	}
}

// loseOnlyOtherSiteAndReboot leaves site 1 stopped.
func (scenario *scenario) loseOnlyOtherSiteAndReboot() {
	scenario.grantAndWaitForReports()
	scenario.stopAndBackUp((*Simulator).Crash, scenario.ListSiteNodes(1))
	scenario.RunFor(3 * retirementDelay)
	scenario.requireRetiredWitnesses()
	scenario.rebootNodes(scenario.ListSiteNodes(0))
}

// The voters cannot tell this from TestSnapshotsFromALongCutWaitForTheOtherSites.
func TestKnownBugPowerLossBesideTheOnlyOtherSiteLongDead(t *testing.T) {
	expectScenarioFailure(t, stallSymptom, []int{4, 3}, func(scenario *scenario) {
		scenario.loseOnlyOtherSiteAndReboot()
		scenario.WaitForCommits("the other site has long been dead", 0)
	})
}

// None of its witnesses is retired, so the wait lasts until the last one returns, and needs no operator.
func TestWaitForTheOnlyOtherSiteEndsAtItsReturn(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{4, 3}}, 9000)
	scenario.loseOnlyOtherSiteAndReboot()
	for _, id := range scenario.ListSiteNodes(1) {
		scenario.RunFor(3 * time.Second)
		scenario.expectStoppedShard(0, "waiting for witnesses=")
		scenario.Start(id)
	}
	scenario.require(scenario.hasQuorum(0), "hasQuorum=false, expected true")
	scenario.WaitForCommits("every node runs on an intact disk", 0)
}

// The witnesses of other sites have the grant on record, and are unreachable at the restore.
func TestSnapshotsFromALongCutWaitForTheOtherSites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		shardCounts    []int
		addedSiteCount int
		deadNodes      []topology.NodeID
	}{
		"two sites":             {shardCounts: []int{3, 3}},
		"five sites":            {shardCounts: []int{3, 3, 3, 3, 3}},
		"two added sites":       {shardCounts: []int{3}, addedSiteCount: 2},
		"one remaining witness": {shardCounts: []int{3, 3}, deadNodes: listNodeIDs(1, 0, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: test.shardCounts}, 9000)
			for range test.addedSiteCount {
				scenario.AddSite(3)
				scenario.finishGrowth()
			}
			scenario.grantAndWaitForReports()
			scenario.config.SkipsStateChecks = true
			scenario.stopAndBackUp((*Simulator).Crash, test.deadNodes)
			scenario.RunFor(retirementDelay + time.Second)
			heal := scenario.Partition(initialVoters)
			scenario.RunFor(2 * retirementDelay)
			restoreOld := scenario.BackUpDisks(initialVoters)
			heal()
			scenario.RunFor(3 * time.Second)
			grant := scenario.grantAtShard(0, 5)
			scenario.RunFor(witnessDelay)
			scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			restoreOld()
			heal = scenario.Partition(initialVoters)
			scenario.startNodes(initialVoters)
			scenario.requireNoLoss(0, grant)
			scenario.expectStoppedShard(0, "waiting for witnesses=")
			heal()
			scenario.requireNoLoss(0, grant)
			scenario.expectStoppedShard(0, "halted")
		})
	}
}

// A restart gives one witness another ping phase than the others, so that their timeouts end at different times.
func TestCutRetiresNoRemoteWitnessAtAnyPingPhase(t *testing.T) {
	t.Parallel()
	scenario, witness := newScenario(t, Config{ShardCounts: []int{3, 3}}, 9000), topology.MakeNodeID(1, 0)
	for delay := 2 * time.Second; delay < defaultReplacementTimeout*3/4; delay += time.Second {
		scenario.Kill(witness)
		scenario.RunFor(retirementDelay + delay)
		scenario.Start(witness)
		scenario.RunFor(delay)
		heal := scenario.Partition(initialVoters)
		scenario.RunFor(retirementDelay)
		scenario.requireRetiredWitnesses()
		heal()
		scenario.RunFor(3 * time.Second)
	}
}

func TestSequenceWithABackupFromALongCutLosesNothing(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "3,3", "cut-site,wait,back-up,heal,cut-site,REBOOT-AND-RESTORE-SITE")
}

// The restored voters cannot tell this from a power loss beside an added site that has long been dead, or has never started.
func TestAssumptionOnlyAddedSiteIsRetiredOnSnapshots(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, lossSymptom, func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
		scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.config.SkipsStateChecks = true
		heal := scenario.Partition(initialVoters)
		scenario.RunFor(retirementDelay + time.Second)
		restoreOld := scenario.BackUpDisks(initialVoters)
		heal()
		grant := scenario.grantAtShard(0, 5)
		scenario.RunFor(witnessDelay)
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		restoreOld()
		scenario.Partition(initialVoters)
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
	})
}

// The second half of the short timeout is less than a round trip and two ticks.
func TestRespondingNodesAreNeverRetired(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{defaultReplacementTimeout, 500 * time.Millisecond} {
		scenario := newScenario(t, Config{
			ShardCounts: []int{4, 9, 3}, MinRoundTrip: time.Millisecond, MaxRoundTrip: 3 * timing.SiteRoundTrip, Tuning: shard.Tuning{ReplacementTimeout: timeout},
		}, 9000)
		scenario.grantAndWaitForReports()
		appliedIndex := scenario.getGroup(0).status.AppliedIndex
		scenario.RunFor(3 * retirementDelay)
		scenario.require(scenario.getGroup(0).status.AppliedIndex == appliedIndex, "status=%+v, expected appliedIndex=%d", scenario.getGroup(0).status, appliedIndex)
	}
}

// runWithRetiredWitness runs a test for a local and a remote witness, which it has stopped.
func runWithRetiredWitness(t *testing.T, run func(scenario *scenario, witness topology.NodeID)) {
	t.Parallel()
	for _, witness := range []topology.NodeID{3, topology.MakeNodeID(1, 2)} {
		t.Run(fmt.Sprint("witness=", formatID(witness)), func(t *testing.T) {
			scenario := newRollbackScenario(t, 4, 3)
			scenario.Kill(witness)
			scenario.RunFor(time.Minute)
			scenario.requireRetiredWitnesses(witness)
			run(scenario, witness)
		})
	}
}

// sellBesideOnlyWitness returns a grant that no other witness has. It leaves the voters and witness stopped.
func (scenario *scenario) sellBesideOnlyWitness(witness topology.NodeID) *Call {
	nodes := append(slices.Clone(initialVoters), witness)
	heal := scenario.Partition(nodes)
	scenario.Start(witness)
	grant := scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, nodes)
	heal()
	return grant
}

func TestReadmittedWitnessCanHoldTheOnlyRecord(t *testing.T) {
	runWithRetiredWitness(t, func(scenario *scenario, witness topology.NodeID) {
		scenario.Start(witness)
		scenario.RunFor(3 * time.Second)
		restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.sellBesideOnlyWitness(witness)
		restoreOld()
		scenario.startNodes(initialVoters)
		scenario.requireWaitForNodes(grant, witness)
	})
}

// The snapshots have the witness retired, but another one has its readmission on record.
func TestDisksFromBeforeAWitnessedReadmissionHalt(t *testing.T) {
	runWithRetiredWitness(t, func(scenario *scenario, witness topology.NodeID) {
		restoreOld := scenario.BackUpDisks(initialVoters)
		scenario.Start(witness)
		scenario.RunFor(3 * time.Second)
		grant := scenario.sellBesideOnlyWitness(witness)
		restoreOld()
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
		scenario.expectStoppedShard(0, "halted")
	})
}

func TestRetiredWitnessThatRespondsHaltsRestoredVoters(t *testing.T) {
	runWithRetiredWitness(t, func(scenario *scenario, witness topology.NodeID) {
		restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.sellBesideOnlyWitness(witness)
		restoreOld()
		scenario.startNodes(append(slices.Clone(initialVoters), witness))
		scenario.requireNoLoss(0, grant)
		scenario.expectStoppedShard(0, "halted")
	})
}

// The running nodes see what they would after a power loss beside a witness that has long been dead, so the voters resume.
// See journal/witness-retirement.md.
func TestAssumptionRetiredWitnessHoldsTheOnlyRecord(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3, 3}, func(scenario *scenario) {
		witness := topology.MakeNodeID(1, 2)
		scenario.Kill(witness)
		scenario.RunFor(time.Minute)
		restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.sellBesideOnlyWitness(witness)
		restoreOld()
		scenario.startNodes(initialVoters)
		scenario.requireNoLoss(0, grant)
	})
}

func TestShardThatSkippedARetiredWitnessHaltsAtItsReturn(t *testing.T) {
	runWithRetiredWitness(t, func(scenario *scenario, witness topology.NodeID) {
		restoreOld := scenario.BackUpDisks(initialVoters)
		scenario.sellBesideOnlyWitness(witness)
		restoreOld()
		scenario.startNodes(initialVoters)
		scenario.RunFor(3 * time.Second)
		scenario.Start(witness)
		scenario.RunFor(5 * time.Second)
		scenario.expectStoppedShard(0, "halted")
	})
}

// Every witness records the grant, and no link is cut. The others are rolled back with the voters, or the cluster has no other.
func TestAssumptionRetiredWitnessIsTheOnlyNodeNotRolledBack(t *testing.T) {
	for _, shardCounts := range [][]int{{4}, {3, 3}} {
		t.Run(fmt.Sprint(shardCounts), func(t *testing.T) {
			expectScenarioFailure(t, lossSymptom, shardCounts, func(scenario *scenario) {
				nodes := scenario.cluster.ListNodes()
				others, witness := nodes[:len(nodes)-1], nodes[len(nodes)-1]
				scenario.Kill(witness)
				scenario.RunFor(retirementDelay + time.Second)
				restoreOld := scenario.BackUpDisks(others)
				scenario.Start(witness)
				grant := scenario.grantAtShard(0, 5)
				scenario.RunFor(3 * time.Second)
				scenario.stopAndBackUp((*Simulator).Crash, nodes)
				restoreOld()
				scenario.startNodes(others)
				scenario.requireNoLoss(0, grant)
			})
		})
	}
}
