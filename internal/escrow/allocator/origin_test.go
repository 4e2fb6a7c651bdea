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
