package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// stepBytes covers what one iteration of these tests writes after the last check of a limit, and the unflushed rows.
const stepBytes = 2 << 20

func makeLongName(index int) string { return fmt.Sprintf("%0255d", index) }

func TestExpiriesLeaveRoomInStalledBatch(t *testing.T) {
	const holdCount = 10_000
	shard := newSingleShard(t)
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: protocol.MaxUnits})
	for index := range holdCount {
		shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: makeLongName(index), Pool: testPool, Quantity: 1, TTLMillis: 1})
		shard.allocator.outbox.flush(shard.now.Monotonic)
	}
	shard.isStalled = true
	shard.skipTime(10 * time.Second)
	shard.runIterations(200)
	if shard.openBatchSize > maxExpiryBacklog+stepBytes || shard.allocator.GetNextDeadline() <= shard.now.Monotonic {
		t.Fatalf("openBatchSize=%d and deadline=%v at now=%v, expected expiries to wait for the log", shard.openBatchSize, shard.allocator.GetNextDeadline(), shard.now)
	}
	shard.grantUnits("late", 1)
	shard.isStalled = false
	shard.runIterations(200)
	if row := shard.allocator.ledger.GetPool(testPool).GetRow(); row.Allocated != 1 || row.Held != 0 {
		t.Errorf("row=%+v, expected allocated=1 held=0", *row)
	}
}

func TestPeersCannotGrowStalledBatch(t *testing.T) {
	shard := newSingleShard(t)
	shard.isStalled = true
	for index := range 50_000 {
		shard.SendEnvelope(&protocol.Envelope{PoolNotices: []protocol.PoolNotice{{Pool: makeLongName(index), Kind: protocol.PoolNoticeDelete}}})
		shard.runIterations(1)
	}
	if shard.allocator.ledger.Flush(); shard.openBatchSize > maxPeerBacklog+stepBytes {
		t.Errorf("openBatchSize=%d exceeds %d", shard.openBatchSize, maxPeerBacklog+stepBytes)
	}
}

func TestReadsCannotQueueWithoutLimit(t *testing.T) {
	shard := newSingleShard(t)
	shard.isStalled = true
	for range 100_000 {
		shard.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: "absent"})
	}
	if shard.responseCounts[protocol.CodeOverloaded] == 0 {
		t.Errorf("responseCounts=%v, expected overloaded responses", shard.responseCounts)
	}
}

func TestParkedCallsOfOnePoolLeaveRoomForOthers(t *testing.T) {
	for _, callsPerID := range []int{1, 1000} {
		idCount := maxParkedCalls/callsPerID + 1
		shard := newSingleShard(t)
		shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: int64(idCount)})
		shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 1})
		for index := range idCount {
			shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: fmt.Sprint(index), Pool: testPool, Quantity: 1, TTLMillis: 1})
			shard.allocator.outbox.flush(shard.now.Monotonic)
		}
		shard.requestLease(testPool)
		shard.runIterations(50)
		for index := range maxParkedCalls {
			shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: fmt.Sprint(index / callsPerID)})
			if index%(maxParkedCalls/4) == 0 {
				shard.allocator.outbox.flush(shard.now.Monotonic)
			}
		}
		shard.allocator.outbox.flush(shard.now.Monotonic)
		clear(shard.responseCounts)

		// The expiry that must precede this confirm finds no slot, and the grant needs none.
		shard.now.WallMillis++
		shard.execute(protocol.Request{Operation: protocol.OperationConfirm, ID: fmt.Sprint(idCount - 1)})
		shard.grantUnits("late", 1)
		shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: "immediate", Pool: "other", Quantity: 1})
		shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: "parked", Pool: "other", Quantity: 1})
		shard.allocator.outbox.flush(shard.now.Monotonic)
		counts := shard.responseCounts
		if counts[protocol.CodeOverloaded] != 1 || counts[protocol.CodeSoldOut] != 1 || counts[protocol.CodeOK] != 1 || shard.allocator.calls.parkedByID["parked"] == nil {
			t.Errorf("callsPerID=%d: responseCounts=%v, expected one each of overloaded, sold out, ok and parked", callsPerID, counts)
		}
	}
}

func TestOpenHoldsAreBounded(t *testing.T) {
	expectedCount, shard := longtest.SelectSweep(70_000, 2_000_000), newSingleShard(t)
	shard.allocator.decider.holdLimit -= 2_000_000 - expectedCount
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: protocol.MaxUnits})
	shard.runIterations(1)
	makeHold := func(id string) protocol.Request {
		return protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: testPool, Quantity: 1, TTLMillis: 86_400_000}
	}
	for index := range expectedCount {
		if shard.execute(makeHold(fmt.Sprint(index))); index%1000 == 999 {
			shard.runIterations(1)
		}
	}
	for _, step := range []struct {
		request  protocol.Request
		expected protocol.Code
	}{
		{makeHold("excess"), protocol.CodeOverloaded},
		{makeHold("0"), protocol.CodeOK},
		{protocol.Request{Operation: protocol.OperationGrant, ID: "permanent", Pool: testPool, Quantity: 1}, protocol.CodeOK},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "0"}, protocol.CodeOK},
		{makeHold("excess"), protocol.CodeOK},
		{makeHold("next"), protocol.CodeOverloaded},
		{protocol.Request{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 1}, protocol.CodeOK},
		{protocol.Request{Operation: protocol.OperationGrant, ID: "other", Pool: "other", Quantity: 1, TTLMillis: 3_600_000}, protocol.CodeOK},
		{protocol.Request{Operation: protocol.OperationDeletePool, Pool: testPool, Query: &protocol.Query{Force: true}}, protocol.CodeOK},
	} {
		clear(shard.responseCounts)
		shard.execute(step.request)
		if shard.runIterations(1); shard.responseCounts[step.expected] != 1 {
			t.Errorf("request=%+v got responseCounts=%v, expected code=%d", step.request, shard.responseCounts, step.expected)
		}
	}
	for range 3 * expectedCount / pacedExpiryCount {
		shard.now.Monotonic += expiryInterval
		shard.runIterations(1)
	}
	if holdCount := shard.allocator.ledger.CountHolds(); holdCount != 1 || shard.allocator.ledger.HasStaleHolds() {
		t.Errorf("holdCount=%d after the deletion, expected only the other pool's hold", holdCount)
	}
}
