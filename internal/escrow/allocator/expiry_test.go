package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

func TestHoldsCannotOutrunExpiry(t *testing.T) {
	const holdsPerTurn, turnMillis, maxLateness = 1000, 20, 2 * maxPacedLateness
	shard := newSingleShard(t)
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: protocol.MaxUnits})
	for index := range 150 * holdsPerTurn {
		shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: fmt.Sprint(index), Pool: testPool, Quantity: 1, TTLMillis: 1})
		if index%holdsPerTurn == 0 {
			shard.now.Monotonic, shard.now.WallMillis = shard.now.Monotonic+turnMillis*time.Millisecond, shard.now.WallMillis+turnMillis
			shard.runIterations(1)
		}
	}
	if lateness := shard.allocator.expiries.getExpiryLateness(); lateness > maxLateness {
		t.Errorf("lateness=%v, expected at most %v", lateness, maxLateness)
	}
}

// Only some of a pool's expiries wait at a time, and each group must not start the pause again.
func TestWaitingRequestPausesExpiriesOnce(t *testing.T) {
	const holdCount, step = 2 * maxParkedExpiries, 50 * time.Millisecond
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 4*holdCount)
	for index := range holdCount {
		origin.allocator.Execute(linked.now, Caller{}, &protocol.Request{
			Operation: protocol.OperationGrant, ID: fmt.Sprint(index), Pool: linkedPool, Quantity: 1, TTLMillis: 500,
		})
	}
	account := origin.allocator.ledger.GetPool(linkedPool)
	if linked.runFor(step); account.GetRow().Held != holdCount {
		t.Fatalf("held=%d, expected %d", account.GetRow().Held, holdCount)
	}
	for range (timing.MaxInvalidationPause + 2*time.Second) / step {
		request := protocol.LeaseRequest{Pool: linkedPool, RequestedAt: linked.now.Monotonic, Shortage: protocol.Shortage{Quantity: 1, RequestsPause: true}}
		origin.allocator.Receive(linked.now, &protocol.Envelope{
			From: remoteBroker.id, Term: 1, Incarnation: remoteBroker.allocator.ledger.GetIdentity().Incarnation, LeaseRequests: []protocol.LeaseRequest{request},
		})
		linked.runFor(step)
		linked.now.WallMillis += step.Milliseconds()
	}
	if account.GetRow().Held != 0 {
		t.Errorf("held=%d at wallMillis=%d, expected 0", account.GetRow().Held, linked.now.WallMillis)
	}
}

// The handoff's response unlocks the id, and the read arrives in the same turn.
func TestLateReadDoesNotOvertakeBlockedConfirm(t *testing.T) {
	expectSuccessBehindRelease(t, protocol.Request{Operation: protocol.OperationConfirm, ID: "order"})
}

func TestBlockedExtensionIsJudgedByItsArrival(t *testing.T) {
	expectSuccessBehindRelease(t, protocol.Request{Operation: protocol.OperationExtend, ID: "order", TTLMillis: hourMillis})
}

func expectSuccessBehindRelease(t *testing.T, request protocol.Request) {
	const ttlMillis = 1800 // From then on the expiry waits only for the wall clock.
	linked := newLinkedShards(t)
	origin, member, _ := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 2)
	member.allocator.Execute(linked.now, Caller{}, &protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: linkedPool, Quantity: 2, TTLMillis: ttlMillis})
	linked.runFor(time.Second)
	member.requestUnits(1) // Its refusal moves the count to the origin.
	linked.runFor(time.Second)
	releaseID := member.execute(protocol.OperationRelease, "order", 1)
	blockedID := member.executeRequest(request)
	linked.now.WallMillis += ttlMillis
	for range 3000 {
		for _, envelope := range linked.deliveries[linked.now.Monotonic+time.Millisecond] {
			if envelope.To == member.id && len(envelope.Handoffs) > 0 {
				member.allocator.Receive(linked.now, envelope)
				member.execute(protocol.OperationGetGrant, "order", 0)
			}
		}
		linked.runFor(time.Millisecond)
	}
	if linked.callCount == blockedID || linked.codes[releaseID] != protocol.CodeOK || linked.codes[blockedID] != protocol.CodeOK {
		t.Errorf("codes=%v, expected a read, and ok for releaseID=%d and blockedID=%d", linked.codes, releaseID, blockedID)
	}
}

// skipTime advances both clocks without an iteration, in steps that the leader does not take for a stall.
func (shard *singleShard) skipTime(duration time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		shard.now = Time{Monotonic: shard.now.Monotonic + step, WallMillis: shard.now.WallMillis + step.Milliseconds()}
		shard.allocator.setTime(shard.now)
	}
}

func TestPauseOfACartItemCountsFromItsExpiry(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(1, "a", "b")
	shard.expectCode(protocol.CodeOK, makeCart("order", 1, "a", "b"))
	shard.requestLease("b")
	shard.runIterations(50)
	shard.skipTime(time.Second)
	shard.now.WallMillis++
	shard.runIterations(1)
	if pause := shard.allocator.pools.getPool("b").decrements[0].getRemainingPause(shard.now.Monotonic); pause != timing.MaxInvalidationPause-time.Second {
		t.Errorf("remainingPause=%v of an expiry that is 1 s late, expected %v", pause, timing.MaxInvalidationPause-time.Second)
	}
}
