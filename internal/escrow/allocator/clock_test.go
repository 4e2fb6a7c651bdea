package allocator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

func (shard *singleShard) expectState(id string, expected protocol.State) {
	shard.t.Helper()
	if record, _, _ := shard.allocator.ledger.GetRecord(id); record.State != expected {
		shard.t.Fatalf("id=%q has state=%v at now=%+v, expected %v", id, record.State, shard.now, expected)
	}
}

func TestHoldOfAnEarlierFormatGetsItsTTLOnce(t *testing.T) {
	const ttlMillis, grantedAtMillis = 10_000, 1_800_000_000_000
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	for _, id := range []string{"expired", "extended", "confirmed"} {
		shard.allocator.ledger.GetPool(testPool).Grant(id, &ledger.Record{Pool: testPool, Quantity: 1, TTLMillis: ttlMillis, ExpiresAtMillis: grantedAtMillis + ttlMillis})
	}
	shard.allocator.ledger.Flush()
	shard.DeleteRow("t")
	shard.now.WallMillis = grantedAtMillis + hourMillis
	for range 2 {
		shard.startLeader()
		shard.runIterations(ttlMillis/2 - 10)
	}
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationExtend, ID: "extended", TTLMillis: ttlMillis})
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationConfirm, ID: "confirmed"})
	shard.expectState("expired", protocol.StateHeld)
	shard.runIterations(int(clockSaveInterval.Milliseconds()) + 20)
	shard.expectState("expired", protocol.StateExpired)
	shard.expectState("extended", protocol.StateHeld)
	if shard.runIterations(ttlMillis); shard.allocator.ledger.CountHolds() != 0 {
		t.Errorf("holdCount=%d, expected 0", shard.allocator.ledger.CountHolds())
	}
}

// The restarted leader's time is an hour behind the follower's. It fails before its first periodic reading.
func TestHoldOfARestartedLeaderResetsTheFollowersShardTime(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	shard.allocator.ledger.SaveClock()
	shard.allocator.ledger.Flush()
	follower := shard.allocator.Config
	follower.ShardClock.ObserveRows(shard.now.Monotonic-time.Hour, shard.rows)
	shard.now.Monotonic = time.Millisecond
	shard.startLeader()
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "hold", Pool: testPool, Quantity: 1, TTLMillis: 60_000})
	shard.term++
	shard.allocator, _ = New(shard.now, follower)
	shard.runIterations(1000)
	shard.expectState("hold", protocol.StateHeld)
}

// Replicas have unrelated monotonic clocks, skip and delay observations, restart, and lead in terms that can repeat.
func TestShardTimeNeverOutrunsTrueTime(t *testing.T) {
	type replica struct {
		clock     ledger.ShardClock
		startedAt time.Duration
	}
	for seed := range uint64(100) {
		random, shard := rand.New(rand.NewPCG(seed, 0)), newSingleShard(t)
		var replicas [3]replica
		trueTime, leading, lastLead := time.Second, &replicas[0], time.Duration(0)
		for range 200 {
			trueTime += time.Duration(random.Int64N(int64(time.Second)))
			selected, action := &replicas[random.IntN(len(replicas))], random.IntN(8)
			if action == 0 {
				*selected = replica{startedAt: trueTime - time.Duration(random.Int64N(int64(time.Second)))}
			}
			selected.clock.ObserveRows(trueTime-selected.startedAt, shard.rows)
			if action <= 1 {
				config := shard.allocator.Config
				leading, config.ShardClock, shard.term = selected, selected.clock, random.Uint64N(3)
				shard.allocator, _ = New(Time{Monotonic: trueTime - leading.startedAt}, config)
			}
			if random.IntN(2) == 0 {
				shard.allocator.setTime(Time{Monotonic: trueTime - leading.startedAt, WallMillis: random.Int64N(1 << 41)})
				shard.allocator.ledger.SaveClock()
				shard.allocator.ledger.Flush()
				lead := shard.allocator.getShardTime() - trueTime
				if lastLead != 0 && lead > lastLead {
					t.Fatalf("seed=%d: the shard time has gained %v since the last saved reading", seed, lead-lastLead)
				}
				lastLead = lead
			}
		}
	}
}
