package allocator

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/release"
)

// holdLargestCarts sells out 16 pools with the longest names, and lets all their holds become due under a lease.
func holdLargestCarts(t *testing.T, cartCount int) (*singleShard, *protocol.Cart) {
	shard, cart := newSingleShard(t), &protocol.Cart{}
	for index := range protocol.MaxCartItems {
		cart.Items = append(cart.Items, protocol.Item{Pool: makeLongName(index), Quantity: 1})
		shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: makeLongName(index), Quantity: int64(cartCount)})
	}
	for index := range cartCount {
		shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: makeLongName(index), Cart: cart, TTLMillis: 51})
		shard.allocator.outbox.flush(shard.now.Monotonic)
	}
	for _, item := range cart.Items[1:] {
		shard.requestLease(item.Pool)
	}
	shard.runIterations(50)
	shard.now.WallMillis += 51
	return shard, cart
}

func TestReturnOfACartWritesLinearlyManyBytes(t *testing.T) {
	const maxBytesPerItem = 1 << 10
	shard, cart := holdLargestCarts(t, 1)
	shard.isStalled = true
	shard.runIterations(1)
	if record, _, _ := shard.allocator.ledger.GetRecord(makeLongName(0)); record.Items[0].Remaining != 0 || record.Remaining != protocol.MaxCartItems-1 {
		t.Errorf("remaining=%d, expected only the item without a lease to be returned", record.Remaining)
	}
	shard.runIterations(2 * leaseIterationCount)
	record, _, _ := shard.allocator.ledger.GetRecord(makeLongName(0))
	if record.State != protocol.StateExpired || shard.openBatchSize > maxBytesPerItem*len(cart.Items) {
		t.Errorf("state=%d after openBatchSize=%d, expected an expiry within %d bytes per item", record.State, shard.openBatchSize, maxBytesPerItem)
	}
}

func TestEachWaitingItemCountsAsAParkedExpiry(t *testing.T) {
	shard, cart := holdLargestCarts(t, maxParkedExpiries/8)
	shard.runIterations(200)
	waitingCount := 0
	for _, pool := range shard.allocator.pools.byName {
		waitingCount += len(pool.decrements)
	}
	shard.runIterations(2 * leaseIterationCount)
	heldUnits, slotCount := shard.allocator.ledger.GetPool(cart.Items[1].Pool).GetRow().Held, shard.allocator.calls.slots.expiries.GetTotalCount()
	if waitingCount == 0 || waitingCount > maxParkedExpiries || heldUnits != 0 || slotCount != 0 {
		t.Errorf("waitingCount=%d, and then heldUnits=%d slotCount=%d: expected 1 to %d, and then 0", waitingCount, heldUnits, slotCount, maxParkedExpiries)
	}
}

func TestCartIsReadableBehindAReleaseUntilAnItemIsReturned(t *testing.T) {
	for _, leasedPools := range [][]string{{"a", "b"}, {"b"}} {
		shard := newSingleShard(t)
		shard.createPools(1, "a", "b")
		shard.expectCode(protocol.CodeOK, makeCart("order", 0, "a", "b"))
		for _, pool := range leasedPools {
			shard.requestLease(pool)
		}
		shard.runIterations(50)
		shard.lastResponse = protocol.Response{}
		shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
		shard.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: "order"})
		shard.runIterations(int(release.MaxSearchTime.Milliseconds()) + 100)
		if read := shard.lastResponse; (read.Code != 0) != (len(leasedPools) == 2) || read.Code != 0 && read.Grant.Remaining != 2 {
			t.Errorf("leasedPools=%v: response=%+v, expected the whole cart, and only if both items wait", leasedPools, read)
		}
	}
}

func TestReturnedItemFreesTheSlotOfItsPool(t *testing.T) {
	for _, pools := range [][]string{{"a", "b"}, {"b", "a"}} {
		shard := newSingleShard(t)
		shard.createPools(1, pools...)
		shard.expectCode(protocol.CodeOK, makeCart("order", 0, "a", "b"))
		for _, pool := range pools {
			shard.requestLease(pool)
			shard.runIterations(600)
		}
		shard.execute(protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
		shard.runIterations(600)
		if slots := shard.allocator.calls.slots.calls; slots.GetTotalCount() != 1 || slots.GetCount(shard.allocator.pools.getPool(pools[1])) != 1 {
			t.Errorf("slotCount=%d, expected only a slot of pool=%s, whose lease is valid", slots.GetTotalCount(), pools[1])
		}
	}
}
