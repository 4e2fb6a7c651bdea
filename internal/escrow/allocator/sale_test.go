package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestOverlappingAttemptsOfOneCloseHaveOneOriginalResponse(t *testing.T) {
	linked := newLinkedShards(t)
	origin, member, remoteBroker := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 10_000)
	linked.runFor(time.Second)
	shards := []*linkedShard{origin, member, remoteBroker}
	for _, shard := range shards {
		shard.requestUnits(1)
	}
	linked.runFor(time.Second)
	var callIDs []uint64
	for _, shard := range shards {
		callIDs = append(callIDs, shard.executeRequest(protocol.Request{Operation: protocol.OperationClosePool, Pool: linkedPool, Query: &protocol.Query{SaleCallID: "close"}}))
	}
	linked.runFor(time.Second)
	for _, callID := range callIDs {
		if code := linked.codes[callID]; code != protocol.CodeOK {
			t.Errorf("callID=%d has code=%v, expected success", callID, code)
		}
	}
	if expected := len(shards) - 1; linked.replayCount != expected {
		t.Errorf("replayCount=%d, expected %d", linked.replayCount, expected)
	}
}

func TestCloseThatFoundNoPoolCannotCloseItLater(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	expectClose := func(shard *linkedShard, id string, expected protocol.Code) {
		t.Helper()
		callID := shard.executeRequest(protocol.Request{Operation: protocol.OperationClosePool, Pool: linkedPool, Query: &protocol.Query{SaleCallID: id}})
		if linked.runFor(time.Second); linked.codes[callID] != expected {
			t.Errorf("id=%s got code=%v, expected %v", id, linked.codes[callID], expected)
		}
	}
	expectClose(origin, "early", protocol.CodePoolNotFound)
	origin.execute(protocol.OperationCreatePool, "", 10_000)
	linked.runFor(time.Second)
	expectClose(origin, "early", protocol.CodePoolNotFound)
	expectClose(remoteBroker, "early", protocol.CodePoolNotFound)
	expectClose(remoteBroker, "new", protocol.CodeOK)
}
