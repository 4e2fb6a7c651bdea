package proof

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/release"
)

// A broker grants instant leases until it sees minVisibleRate requests per second beyond twice its
// releases, enough to match almost every
// release. That also bounds its load, however large its site is.
const minVisibleRate = 400

// sumsBitCount is the size of protocol.Shortage.Sums.
const sumsBitCount = 64

// RecordRelease counts a release that starts to search for a match at this shard.
func (pool *Pool) RecordRelease(now time.Duration) { pool.releases.AddEvent(now, 1) }

// GetReleaseRouter returns what the shard knows about the requests that could match a release. It is valid until the next
// call for any pool.
func (pool *Pool) GetReleaseRouter(now time.Duration) release.Router {
	router := release.Router{IsBroker: pool.tree.IsPrimary(pool.name, pool.tree.Shard), Quantities: pool.seenQuantities, Targets: pool.targetBuffer[:0]}
	// The broker sees every request of a member without a lease.
	if router.IsBroker || pool.holdsBound(now) {
		router.Rate = pool.getMatchRate(now)
	}
	router.SpareRate, router.InvalidationTime = router.Rate-pool.releases.GetEventRate(now), pool.GetInvalidationTime()
	for _, current := range pool.subscribers {
		roundTrip := pool.GetRoundTrip(current.Shard.GetSiteIndex())
		// A resale of another site's release needs an overdraft, which a fallback broker cannot get.
		isRemotePrimary := !pool.isMember(current) && pool.tree.IsPrimary(pool.name, current.Shard)
		if isRemotePrimary && current.hasRecentHints(now) && !pool.tree.Peers.IsSuspected(current.Shard) {
			if current.shortage.IsRateAtMembers {
				roundTrip *= 2 // The release returns home before it goes to the member.
			}
			router.Targets = append(router.Targets, release.Target{Shard: current.Shard, SpareRate: current.shortage.Rate, RoundTrip: roundTrip})
		}
	}
	if pool.targetBuffer = router.Targets; pool.account.GetCount() > protocol.MaxUnits {
		router.Targets = nil // A release that is resold elsewhere leaves its count here, which must not overflow.
	}
	return router
}

// GetInvalidationTime returns the longest round trip to a subscriber.
func (pool *Pool) GetInvalidationTime() (longest time.Duration) {
	for _, current := range pool.subscribers {
		longest = max(longest, pool.GetRoundTrip(current.Shard.GetSiteIndex()))
	}
	return longest
}

// TakeWaitingMember returns a member whose waiting requests would take exactly units, and tells it to expect them.
func (pool *Pool) TakeWaitingMember(now time.Duration, units int64) (member topology.ShardID, found bool) {
	for _, current := range pool.subscribers {
		isWaiting := pool.isMember(current) && current.isUnproven && !current.isTaken && now-current.ReceivedAt < timing.RetryInterval
		takesUnits := current.shortage.Sums>>units&1 == 1 || units >= sumsBitCount && current.shortage.Quantity == units
		if !isWaiting || !takesUnits || pool.tree.Peers.IsSuspected(current.Shard) {
			continue
		}
		current.redirectedUnits, current.isTaken = units, true
		return current.Shard, true
	}
	return 0, false
}

// getMatchRate returns the requests per second that a release should wait for here. A few shortages in a pool that
// has units elsewhere do not count, since an invalidation would not prolong them.
func (pool *Pool) getMatchRate(now time.Duration) float64 {
	if rate := pool.getVisibleRate(now); rate >= release.FrequentRequestRate || pool.IsExhausted(now) {
		return rate
	}
	return 0
}

// getVisibleRate returns the requests without units per second that this shard sees one by one: its own, and those
// of the members that get instant leases.
func (pool *Pool) getVisibleRate(now time.Duration) float64 {
	rate := pool.shortages.GetEventRate(now)
	for _, current := range pool.subscribers {
		if pool.isMember(current) && !current.isBusy && now-current.ReceivedAt < shortageTimeConstant {
			rate += current.shortage.Rate
		}
	}
	return rate
}

func (pool *Pool) shouldHoldLease(now time.Duration, member *subscriber) bool {
	otherRate := pool.getVisibleRate(now)
	if !member.isBusy {
		otherRate -= member.shortage.Rate
	}
	return member.shortage.Rate >= release.FrequentRequestRate || otherRate >= minVisibleRate+2*pool.releases.GetEventRate(now)
}
