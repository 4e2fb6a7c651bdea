package core

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/floor"
)

// proof is what a pool keeps of its floors between two advances.
type proof struct {
	count floor.StableCount
	// bound is that of floor.Sum, for as long as no input has changed.
	bound int64
	// loweredRound has the last lowering of a floor, and publishedCount is the number of links that have one.
	loweredRound   floor.Round
	publishedCount int32
	// awaitedBatch is the one for which commitQueue has the pool, or 0.
	awaitedBatch uint64
	// hasPostponed is set if the last advance may have left a report for that commit.
	hasPostponed bool
	// maxQueryUnits is the free units below which a grant changes a report.
	maxQueryUnits int64
}

func (proof *proof) invalidate() { proof.bound = protocol.NoBound }

// view is what one advance derives from a pool's links.
type view struct {
	floors floor.Sum
	// peerQueries combines the peers' queries of each scope.
	peerQueries [protocol.ScopePool + 1]protocol.LinkQuery
	hasDemand   bool
	// isBroker is also set for a fallback broker. Otherwise uplink leads to the shard that acts as one, if the pool needs it.
	isBroker bool
	uplink   *link
	// members and sites tally the sources of a broker. A member's uplink is in sites.
	members, sites tally
}

// tally sums the reports of some sources.
type tally struct {
	// knownUnits counts only what the sources have answered, and estimatedUnits their hints too.
	knownUnits, estimatedUnits int64
	// isInexact is set unless every reachable source has an exact report under a lease.
	isInexact bool
	// These are about the exact reports' protocol.Reach.
	isReachUnknown, isPartial bool
	// reportAge is that of the oldest exact report.
	reportAge time.Duration
}

func (tally *tally) addSource(link *link) {
	session, report := link.session, &link.in.report
	if !session.IsReachable {
		tally.isPartial = true
		return
	}
	units := link.getPeerUnits()
	tally.estimatedUnits += units
	switch isAnswer := report.AnsweredUnits > 0 && report.Scope == link.out.query.Scope && link.out.query.Units > 0; {
	case isAnswer && report.IsExact && session.IsLeased:
		tally.knownUnits, tally.reportAge = tally.knownUnits+units, max(tally.reportAge, link.pool.core.now-session.GetReportTime())
		tally.isReachUnknown, tally.isPartial = tally.isReachUnknown || report.Reach == protocol.ReachUnknown, tally.isPartial || report.Reach == protocol.ReachPartial
	case isAnswer && !report.IsExact:
		tally.knownUnits, tally.isInexact = tally.knownUnits+min(units, report.AnsweredUnits), true
	default:
		tally.isInexact = true
	}
}

func (tally tally) add(other tally) tally {
	tally.knownUnits, tally.estimatedUnits = tally.knownUnits+other.knownUnits, tally.estimatedUnits+other.estimatedUnits
	tally.isInexact, tally.isReachUnknown = tally.isInexact || other.isInexact, tally.isReachUnknown || other.isReachUnknown
	tally.isPartial, tally.reportAge = tally.isPartial || other.isPartial, max(tally.reportAge, other.reportAge)
	return tally
}

// getOwnUnits returns the shard's free units, with those of the returns that wait for lower floors.
func (pool *Pool) getOwnUnits() int64 { return pool.account.GetFree() + pool.returns.returningUnits }

// getTally returns the shard's own units and those of its sources within scope.
func (pool *Pool) getTally(view *view, scope protocol.FloorScope) tally {
	own := tally{knownUnits: pool.getOwnUnits(), estimatedUnits: pool.getOwnUnits()}
	switch {
	case scope == protocol.ScopeShard:
		return own
	case scope == protocol.ScopeSite:
		return own.add(view.members)
	case view.isBroker:
		return own.add(view.members).add(view.sites)
	default: // The broker's report includes this shard.
		total := view.sites
		total.knownUnits, total.isInexact = max(total.knownUnits, own.knownUnits), total.isInexact || view.uplink == nil
		return total
	}
}

func (pool *Pool) makeView() (view view) {
	for _, link := range pool.links {
		if query := link.getPeerQuery(); query.Units > 0 {
			combined := &view.peerQueries[query.Scope]
			combined.Units, combined.Urgency = max(combined.Units, query.Units), max(combined.Urgency, query.Urgency)
			view.hasDemand = view.hasDemand || link.getDemandedUnits() > 0
		}
	}
	pool.selectSources(&view)
	pool.updateView(&view)
	return view
}

// updateView must follow each change of the count or of the returning units, before a floor is used.
func (pool *Pool) updateView(view *view) {
	// A frozen shard's count may include grants that its lost predecessor has released.
	if pool.account == nil || pool.account.IsFrozen() && !failpoint.IsEnabled("frozen_shard_has_floor") {
		pool.proof.count = floor.StableCount{}
	} else {
		pool.proof.count.Observe(pool.account.GetOwnCount(), pool.core.Log)
	}
	view.floors, view.members, view.sites = floor.NewSum(pool.getRole(), &pool.proof.count, pool.returns.returningUnits), tally{}, tally{}
	for _, link := range pool.links {
		if link.session.IsLeased {
			view.floors.AddReport(&link.in.report, link.session.Peer == pool.origin)
		}
		if link.isSource && link.session.IsLocal && view.isBroker {
			view.members.addSource(link)
		} else if link.isSource {
			view.sites.addSource(link)
		}
	}
	pool.stock.memberUnits = view.members.estimatedUnits
}

// selectSources marks the links to the shards that this one asks for units and floors.
func (pool *Pool) selectSources(view *view) {
	core := pool.core
	needsPool := pool.interest.units > 0 || pool.queue.count > 0 || pool.stock.hasNewRequests || view.peerQueries[protocol.ScopePool].Units > 0
	view.isBroker = pool.IsBroker() || view.peerQueries[protocol.ScopePool].Units+view.peerQueries[protocol.ScopeSite].Units > 0
	for _, link := range pool.links {
		link.isSource = pool.IsBroker() && link.session.IsLocal && link.totals != nil
	}
	if !view.isBroker && needsPool {
		view.uplink = pool.addBrokerSource(pool.getLinkTo(pool.broker))
		view.isBroker = view.uplink == nil
	}
	if view.isBroker && !pool.IsBroker() { // Only the broker's ledger shows which members have units.
		for index := range core.Cluster.Sites[core.Shard.GetSiteIndex()].ShardCount {
			if member := topology.MakeShardID(core.Shard.GetSiteIndex(), index); member != core.Shard {
				pool.getLinkTo(member).isSource = true
			}
		}
	}
	if !view.isBroker || !needsPool {
		return
	}
	for ; int(pool.linkedSiteCount) < len(core.Cluster.Sites); pool.linkedSiteCount++ {
		if siteIndex := int(pool.linkedSiteCount); siteIndex != core.Shard.GetSiteIndex() {
			pool.getLinkTo(core.Cluster.GetBroker(pool.name, siteIndex)).isBroker = true
		}
	}
	for _, link := range pool.links {
		if link.isBroker {
			pool.addBrokerSource(link)
		}
	}
}

// addBrokerSource returns the link to the broker or to its substitute, or nil if that is this shard. An unreachable broker
// stays a source, so that its return is noticed.
func (pool *Pool) addBrokerSource(broker *link) *link {
	broker.isSource = true
	switch substitute := broker.session.Substitute; substitute {
	case broker.session.Peer:
		return broker
	case pool.core.Shard:
		return nil
	default:
		fallback := pool.getLinkTo(substitute)
		fallback.isSource = true
		return fallback
	}
}
