package proof

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/release"
)

// Hints about waiting requests travel with lease requests, which flow exactly while a pool is short and in demand.
const (
	// hintLifetime spans the time between two renewals.
	hintLifetime = time.Second
	// minReportedRateChange is the rise of a rate, beyond a doubling, that is reported before the next renewal.
	minReportedRateChange = 30
	// alignmentLifetime spans several epochs, since alignment shortens the waits that cause its request.
	alignmentLifetime = 2 * time.Second
	// countReportTime is how long members take to report their counts.
	countReportTime = 50 * time.Millisecond
)

func (subscriber *subscriber) hasRecentHints(now time.Duration) bool {
	return now-subscriber.ReceivedAt < hintLifetime
}

func (subscriber *subscriber) requestsAlignment(now time.Duration) bool {
	return subscriber.shortage.RequestsAlignment && subscriber.hasRecentHints(now)
}

func (pool *Pool) getOwnShortage(now time.Duration) protocol.Shortage {
	return protocol.Shortage{
		Quantity: pool.need.MaxQuantity, Sums: pool.need.sums, Rate: pool.shortages.GetEventRate(now),
		RequestsCounts: pool.need.RequestsCounts, RequestsPause: pool.need.RequestsPause, RequestsEstimate: pool.need.RequestsEstimate,
		RequestsAlignment: now < pool.alignmentEndsAt,
	}
}

// getSiteShortage adds the members' hints to the shard's own.
func (pool *Pool) getSiteShortage(now time.Duration) protocol.Shortage {
	shortage := pool.getOwnShortage(now)
	shortage.RequestsEstimate = false
	shortage.IsRateAtMembers = shortage.Rate < min(release.FrequentRequestRate, pool.getVisibleRate(now)/2)
	matchRate := pool.getMatchRate(now)
	if now < pool.expectedUntil && pool.expectedRate >= release.FrequentRequestRate && !pool.IsExhausted(now) {
		matchRate = max(matchRate, pool.expectedRate)
	}
	shortage.Rate = max(0, matchRate-pool.releases.GetEventRate(now))
	for _, current := range pool.subscribers {
		shortage.RequestsAlignment = shortage.RequestsAlignment || current.requestsAlignment(now) && pool.isMember(current)
		if pool.isMember(current) && pool.isWaiting(now, current) {
			shortage.Quantity = max(shortage.Quantity, current.shortage.Quantity)
			shortage.RequestsCounts = shortage.RequestsCounts || current.shortage.RequestsCounts
			shortage.RequestsPause = shortage.RequestsPause || current.shortage.RequestsPause
		}
	}
	return shortage
}

// IsPauseRequested reports whether invalidations have kept a request waiting for long.
func (pool *Pool) IsPauseRequested(now time.Duration) bool {
	return slices.ContainsFunc(pool.subscribers, func(current *subscriber) bool {
		return current.shortage.RequestsPause && pool.isWaiting(now, current)
	})
}

// AreRaisesPaused is like IsPauseRequested, but includes the origin's own requests. Even a raise within the slack prevents
// refusals: it keeps the floors from rising, and its units are spread over the sites. A nil pool has no waiting request.
func (pool *Pool) AreRaisesPaused(now time.Duration) bool {
	return pool != nil && (pool.need.RequestsPause || pool.IsPauseRequested(now))
}

// IsAlignmentRequested reports whether carts have recently competed for the last units of this pool and another.
func (pool *Pool) IsAlignmentRequested(now time.Duration) bool {
	return now < pool.alignmentEndsAt || slices.ContainsFunc(pool.subscribers, func(current *subscriber) bool { return current.requestsAlignment(now) })
}

func (pool *Pool) areCountsRequested(now time.Duration) bool {
	return pool.need.RequestsCounts || slices.ContainsFunc(pool.subscribers, func(current *subscriber) bool {
		return current.shortage.RequestsCounts && pool.isWaiting(now, current)
	})
}

// isWaiting reports whether a subscriber probably still has the requests that its hints describe.
func (pool *Pool) isWaiting(now time.Duration, subscriber *subscriber) bool {
	return subscriber.hasRecentHints(now) && (subscriber.isUnproven || !subscriber.sent.IsInstant)
}
