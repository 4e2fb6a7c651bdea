package allocator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-results-lost-after-exchange.md.
func TestKnownBugResultOfVersion8IsLostWithAnExchangedPool(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a replay", func(t *testing.T) {
		shard := newSingleShard(t)
		shard.createPools(10, "old", "new")
		extension := protocol.Request{Operation: protocol.OperationExtend, ID: "order", ReleaseID: "payment", TTLMillis: 2 * hourMillis}
		shard.expectCode(protocol.CodeOK, makeCart("order", hourMillis, "old"))
		shard.expectCode(protocol.CodeOK, extension)
		for key, value := range shard.records {
			if strings.Contains(key, "payment") {
				value[7] &^= 0x80 // Cluster version 8 did not set the header's flag for a permanent record.
			}
		}
		record, _, _ := shard.allocator.ledger.GetRecord("order")
		exchange := makeAmendment("order", "exchange", protocol.Item{Pool: "new", Quantity: 1}, protocol.Item{Pool: "old", Quantity: -record.GetFirstItem().Remaining})
		shard.expectCode(protocol.CodeOK, exchange)
		shard.deletePool("old")
		shard.runIterations(5)
		shard.compactRecords()
		if response := shard.expectCode(protocol.CodeOK, extension); !response.Replayed {
			t.Errorf("the repeated extension got response=%+v, expected a replay", response)
		}
	})
}

// The client has timed out its first attempt, which a paused node reads last, and thus sends as a new call. See journal/bug-copy-applies-after-423.md.
func TestKnownBugAbandonedAttemptIsGrantedAfterItsRetryGotPoolClosed(t *testing.T) {
	knownbug.ExpectFailure(t, "is granted after", func(t *testing.T) {
		shard, request := newSingleShard(t), makeCart("order", 0, testPool)
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: 10, Query: &protocol.Query{OpensAtMillis: 1}})
		shard.expectCode(protocol.CodePoolClosed, request)
		shard.now.WallMillis++
		if shard.deliverCopy(Caller{Node: 1, CallID: 1}, request).Code == protocol.CodeOK {
			t.Errorf("the first attempt of id=%q is granted after its retry got CodePoolClosed", request.ID)
		}
	})
}

// See journal/bug-pool-at-call-limit-never-reopens.md.
func TestKnownBugPoolAtItsWindowLimitRefusesASchedule(t *testing.T) {
	knownbug.ExpectFailure(t, "too many sale calls", func(t *testing.T) {
		shard := newSingleShard(t)
		shard.createPools(10, testPool)
		for index := range protocol.MaxPoolWindows/10 + 1 {
			shard.execute(protocol.Request{Operation: protocol.OperationSchedulePool, Pool: testPool, Query: &protocol.Query{SaleCallID: fmt.Sprint(index), Windows: make([]protocol.Window, 10)}})
			if shard.runIterations(4); shard.lastResponse.Code == protocol.CodeTooManySaleCalls {
				t.Fatalf("the schedule with index=%d is refused for too many sale calls", index)
			}
		}
	})
}
