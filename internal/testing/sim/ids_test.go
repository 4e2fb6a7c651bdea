package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestNamedShardDecidesItsIDs(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 100_000)
	scenario.waitForQuiescence()
	for _, shard := range scenario.GetCluster().ListShards() {
		// These ids differ only in their shard.
		grant, expectedFree := makeGrant("@"+scenario.GetCluster().FormatShard(shard)+":order", 1), scenario.GetFreeUnits(shard, showPool)-1
		for siteIndex := range 2 {
			call := scenario.expectCode(protocol.CodeOK, siteIndex, grant)
			scenario.require(call.Response.Replayed == (siteIndex == 1) && scenario.GetFreeUnits(shard, showPool) == expectedFree, "%v, expected free=%d", call, expectedFree)
		}
	}
	scenario.finish()
}

func (scenario *scenario) listSelectedShards(node topology.NodeID, pool string) []topology.ShardID {
	return slices.Compact(slices.Sorted(slices.Values(scenario.nodes[node].process.engine.SelectShards(pool, 200))))
}

func TestNodeSelectsOwnShardForSpreadPool(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{6}}, 100_000)
	scenario.RunFor(5 * time.Second)
	for _, shard := range scenario.GetCluster().ListShards() {
		selected := scenario.listSelectedShards(scenario.GetLeader(shard), showPool)
		scenario.require(slices.Equal(selected, []topology.ShardID{shard}), "shards=%v, expected shard=%d", selected, shard)
	}
	scenario.finish()
}

func TestNodeWithoutRightsSelectsBrokerUnlessPoolIsBusy(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{6}}, 100)
	scenario.RunFor(5 * time.Second)
	broker, node := scenario.GetCluster().GetBroker(showPool, 0), scenario.GetLeader(scenario.GetCluster().GetPoolShard(showPool, 0, 3))
	requireShards := func(expected ...topology.ShardID) {
		selected := scenario.listSelectedShards(node, showPool)
		scenario.require(slices.Equal(selected, expected), "shards=%v, expected %v", selected, expected)
	}
	requireShards(broker)

	for range 200 {
		scenario.Submit(node, makeGrant(scenario.MakeShardID(broker), 1), nil)
		scenario.RunFor(100 * time.Microsecond) // A pool is no longer busy 5 ms after a single burst.
	}
	scenario.RunFor(time.Second)
	ownShard := scenario.GetCluster().GetPoolShard(showPool, 0, 3)
	requireShards(ownShard)
	scenario.submitOnce(node, makeGrant(scenario.MakeShardID(ownShard), 1))
	requireShards(broker)
	scenario.finish()
}

func TestLeadersNameOnlyTheStalledFollowerWithinMilliseconds(t *testing.T) {
	t.Parallel()
	const stalledNode = 3
	scenario := newSlownessScenario(t, 1, 6)
	listReportedNodes := func(duration time.Duration) (reported []topology.NodeID) {
		for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
			home := topology.MakeShardID(0, scenario.random.IntN(6))
			scenario.Submit(home.GetPreferredNode(), makeGrant(scenario.MakeShardID(home), 1), nil)
			scenario.RunFor(time.Millisecond)
			for _, id := range scenario.ListSiteNodes(0) {
				reported = append(reported, scenario.nodes[id].process.engine.GetReplicaManager().ListStalledFollowers()...)
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(reported)))
	}
	scenario.require(len(listReportedNodes(2*time.Second)) == 0, "a healthy node was reported")
	scenario.Pause(stalledNode)
	reported := listReportedNodes(50 * time.Millisecond)
	scenario.require(slices.Equal(reported, []topology.NodeID{stalledNode}), "reported=%v within 50 ms of the pause", reported)
	listReportedNodes(time.Second)
	scenario.require(len(listReportedNodes(time.Second)) == 0, "a node that has lost its leadership is still reported")
	scenario.Resume(stalledNode)
	reported = slices.DeleteFunc(listReportedNodes(time.Second), func(id topology.NodeID) bool { return id == stalledNode })
	scenario.require(len(reported) == 0, "the resumed node reported=%v for its own pause", reported)
	scenario.finish()
}

func TestFastShardsFollowLeadership(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{6}}, 100)
	listFastShards := func(node topology.NodeID) []topology.ShardID {
		return scenario.listSelectedShards(node, "")
	}
	scenario.RunFor(5 * time.Second)
	scenario.require(slices.Equal(listFastShards(1), []topology.ShardID{1}), "shards=%v, expected the one that the node leads", listFastShards(1))

	scenario.Drain(1)
	scenario.RunFor(10 * time.Second)
	leader := scenario.GetLeader(1)
	scenario.require(len(listFastShards(leader)) == 2 && slices.Contains(listFastShards(leader), 1), "the new leader has shards=%v", listFastShards(leader))
	scenario.require(len(listFastShards(1)) == 6, "a node without replicas has shards=%v, expected all", listFastShards(1))

	scenario.Partition([]topology.NodeID{1})
	scenario.submitOnce(1, makeGrant(scenario.MakeShardID(4), 1))
	scenario.require(!slices.Contains(listFastShards(1), 4), "shards=%v include an unreachable one", listFastShards(1))
	scenario.finish()
}

func TestNewIDsAvoidShardsWithoutDiskSpace(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{6}, Tuning: shard.Tuning{CheckpointBytes: 32 << 20}}, 100)
	lowNodes := []topology.NodeID{0, 1}
	for _, id := range lowNodes {
		scenario.Kill(id)
		scenario.nodes[id].fs.SetFaults(disk.Faults{SizeBytes: 14 << 20})
		scenario.Start(id)
		scenario.WaitUntilReady()
	}
	listSelections := func() (selected []topology.ShardID) {
		scenario.RunFor(5 * time.Second)
		for _, node := range scenario.ListSiteNodes(0) {
			selected = append(selected, scenario.listSelectedShards(node, "")...)
			for index := range 30 {
				selected = append(selected, scenario.listSelectedShards(node, fmt.Sprint("pool-", index))...)
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(selected)))
	}
	selected := listSelections()
	for _, home := range scenario.GetCluster().ListShards() {
		code := scenario.submitOnce(2, makeGrant(scenario.MakeShardID(home), 1)).Response.Code
		scenario.require(slices.Contains(selected, home) == (code == protocol.CodeOK), "shard=%d has code=%v, and selected=%v", home, code, selected)
	}
	scenario.require(len(selected) == 4, "selected=%v, expected four shards", selected)
	for _, id := range lowNodes {
		scenario.nodes[id].fs.SetFaults(disk.Faults{SizeBytes: 1 << 30})
	}
	selected = listSelections()
	scenario.require(len(selected) == 6, "selected=%v after the disks have grown, expected every shard", selected)
	scenario.finish()
}
