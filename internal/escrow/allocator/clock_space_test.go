package allocator

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestIdleShardWritesNothingAtTheHighestSpaceLevel(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "a")
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 1, TTLMillis: hourMillis})
	shard.runIterations(50)
	for _, level := range []protocol.SpaceLevel{protocol.SpaceRefusesCompletions, protocol.SpaceRefusesIDs} {
		previousCount := shard.batchCount
		shard.spaceLevel = level
		shard.runIterations(3000)
		if batchCount := shard.batchCount - previousCount; (batchCount == 0) != (level == protocol.SpaceRefusesCompletions) {
			t.Errorf("level=%d has batchCount=%d in 3 s", level, batchCount)
		}
	}
}
