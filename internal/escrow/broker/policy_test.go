package broker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

var noHints = Hints{MaxUnallocated: protocol.NoBound}

func newTestPool(id topology.ShardID) (*escrowtest.Shard, *Pool) {
	shard := escrowtest.NewShard(id, 10_000)
	pool := &Pool{}
	pool.Init(&Tree{Cluster: shard.Cluster, Shard: id, Peers: shard, Counters: &protocol.Counters{}}, escrowtest.PoolName, shard.Account)
	return shard, pool
}

func receiveTransfer(t *testing.T, pool *Pool, now time.Duration, from topology.ShardID, sent uint64) {
	t.Helper()
	if _, err := pool.HandleTransfer(now, from, &protocol.Transfer{Sent: sent}); err != nil {
		t.Fatal(err)
	}
}

func TestRefillsOfRecalledUnitsAreNotReportedAsDemand(t *testing.T) {
	const refillUnits, maxRate = 10, 100
	member, remoteBroker := escrowtest.GetShardID(1, 1), escrowtest.GetShardID(2, 0)
	shard, pool := newTestPool(escrowtest.GetShardID(1, 0))
	receiveTransfer(t, pool, 0, remoteBroker, 100)
	for now := time.Duration(0); now < time.Second; now += 10 * time.Millisecond {
		refilledUnits := pool.Account.GetTotals(member).Sent
		receiveTransfer(t, pool, now, member, refilledUnits)
		pool.HandleDemand(now, member, &protocol.Demand{Direction: protocol.DirectionUp, Prefetch: refillUnits, Received: refilledUnits})
		pool.Advance(now, Need{}, noHints)
	}
	sent, _ := shard.TakeMessages(remoteBroker)
	refilledUnits, reportedRate := pool.Account.GetTotals(member).Sent, sent.Demands[len(sent.Demands)-1].Rate
	if refilledUnits < 100*refillUnits || reportedRate > maxRate {
		t.Errorf("refilledUnits=%d and rate=%.0f, expected at least %d and at most %d", refilledUnits, reportedRate, 100*refillUnits, maxRate)
	}
}

func TestFirstCreditIsNotSpreadWhileARequestNeedsIt(t *testing.T) {
	const creditedUnits = 1000
	// An oversized request needs no units until the counts have arrived.
	for _, neededUnits := range []int64{creditedUnits + 1, 0} {
		_, pool := newTestPool(escrowtest.GetShardID(1, 0))
		receiveTransfer(t, pool, 0, escrowtest.GetShardID(1, 1), 0)
		pool.Advance(0, Need{Units: neededUnits, Minimum: neededUnits}, Hints{MaxUnallocated: protocol.NoBound, RequestsCounts: neededUnits == 0})
		if receiveTransfer(t, pool, 0, escrowtest.GetShardID(0, 0), creditedUnits); pool.Account.GetFree() != creditedUnits {
			t.Errorf("neededUnits=%d: freeUnits=%d, expected %d", neededUnits, pool.Account.GetFree(), creditedUnits)
		}
	}
}

func TestFirstCreditIsNotSpreadToMembersWithLowDiskSpace(t *testing.T) {
	// A suspected member would get an offer instead of a transfer, which stores the pool too.
	respondingMember, suspectedMember := escrowtest.GetShardID(1, 1), escrowtest.GetShardID(1, 2)
	shard, pool := newTestPool(escrowtest.GetShardID(1, 0))
	shard.LowSpacePeers, shard.Suspected[suspectedMember] = map[topology.ShardID]bool{respondingMember: true, suspectedMember: true}, true
	receiveTransfer(t, pool, 0, escrowtest.GetShardID(0, 0), 1600)
	pool.Advance(0, Need{}, noHints)
	for _, member := range pool.tree.ListSitePeers() {
		_, durable := shard.TakeMessages(member)
		transferCount, sentUnits := len(durable.Transfers), pool.Account.GetTotals(member).Sent
		if isSpaceLow := shard.LowSpacePeers[member]; isSpaceLow && transferCount > 0 || !isSpaceLow && sentUnits != 100 {
			t.Errorf("member=%d isSpaceLow=%t: transferCount=%d sentUnits=%d, expected no transfer with low space, and otherwise 100 units", member, isSpaceLow, transferCount, sentUnits)
		}
	}
}

func TestRefillFollowsTheMembersShareOfTheRate(t *testing.T) {
	_, pool := newTestPool(escrowtest.GetShardID(1, 0))
	receiveTransfer(t, pool, 0, escrowtest.GetShardID(2, 0), 800)
	for rank, memberRate := range []float64{0, 100, 100} {
		pool.HandleDemand(0, escrowtest.GetShardID(1, rank+1), &protocol.Demand{Direction: protocol.DirectionUp, Prefetch: 800, Rate: memberRate})
	}
	pool.Advance(0, Need{}, noHints)
	idleUnits, busyUnits := pool.Account.GetTotals(escrowtest.GetShardID(1, 1)).Sent, pool.Account.GetTotals(escrowtest.GetShardID(1, 2)).Sent
	if idleUnits != 100 || busyUnits != 350 {
		t.Errorf("idleUnits=%d busyUnits=%d, expected an eighth of 800, and half of the rest", idleUnits, busyUnits)
	}
}

// Above 2^51 units, a member's share of the rate can round to more than the free units.
func TestRefillNeverExceedsTheFreeUnits(t *testing.T) {
	random, member := rand.New(rand.NewPCG(1, 1)), escrowtest.GetShardID(1, 1)
	for range 1000 {
		freeUnits := protocol.MaxUnits - random.Int64N(protocol.MaxUnits/2)
		_, pool := newTestPool(escrowtest.GetShardID(1, 0))
		receiveTransfer(t, pool, 0, escrowtest.GetShardID(2, 0), uint64(freeUnits))
		pool.HandleDemand(0, member, &protocol.Demand{Direction: protocol.DirectionUp, Prefetch: protocol.MaxUnits, Rate: 1 + random.Float64()*1e15})
		pool.Advance(0, Need{}, noHints)
		if sentUnits := int64(pool.Account.GetTotals(member).Sent); sentUnits > freeUnits || sentUnits < freeUnits/2 {
			t.Fatalf("sentUnits=%d, expected most of freeUnits=%d", sentUnits, freeUnits)
		}
	}
}
