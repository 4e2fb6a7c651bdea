package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// probeInterval is the length of a round. Counting rounds instead of time keeps a node that was itself paused
	// from suspecting its peers.
	probeInterval = 50 * time.Millisecond
	// roundsPerQuery is the number of rounds for which one query without a response counts as evidence.
	roundsPerQuery = 5
	// A shard is suspected about 0.5 s after a message without a response, and unreachable after about 1 s.
	suspectedProbeCount   = roundsPerQuery
	unreachableProbeCount = 3 * roundsPerQuery
	// unreachableProbeInterval grows no further, because progress must resume within 2 s of a heal.
	unreachableProbeInterval = 250 * time.Millisecond
	slowSiteQueryInterval    = time.Second
	// recoveryTokens are added when an unreachable shard responds promptly, so that the queries multiply after a heal.
	recoveryTokens = 4
	// verifyInterval limits the probes of a shard that responds to them.
	verifyInterval = time.Second
	// maxLeaderRoundTrip ends the allowance for a slow leader within the 2 s after a heal in which progress must resume.
	maxLeaderRoundTrip = 600 * time.Millisecond
	// probeLifetime is how long probing continues after the last use of a route.
	probeLifetime = 10 * time.Second
)

// probeEvidence counts the rounds in which a query was outstanding. A query that the budget has skipped adds none.
type probeEvidence struct {
	roundCount, remainingRounds int
	// retryAt applies once the target is unreachable.
	queriedAt, retryAt time.Duration
}

func (evidence *probeEvidence) recordQuery(engine *Engine) {
	now := engine.now.Monotonic
	evidence.remainingRounds, evidence.queriedAt, evidence.retryAt = roundsPerQuery, now, now+engine.addJitter(unreachableProbeInterval)
}

func (evidence *probeEvidence) countRound() {
	if evidence.remainingRounds > 0 {
		evidence.remainingRounds--
		evidence.roundCount++
	}
}

func (evidence *probeEvidence) clearRounds() { evidence.roundCount, evidence.remainingRounds = 0, 0 }

// routeProbe is the prober's part of a route.
type routeProbe struct {
	// awaitingSince is the time of the oldest message without a response, or deadline.Never.
	awaitingSince                 time.Duration
	usedAt, verifyAt, lastRoundAt time.Duration
	// Until confirmedUntil, the leader has recently responded to a query, and probably has nothing else to send.
	confirmedUntil time.Duration
	// Until replyExpiresAt, the last response is evidence that the shard is serving.
	replyExpiresAt time.Duration
	// roundTrip is that of the last awaited response.
	roundTrip, roundTripExpiresAt time.Duration
	// probeCount is the number of rounds of evidence against the shard, from its leader or from its whole site.
	probeCount        int
	overdueRoundCount int
	evidence          probeEvidence
	isScheduled       bool
}

func (probe *routeProbe) resetProbing() {
	probe.awaitingSince = deadline.Never
	probe.clearEvidence()
}

func (probe *routeProbe) clearEvidence() {
	probe.probeCount, probe.overdueRoundCount = 0, 0
	probe.evidence.clearRounds()
}

func (probe *routeProbe) isUnreachable() bool { return probe.probeCount >= unreachableProbeCount }

// siteProbe holds the evidence against a whole site, which a response from any of its nodes clears.
type siteProbe struct {
	evidence   probeEvidence
	delay      siteDelay
	queryCount int
	// overdueRoutes is filled and emptied within one call of advance.
	overdueRoutes []*route
}

// prober is the failure detector. When a shard's response is overdue, it queries that shard's leader, and asks the
// site's other nodes in turn for a new one. One site query covers all the site's overdue shards, so a cut or many
// failovers are found with a few packets. Every query is subject to the packetBudget.
type prober struct {
	engine *Engine
	rounds deadline.Queue[*route]
	// sites is indexed by site, and grows on demand.
	sites []*siteProbe
}

func (prober *prober) isReachable(route *route) bool {
	route.usedAt = prober.engine.now.Monotonic
	return !route.isUnreachable()
}

// isRefusalDue reports whether a call for an unreachable route is to be refused now.
func (prober *prober) isRefusalDue(route *route, callStartedAt time.Duration) bool {
	engine := prober.engine
	return route.shard.GetSiteIndex() == engine.config.Node.GetSiteIndex() || prober.getSite(route).delay.isRefusalDue(engine.now.Monotonic, callStartedAt)
}

// expectReply starts probing unless the shard responds soon.
func (prober *prober) expectReply(route *route) {
	prober.expectReplySince(route, prober.engine.now.Monotonic)
}

func (prober *prober) expectReplySince(route *route, sentAt time.Duration) {
	now := prober.engine.now.Monotonic
	route.usedAt, route.awaitingSince = now, min(route.awaitingSince, sentAt)
	if !route.isScheduled {
		delay := &prober.getSite(route).delay
		delay.firstContactDeadline = cmp.Or(delay.firstContactDeadline, now+timing.FirstContactTimeout)
		route.isScheduled = true
		prober.rounds.Set(route, max(now+1, sentAt+timing.FirstProbeDelay))
	}
}

// verifyRoute starts probing at once, unless that is in progress or was done recently.
func (prober *prober) verifyRoute(route *route) {
	now := prober.engine.now.Monotonic
	route.usedAt = now
	if route.awaitingSince == deadline.Never && now >= route.verifyAt {
		route.awaitingSince, route.verifyAt, route.isScheduled = now-timing.FirstProbeDelay, now+verifyInterval, true
		prober.rounds.Set(route, now)
	}
}

// recordReply handles proof that a shard is serving and receives this node's messages.
func (prober *prober) recordReply(route *route) {
	now := prober.engine.now.Monotonic
	if route.evidence.roundCount > 0 {
		route.confirmedUntil = now + 2*verifyInterval
	}
	if route.overdueRoundCount >= unreachableProbeCount && now-route.evidence.queriedAt < timing.FirstProbeDelay {
		prober.engine.budget.recoveryQueries.addTokens(recoveryTokens)
	}
	route.hasStarted, route.replyExpiresAt = true, now+verifyInterval
	route.resetProbing()
	prober.getSite(route).evidence.clearRounds()
}

func (prober *prober) recordQueryResponse(from topology.NodeID, roundTrip time.Duration) {
	if roundTrip < 0 {
		return // The query was from an earlier process.
	}
	site := prober.getSiteAt(from.GetSiteIndex())
	site.evidence.clearRounds()
	site.delay.recordRoundTrip(prober.engine.now.Monotonic, from, roundTrip)
	if roundTrip < timing.FirstProbeDelay {
		// Prompt responses indicate failures and not an overload, and each failed shard takes three queries to confirm.
		prober.engine.budget.leaderQueries.addTokens(1)
	}
}

func (prober *prober) getSite(route *route) *siteProbe {
	return prober.getSiteAt(route.shard.GetSiteIndex())
}

func (prober *prober) getSiteAt(siteIndex int) *siteProbe {
	for len(prober.sites) <= siteIndex {
		prober.sites = append(prober.sites, &siteProbe{})
	}
	return prober.sites[siteIndex]
}

// getExcessDelay returns the time by which a slow site, or a slow leader, has recently exceeded timing.FirstProbeDelay.
func (prober *prober) getExcessDelay(route *route) time.Duration {
	now := prober.engine.now.Monotonic
	excess := prober.getSite(route).delay.getExcess(now)
	if now < route.roundTripExpiresAt {
		return max(excess, route.roundTrip-timing.FirstProbeDelay)
	}
	return excess
}

// advance runs the rounds that are due. The target that was queried least recently has the first claim on the budget.
func (prober *prober) advance() {
	routes := prober.popOverdueRoutes()
	slices.SortStableFunc(routes, func(left, right *route) int { return cmp.Compare(left.evidence.queriedAt, right.evidence.queriedAt) })
	var sites []*siteProbe
	for _, route := range routes {
		// In the local site too: after restarts, only the shard's replicas may know its leader.
		if site := prober.getSite(route); route.overdueRoundCount > 0 || site.delay.getExcess(prober.engine.now.Monotonic) > 0 {
			if site.overdueRoutes = append(site.overdueRoutes, route); len(site.overdueRoutes) == 1 {
				sites = append(sites, site)
			}
		}
	}
	slices.SortStableFunc(sites, func(left, right *siteProbe) int {
		return cmp.Compare(left.evidence.queriedAt, right.evidence.queriedAt)
	})
	for _, site := range sites {
		prober.querySite(site)
		site.evidence.countRound()
		site.overdueRoutes = site.overdueRoutes[:0]
	}
	for _, route := range routes {
		prober.runRound(route)
	}
}

func (prober *prober) popOverdueRoutes() (overdue []*route) {
	directory, now := prober.engine.directory, prober.engine.now.Monotonic
	for {
		route, isDue := prober.rounds.PopDue(now)
		switch {
		case !isDue:
			return overdue
		case route.awaitingSince == deadline.Never || now-route.usedAt > probeLifetime || !prober.engine.config.Cluster.HasShard(route.shard):
			route.isScheduled = false
			route.resetProbing()
		case now < route.awaitingSince+timing.FirstProbeDelay:
			prober.rounds.Set(route, route.awaitingSince+timing.FirstProbeDelay)
		default:
			directory.handleNotice(directory.describeLeader(route.shard))
			// The alignment puts all routes' later rounds into one call of advance.
			prober.rounds.Set(route, deadline.AlignUp(now+1, probeInterval))
			overdue = append(overdue, route)
		}
	}
}

func (prober *prober) runRound(route *route) {
	// In a slow site, the wait for the first query outlasts the round trip, and so do the rounds of each query.
	now, allowance := prober.engine.now.Monotonic, 2*prober.getExcessDelay(route)
	if now < max(route.awaitingSince+allowance, route.lastRoundAt+allowance/roundsPerQuery) {
		return
	}
	route.lastRoundAt = now
	route.overdueRoundCount++
	// The site's rounds start one after the route's.
	siteRoundCount := min(route.overdueRoundCount, prober.getSite(route).evidence.roundCount+1)
	isSiteSuspected := siteRoundCount >= suspectedProbeCount
	prober.queryLeader(route, isSiteSuspected)
	// A cut adds no evidence against the leader, so that one response from the site makes its shards reachable again.
	if !isSiteSuspected || !route.isUnreachable() {
		route.evidence.countRound()
	}
	if route.probeCount = route.evidence.roundCount; isSiteSuspected {
		route.probeCount = max(route.probeCount, siteRoundCount)
	}
	// The response to the first query cannot arrive before a round trip has passed.
	if now < route.awaitingSince+2*timing.FirstProbeDelay+prober.getSite(route).delay.linkRoundTrip {
		route.probeCount = min(route.probeCount, unreachableProbeCount-1)
	}
}

func (prober *prober) queryLeader(route *route, isSiteSuspected bool) {
	engine, now := prober.engine, prober.engine.now.Monotonic
	isDue, bucket, priority := route.evidence.remainingRounds == 0, &engine.budget.leaderQueries, priorityHigh
	switch {
	case isSiteSuspected:
		// The site queries detect a heal. This one matters only if few of the site's nodes are running.
		isDue, priority = now >= route.evidence.queriedAt+2*slowSiteQueryInterval, priorityLow
	case route.isUnreachable():
		isDue, bucket = now >= route.evidence.retryAt, &engine.budget.recoveryQueries
	case route.probeCount == 0 && now < route.confirmedUntil:
		priority = priorityMedium
	}
	if isDue && (route.node == engine.config.Node || prober.sendQuery(route.node, bucket, priority, route)) {
		route.evidence.recordQuery(engine)
	}
}

func (prober *prober) querySite(site *siteProbe) {
	engine, priority := prober.engine, priorityHigh
	switch {
	case site.delay.getExcess(engine.now.Monotonic) > 0:
		if engine.now.Monotonic < site.evidence.queriedAt+slowSiteQueryInterval {
			return
		}
	case !slices.ContainsFunc(site.overdueRoutes, func(route *route) bool { return route.overdueRoundCount < unreachableProbeCount }):
		if engine.now.Monotonic < site.evidence.retryAt {
			return
		}
		// retryAt alone limits these queries: an empty bucket must not hide a heal, nor a long cut empty the bucket.
		engine.budget.siteQueries.addTokens(1)
	case site.evidence.remainingRounds > 0 && site.evidence.roundCount >= suspectedProbeCount:
		priority = priorityLow
	case site.evidence.remainingRounds > 0:
		priority = priorityMedium // It can only find a new leader sooner.
	}
	if target, found := prober.selectProbeTarget(site); found && prober.sendQuery(target, &engine.budget.siteQueries, priority, site.overdueRoutes...) {
		site.queryCount++
		site.evidence.recordQuery(engine)
	}
}

// selectProbeTarget returns the site's next node in turn, other than this one and the leader of a single overdue shard.
func (prober *prober) selectProbeTarget(site *siteProbe) (target topology.NodeID, found bool) {
	config, first := &prober.engine.config, site.overdueRoutes[0]
	siteIndex := first.shard.GetSiteIndex()
	nodeCount := len(config.Cluster.Sites[siteIndex].Nodes)
	for range nodeCount {
		target = topology.MakeNodeID(siteIndex, (config.Node.GetIndex()+site.queryCount)%nodeCount)
		if target != config.Node && !config.Cluster.GetNode(target).IsRemoved() && (target != first.node || len(site.overdueRoutes) > 1) {
			return target, true
		}
		site.queryCount++
	}
	return 0, false
}

// sendQuery returns false if bucket cannot pay for the packet.
func (prober *prober) sendQuery(to topology.NodeID, bucket *tokenBucket, priority priority, routes ...*route) bool {
	packet := prober.engine.getBudgetedPacket(to, bucket, priority)
	if packet == nil {
		return false
	}
	packet.QueriedAt = prober.engine.now.Monotonic
	for _, route := range routes {
		packet.LeaderQueries = append(packet.LeaderQueries, route.shard)
	}
	return true
}
