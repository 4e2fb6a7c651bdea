package allocator

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A recovery, or a leader of an earlier release, lowers a shard's count. A router's higher one would pass every later refusal.
func TestCallWithARefusalCountAboveTheShardsIsStale(t *testing.T) {
	shard, request := newSingleShard(t), makeCart("order", 0, testPool)
	shard.createPools(10, testPool)
	request.NextRefusalNumber = 1000
	request.NextRefusalNumber = shard.expectCode(protocol.CodeStaleCall, request).ClosedRefusalCount + 1
	shard.expectCode(protocol.CodeOK, request)
}
