package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

// Nodes that are short of CPU look silent, so probing them heavily would keep them that way.
func TestSilentShardsGetFewProbes(t *testing.T) {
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
	scenario.require(packetCount <= shardCount*maxPacketsPerShard, "packetCount=%d for %d silent shards", packetCount, shardCount)
	scenario.WaitForAnswers(calls...)
	scenario.require(len(selectCalls(calls, protocol.CodeHomeUnreachable)) == shardCount, "calls=%v, expected home_unreachable", calls)
	scenario.finish()
}
