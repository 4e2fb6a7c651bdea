package allocator

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestIDIsNotGrantedAfterItsCancelConflictedWithARaise(t *testing.T) {
	const id = "shared"
	shard := newSingleShard(t)
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: 10})
	shard.execute(protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: testPool, Quantity: protocol.MaxUnits})
	shard.execute(protocol.Request{Operation: protocol.OperationCancel, ID: id})
	shard.execute(protocol.Request{Operation: protocol.OperationUnclaim, ID: id, Query: &protocol.Query{}})
	shard.execute(protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: testPool, Quantity: 1})
	if record, _, err := shard.allocator.ledger.GetRecord(id); record.Outcome != protocol.OutcomeCancelled || err != nil {
		t.Errorf("record=%+v err=%v, expected outcome cancelled", record, err)
	}
}

func TestLateCopiesLeaveUnclaimedIDUnused(t *testing.T) {
	const id = "shared"
	shard := newSingleShard(t)
	shard.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: testPool, Quantity: 10})
	raise := protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: testPool, Quantity: protocol.MaxUnits}
	grant := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: testPool, Quantity: 1}
	raiseCaller, grantCaller := Caller{CallID: 100}, Caller{CallID: 101}
	shard.allocator.Execute(shard.now, raiseCaller, &raise)
	shard.allocator.Execute(shard.now, grantCaller, &grant)
	shard.execute(protocol.Request{Operation: protocol.OperationUnclaim, ID: id, Query: &protocol.Query{ClaimCallID: raiseCaller.CallID}})

	shard.allocator.Execute(shard.now, raiseCaller, &raise)
	shard.allocator.Execute(shard.now, grantCaller, &grant)
	if record, found, err := shard.allocator.ledger.GetRecord(id); found || err != nil {
		t.Errorf("record=%+v err=%v, expected an unused id", record, err)
	}
}
