package placement

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// The reasons for these values are in journal/placement.md.
const (
	// RoundInterval is the least time between the starts of a broker's rounds, and between a member's reports.
	RoundInterval = 500 * time.Millisecond
	roundTimeout  = time.Second
	// MinRoundUnits is the least new demand for a round, which must also reach one of these fractions of the site's free units.
	MinRoundUnits      = 24
	firstRoundFraction = 1.0 / 16
	roundFraction      = 1.0 / 4
	repeatFraction     = 1.0 / 128
	// maxCallRounds bounds the rounds after a placement call, whose targets a selling pool may never meet.
	maxCallRounds = 10
	// RestoreDelay is how long after its last donation a drained site takes units back, so that it can still sell if it is cut off.
	RestoreDelay = 3 * time.Second
	// ExhaustionThreshold is the number of unallocated units below which a pool is exhausted: none are worth moving ahead of need.
	ExhaustionThreshold = 64
)

type roundState struct {
	// sites is by site index.
	sites []remoteSite
	// timeoutAt is deadline.Never between rounds.
	timeoutAt time.Duration
	// dueFraction is the fraction of the site's free units that new demand must reach for the next round.
	dueFraction float64
	// remainingCallRounds need no demand. With awaitsAllSites, they begin once every site is reachable.
	remainingCallRounds int
	awaitsAllSites      bool
	// minEndTime keeps those rounds from ending while a descendant's call is on its way to other shards.
	minEndTime time.Duration
	// hasEqualPrior makes those rounds disregard the current distribution, as a return to automatic placement requires.
	// They assume equal shares instead, or the origin's latest creationWeights.
	hasEqualPrior   bool
	creationWeights []int64
	// hasAutomaticChild is the origin's latest PlacementMessage.HasAutomaticChild.
	hasAutomaticChild bool
	// isRestore ends those rounds once the own site has no deficit. The other sites may run none.
	isRestore bool
	// hasSurplus is set at the origin from a settlement's surplus until the end of the rounds that follow it.
	hasSurplus bool
	// targetUnits is the own site's latest target.
	targetUnits int64
}

type remoteSite struct {
	demand                 rate.History
	isQueried, hasReported bool
	freeUnits              int64
	sent                   uint64
}

// getPriorWeights returns the creation's weights, until the pool's own placement call has superseded them.
func (pool *Pool) getPriorWeights() []int64 {
	if pool.placedAtMillis != 0 {
		return nil
	}
	return pool.rounds.creationWeights
}

func (pool *Pool) getRounds() *roundState {
	if pool.rounds == nil {
		pool.rounds = &roundState{timeoutAt: deadline.Never, dueFraction: firstRoundFraction, targetUnits: protocol.MaxUnits}
	}
	rounds := pool.rounds
	for len(rounds.sites) < len(pool.host.GetCluster().Sites) {
		rounds.sites = append(rounds.sites, remoteSite{})
	}
	return rounds
}

// isRoundDue reports whether the new demand justifies a broker's round, or a member's report.
func (pool *Pool) isRoundDue(now time.Duration) bool {
	if pool.newUnits < MinRoundUnits || now < pool.nextRoundAt || pool.host.IsExhausted() || pool.host.GetAccount().GetFree() == 0 ||
		len(pool.host.GetCluster().Sites) == 1 {
		return false
	}
	if !pool.isBroker() {
		return pool.isMemberReportDue(now)
	}
	return pool.newUnits >= pool.getRounds().dueFraction*float64(pool.host.GetAccount().GetFree()) &&
		pool.newUnits >= pool.rounds.dueFraction*float64(pool.EstimateSiteUnits())
}

func (pool *Pool) areAllBrokersReachable() bool {
	for siteIndex := range pool.host.GetCluster().Sites {
		if siteIndex != pool.shard.GetSiteIndex() && !pool.host.GetDetector().IsReachable(pool.getBroker(siteIndex)) {
			return false
		}
	}
	return true
}

// startRound returns the round's timeout.
func (pool *Pool) startRound(now time.Duration) time.Duration {
	rounds := pool.getRounds()
	pool.takeNewDemand(now)
	rounds.timeoutAt = retry.Align(now + roundTimeout)
	siteUnits := pool.EstimateSiteUnits()
	for siteIndex := range rounds.sites {
		site, broker := &rounds.sites[siteIndex], pool.getBroker(siteIndex)
		site.isQueried, site.hasReported = broker != pool.shard && !pool.host.GetDetector().IsSuspected(broker), false
		if site.isQueried {
			pool.sendSiteDemand(now, broker, protocol.PlacementMessage{Kind: protocol.PlacementQuery, Units: siteUnits, HasSurplus: rounds.hasSurplus})
		}
	}
	return rounds.timeoutAt
}

// listSiteShares counts the units in flight to this site as its own.
func (pool *Pool) listSiteShares(now time.Duration) siteShares {
	shares := siteShares{makeSiteShare(now, pool.shard.GetSiteIndex(), pool.EstimateSiteUnits(), &pool.demand)}
	for siteIndex, site := range pool.rounds.sites {
		if site.hasReported {
			received := pool.host.GetAccount().GetTotals(pool.getBroker(siteIndex)).Received
			shares[0].freeUnits += float64(max(0, int64(site.sent-received)))
			shares = append(shares, makeSiteShare(now, siteIndex, site.freeUnits, &site.demand))
		}
	}
	return shares
}

// finishRound requests this site's deficit from the sites that have reported.
func (pool *Pool) finishRound(now time.Duration) {
	rounds, shares := pool.rounds, pool.listSiteShares(now)
	followsCall := rounds.remainingCallRounds > 0
	if len(pool.siteWeights) > 0 {
		shares.setTargetsByWeight(pool.siteWeights)
	} else {
		shares.setPlacedUnits(pool.host.GetAccount().GetKnownLimit(), pool.host.GetAccount().ListPlacedDescendants(), rounds.hasAutomaticChild)
		pool.announceToEmptySites(shares)
		shares.addOlderDemand()
		shares.setTargetsByDemand(followsCall && rounds.hasEqualPrior, pool.getPriorWeights())
	}
	rounds.countCallRound(now, shares)
	pool.host.GetAccount().SetCallRounds(rounds.remainingCallRounds > 0)
	rounds.hasSurplus = rounds.hasSurplus && rounds.remainingCallRounds > 0
	// A donor that owes over a third of its units may have to recall some from its members, which takes another round.
	rounds.timeoutAt, rounds.dueFraction = deadline.Never, roundFraction
	if followsCall && !rounds.hasEqualPrior && len(pool.siteWeights) == 0 {
		rounds.dueFraction = firstRoundFraction // A descendant's call must not delay the first round by demand.
	}
	if slices.ContainsFunc(shares[1:], func(donor siteShare) bool { return float64(shares.getRequestedUnits(donor)) > donor.freeUnits/3 }) {
		rounds.dueFraction = repeatFraction
	}
	if len(pool.siteWeights) == 0 && !followsCall {
		shares.limitBurst(pool.demand.GetMeanAge(now))
	}
	rounds.targetUnits = rebalance.RoundUnits(shares[0].targetUnits)
	for _, donor := range shares[1:] {
		if units := shares.getRequestedUnits(donor); units > 0 {
			pool.sendMessage(pool.getBroker(donor.siteIndex),
				protocol.PlacementMessage{Kind: protocol.PlacementRequest, Units: units, TargetUnits: int64(donor.targetUnits)})
		}
	}
}

// countCallRound continues a call's rounds while any site has a deficit, since a query makes a new leader there resume.
func (rounds *roundState) countCallRound(now time.Duration, shares siteShares) {
	awaitedShares := shares
	if rounds.isRestore {
		awaitedShares = shares[:1]
	}
	switch {
	case rounds.remainingCallRounds == 0, now < rounds.minEndTime:
	case rounds.remainingCallRounds > 1 && slices.ContainsFunc(awaitedShares, siteShare.hasDeficit):
		rounds.remainingCallRounds--
	case len(shares) < len(rounds.sites):
		rounds.remainingCallRounds, rounds.awaitsAllSites = maxCallRounds, true
	default:
		rounds.remainingCallRounds = 0
	}
}
