package placement

import (
	"time"

	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// "Parents" in spec/placement.md.

// TakeNewCall reports once that a placement call, or the limit of a placed pool, is new to this leader. The pool's ancestors must then get FollowDescendant.
func (pool *Pool) TakeNewCall() bool {
	hasNewCall := pool.hasNewCall
	pool.hasNewCall = false
	return hasNewCall
}

// EndPlacement makes the deletion of a placed pool count as its return to automatic placement.
func (pool *Pool) EndPlacement() {
	if len(pool.siteWeights) > 0 {
		pool.siteWeights, pool.hasNewCall = nil, true
	}
}

// FollowLimit counts a new limit as a call, because the limits of a pool and of its placed descendants determine its targets.
func (pool *Pool) FollowLimit(now time.Duration) {
	if pool.host.GetAccount() != nil && pool.host.GetAccount().GetKnownLimit() != pool.knownLimit {
		pool.knownLimit = pool.host.GetAccount().GetKnownLimit()
		pool.hasNewCall = pool.hasNewCall || len(pool.siteWeights) > 0
		pool.FollowChildren(now)
	}
	if pool.hasNewCall {
		pool.announceLimitToAncestors()
	}
}

// PlaceSurplus starts rounds in every site. Unlike a raise, a settlement's surplus changes no limit that their brokers would notice.
func (pool *Pool) PlaceSurplus(now time.Duration) {
	if pool.isAutomatic() && pool.host.GetAccount().HasPlacedDescendant() {
		pool.extendCallRounds(now, false)
		pool.getRounds().hasSurplus = true
	}
}

// announceLimitToAncestors links a placed pool's broker with its ancestors' brokers in the same site. An adjustment travels
// only over links, and a shard without units has none.
func (pool *Pool) announceLimitToAncestors() {
	if !pool.isBroker() || len(pool.siteWeights) == 0 || pool.host.GetAccount().GetRow().LimitVersion == 0 {
		return
	}
	for _, ancestor := range pool.host.GetAccount().GetAncestors() {
		if broker := pool.host.GetCluster().GetBroker(ancestor, pool.shard.GetSiteIndex()); broker != pool.shard && pool.host.GetAccount().FindLink(broker) == nil {
			pool.host.OpenLink(broker)
		}
	}
}

// announceToEmptySites opens the account of a site that was added after the pool's creation. It could not request its placed units.
func (pool *Pool) announceToEmptySites(shares siteShares) {
	for _, share := range shares[1:] {
		if broker := pool.getBroker(share.siteIndex); share.freeUnits == 0 && share.placedUnits > 0 && pool.host.GetAccount().FindLink(broker) == nil {
			pool.host.OpenLink(broker)
		}
	}
}

// FollowDescendant starts to apply a descendant's new placement call, unless the pool has weights of its own.
func (pool *Pool) FollowDescendant(now time.Duration, descendant *Pool) {
	if pool.isAutomatic() {
		pool.extendCallRounds(now, len(descendant.siteWeights) == 0)
	}
}

// FollowChildren starts rounds if the weights of descendants apply to the pool.
func (pool *Pool) FollowChildren(now time.Duration) {
	if pool.isAutomatic() && pool.host.GetAccount().HasPlacedDescendant() {
		pool.extendCallRounds(now, false)
	}
}

// extendCallRounds does not restart running rounds, which the calls of many descendants would postpone indefinitely.
func (pool *Pool) extendCallRounds(now time.Duration, hasEqualPrior bool) {
	rounds := pool.rounds
	if !pool.hasCallRounds() {
		pool.startCallRounds(now, hasEqualPrior)
		return
	}
	rounds.remainingCallRounds, rounds.awaitsAllSites, rounds.isRestore, rounds.minEndTime = maxCallRounds, false, false, now+RoundInterval
	rounds.hasEqualPrior = rounds.hasEqualPrior || hasEqualPrior
}

func (pool *Pool) isAutomatic() bool {
	return pool.host.GetAccount() != nil && len(pool.host.GetAccount().GetSale().GetPlacement().SiteWeights) == 0
}

// hasAutomaticChild reports, at the origin, whether the pool has placed descendants, and a child that neither is nor has one.
func (pool *Pool) hasAutomaticChild() bool {
	if !pool.isAutomatic() {
		return false
	}
	placedNames := map[string]bool{}
	for _, descendant := range pool.host.GetAccount().ListPlacedDescendants() {
		placedNames[descendant.Name], placedNames[descendant.GetAncestors()[0]] = true, true
	}
	return len(placedNames) > 0 && pool.host.GetAccount().HasChildExcept(placedNames)
}

// setPlacedUnits divides by the descendants' weights the free units that exceed the rest of the pool's limit. That rest is
// left whole for the other children, because a shard does not know which have sold. Without a rest, they get the reserve.
func (shares siteShares) setPlacedUnits(limit int64, descendants []*ledger.Pool, hasAutomaticChild bool) {
	var placedLimit float64
	for _, descendant := range descendants {
		weights, totalWeight := descendant.GetSale().GetPlacement().SiteWeights, 0.0
		for _, weight := range weights {
			totalWeight += float64(weight)
		}
		units := float64(max(0, descendant.GetKnownLimit()))
		placedLimit += units
		for index, share := range shares {
			shares[index].placedUnits += units * float64(rebalance.GetSiteWeight(weights, share.siteIndex)) / max(1, totalWeight)
		}
	}
	restUnits := max(0, float64(limit)-placedLimit)
	freeUnits := shares.sumFreeUnits()
	switch {
	case !hasAutomaticChild:
	case min(shares.sumDemandBeyondPlacedUnits(), float64(limit)-freeUnits) >= restUnits+MinRoundUnits:
		restUnits = freeUnits // The children compete for the pool's units, so demand decides.
	case restUnits == 0:
		restUnits = reserveFraction * freeUnits
	}
	placedFraction := min(1, max(0, freeUnits-restUnits)/max(1, placedLimit))
	for index := range shares {
		shares[index].placedUnits *= placedFraction
	}
}

func (shares siteShares) sumDemandBeyondPlacedUnits() (units float64) {
	for _, share := range shares {
		units += max(0, share.demandUnits-share.placedUnits)
	}
	return units
}
