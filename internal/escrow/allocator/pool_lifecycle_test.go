package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestWaitingDeletionJoinsForcedOne(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, _ := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 1000)
	linked.runFor(time.Second)
	const unforcedCallID, forcedCallID = 100, 101
	for _, callID := range []uint64{unforcedCallID, forcedCallID} {
		origin.allocator.Execute(linked.now, Caller{CallID: callID}, &protocol.Request{
			Operation: protocol.OperationDeletePool, Pool: linkedPool, Query: &protocol.Query{Force: callID == forcedCallID},
		})
	}
	if linked.runFor(20 * time.Millisecond); linked.codes[unforcedCallID] != 0 {
		t.Errorf("code=%v before the other site has the tombstone, expected no response", linked.codes[unforcedCallID])
	}
	if linked.runFor(time.Second); linked.codes[unforcedCallID] != protocol.CodeOK {
		t.Errorf("code=%v, expected ok", linked.codes[unforcedCallID])
	}
}

// A saturated broker would otherwise cause a query to the origin for each request of its members.
func TestMemberOfSlowBrokerDoesNotQueryOrigin(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 10)
	linked.runFor(time.Second)
	remoteBroker.sendDelay = time.Second
	member := linked.getShard(linked.cluster.GetPoolShard(linkedPool, remoteBroker.id.GetSiteIndex(), 1))
	member.requestUnits(1)
	if linked.runFor(remoteBroker.sendDelay / 2); member.allocator.pools.getPool(linkedPool).queryTimer.IsRunning() {
		t.Error("the member has queried the origin, although its broker knows the pool")
	}
}
