package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxRenewalDelay is how long a routine renewal waits for a log entry that is needed anyway.
const maxRenewalDelay = 50 * time.Millisecond

// deferredRenewal is a subscription that the leases have not seen yet. To them, it was delayed in the network.
type deferredRenewal struct {
	from         topology.ShardID
	term         uint64
	subscription protocol.Subscription
	dueAt        time.Duration
}

func (allocator *Allocator) receiveSubscription(from topology.ShardID, term uint64, subscription *protocol.Subscription) {
	now := allocator.now.Monotonic
	if pool := allocator.pools[subscription.Pool]; pool != nil && pool.leases.IsRoutineRenewal(now, from, term, subscription) {
		allocator.deferredRenewals = append(allocator.deferredRenewals, deferredRenewal{from, term, *subscription, now + maxRenewalDelay})
		return
	}
	allocator.handleSubscription(from, term, subscription)
}

func (allocator *Allocator) handleSubscription(from topology.ShardID, term uint64, subscription *protocol.Subscription) {
	if subscription.Level == protocol.LeaseLevelShard && !failpoint.IsEnabled("lease_without_new_commit") {
		allocator.outbox.requireNewEntry()
	}
	allocator.getLeases(allocator.touchPool(subscription.Pool)).HandleSubscription(allocator.now.Monotonic, from, term, subscription)
}

// handleDeferredRenewals handles all of them if the oldest is due, or if a log entry is about to be proposed.
func (allocator *Allocator) handleDeferredRenewals() {
	if allocator.now.Monotonic < allocator.getRenewalDeadline() && !allocator.outbox.needsBatch() {
		return
	}
	for index := range allocator.deferredRenewals {
		renewal := &allocator.deferredRenewals[index]
		allocator.handleSubscription(renewal.from, renewal.term, &renewal.subscription)
	}
	allocator.deferredRenewals = allocator.deferredRenewals[:0]
}

func (allocator *Allocator) getRenewalDeadline() time.Duration {
	if len(allocator.deferredRenewals) == 0 {
		return deadline.Never
	}
	return allocator.deferredRenewals[0].dueAt
}
