package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestGrownClusterServesAfterAPowerLoss(t *testing.T) {
	runGrowthSeeds(t, 6000, func(scenario *scenario, grow func() topology.ShardID) {
		added := grow()
		scenario.finishGrowth()
		grant := scenario.expectGrantAt(added, 1, protocol.CodeOK)
		scenario.RunFor(witnessDelay)
		scenario.stopAndBackUp((*Simulator).Crash, scenario.cluster.ListNodes())
		scenario.startNodes(scenario.cluster.ListNodes())
		scenario.expectReplay(grant)
		scenario.finish()
	})
}

func TestWitnessesHaltARestoredAddedShard(t *testing.T) {
	runGrowthSeeds(t, 6000, func(scenario *scenario, grow func() topology.ShardID) {
		added := grow()
		scenario.finishGrowth()
		voters := scenario.cluster.GetInitialReplicas(added)
		restoreOld, grant := scenario.BackUpDisks(voters), scenario.expectGrantAt(added, 1, protocol.CodeOK)
		scenario.RunFor(witnessDelay)
		restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, voters)
		restoreOld()
		scenario.startNodes(voters)
		scenario.requireNoLoss(voters[0], grant)
		scenario.requireHalt(voters[0], added)
		restoreLatest()
		scenario.startNodes(voters)
		scenario.expectReplay(grant)
	})
}

// Site 0 grows while site 1 is down. Only the watermarks of its witness records then know of the grant.
func TestWitnessWatermarksOfALaterSiteSurviveGrowth(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 900)
	scenario.RunFor(3 * time.Second)
	nodes, voters, restored := scenario.cluster.ListNodes(), scenario.ListSiteNodes(1), topology.MakeShardID(1, 0)
	restoreOld, grant := scenario.BackUpDisks(nodes), scenario.grantAtShard(restored, 5)
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, voters)
	scenario.AddShards(0, 1)
	restoreOld()
	scenario.startNodes(nodes)
	scenario.requireNoLoss(voters[0], grant)
	scenario.requireHalt(voters[0], restored)
}

// The witnesses start on old disks with a configuration that lacks the added site, and then load the current one.
func TestWitnessChecksItsWatermarkWhenItsConfigurationGainsTheShard(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 900)
	oldCluster := scenario.cluster
	added := topology.MakeShardID(scenario.AddSite(3), 0)
	scenario.finishGrowth()
	scenario.RunFor(3 * time.Second)
	voters, restoreOld := scenario.ListSiteNodes(1), scenario.BackUpDisks(scenario.cluster.ListNodes())
	scenario.expectCode(protocol.CodeOK, 1, protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeShardID(added)})
	scenario.RunFor(witnessDelay)
	scenario.stopAndBackUp((*Simulator).Crash, voters)
	restoreOld()
	scenario.restartSiteWith(0, oldCluster)
	scenario.RunFor(time.Second)
	for _, id := range initialVoters {
		scenario.nodes[id].staleCluster = nil
		scenario.nodes[id].process.reloadCluster()
	}
	scenario.RunFor(time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.startNodes(slices.Concat(initialVoters, voters))
	scenario.RunFor(3 * time.Second)
	scenario.requireHalt(voters[0], added)
}

func (scenario *scenario) requireHalt(node topology.NodeID, id topology.ShardID) {
	scenario.t.Helper()
	status, _ := scenario.nodes[node].findReplica(id)
	scenario.require(status.IsHalted, "status=%+v, expected a halted shard", status)
}

// The shards of a cluster that began with one site have no remote witness that counts for a quorum.
func TestAddedSiteRevealsARestoreOfTheFirstSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
	scenario.AddSite(3)
	scenario.finishGrowth()
	scenario.RunFor(3 * time.Second)
	restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.requireNoLoss(0, grant)
	scenario.expectStoppedShard(0, "halted")
	restoreLatest()
	scenario.startNodes(initialVoters)
	scenario.WaitForCommits("the latest disks are back", 0)
	scenario.requireNoLoss(0, grant)
	scenario.Partition(initialVoters)
	scenario.RunFor(retirementDelay)
	scenario.rebootNodes(initialVoters)
	scenario.WaitForCommits("the added site has long been cut off", 0)
	scenario.requireNoLoss(0, grant)
}
