package broker

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// The reasons for these values are in journal/placement.md.
const (
	// roundInterval is the least time between the starts of a broker's rounds, and between a member's reports.
	roundInterval = 500 * time.Millisecond
	roundTimeout  = time.Second
	// A round is due once the new demand is minRoundUnits, and one of these fractions of the site's free units.
	minRoundUnits      = 24
	firstRoundFraction = 1.0 / 16
	roundFraction      = 1.0 / 4
	repeatFraction     = 1.0 / 128
	// maxCallRounds bounds the rounds after a placement call, whose targets a selling pool may never meet.
	maxCallRounds = 10
)

// placement keeps each site's free units in proportion to its demand, or to an operator's weights: see spec/placement.md.
type placement struct {
	// sale is the latest one seen. placedAtMillis and siteWeights are from its placement call.
	sale           *protocol.Sale
	placedAtMillis int64
	siteWeights    []int64
	// hasNewCall is set until TakeNewCall.
	hasNewCall bool
	// knownLimit is the latest one seen, or 0 while the shard has no account.
	knownLimit int64

	// demand is the whole site's at a broker.
	demand rate.History
	// newUnits is the demand since the last round or member report. The next is due from nextRoundAt.
	newUnits    float64
	nextRoundAt time.Duration
	// usedUnits holds the Units of each member's latest report.
	usedUnits map[topology.ShardID]int64
	// reportedUsedUnits is the Units of a member's own latest report.
	reportedUsedUnits int64
	// rounds is nil until the shard takes part in one.
	rounds *roundState
}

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

func (placement *placement) recordDemand(now time.Duration, units float64) {
	placement.demand.AddUnits(now, units)
	placement.newUnits += units
}

// takeNewDemand starts the interval to the next round or report. It discounts old requests.
func (placement *placement) takeNewDemand(now time.Duration) float64 {
	units := min(placement.newUnits, placement.demand.GetUnits(now))
	placement.newUnits, placement.nextRoundAt = 0, retry.Align(now+roundInterval)
	return units
}

// getPriorWeights returns the creation's weights, until the pool's own placement call has superseded them.
func (placement *placement) getPriorWeights() []int64 {
	if placement.placedAtMillis != 0 {
		return nil
	}
	return placement.rounds.creationWeights
}

// limitLowWater keeps a site's prefetch from taking back the units that a round has moved.
func (placement *placement) limitLowWater(units int64) int64 {
	if placement.rounds == nil {
		return units
	}
	return min(units, max(placement.rounds.targetUnits/4, minMemberUnits))
}

func (pool *Pool) getRounds() *roundState {
	if pool.placement.rounds == nil {
		pool.placement.rounds = &roundState{timeoutAt: deadline.Never, dueFraction: firstRoundFraction, targetUnits: protocol.MaxUnits}
	}
	rounds := pool.placement.rounds
	for len(rounds.sites) < len(pool.tree.Cluster.Sites) {
		rounds.sites = append(rounds.sites, remoteSite{})
	}
	return rounds
}

// followPlacementCall starts to apply a call that is new to this leader. An operator's weights, also those of descendants,
// replace the equal share that a drained site takes back.
func (pool *Pool) followPlacementCall(now time.Duration) {
	placement := &pool.placement
	if sale := pool.Account.GetSale(); sale != placement.sale {
		call := sale.GetPlacement()
		isNew := call.TimeMillis != placement.placedAtMillis || !slices.Equal(call.SiteWeights, placement.siteWeights)
		placement.sale, placement.placedAtMillis, placement.siteWeights = sale, call.TimeMillis, call.SiteWeights
		if isNew {
			placement.hasNewCall = true
			pool.startCallRounds(now, len(call.SiteWeights) == 0)
		}
	}
	if now >= pool.restoreAt && (len(placement.siteWeights) > 0 || pool.Account.HasPlacedDescendant()) {
		pool.endRestore()
		pool.startCallRounds(now, len(placement.siteWeights) == 0) // The current distribution is the drained one.
	}
}

// resumePlacement continues an earlier leader's restore and rounds, which no request may prompt before the next cut.
func (pool *Pool) resumePlacement(now time.Duration) {
	if pool.Account == nil || pool.Account.IsDeleted() {
		return
	}
	row := pool.Account.GetRow()
	if row.RestoreUnits > 0 && pool.restoreAt == deadline.Never {
		pool.restoreAt = retry.Align(now + restoreDelay)
	}
	if row.HasCallRounds && (pool.placement.rounds == nil || pool.placement.rounds.remainingCallRounds == 0) {
		pool.startCallRounds(now, false)
	}
}

// startCallRounds starts the rounds that need no demand. A member only reports its units for them.
func (pool *Pool) startCallRounds(now time.Duration, hasEqualPrior bool) {
	switch placement := &pool.placement; {
	case pool.Account.IsDeleted():
	case pool.IsPrimary():
		rounds := pool.getRounds()
		rounds.hasEqualPrior = hasEqualPrior || rounds.hasEqualPrior && rounds.remainingCallRounds > 0
		rounds.remainingCallRounds, rounds.awaitsAllSites, rounds.timeoutAt = maxCallRounds, false, deadline.Never
		pool.Account.SetCallRounds(true)
		placement.nextRoundAt = retry.Align(now + roundInterval) // The call is still on its way to other shards.
		if rebalance.GetSiteWeight(placement.siteWeights, pool.tree.GetSiteIndex()) == 0 {
			rounds.targetUnits = 0 // No other site would request what a prefetch before the first round takes.
		}
	case pool.hasUnitsToReport():
		pool.sendMemberReport(now)
	}
}

// advancePlacement returns the next deadline. Only demand and placement calls start rounds, so an idle pool has none.
func (pool *Pool) advancePlacement(now time.Duration) time.Duration {
	placement, rounds := &pool.placement, pool.placement.rounds
	if pool.Account == nil || pool.Account.IsDeleted() {
		return deadline.Never
	}
	if rounds != nil && rounds.timeoutAt != deadline.Never {
		if now < rounds.timeoutAt && slices.ContainsFunc(rounds.sites, func(site remoteSite) bool { return site.isQueried && !site.hasReported }) {
			return rounds.timeoutAt
		}
		pool.finishRound(now)
	}
	if rounds != nil && rounds.remainingCallRounds > 0 {
		if now < placement.nextRoundAt {
			return placement.nextRoundAt
		}
		if rounds.awaitsAllSites = rounds.awaitsAllSites && !pool.areAllBrokersReachable(); rounds.awaitsAllSites && !pool.isRoundDue(now) {
			return deadline.AlignUp(now+1, roundInterval) // No event reports that a site is reachable again.
		}
		return pool.startRound(now)
	}
	if pool.hasUnreportedReleases() {
		if now < placement.nextRoundAt {
			return placement.nextRoundAt
		}
		pool.sendMemberReport(now)
	}
	if !pool.isRoundDue(now) {
		return deadline.Never
	}
	if pool.IsPrimary() {
		return pool.startRound(now)
	}
	pool.sendMemberReport(now)
	return deadline.Never
}

// isRoundDue reports whether the new demand justifies a broker's round, or a member's report.
func (pool *Pool) isRoundDue(now time.Duration) bool {
	placement := &pool.placement
	if placement.newUnits < minRoundUnits || now < placement.nextRoundAt || pool.isExhausted || pool.Account.GetFree() == 0 ||
		len(pool.tree.Cluster.Sites) == 1 {
		return false
	}
	if !pool.IsPrimary() {
		return pool.isMemberReportDue(now)
	}
	return placement.newUnits >= pool.getRounds().dueFraction*float64(pool.Account.GetFree()) &&
		placement.newUnits >= placement.rounds.dueFraction*float64(pool.estimateSiteUnits())
}

func (pool *Pool) areAllBrokersReachable() bool {
	for siteIndex := range pool.tree.Cluster.Sites {
		if siteIndex != pool.tree.GetSiteIndex() && !pool.tree.Peers.IsReachable(pool.tree.Cluster.GetBroker(pool.name, siteIndex)) {
			return false
		}
	}
	return true
}

// startRound returns the round's timeout.
func (pool *Pool) startRound(now time.Duration) time.Duration {
	placement, rounds := &pool.placement, pool.getRounds()
	placement.takeNewDemand(now)
	rounds.timeoutAt = retry.Align(now + roundTimeout)
	siteUnits := pool.estimateSiteUnits()
	for siteIndex := range rounds.sites {
		site, broker := &rounds.sites[siteIndex], pool.tree.Cluster.GetBroker(pool.name, siteIndex)
		site.isQueried, site.hasReported = broker != pool.tree.Shard && !pool.tree.Peers.IsSuspected(broker), false
		if site.isQueried {
			pool.sendSiteDemand(now, broker, protocol.PlacementMessage{Kind: protocol.PlacementQuery, Units: siteUnits, HasSurplus: rounds.hasSurplus})
		}
	}
	return rounds.timeoutAt
}

// listSiteShares counts the units in flight to this site as its own.
func (pool *Pool) listSiteShares(now time.Duration) siteShares {
	shares := siteShares{makeSiteShare(now, pool.tree.GetSiteIndex(), pool.estimateSiteUnits(), &pool.placement.demand)}
	for siteIndex, site := range pool.placement.rounds.sites {
		if site.hasReported {
			received := pool.Account.GetTotals(pool.tree.Cluster.GetBroker(pool.name, siteIndex)).Received
			shares[0].freeUnits += float64(max(0, int64(site.sent-received)))
			shares = append(shares, makeSiteShare(now, siteIndex, site.freeUnits, &site.demand))
		}
	}
	return shares
}

// finishRound requests this site's deficit from the sites that have reported.
func (pool *Pool) finishRound(now time.Duration) {
	placement, rounds, shares := &pool.placement, pool.placement.rounds, pool.listSiteShares(now)
	followsCall := rounds.remainingCallRounds > 0
	if len(placement.siteWeights) > 0 {
		shares.setTargetsByWeight(placement.siteWeights)
	} else {
		shares.setPlacedUnits(pool.Account.GetKnownLimit(), pool.Account.ListPlacedDescendants(), rounds.hasAutomaticChild)
		pool.announceToEmptySites(shares)
		shares.addOlderDemand()
		shares.setTargetsByDemand(followsCall && rounds.hasEqualPrior, placement.getPriorWeights())
	}
	rounds.countCallRound(now, shares)
	pool.Account.SetCallRounds(rounds.remainingCallRounds > 0)
	rounds.hasSurplus = rounds.hasSurplus && rounds.remainingCallRounds > 0
	// A donor that owes over a third of its units may have to recall some from its members, which takes another round.
	rounds.timeoutAt, rounds.dueFraction = deadline.Never, roundFraction
	if followsCall && !rounds.hasEqualPrior && len(placement.siteWeights) == 0 {
		rounds.dueFraction = firstRoundFraction // A descendant's call must not delay the first round by demand.
	}
	if slices.ContainsFunc(shares[1:], func(donor siteShare) bool { return float64(shares.getRequestedUnits(donor)) > donor.freeUnits/3 }) {
		rounds.dueFraction = repeatFraction
	}
	if len(placement.siteWeights) == 0 && !followsCall {
		shares.limitBurst(placement.demand.GetMeanAge(now))
	}
	rounds.targetUnits = roundUnits(shares[0].targetUnits)
	for _, donor := range shares[1:] {
		if units := shares.getRequestedUnits(donor); units > 0 {
			pool.sendPlacement(pool.tree.Cluster.GetBroker(pool.name, donor.siteIndex),
				protocol.PlacementMessage{Kind: protocol.PlacementRequest, Units: units, TargetUnits: int64(donor.targetUnits)})
		}
	}
}

// countCallRound continues a call's rounds while any site has a deficit, since a query makes a new leader there resume.
func (rounds *roundState) countCallRound(now time.Duration, shares siteShares) {
	switch {
	case rounds.remainingCallRounds == 0, now < rounds.minEndTime:
	case rounds.remainingCallRounds > 1 && slices.ContainsFunc(shares, siteShare.hasDeficit):
		rounds.remainingCallRounds--
	case len(shares) < len(rounds.sites):
		rounds.remainingCallRounds, rounds.awaitsAllSites = maxCallRounds, true
	default:
		rounds.remainingCallRounds = 0
	}
}

// HandlePlacement handles a peer's message. hasWaiters says whether requests wait for units at this shard.
func (pool *Pool) HandlePlacement(now time.Duration, from topology.ShardID, message *protocol.PlacementMessage, hasWaiters bool) {
	pool.followPlacementCall(now)
	placement := &pool.placement
	followsSameCall := message.PlacedAtMillis == placement.placedAtMillis
	mayDonate := followsSameCall && !hasWaiters && !slices.ContainsFunc(pool.inbound, func(demand inboundDemand) bool { return demand.Waiting > 0 })
	switch message.Kind {
	case protocol.PlacementQuery:
		if pool.mergeSiteDemand(now, from, message); message.HasSurplus {
			pool.FollowChildren(now)
		}
		siteUnits := pool.estimateSiteUnits()
		if float64(siteUnits)*message.DemandUnits > float64(message.Units)*placement.demand.GetUnits(now) {
			placement.newUnits = 0 // The site that runs out first starts the rounds.
		}
		pool.sendSiteDemand(now, from, protocol.PlacementMessage{Kind: protocol.PlacementSiteReport, Units: siteUnits, Sent: pool.Account.GetTotals(from).Sent})
	case protocol.PlacementSiteReport:
		// A site that was added after a call learns of it with its first units.
		site := pool.mergeSiteDemand(now, from, message)
		site.hasReported, site.freeUnits, site.sent = followsSameCall || message.Units == 0, message.Units, message.Sent
	case protocol.PlacementRequest:
		if mayDonate && pool.tree.Peers.IsReachable(from) {
			pool.donateSurplus(now, from, message)
		}
	case protocol.PlacementRecall:
		if mayDonate && pool.tree.Peers.IsReachable(from) {
			retainedUnits := max(message.TargetUnits, roundUnits(refillFactor*memberLowWaterSeconds*pool.requestedUnits.GetRate(now)))
			pool.transferUnits(from, pool.Account.GetFree()-retainedUnits)
		}
		if pool.hasUnitsToReport() {
			pool.sendMemberReport(now)
		}
	case protocol.PlacementMemberReport:
		pool.mergeMemberReport(now, from, message.Units, message.DemandUnits)
	}
}

func (pool *Pool) mergeSiteDemand(now time.Duration, from topology.ShardID, message *protocol.PlacementMessage) *remoteSite {
	site := &pool.getRounds().sites[from.GetSiteIndex()]
	site.demand.RaiseUnits(now, message.DemandUnits, message.TotalDemandUnits)
	pool.placement.demand.RaiseUnits(now, message.EchoedDemandUnits, message.EchoedTotalDemandUnits)
	if rounds := pool.placement.rounds; from == pool.tree.Cluster.GetOrigin(pool.name) {
		if rounds.creationWeights = message.CreationWeights; message.HasAutomaticChild != rounds.hasAutomaticChild {
			rounds.hasAutomaticChild = message.HasAutomaticChild
			pool.FollowChildren(now)
		}
	}
	return site
}

// sendSiteDemand sends message with this site's demand, and an echo of the receiver's.
func (pool *Pool) sendSiteDemand(now time.Duration, to topology.ShardID, message protocol.PlacementMessage) {
	own, echoed := &pool.placement.demand, &pool.placement.rounds.sites[to.GetSiteIndex()].demand
	message.DemandUnits, message.TotalDemandUnits = own.GetUnits(now), own.GetTotalUnits()
	message.EchoedDemandUnits, message.EchoedTotalDemandUnits = echoed.GetUnits(now), echoed.GetTotalUnits()
	if pool.tree.Cluster.GetOrigin(pool.name) == pool.tree.Shard && pool.Account != nil {
		message.HasAutomaticChild, message.CreationWeights = pool.hasAutomaticChild(), pool.Account.GetRow().CreationWeights
		pool.placement.rounds.hasAutomaticChild, pool.placement.rounds.creationWeights = message.HasAutomaticChild, message.CreationWeights
	}
	pool.sendPlacement(to, message)
}

func (pool *Pool) sendPlacement(to topology.ShardID, message protocol.PlacementMessage) {
	message.Pool, message.PlacedAtMillis = pool.name, pool.placement.placedAtMillis
	envelope := pool.tree.Peers.GetEnvelope(to)
	envelope.Placements = append(envelope.Placements, message)
}
