package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Nodes that are short of CPU look unresponsive, so probing them heavily would keep them that way.
func TestUnresponsiveShardsGetFewProbes(t *testing.T) {
	t.Parallel()
	const shardCount, maxPacketsPerShard = 20, 10
	scenario := newScenario(t, Config{ShardCounts: []int{3, shardCount}}, 100_000)
	scenario.RunFor(2 * time.Second)
	countPackets := func() uint64 {
		before := scenario.network.packetCount
		scenario.RunFor(time.Second)
		return scenario.network.packetCount - before
	}
	idleCount := countPackets()

	scenario.Partition(scenario.ListSiteNodes(1))
	var calls []*Call
	for index := range shardCount {
		calls = append(calls, scenario.Submit(0, makeGrant(scenario.MakeHomedID(topology.MakeShardID(1, index)), 1), nil))
	}
	packetCount := countPackets() - idleCount
	t.Logf("packetCount=%d", packetCount)
	scenario.require(packetCount <= shardCount*maxPacketsPerShard, "packetCount=%d for %d unresponsive shards", packetCount, shardCount)
	scenario.WaitForResponses(calls...)
	scenario.require(len(selectCalls(calls, protocol.CodeHomeUnreachable)) == shardCount, "calls=%v, expected home_unreachable", calls)
	scenario.finish()
}

// A restarted node has missed the announcement, and presumes that the drained preferred node leads.
func TestRestartedNodeFindsAMovedShardOfItsOwnSite(t *testing.T) {
	t.Parallel()
	for nodeCount := 5; nodeCount <= 10; nodeCount++ {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
		for range nodeCount - 3 {
			scenario.AddSpare(0)
		}
		moved, nodes := topology.MakeShardID(0, 0), scenario.ListSiteNodes(0)
		scenario.Drain(nodes[0])
		scenario.RunFor(5 * time.Second)
		for _, caller := range nodes {
			for _, id := range nodes {
				if _, found := scenario.nodes[id].findReplica(moved); !found {
					scenario.Crash(id)
					scenario.Start(id)
				}
			}
			call := scenario.Submit(caller, protocol.Request{Operation: protocol.OperationGetGrant, ID: scenario.MakeHomedID(moved)}, nil)
			scenario.WaitForResponses(call)
			scenario.require(call.IsFinal(), "nodeCount=%d: %v, expected a final response", nodeCount, call)
		}
		scenario.finish()
	}
}
