package allocator

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// startCartHandoff sells out linkedPool to a cart at a member, releases it, and stops the target of the item's handoff.
func startCartHandoff(t *testing.T) (linked *linkedShards, home, target *linkedShard) {
	linked = newLinkedShards(t)
	origin, _, target := linked.getRoles()
	home = linked.getShard(linked.cluster.GetPoolShard(linkedPool, target.id.GetSiteIndex(), 1))
	origin.execute(protocol.OperationCreatePool, "", 1)
	linked.getShard(linked.cluster.GetOrigin("parking")).executeRequest(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "parking", Quantity: 1000})
	linked.runFor(time.Second)
	home.executeRequest(makeCart("order", 0, "parking", linkedPool))
	linked.runFor(time.Second)
	home.requestUnits(1) // Its refusal moves the count to the broker.
	linked.runFor(time.Second)
	home.executeRequest(protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
	linked.waitForHandoff(home, false)
	target.isStopped = true
	return linked, home, target
}

func (linked *linkedShards) waitForHandoff(home *linkedShard, isCountOnly bool) {
	linked.t.Helper()
	for range 3000 {
		linked.runFor(time.Millisecond)
		for _, current := range home.allocator.pools.getPool(linkedPool).decrements {
			if current.handoff != nil && current.handoff.IsCountOnly() == isCountOnly {
				return
			}
		}
	}
	linked.t.Fatalf("expected a handoff with isCountOnly=%t", isCountOnly)
}

func TestCountOnlyHandoffOfACartItemSurvivesFailover(t *testing.T) {
	linked, home, target := startCartHandoff(t)
	linked.waitForHandoff(home, true)
	linked.runFor(2 * time.Millisecond) // The request leaves with the commit.
	home.now = linked.now
	home.term++
	home.startAllocator(linked.cluster, home)
	linked.runFor(3 * time.Second)
	if record, _, _ := home.allocator.ledger.GetRecord("order"); record.State != protocol.StateReleased {
		t.Fatalf("state=%v while the first target is stopped, expected released", record.State)
	}
	target.isStopped = false
	linked.runFor(2 * time.Second)
	for _, expected := range []protocol.Code{protocol.CodeOK, protocol.CodeSoldOut} {
		callID := home.requestUnits(1)
		if linked.runFor(2 * time.Second); linked.codes[callID] != expected {
			t.Errorf("code=%v, expected %v", linked.codes[callID], expected)
		}
	}
}

func TestDeletionRemovesDetachedHandoffs(t *testing.T) {
	linked, home, _ := startCartHandoff(t)
	countHandoffRows := func() (rowCount int) {
		for key := range home.rows.RangeRows("o") {
			if strings.HasPrefix(key, "o") {
				rowCount++
			}
		}
		return rowCount
	}
	if linked.runFor(3 * time.Second); countHandoffRows() != 1 {
		t.Fatalf("rowCount=%d, expected one detached handoff", countHandoffRows())
	}
	origin, _, _ := linked.getRoles()
	origin.executeRequest(protocol.Request{Operation: protocol.OperationDeletePool, Pool: linkedPool, Query: &protocol.Query{Force: true}})
	if linked.runFor(time.Second); countHandoffRows() != 0 {
		t.Errorf("rowCount=%d after the deletion, expected 0", countHandoffRows())
	}
}

func TestNoticesLeaveATombstoneUnchanged(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	shard.deletePool(testPool)
	shard.runIterations(500)
	tombstone, _ := shard.rows.Get("p" + testPool)
	for _, kind := range []protocol.PoolNoticeKind{
		protocol.PoolNoticeOverdraftRequest, protocol.PoolNoticeOverdraftGrant, protocol.PoolNoticeSpareCountQuery,
		protocol.PoolNoticeSpareCountReport, protocol.PoolNoticeUnitsQuery, protocol.PoolNoticeUnitsReport,
	} {
		shard.allocator.Receive(shard.now, &protocol.Envelope{From: 1, Term: 1, PoolNotices: []protocol.PoolNotice{{Pool: testPool, Kind: kind}}})
		shard.runIterations(1)
		if row, _ := shard.rows.Get("p" + testPool); row != tombstone || len(shard.envelopes) != 1 || shard.envelopes[0].PoolNotices[0].Kind != protocol.PoolNoticeDelete {
			t.Errorf("kind=%d: row=%x envelopeCount=%d, expected row=%x and the tombstone as the reply", kind, row, len(shard.envelopes), tombstone)
		}
	}
}
