package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

var holdCompletions = []protocol.Request{
	{Operation: protocol.OperationConfirm, ID: "order"},
	{Operation: protocol.OperationExtend, ID: "order", ReleaseID: "payment", TTLMillis: hourMillis},
}

// The wall clock stands still, so the hold's expiry is queued after 1 s, and is due maxWallClockWait later.
func TestCompletionBehindAmendmentsIsJudgedByItsArrival(t *testing.T) {
	for _, request := range holdCompletions {
		for delay, expected := range map[time.Duration]protocol.Code{
			700 * time.Millisecond: protocol.CodeOK, 1300 * time.Millisecond: protocol.CodeOK, 1600 * time.Millisecond: protocol.CodeExpired,
		} {
			linked := newLinkedShards(t)
			linked.createPool(linkedPool, 100, false)
			linked.createPool("extra", 10, false)
			shard := linked.getShard(linked.cluster.GetBroker(linkedPool, 1))
			shard.execute(protocol.OperationGrant, "earlier", 1)
			linked.runFor(100 * time.Millisecond)
			shard.executeRequest(protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: linkedPool, Quantity: 1, TTLMillis: 1000})
			linked.shards[0].sendDelay, linked.shards[1].sendDelay = time.Hour, time.Hour
			for _, amendmentID := range []string{"first", "second"} {
				shard.executeRequest(makeAmendment("order", amendmentID, protocol.Item{Pool: "extra", Quantity: 1}))
			}
			linked.runFor(delay)
			callID := shard.executeRequest(request)
			if linked.runFor(2 * time.Second); linked.codes[callID] != expected {
				t.Errorf("request=%+v after delay=%v has code=%v, expected %v", request, delay, linked.codes[callID], expected)
			}
		}
	}
}

func TestNewLeaderWaitsForCompletionsBeforeItExpiresHolds(t *testing.T) {
	const codeUndecided protocol.Code = 0
	for _, request := range holdCompletions {
		for _, test := range []struct {
			delay                        time.Duration
			wallMillis, receivedAtMillis int64
			expected                     protocol.Code
		}{
			{timing.CallResendInterval + timing.SiteRoundTrip, 1999, 900, protocol.CodeOK},
			{timing.ExpiryGracePeriod, 1999, 900, protocol.CodeExpired},
			{0, 60_000, 900, protocol.CodeOK},
			{timing.ExpiryGracePeriod, 60_000, 900, protocol.CodeExpired},
			{0, 2000, 2000, codeUndecided},
			{timing.ExpiryGracePeriod, 2000, 2000, protocol.CodeExpired},
			// A router of an earlier release sends no receivedAtMillis.
			{0, 1999, 0, protocol.CodeOK},
			{0, 2000, 0, codeUndecided},
		} {
			request.ReceivedAtMillis = test.receivedAtMillis
			shard := newSingleShard(t)
			shard.createPools(10, testPool)
			shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
			follower := shard.allocator.Config
			follower.ShardClock.ObserveRows(shard.now.Monotonic, shard.rows)
			shard.term, shard.now = shard.term+1, Time{Monotonic: shard.now.Monotonic + 1200*time.Millisecond, WallMillis: test.wallMillis}
			var err error
			if shard.allocator, err = New(shard.now, follower); err != nil {
				t.Fatal(err)
			}
			shard.runIterations(int(test.delay.Milliseconds()))
			shard.expectCode(test.expected, request)
		}
	}
}

func TestReplayExpiresAnOverdueHold(t *testing.T) {
	shard, hold := newSingleShard(t), makeCart("order", 100, testPool)
	shard.createPools(10, testPool)
	shard.expectCode(protocol.CodeOK, hold)
	shard.runIterations(90) // A longer step than the next would be a stall.
	shard.now = Time{Monotonic: shard.now.Monotonic + 20*time.Millisecond, WallMillis: 200}
	if replay := shard.expectCode(protocol.CodeOK, hold); !replay.Replayed || replay.GrantState != protocol.StateExpired {
		t.Errorf("response=%+v, expected a replay with GrantState=%v", replay, protocol.StateExpired)
	}
}

func (shard *singleShard) simulateStall(duration time.Duration) {
	shard.now = Time{Monotonic: shard.now.Monotonic + duration, WallMillis: shard.now.WallMillis + duration.Milliseconds()}
	shard.runIterations(10)
}

// The hold is due during the first stall. Each further one begins during a grace period.
func TestFurtherStallsNeitherEndNorPerpetuateAGracePeriod(t *testing.T) {
	for _, request := range holdCompletions {
		for stallCount, expected := range map[int]protocol.Code{1: protocol.CodeOK, 2: protocol.CodeOK, 5: protocol.CodeOK, 10: protocol.CodeExpired} {
			shard := newSingleShard(t)
			shard.createPools(10, testPool)
			shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
			for range stallCount {
				shard.simulateStall(3 * time.Second)
			}
			request.ReceivedAtMillis = 900
			shard.expectCode(expected, request)
		}
	}
}

// The completion waits in a socket while the leader is paused for less than timing.FirstProbeDelay.
func TestShortStallAcrossAnExpiryLeavesTimeForACompletion(t *testing.T) {
	const stallDuration = 220 * time.Millisecond
	for _, request := range holdCompletions {
		for delay, expected := range map[time.Duration]protocol.Code{0: protocol.CodeOK, stallDuration: protocol.CodeExpired} {
			shard := newSingleShard(t)
			shard.createPools(10, testPool)
			shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
			shard.runIterations(850)
			shard.now.WallMillis = 850
			shard.simulateStall(stallDuration)
			shard.runIterations(int(delay.Milliseconds()))
			request.ReceivedAtMillis = 860
			shard.expectCode(expected, request)
		}
	}
}

func TestShortStallDoesNotShortenAGracePeriod(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
	shard.simulateStall(1100 * time.Millisecond)
	shard.simulateStall(100 * time.Millisecond)
	shard.runIterations(400)
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationConfirm, ID: "order", ReceivedAtMillis: 900})
}

func TestRepeatedShortStallsDoNotPerpetuateAHold(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	shard.expectCode(protocol.CodeOK, makeCart("order", 1000, testPool))
	for range 10 {
		shard.simulateStall(200 * time.Millisecond)
	}
	shard.expectCode(protocol.CodeExpired, protocol.Request{Operation: protocol.OperationConfirm, ID: "order", ReceivedAtMillis: 900})
}
