package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestUncreatedShardDelaysNoBroadcastOrRead(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 100)
		var uncreated, created topology.ShardID
		if seed%2 == 0 {
			uncreated, created = scenario.AddShards(0, 1)[0], scenario.AddShards(1, 1)[0]
		} else { // The last node of a site of nine is neither a voter nor a witness of its first shard.
			siteIndex := scenario.AddSite(9)
			uncreated, created = topology.MakeShardID(siteIndex, 8), topology.MakeShardID(siteIndex, 0)
		}
		deadNode := scenario.cluster.GetPreferredLeader(uncreated)
		scenario.Kill(deadNode)
		scenario.CreateShards()
		scenario.WaitUntil("the other shard has a leader", growthTimeout, func() bool { return scenario.hasLeadership(created) })
		scenario.RunFor(2 * time.Second)
		read := scenario.submitOnce(0, protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Pools: []string{showPool}}})
		scenario.require(read.Response.Code == protocol.CodeOK && read.Response.Report.MapVersion == 0, "%v: expected mapVersion=0", read)
		deletion := scenario.submitOnce(0, makeDeletion(true))
		scenario.require(deletion.Response.Code == protocol.CodeOK, "%v", deletion)
		scenario.Start(deadNode)
		scenario.finishGrowth()
		scenario.expectGrantAt(uncreated, 1, protocol.CodePoolNotFound)
		scenario.finish()
	})
}

func TestDeadDrainedNodeDelaysNoGrowth(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{4, 3}}, 100)
	scenario.Kill(2)
	scenario.Drain(2)
	scenario.RunFor(5 * time.Second)
	added := scenario.AddShards(0, 3)[0]
	scenario.finishGrowth()
	scenario.expectGrantAt(added, 1, protocol.CodeOK)
	scenario.finish()
}

func TestConfigurationWithFewerShardsOfASiteFinishesNoDeletion(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 6000)
	omitted := topology.MakeShardID(scenario.AddSite(4), 3)
	scenario.finishGrowth()
	scenario.expectGrantAt(omitted, 1, protocol.CodeOK)
	edited := *scenario.cluster
	edited.Sites = slices.Clone(edited.Sites)
	edited.Sites[1].ShardCount = 3
	scenario.restartSiteWith(0, &edited)
	scenario.RunFor(3 * time.Second)
	deletion := scenario.submitOnce(0, makeDeletion(true))
	scenario.require(deletion.Response.Code.IsRetryable(), "%v", deletion)
	scenario.restartSiteWith(0, nil)
	scenario.expectCode(protocol.CodeOK, 0, makeDeletion(true))
	scenario.expectGrantAt(omitted, 1, protocol.CodePoolNotFound)
	scenario.finish()
}

func TestOutdatedNodeRefusesNoRemotelyDurableRepeat(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	oldCluster := scenario.cluster
	scenario.AddSite(3)
	scenario.finishGrowth()
	request := makeGrant(scenario.MakeID(0), 1)
	request.IsRemote = true
	scenario.expectCode(protocol.CodeOK, 0, request)
	scenario.restartNodesWith([]topology.NodeID{1}, oldCluster)
	scenario.RunFor(2 * time.Second)
	repeat := scenario.submitOnce(1, request)
	scenario.require(repeat.Response.Code.IsRetryable(), "%v", repeat)
	scenario.restartNodesWith([]topology.NodeID{1}, nil)
	scenario.finish()
}

func TestSiteThatWasAddedToAnOutdatedFileStartsOnTheCurrentOne(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	initialSite := scenario.cluster.Sites[0]
	scenario.AddShards(0, 1)
	scenario.finishGrowth()
	siteIndex := scenario.AddSite(3)
	divergent := *scenario.cluster
	divergent.Sites = []topology.Site{initialSite, scenario.cluster.Sites[siteIndex]}
	divergent.Sites[siteIndex].MapVersion = 1
	for _, id := range scenario.ListSiteNodes(siteIndex) {
		scenario.Kill(id)
		scenario.WipeDisk(id)
		scenario.nodes[id].staleCluster = &divergent
		scenario.Start(id)
	}
	scenario.CreateShards()
	scenario.RunFor(5 * time.Second)
	scenario.restartSiteWith(siteIndex, nil)
	scenario.finishGrowth()
	scenario.expectGrantAt(topology.MakeShardID(siteIndex, 0), 1, protocol.CodeOK)
	scenario.restartSiteWith(siteIndex, nil)
	scenario.finish()
}

func TestUncreatedShardDelaysNoSettlement(t *testing.T) {
	t.Parallel()
	for _, isAddedFirst := range []bool{true, false} {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 100)
		scenario.expectGrantAt(topology.MakeShardID(1, 0), 10, protocol.CodeOK)
		scenario.RunFor(witnessDelay)
		if !isAddedFirst {
			scenario.replaceSite(1)
		}
		uncreated := scenario.AddShards(0, 1)[0]
		deadNode := scenario.cluster.GetPreferredLeader(uncreated)
		scenario.Kill(deadNode)
		if isAddedFirst {
			scenario.replaceSite(1)
		}
		scenario.settleFromHistory()
		for _, shard := range scenario.listSiteShards(1) {
			read := scenario.expectCode(protocol.CodeOK, 1, protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: shard, Pools: []string{showPool}}})
			scenario.require(read.Response.Report.MapVersion == 0, "%v: expected mapVersion=0", read)
		}
		scenario.Start(deadNode)
		scenario.finishGrowth()
		scenario.expectGrantAt(uncreated, 90, protocol.CodeOK)
		scenario.finish()
	}
}

func TestRecoveredShardInheritsTheCommittedMap(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 100)
	added := scenario.AddShards(0, 1)[0]
	scenario.finishGrowth()
	scenario.expectGrantAt(added, 10, protocol.CodeOK)
	scenario.Kill(scenario.cluster.GetPreferredLeader(scenario.AddShards(0, 1)[0]))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(1)
	scenario.settleFromHistory()
	for _, shard := range scenario.listSiteShards(1) {
		read := scenario.expectCode(protocol.CodeOK, 1, protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: shard, Pools: []string{showPool}}})
		scenario.require(read.Response.Report.MapVersion == 1, "%v: expected mapVersion=1", read)
	}
	scenario.expectGrantAt(added, 90, protocol.CodeOK)
}

func TestAddedShardCountsNoConfirmationOfARetiredIncarnation(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 100)
	added := scenario.AddShards(0, 3)[0]
	scenario.CreateShards()
	scenario.WaitUntil("the shard has been created", growthTimeout, func() bool { return scenario.getGroup(added).status.AppliedIndex > 0 })
	voters := scenario.cluster.GetInitialReplicas(added)
	// Site 1 confirms the shard before its loss, and site 2 only after its fence.
	scenario.Partition(scenario.ListSiteNodes(2))
	scenario.RunFor(3 * time.Second)
	scenario.require(!scenario.isRegistered(added), "the shard serves without site 2")
	for _, id := range voters {
		scenario.nodes[id].staleCluster = scenario.cluster
	}
	scenario.Destroy(scenario.ListSiteNodes(1)...)
	scenario.editCluster(func(cluster *topology.Cluster) {
		recovered, err := cluster.AppendRecovery(scenario.listSiteShards(1), func(topology.NodeID) bool { return true })
		scenario.require(err == nil, "err=%v", err)
		*cluster = *recovered
	})
	scenario.RunFor(maxLayoutDelay + time.Second)
	scenario.network.faults = nil
	scenario.RunFor(5 * time.Second)
	scenario.require(!scenario.isRegistered(added), "the shard serves, although no current incarnation of site 1 has confirmed it")
}
