package allocator

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// renewStaleCall expects that request is stale, and returns its router's repeat.
func (shard *singleShard) renewStaleCall(request protocol.Request) protocol.Request {
	shard.t.Helper()
	request.NextDeletionTick = shard.expectCode(protocol.CodeStaleCall, request).DeletionTick + 1
	return request
}

func (shard *singleShard) deleteUnusedPool() {
	pool := fmt.Sprintf("unused-%d", shard.callCount)
	shard.createPools(1, pool)
	shard.deletePool(pool)
}

func TestRepeatOfAStaleWritePassesLaterDeletionsOnlyOnce(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "old", "new")
	shard.expectCode(protocol.CodeOK, makeCart("order", 0, "old"))
	shard.deleteUnusedPool()
	first := protocol.Request{Operation: protocol.OperationCancel, ID: "order", NextDeletionTick: 1}
	repeat := shard.renewStaleCall(first)
	shard.deleteUnusedPool()
	shard.expectCode(protocol.CodeStaleCall, first)
	shard.expectCode(protocol.CodeOK, repeat)
	shard.deletePool("old")
	shard.expectCode(protocol.CodeStaleCall, repeat)
	shard.expectCode(protocol.CodeOK, makeCart("order", 0, "new"))
	shard.expectCode(protocol.CodeStaleCall, repeat)
	shard.compactRecords()
	shard.expectCode(protocol.CodeOK, shard.renewStaleCall(repeat))
}

func TestWriteWithATickAboveTheShardsIsStale(t *testing.T) {
	shard := newSingleShard(t)
	shard.expectCode(protocol.CodeOK, shard.renewStaleCall(protocol.Request{Operation: protocol.OperationCancel, ID: "order", NextDeletionTick: 1000}))
}

func TestWriteFromBeforeARecoveryIsStale(t *testing.T) {
	shard := newSingleShard(t)
	shard.allocator.ledger.StartDeletionClock(1)
	shard.expectCode(protocol.CodeOK, shard.renewStaleCall(protocol.Request{Operation: protocol.OperationCancel, ID: "order", NextDeletionTick: 1}))
}

// A round trip between sites can take 1.4 s, and a node that has stalled refuses stale writes for 1 s.
func TestHoldAwaitsTheRepeatOfATimelyStaleConfirm(t *testing.T) {
	const ttlMillis, lateCopyDelayMillis, repeatDelayMillis, maxWaitMillis = 1000, 375, 1400, 1500
	shard := newSingleShard(t)
	runForMillis := func(durationMillis int) {
		for range durationMillis {
			shard.now.WallMillis++
			shard.runIterations(1)
		}
	}
	shard.createPools(10, testPool)
	shard.deleteUnusedPool()
	repeats := map[string]protocol.Request{}
	for _, id := range []string{"repeated", "abandoned"} {
		shard.expectCode(protocol.CodeOK, makeCart(id, ttlMillis, testPool))
	}
	runForMillis(ttlMillis - 50)
	for _, id := range []string{"repeated", "abandoned"} {
		repeats[id] = shard.renewStaleCall(protocol.Request{Operation: protocol.OperationConfirm, ID: id, NextDeletionTick: 1, ReceivedAtMillis: shard.now.WallMillis})
	}
	for index := range maxStaleWrites { // The entries of other ids must not displace the wait.
		shard.allocator.calls.putStaleWrite(strconv.Itoa(index), staleWrite{})
	}
	runForMillis(lateCopyDelayMillis)
	shard.renewStaleCall(protocol.Request{Operation: protocol.OperationConfirm, ID: "abandoned", NextDeletionTick: 1})
	runForMillis(repeatDelayMillis - lateCopyDelayMillis)
	shard.expectCode(protocol.CodeOK, repeats["repeated"])
	shard.renewStaleCall(protocol.Request{Operation: protocol.OperationConfirm, ID: "abandoned", NextDeletionTick: 1})
	runForMillis(maxWaitMillis - repeatDelayMillis + 10)
	shard.expectCode(protocol.CodeExpired, repeats["abandoned"])
}

// A router that has stalled responds 503 to a stale confirm, so the repeat is its caller's, with a later time of receipt.
func TestCallersRepeatOfAStaleConfirmIsJudgedByTheFirstReceipt(t *testing.T) {
	const codeUndecided protocol.Code = 0
	for firstReceiptMillis, expected := range map[int64]protocol.Code{900: protocol.CodeOK, 2100: codeUndecided} {
		shard := newSingleShard(t)
		shard.createPools(10, testPool)
		shard.deleteUnusedPool()
		shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
		shard.now.Monotonic += 2100 * time.Millisecond // The leader's own stall starts a grace period.
		shard.now.WallMillis = 2100
		repeat := shard.renewStaleCall(protocol.Request{Operation: protocol.OperationConfirm, ID: "order", NextDeletionTick: 1, ReceivedAtMillis: firstReceiptMillis})
		repeat.ReceivedAtMillis = 2100
		shard.expectCode(expected, repeat)
	}
}

// Its router has failed or responded 503. See journal/bug-delayed-copy-cancels-reused-id.md.
func TestKnownBugLateRepeatOfATimelyStaleConfirmExpires(t *testing.T) {
	knownbug.ExpectFailure(t, fmt.Sprintf("got code=%d,", protocol.CodeExpired), func(t *testing.T) {
		shard := newSingleShard(t)
		shard.createPools(10, testPool)
		shard.deleteUnusedPool()
		shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
		repeat := shard.renewStaleCall(protocol.Request{Operation: protocol.OperationConfirm, ID: "order", NextDeletionTick: 1})
		shard.runIterations(2000)
		shard.expectCode(protocol.CodeOK, repeat)
	})
}

// See journal/bug-delayed-copy-cancels-reused-id.md.
func TestKnownBugHoldExpiresLateAfterTheRepeatOfAStaleExtension(t *testing.T) {
	knownbug.ExpectFailure(t, fmt.Sprintf("got code=%d,", protocol.CodeOK), func(t *testing.T) {
		shard := newSingleShard(t)
		shard.createPools(10, testPool)
		shard.deleteUnusedPool()
		shard.expectCode(protocol.CodeOK, makeCart("order", 100, testPool))
		shard.expectCode(protocol.CodeOK, shard.renewStaleCall(protocol.Request{Operation: protocol.OperationExtend, ID: "order", TTLMillis: 200, NextDeletionTick: 1}))
		shard.now.WallMillis += 1000
		shard.runIterations(1000)
		shard.expectCode(protocol.CodeExpired, protocol.Request{Operation: protocol.OperationConfirm, ID: "order"})
	})
}

func TestCopyOfAnOutOfScopeCallDoesNotTakeTheFreedID(t *testing.T) {
	for _, operation := range []protocol.Operation{protocol.OperationGrant, protocol.OperationAdjust} {
		shard := newSingleShard(t)
		shard.createPools(10, "old", "new")
		shard.expectCode(protocol.CodeOK, makeCart("order", 0, "old"))
		request := protocol.Request{Operation: operation, ID: "order", Pool: "new", Quantity: 1, Scope: &protocol.GrantScope{PoolPrefix: "new"}, NextDeletionTick: 1}
		shard.expectCode(protocol.CodeOutOfScope, request)
		shard.deletePool("old")
		shard.expectCode(protocol.CodeOK, shard.renewStaleCall(request))
	}
}
