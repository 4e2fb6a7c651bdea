package proof

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// invalidationPlan holds the broker's own part of the next grant to each group of subscribers. A holder cannot refuse
// from the time at which it gets a lower floor, so each group gets one only after the slower groups have acknowledged it.
type invalidationPlan struct{ stalledCount, remoteCount, memberCount int64 }

func (pool *Pool) planInvalidation(now time.Duration, ownCount int64) invalidationPlan {
	for _, current := range pool.subscribers {
		current.isStalled = pool.need.Slack > 0 && (current.isStalled || pool.isUnresponsive(now, current))
	}
	targetCount := min(ownCount, pool.account.GetCount()-pool.need.Slack)
	if pool.need.Slack == 0 || now < pool.leader.GetTakeoverEnd() {
		return invalidationPlan{ownCount, ownCount, ownCount}
	}
	plan := invalidationPlan{targetCount, targetCount, targetCount}
	for _, current := range pool.subscribers {
		heldCount := min(ownCount, pool.leases.GetObligation(current.Shard).MinCount)
		if heldCount > targetCount && current.isStalled {
			failpoint.Count("invalidation_stalled")
			plan.remoteCount = max(plan.remoteCount, heldCount)
		} else if !pool.isMember(current) {
			plan.memberCount = max(plan.memberCount, heldCount)
		}
	}
	plan.memberCount = max(plan.memberCount, plan.remoteCount)
	return plan
}

func (plan invalidationPlan) getMaxCount(isStalled, isMember bool) int64 {
	switch {
	case isStalled:
		return plan.stalledCount
	case isMember:
		return plan.memberCount
	default:
		return plan.remoteCount
	}
}

// isUnresponsive reports whether an invalidation would probably wait for a subscriber's leases to expire.
func (pool *Pool) isUnresponsive(now time.Duration, subscriber *subscriber) bool {
	timeout := pool.GetRoundTrip(subscriber.Shard.GetSiteIndex()) + ackTimeout
	return subscriber.ackAwaitedSince != 0 && now-subscriber.ackAwaitedSince > timeout || pool.tree.Peers.IsSuspected(subscriber.Shard)
}
