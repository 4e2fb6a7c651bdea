package allocator

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A new leader allocates memory for each pool that it reads.
func TestRegistrationOfAChildDoesNotReadEveryPlacedSibling(t *testing.T) {
	const siblingCount = 300
	shards := []*singleShard{newSingleShard(t), newSingleShard(t)} // AllocsPerRun ignores its first run.
	for _, shard := range shards {
		shard.createPools(siblingCount, testPool)
		for index := range siblingCount {
			name := fmt.Sprint("row-", index)
			shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: 1, Query: &protocol.Query{Ancestors: []string{testPool}}})
			shard.runIterations(4)
			shard.execute(protocol.Request{Operation: protocol.OperationPlacePool, Pool: name, Query: &protocol.Query{SaleCallID: "first", SiteWeights: []int64{1}}})
			shard.runIterations(4)
		}
		if placedCount := len(shard.allocator.ledger.GetPool(testPool).ListPlacedDescendants()); placedCount != siblingCount {
			t.Fatalf("placedCount=%d, expected %d", placedCount, siblingCount)
		}
		shard.startLeader()
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		shards[0].execute(protocol.Request{Operation: protocol.OperationRegisterChild, Pool: "new", Query: &protocol.Query{Ancestors: []string{testPool}}})
		shards = shards[1:]
	})
	if allocationCount >= siblingCount {
		t.Errorf("allocationCount=%v, expected fewer than siblingCount=%d", allocationCount, siblingCount)
	}
}
