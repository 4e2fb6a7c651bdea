package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// runGrowthSeeds passes test a function that adds a shard for even seeds, and a site for odd ones.
func runGrowthSeeds(t *testing.T, limit int64, test func(scenario *scenario, grow func() (added topology.ShardID))) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{4, 4}}, limit)
		test(scenario, func() topology.ShardID {
			if seed%2 == 1 {
				return topology.MakeShardID(scenario.AddSite(3), 1)
			}
			scenario.AddSpare(0)
			return scenario.AddShards(0, 1)[0]
		})
	})
}

func (scenario *scenario) finishGrowth() {
	scenario.CreateShards()
	scenario.waitForGrowth()
}

func (scenario *scenario) expectGrantAt(home topology.ShardID, quantity int64, expected protocol.Code) *Call {
	scenario.t.Helper()
	return scenario.expectCode(expected, home.GetSiteIndex(), makeGrant(scenario.MakeShardID(home), quantity))
}

// sellWithNodeIDs sends each grant once, with an id that a node of site 0 has selected. It returns their home shards.
func (scenario *scenario) sellWithNodeIDs(duration time.Duration) (homes []topology.ShardID) {
	scenario.t.Helper()
	for _, call := range scenario.runArrivals(20*time.Millisecond, duration, func() *Call {
		node := scenario.drawSiteNode(0)
		homes = append(homes, scenario.nodes[node].process.engine.SelectShards("", 1)...)
		return scenario.Submit(node, makeGrant(scenario.MakeShardID(homes[len(homes)-1]), 1), nil)
	}) {
		scenario.require(call.Response.Code == protocol.CodeOK, "%v", call)
	}
	return homes
}

func TestGrowthAcrossASplitFailsNoRequest(t *testing.T) {
	runGrowthSeeds(t, 60000, func(scenario *scenario, grow func() topology.ShardID) {
		initialNodes, added := scenario.cluster.ListNodes(), grow()
		scenario.sellWithNodeIDs(2 * time.Second)
		scenario.CreateShards()
		scenario.WaitUntil("the shard has been created", growthTimeout, func() bool { return scenario.getGroup(added).status.AppliedIndex > 0 })
		heal := scenario.Partition(scenario.ListSiteNodes(1))
		scenario.sellWithNodeIDs(5 * time.Second)
		scenario.require(!scenario.isRegistered(added), "the shard serves, although site 1 has not committed its map")
		scenario.require(scenario.countNodes(initialNodes, (*node).isReady) == len(initialNodes), "an initial node is not ready")
		heal()
		homes := scenario.sellWithNodeIDs(4 * time.Second)
		scenario.require(slices.Contains(homes, added) == (added.GetSiteIndex() == 0), "homes=%v", formatIDs(homes))
		scenario.expectGrantAt(added, scenario.GetTotals(showPool).GetUnallocated(), protocol.CodeOK)
		scenario.finish()
	})
}

func TestAddedShardWaitsForEveryShard(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{4, 4}, ReplicaCount: 1}, 100)
		stopped, added := scenario.cluster.ListNodes()[seed], scenario.AddShards(0, 1)[0]
		scenario.CreateShards()
		scenario.WaitUntil("the shard has a leader", growthTimeout, func() bool { return scenario.hasLeadership(added) })
		scenario.Kill(stopped)
		scenario.RunFor(3 * time.Second)
		scenario.require(scenario.hasLeadership(added) && !scenario.isRegistered(added), "expected a leader that waits for a registrar")
		scenario.finish()
	})
}

func TestPoolThatWasDeletedBeforeGrowthIsNotFound(t *testing.T) {
	runGrowthSeeds(t, 100, func(scenario *scenario, grow func() topology.ShardID) {
		scenario.expectGrantAt(scenario.cluster.GetOrigin(showPool), 100, protocol.CodeOK)
		added := grow()
		scenario.RunFor(maxLayoutDelay)
		scenario.expectCode(protocol.CodeOK, 0, makeDeletion(true)) // It does not wait for a shard that has not been created.
		scenario.finishGrowth()
		for _, home := range scenario.listSiteShards(added.GetSiteIndex()) {
			scenario.expectGrantAt(home, 1, protocol.CodePoolNotFound)
		}
		scenario.finish()
	})
}

func TestOriginWithAnOldConfigurationFinishesNoDeletion(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 6000)
	oldCluster, originSite := scenario.cluster, scenario.cluster.GetOrigin(showPool).GetSiteIndex()
	added := scenario.AddShards(1-originSite, 1)[0]
	scenario.finishGrowth()
	grant := scenario.expectGrantAt(added, 1, protocol.CodeOK)
	scenario.restartSiteWith(originSite, oldCluster)
	scenario.RunFor(3 * time.Second)
	for _, request := range []protocol.Request{grant.Request, makeDeletion(true)} {
		call := scenario.submitOnce(scenario.drawSiteNode(originSite), request)
		scenario.require(call.Response.Code.IsRetryable(), "%v", call)
	}
	scenario.restartSiteWith(originSite, nil)
	scenario.RunFor(3 * time.Second)
	scenario.expectGrantAt(added, 1, protocol.CodePoolNotFound)
	scenario.finish()
}

func TestDirectoryOfAnAddedShardRefusesAnOldConfiguration(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	oldCluster := scenario.cluster
	added := scenario.AddShards(0, 1)[0]
	scenario.finishGrowth()
	follower := scenario.cluster.GetInitialReplicas(added)[1]
	scenario.Kill(follower)
	scenario.nodes[follower].staleCluster = oldCluster
	scenario.Start(follower)
	scenario.expectViolation("a shard that the configuration does not list")
}

func TestWrongLayoutOfAnAddedSiteGivesNoIDASecondHome(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	siteIndex := scenario.AddSite(4)
	scenario.finishGrowth()
	wrong := *scenario.cluster
	wrong.Sites = slices.Clone(wrong.Sites)
	wrong.Sites[siteIndex].ShardCount = 3
	scenario.nodes[0].staleCluster = &wrong
	scenario.nodes[0].process.reloadCluster()
	for range 10 {
		scenario.submitOnce(0, scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1)).Request)
	}
	scenario.expectUnits(10, 0)
}

func TestDivergentConfigurationAddsNoShard(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 6000)
		initial := scenario.cluster
		first := scenario.AddShards(0, 3)[0]
		scenario.finishGrowth()
		scenario.expectGrantAt(first, 1, protocol.CodeOK)

		// The second addition is made to a copy of the initial file, so it reuses the map versions of the first.
		second := scenario.AddShards(1, 3)
		divergent := *initial
		divergent.Sites = slices.Clone(initial.Sites)
		divergent.Sites[1].Nodes = scenario.cluster.Sites[1].Nodes
		divergent.AppendShards(1, 3)
		scenario.restartNodesWith(divergent.ListNodes(), &divergent)
		scenario.CreateShards()
		scenario.RunFor(growthTimeout)
		request := makePoolDeletion(showPool, "deletion", true) // It may finish before its repeat, which without a key gets pool_not_found.
		deletion := scenario.submitOnce(0, request)
		scenario.require(deletion.Response.Code.IsRetryable(), "%v", deletion)
		scenario.require(!slices.ContainsFunc(second, scenario.isRegistered), "a shard of the divergent map serves")

		scenario.restartNodesWith(divergent.ListNodes(), nil)
		scenario.waitForGrowth()
		scenario.expectCode(protocol.CodeOK, 0, request)
		scenario.finish()
	})
}

func TestAddedShardIsCreatedOnceAndHasWitnesses(t *testing.T) {
	runGrowthSeeds(t, 6000, func(scenario *scenario, grow func() topology.ShardID) {
		added := grow()
		scenario.RunFor(3 * time.Second)
		scenario.require(scenario.getGroup(added).status.AppliedIndex == 0, "the shard was created without a bootstrap")
		scenario.finishGrowth()
		grant := scenario.expectGrantAt(added, 1, protocol.CodeOK)
		scenario.RunFor(witnessDelay)
		replicas := scenario.cluster.GetInitialReplicas(added)
		for _, id := range replicas {
			scenario.Crash(id)
			scenario.WipeDisk(id)
			scenario.Start(id)
		}
		for range 50 {
			scenario.Bootstrap(replicas[0])
			scenario.RunFor(100 * time.Millisecond)
		}
		retry := scenario.submitOnce(replicas[0], grant.Request)
		status, _ := scenario.nodes[replicas[0]].findReplica(added)
		scenario.require(status.IsHalted && !retry.IsFinal(), "%v with status=%+v", retry, status)
	})
}

func TestLeadersWhoseConfigurationLacksASiteKeepServing(t *testing.T) {
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	oldCluster := scenario.cluster
	added := topology.MakeShardID(scenario.AddSite(3), 0)
	scenario.finishGrowth()
	grant := scenario.expectGrantAt(0, 40, protocol.CodeOK)
	scenario.expectGrantAt(added, 60, protocol.CodeOK)
	scenario.expectGrantAt(added, 1, protocol.CodeSoldOut) // The origin's ledger now has a link and a lease holder there.
	scenario.restartSiteWith(0, oldCluster)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(grant.Request.ID, "", 0))
	scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), 5))
	scenario.RunFor(3 * time.Second)
	scenario.restartSiteWith(0, nil)
	scenario.expectGrantAt(added, 45, protocol.CodeOK)
	scenario.finish()
}

// restartSiteWith restarts a site's nodes on an old configuration, or on the current one if cluster is nil.
func (scenario *scenario) restartSiteWith(siteIndex int, cluster *topology.Cluster) {
	scenario.restartNodesWith(scenario.ListSiteNodes(siteIndex), cluster)
}

func (scenario *scenario) restartNodesWith(nodes []topology.NodeID, cluster *topology.Cluster) {
	for _, id := range nodes {
		scenario.Kill(id)
		scenario.nodes[id].staleCluster = cluster
		scenario.Start(id)
	}
}
