package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

const leaseTurnCount = int((lease.ConfirmationDuration + lease.Duration) / time.Millisecond)

// failOverSoldOutPools returns a new leader whose predecessor granted a lease for each pool. Pool N has grant N.
func failOverSoldOutPools(t *testing.T, poolCount int) *singleShard {
	shard := newSingleShard(t)
	for index := range poolCount {
		name := fmt.Sprint(index)
		shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: 1})
		for _, id := range []string{name, "refused-" + name} {
			shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: name, Quantity: 1})
		}
		shard.requestLease(name)
	}
	shard.runTurns(100)
	if refusalCount := shard.answerCounts[protocol.CodeSoldOut]; refusalCount != poolCount {
		t.Fatalf("refusalCount=%d, expected %d", refusalCount, poolCount)
	}
	clear(shard.answerCounts)
	shard.startLeader()
	return shard
}

func TestInheritedLeaseIsTimedFromTheElection(t *testing.T) {
	const marginTurnCount = 100
	for _, idleTurnCount := range []int{0, leaseTurnCount / 2} {
		shard := failOverSoldOutPools(t, 1)
		shard.now.Monotonic += time.Duration(idleTurnCount) * time.Millisecond // The release is what loads the pool.
		shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: "0"})
		if shard.runTurns(leaseTurnCount - idleTurnCount - 1); len(shard.answerCounts) > 0 {
			t.Fatalf("idleTurnCount=%d: responses=%v before the inherited lease expired", idleTurnCount, shard.answerCounts)
		}
		if shard.runTurns(marginTurnCount); shard.answerCounts[protocol.CodeOK] != 1 {
			t.Fatalf("idleTurnCount=%d: responses=%v after the inherited lease expired, expected one success", idleTurnCount, shard.answerCounts)
		}
	}
}

func TestUnfinishedPoolsAreResumedInGroups(t *testing.T) {
	shard := failOverSoldOutPools(t, 4*poolsPerResumption)
	if shard.runTurns(1); len(shard.allocator.pools) > poolsPerResumption {
		t.Fatalf("the first iteration loaded poolCount=%d, expected at most %d", len(shard.allocator.pools), poolsPerResumption)
	}
	shard.runTurns(leaseTurnCount + 100)
	for account := range shard.allocator.ledger.RangePools("") {
		if account.GetRow().IsLeased {
			t.Fatalf("pool=%s is still marked as leased", account.Name)
		}
	}
	shard.startLeader()
	if shard.runTurns(1); len(shard.allocator.pools) > 0 {
		t.Fatalf("the next leader loaded poolCount=%d idle pools, expected none", len(shard.allocator.pools))
	}
}
