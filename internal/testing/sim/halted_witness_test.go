package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// twoRestoredSites has sites 0 and 1 powered off on old volumes. Only site 2 knows of their later grants.
type twoRestoredSites struct {
	*scenario
	// witnesses holds the nodes of site 1, and latestRestores the functions that return their latest disks.
	witnesses      []topology.NodeID
	latestRestores []func()
	grant          *Call // Of site 0.
}

func restoreTwoSites(t *testing.T, shardCounts ...int) *twoRestoredSites {
	scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	sites := &twoRestoredSites{scenario: scenario, witnesses: scenario.ListSiteNodes(1)}
	nodes := slices.Concat(initialVoters, sites.witnesses)
	restoreOld := scenario.BackUpDisks(nodes)
	if len(shardCounts) > 3 { // Site 3 misses the grants.
		defer scenario.Partition(scenario.ListSiteNodes(3))()
	}
	sites.grant = scenario.grantAtShard(0, 5)
	scenario.grantAtShard(topology.MakeShardID(1, 0), 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, nodes)
	for _, id := range sites.witnesses {
		sites.latestRestores = append(sites.latestRestores, scenario.BackUpDisk(id))
	}
	restoreOld()
	return sites
}

// haltWitnesses starts site 1, and wipes site 2 once that has halted it.
func (sites *twoRestoredSites) haltWitnesses() {
	sites.startNodes(sites.witnesses)
	sites.RunFor(3 * time.Second)
	for _, id := range sites.witnesses {
		sites.requireHalt(id, topology.MakeShardID(1, 0))
	}
	sites.wipeNodes(sites.ListSiteNodes(2)...)
}

// wipeNodes reboots nodes on empty disks. They then respond to polls, but have no evidence.
func (scenario *scenario) wipeNodes(nodes ...topology.NodeID) {
	for _, id := range nodes {
		scenario.Crash(id)
		scenario.WipeDisk(id)
	}
	scenario.startNodes(nodes)
}

// vouchForSite ignores the refusals of the replicas that are not waiting.
func (simulator *Simulator) vouchForSite(siteIndex int) {
	for _, id := range simulator.listSiteShards(siteIndex) {
		for _, node := range simulator.ListSiteNodes(siteIndex) {
			_ = simulator.Vouch(node, id)
		}
	}
}

func TestHaltedSiteConfirmsNoOtherSite(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3)
	sites.haltWitnesses()
	sites.startNodes(initialVoters)
	sites.requireNoLoss(0, sites.grant)
}

// Without their third voter, the two witnesses of shard 0 do not halt again.
func TestHaltedWitnessesConfirmNothingAfterAReboot(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3)
	sites.haltWitnesses()
	sites.stopAndBackUp((*Simulator).Crash, sites.witnesses)
	sites.startNodes(slices.Concat(initialVoters, sites.witnesses[:2]))
	sites.requireNoLoss(0, sites.grant)
}

// The witness of shard 0 in site 1 keeps its old volume, and its replicas lose their marks.
func TestHaltedWitnessConfirmsNothingAfterItHasCaughtUp(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3, 3)
	sites.haltWitnesses()
	for _, restoreLatest := range sites.latestRestores[1:] {
		restoreLatest()
	}
	sites.startNodes(sites.witnesses)
	sites.RunFor(time.Second)
	sites.vouchForSite(1)
	for _, id := range sites.listSiteShards(1) {
		sites.WaitUntil("the replica has caught up", progressDelay, func() bool {
			status, _ := sites.nodes[sites.witnesses[0]].findReplica(id)
			return status.IsProven
		})
	}
	sites.RunFor(time.Second)
	sites.startNodes(initialVoters)
	sites.requireNoLoss(0, sites.grant)
}

// Two voters of site 1 know that they both lack a commit, but cannot halt while the third is down.
func TestQuorumThatLacksACommitConfirmsNoOtherSite(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3)
	sites.startNodes(sites.witnesses[:2])
	sites.RunFor(2 * time.Second)
	sites.wipeNodes(sites.ListSiteNodes(2)...)
	sites.startNodes(initialVoters)
	sites.requireNoLoss(0, sites.grant)
}

// Site 0 has the confirmations of site 1, and still waits for site 2, when the third voter of site 1 brings the evidence.
func TestHaltWithdrawsAConfirmation(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3)
	sites.startNodes(sites.witnesses[2:])
	sites.RunFor(2 * time.Second)
	reconnect := sites.Partition(sites.ListSiteNodes(2))
	heal := sites.Partition(sites.witnesses[2:])
	sites.startNodes(slices.Concat(initialVoters[:2], sites.witnesses))
	sites.RunFor(2 * time.Second)
	heal()
	sites.RunFor(2 * time.Second)
	sites.wipeNodes(sites.ListSiteNodes(2)...)
	reconnect()
	sites.startNodes(initialVoters)
	sites.requireNoLoss(0, sites.grant)
}

// Site 1 never halts, because its third voter has its latest disk. The other two catch up.
func TestRestoredWitnessesConfirmNothingAfterTheyHaveCaughtUp(t *testing.T) {
	t.Parallel()
	sites := restoreTwoSites(t, 3, 3, 3)
	sites.latestRestores[2]()
	sites.startNodes(sites.witnesses)
	sites.RunFor(3 * time.Second)
	sites.Crash(sites.witnesses[2])
	sites.wipeNodes(sites.ListSiteNodes(2)...)
	sites.startNodes(initialVoters)
	sites.requireNoLoss(0, sites.grant)
}

// restoreWitnessesOneAtATime powers site 0 off after a grant. Only the leaders of site 1 know of the entries that its two
// restored nodes have lost, and its third node then loses its disk.
func restoreWitnessesOneAtATime(t *testing.T) (scenario *scenario, restoreVoters func(), grant *Call) {
	scenario = newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	witnesses, restoreVoters := scenario.ListSiteNodes(1), scenario.BackUpDisks(initialVoters)
	restores := []func(){scenario.BackUpDisk(witnesses[0]), scenario.BackUpDisk(witnesses[1])}
	grant = scenario.grantAtShard(0, 5)
	for _, id := range scenario.listSiteShards(1) {
		scenario.grantAtShard(id, 5)
	}
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for index, restoreWitness := range restores {
		scenario.Crash(witnesses[index])
		restoreWitness()
		scenario.Start(witnesses[index])
		scenario.RunFor(3 * time.Second)
	}
	scenario.wipeNodes(witnesses[2])
	return scenario, restoreVoters, grant
}

func TestWitnessesThatLackAcknowledgedEntriesConfirmNothing(t *testing.T) {
	t.Parallel()
	scenario, restoreVoters, grant := restoreWitnessesOneAtATime(t)
	restoreVoters()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
}

// The running nodes cannot tell this from the previous test.
func TestIntactVotersBesideRestoredWitnessesNeedAVouch(t *testing.T) {
	t.Parallel()
	scenario, _, _ := restoreWitnessesOneAtATime(t)
	scenario.startNodes(initialVoters)
	scenario.RunFor(progressDelay)
	scenario.require(!scenario.hasLeadership(0) && !scenario.canConfirmDisks(0), "hasLeadership=%t canConfirmDisks=%t, expected both false",
		scenario.hasLeadership(0), scenario.canConfirmDisks(0))
	scenario.vouchForSite(0)
	scenario.WaitForCommits("an operator has vouched", 0)
}

// The start saves the marks at once, and the outdated records only with the WAL's first flush.
func TestWitnessesMarkedAsOldConfirmNothingAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	nodes, witnesses := scenario.GetCluster().ListNodes(), scenario.ListSiteNodes(1)
	restoreOld, grant := scenario.BackUpDisks(nodes), scenario.grantAtShard(0, 5)
	scenario.grantAtShard(topology.MakeShardID(1, 0), 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	restoreOld()
	scenario.startNodes(witnesses)
	scenario.stopAndBackUp((*Simulator).Crash, witnesses)
	scenario.startNodes(nodes)
	scenario.requireNoLoss(0, grant)
}

// Each of the two witnesses halts beside empty disks, so no quorum of logs lacks a commit.
func TestWitnessesThatHaltBesideEmptyDisksConfirmNothing(t *testing.T) {
	t.Parallel()
	scenario := newRollbackScenario(t, 3, 5, 3)
	remoteNodes := scenario.ListSiteNodes(1)
	restoredNodes := slices.Concat(initialVoters, remoteNodes[:2])
	restoreOld, grant := scenario.BackUpDisks(restoredNodes), scenario.grantAtShard(0, 5)
	for _, index := range []int{1, 3} {
		scenario.grantAtShard(topology.MakeShardID(1, index), 1)
	}
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, restoredNodes)
	restoreOld()
	scenario.wipeNodes(remoteNodes[2:]...)
	scenario.startNodes(remoteNodes[:2])
	scenario.RunFor(3 * time.Second)
	scenario.requireHalt(remoteNodes[0], topology.MakeShardID(1, 3))
	scenario.requireHalt(remoteNodes[1], topology.MakeShardID(1, 1))
	scenario.wipeNodes(scenario.ListSiteNodes(2)...)
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
}
