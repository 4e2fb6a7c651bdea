package allocator

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

// A lease from before the request gives a bound without the requester's floor.
func TestOverdraftWaitsForEarlierLeases(t *testing.T) {
	linked := newLinkedShards(t)
	origin, _, remoteBroker := linked.getRoles()
	origin.execute(protocol.OperationCreatePool, "", 10)
	linked.runFor(time.Second)
	pool := remoteBroker.allocator.pools.touchPool(linkedPool)
	remoteBroker.allocator.releaser.recordOverdraftNeed(pool)
	if linked.runFor(lease.ConfirmationDuration + timing.LeaseDuration); remoteBroker.allocator.releaser.mayOverdraw(pool) {
		t.Error("the broker has an overdraft while an earlier lease can be valid")
	}
	if linked.runFor(time.Second); !remoteBroker.allocator.releaser.mayOverdraw(pool) {
		t.Error("the broker has no overdraft after the earlier leases have ended")
	}
}
