package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

// A lease from before the request gives a bound without the requester's floor.
func TestOverdraftWaitsForEarlierLeases(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 10)
	linked.runFor(time.Second)
	pool := remoteBroker.allocator.touchPool(linkedPool)
	remoteBroker.allocator.recordOverdraftNeed(pool)
	if linked.runFor(lease.ConfirmationDuration + lease.Duration); remoteBroker.allocator.mayOverdraw(pool) {
		t.Error("the broker has an overdraft while an earlier lease can be valid")
	}
	if linked.runFor(time.Second); !remoteBroker.allocator.mayOverdraw(pool) {
		t.Error("the broker has no overdraft after the earlier leases have ended")
	}
}
