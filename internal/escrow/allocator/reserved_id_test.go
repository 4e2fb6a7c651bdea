package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// newShardWithDeletedOrder runs requests for the id "order", and then deletes the pools "old" and "old-2". The pool "new" remains.
func newShardWithDeletedOrder(t *testing.T, requests ...protocol.Request) *singleShard {
	shard := newSingleShard(t)
	shard.eventRetention = timing.MinEventRetention
	shard.startLeader()
	shard.createPools(10, "old", "old-2", "new")
	for _, request := range requests {
		shard.deliverCopy(Caller{}, request)
	}
	shard.deletePool("old")
	shard.deletePool("old-2")
	shard.runIterations(5)
	return shard
}

func makeOrderRequest(operation protocol.Operation, pool string, quantity int64) protocol.Request {
	return protocol.Request{Operation: operation, ID: "order", Pool: pool, Quantity: quantity}
}

func TestIDOfADeletedOrderIsReservedForEveryKindOfRequest(t *testing.T) {
	grant := makeOrderRequest(protocol.OperationGrant, "old", 2)
	firstOrders := map[string][]protocol.Request{
		"grant":    {grant},
		"sold out": {makeOrderRequest(protocol.OperationGrant, "old", 11)},
		"cart":     {makeCart("order", hourMillis, "old", "old-2")},
		"choice":   {makeChoice("order", 2, "old", "old-2")},
		"exchange": {grant, makeAmendment("order", "exchange", protocol.Item{Pool: "old", Quantity: -2}, protocol.Item{Pool: "old-2", Quantity: 2})},
		"released": {grant, makeOrderRequest(protocol.OperationCancel, "", 0)},
	}
	scopedGrant := makeOrderRequest(protocol.OperationGrant, "new", 3)
	scopedGrant.Scope = &protocol.GrantScope{PoolPrefix: "new", SharesIDs: true}
	laterRequests := []protocol.Request{
		makeOrderRequest(protocol.OperationGrant, "new", 2), makeOrderRequest(protocol.OperationGrant, "new", 11), scopedGrant,
		makeCart("order", hourMillis, "new"), makeChoice("order", 2, "old", "new"),
		makeOrderRequest(protocol.OperationAdjust, "new", 1), makeOrderRequest(protocol.OperationAdjust, "new", -1),
	}
	lateWrites := []struct {
		request  protocol.Request
		expected protocol.Code
	}{
		{makeOrderRequest(protocol.OperationGetGrant, "", 0), protocol.CodeGrantNotFound},
		{grant, protocol.CodePoolNotFound},
		{makeChoice("order", 11, "old", "old-2"), protocol.CodePoolNotFound},
		{makeOrderRequest(protocol.OperationConfirm, "", 0), protocol.CodeGrantNotFound},
		{makeOrderRequest(protocol.OperationRelease, "", 0), protocol.CodeGrantNotFound},
		{makeAmendment("order", "extra", protocol.Item{Pool: "new", Quantity: 1}), protocol.CodeGrantNotFound},
		{makeOrderRequest(protocol.OperationCancel, "", 0), protocol.CodeOK},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "order", Scope: scopedGrant.Scope}, protocol.CodeOK},
	}
	for name, requests := range firstOrders {
		t.Run(name, func(t *testing.T) {
			for _, write := range lateWrites {
				shard := newShardWithDeletedOrder(t, requests...)
				shard.expectCode(write.expected, write.request)
				shard.compactRecords()
				for _, request := range laterRequests {
					shard.expectCode(protocol.CodeIDConflict, request)
				}
				if row := shard.allocator.ledger.GetPool("new").GetRow(); row.Allocated != 0 || row.Limit != 10 {
					t.Errorf("after request=%+v: row=%+v, expected an unused pool", write.request, *row)
				}
			}
		})
	}
}

func TestReservationOfAnIDEndsWithTheRetention(t *testing.T) {
	shard := newShardWithDeletedOrder(t, makeOrderRequest(protocol.OperationGrant, "old", 2))
	refused := makeOrderRequest(protocol.OperationGrant, "new", 1)
	shard.skipTime(timing.MinEventRetention - time.Second)
	shard.runIterations(5)
	shard.expectCode(protocol.CodeIDConflict, refused)
	shard.skipTime(2 * time.Second)
	shard.runIterations(5)
	shard.expectCode(protocol.CodeIDConflict, refused)
	shard.expectCode(protocol.CodeOK, makeOrderRequest(protocol.OperationGrant, "new", 2))
}
