package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestEachCopyOfARejectedCartNamesTheMissingPool(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, _ := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 100)
	linked.runFor(time.Second)
	caller, items := Caller{CallID: 1000}, []protocol.Item{{Pool: linkedPool, Quantity: 1}, {Pool: "unknown", Quantity: 1}}
	for copyIndex := range 2 {
		origin.allocator.Execute(linked.now, caller, &protocol.Request{Operation: protocol.OperationGrant, ID: "cart", Pool: linkedPool, Cart: &protocol.Cart{Items: items}})
		linked.runFor(time.Second)
		if code := linked.codes[caller.CallID]; code != protocol.CodePoolNotFound || linked.lastPool != "unknown" {
			t.Errorf("copyIndex=%d got code=%v for pool=%q, expected that the second pool is not found", copyIndex, code, linked.lastPool)
		}
		clear(linked.codes)
	}
}

func TestCopyOfARefusedRegistrationRegistersNoChild(t *testing.T) {
	shard := newSingleShard(t)
	registration := protocol.Request{Operation: protocol.OperationRegisterChild, Pool: "stalls", Query: &protocol.Query{Ancestors: []string{"venue"}}}
	shard.expectCode(protocol.CodePoolNotFound, registration)
	caller := Caller{CallID: shard.callCount}
	shard.createPools(10, "venue")
	shard.startLeader()
	if response := shard.deliverCopy(caller, registration); response.Code != protocol.CodePoolNotFound || response.Grant.Pool != "venue" {
		t.Errorf("the copy got response=%+v, expected CodePoolNotFound for pool=venue", response)
	}
	shard.deletePool("venue")
}
