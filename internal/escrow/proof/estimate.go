package proof

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/broker"
)

// Estimate is what a shard believes about the whole pool. Only waits and the reason of a 503 depend on it.
type Estimate struct {
	protocol.Availability
	MaxUnallocated int64
	// HasCounts is set once MaxUnallocated includes the counts that Need.RequestsCounts asked for.
	HasCounts bool
	// ChangedAt is when another field was last seen to change.
	ChangedAt time.Duration
	// The estimate includes every release that was acknowledged before ValidAt.
	ValidAt time.Duration
	// Each reachable site has reported its units since ReportedAt.
	ReportedAt time.Duration
}

// GetEstimate returns the hints of the last bound or, at a broker, of the floors.
func (pool *Pool) GetEstimate(now time.Duration) Estimate {
	estimate := Estimate{MaxUnallocated: pool.estimateMaxUnallocated(now), ChangedAt: pool.estimate.ChangedAt}
	var reportedAt time.Duration
	validAt := now // A release invalidates the leases that it affects.
	if pool.tree.SelectBroker(pool.name, pool.tree.GetSiteIndex()) == pool.tree.Shard {
		estimate.Availability, reportedAt = pool.addRemoteAvailability(now, pool.getOwnAvailability(now)), pool.getOldestReportTime(now)
	} else if bound := pool.getRecentBound(now); bound != (protocol.LeaseGrant{}) {
		reportedAt = bound.RequestedAt - bound.ReportAge
		if estimate.Availability = pool.sources[pool.tree.GetSiteIndex()].getAvailability(now); !pool.holdsBound(now) {
			validAt = bound.RequestedAt
		}
	}
	if estimate.HasCounts = estimate.IsComplete && pool.need.RequestsCounts; estimate != pool.estimate {
		estimate.ChangedAt = now
	}
	pool.estimate = estimate
	estimate.ValidAt, estimate.ReportedAt = validAt, reportedAt
	return estimate
}

// getOldestReportTime returns when the oldest of the reports in addRemoteAvailability was requested, or now. It returns 0 if one was
// requested before its site confirmed a transfer from this shard: those units are then counted nowhere, unless a push has arrived.
func (pool *Pool) getOldestReportTime(now time.Duration) time.Duration {
	oldest := now
	for siteIndex := range pool.sources {
		if siteIndex != pool.tree.GetSiteIndex() && now < pool.leases.GetExpiry(siteIndex) {
			source := &pool.sources[siteIndex]
			if link := pool.account.FindLink(source.shard); link != nil && link.ConfirmedAt > source.grant.RequestedAt {
				return 0
			}
			oldest = min(oldest, source.grant.RequestedAt)
		}
	}
	return oldest
}

// GetRebalancingHints returns what the leases tell the rebalancer. A nil pool has none.
func (pool *Pool) GetRebalancingHints(now time.Duration) broker.Hints {
	if pool == nil {
		return broker.Hints{MaxUnallocated: protocol.NoBound}
	}
	return broker.Hints{MaxUnallocated: pool.estimateMaxUnallocated(now), RequestsCounts: pool.areCountsRequested(now)}
}

// IsExhausted reports whether the pool is believed to have too few units for an invalidation to go unnoticed.
func (pool *Pool) IsExhausted(now time.Duration) bool {
	return pool.estimateMaxUnallocated(now) < broker.ExhaustionThreshold
}

func (pool *Pool) estimateMaxUnallocated(now time.Duration) int64 {
	return min(pool.leases.GetMaxUnallocated(now, now), pool.getRecentBound(now).Floor.GetMaxUnallocated())
}

func (pool *Pool) getRecentBound(now time.Duration) protocol.LeaseGrant {
	if grant := pool.sources[pool.tree.GetSiteIndex()].grant; now-grant.RequestedAt < timing.LeaseDuration {
		return grant
	}
	return protocol.LeaseGrant{}
}

// getOwnAvailability describes this shard's site, as far as its links or its polls show it.
func (pool *Pool) getOwnAvailability(now time.Duration) protocol.Availability {
	isFallback := !pool.tree.IsPrimary(pool.name, pool.tree.Shard)
	availability := protocol.Availability{
		IsComplete: true, HasUnreachable: isFallback, HasFallback: isFallback, FreeUnits: pool.account.GetFree() + pool.need.Slack,
	}
	if isFallback {
		memberUnits, isComplete := pool.sumPolledUnits(now)
		availability.FreeUnits, availability.IsComplete = availability.FreeUnits+memberUnits, isComplete
	}
	for _, link := range pool.account.GetLinks() {
		isMember := link.Peer.GetSiteIndex() == pool.tree.GetSiteIndex()
		switch {
		case isMember && isFallback, isMember && link.IsMemberEmpty(), !isMember && link.GetUnconfirmed() == 0:
		case !pool.tree.Peers.IsReachable(link.Peer):
			availability.HasUnreachable = true
		case isMember:
			availability.FreeUnits += link.EstimateMemberUnits()
			availability.IsComplete = pool.countsDueAt == deadline.Never || now >= pool.countsDueAt
		default:
			availability.FreeUnits += link.GetUnconfirmed()
		}
	}
	return availability
}

func (pool *Pool) addRemoteAvailability(now time.Duration, sum protocol.Availability) protocol.Availability {
	for siteIndex := range pool.sources {
		switch source := &pool.sources[siteIndex]; {
		case siteIndex == pool.tree.GetSiteIndex():
		case now < pool.leases.GetExpiry(siteIndex):
			remote := source.getAvailability(now)
			sum = protocol.Availability{
				IsComplete: sum.IsComplete && remote.IsComplete, HasUnreachable: sum.HasUnreachable || remote.HasUnreachable,
				HasFallback: sum.HasFallback || remote.HasFallback, FreeUnits: sum.FreeUnits + remote.FreeUnits,
			}
		case source.isOpen && !pool.tree.Peers.IsReachable(source.shard):
			sum.HasUnreachable = true
		default:
			sum.IsComplete = false
		}
	}
	return sum
}
