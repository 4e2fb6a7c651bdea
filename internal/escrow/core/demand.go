package core

import (
	"cmp"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	noRank = math.MaxInt64
	// A larger deficit than askAllUnits is demanded from all sites at once.
	askAllUnits = 32
)

// need is the units that some waiting requests lack. minUnits would complete one of them, and rank is that of the oldest.
type need struct{ units, minUnits, rank int64 }

func (need *need) add(units, minUnits, rank int64) {
	need.units, need.minUnits, need.rank = min(need.units+units, protocol.MaxUnits), min(need.minUnits, minUnits), min(need.rank, rank)
}

// needs has what the shard and its members lack, and what other sites lack too.
type needs struct{ site, all need }

// getDemandedUnits returns the part of the peer's demand that is not yet sent.
func (link *link) getDemandedUnits() int64 {
	if link.in.demand.MinUnits == 0 || !link.session.IsHeard || !link.session.IsReachable {
		return 0
	}
	sent, _ := link.getTransferred()
	return min(max(0, int64(link.in.demand.Total-sent)), protocol.MaxUnits)
}

// isFillable is false for a demand whose requests the bound refuses.
func (link *link) isFillable(view *view) bool {
	return link.getDemandedUnits() > 0 && link.in.demand.MinUnits <= view.floors.GetBound()
}

// serveDemands sends units to the peers whose requests precede the shard's first. They also get the units that
// later requests have reserved. With isStarvingOnly, it serves only starving requests.
func (pool *Pool) serveDemands(view *view, isStarvingOnly bool) {
	for pool.account.GetFree() > 0 {
		best := pool.selectDemand(view, isStarvingOnly)
		if best == nil {
			return
		}
		units := best.getDemandedUnits()
		pool.preemptReservations(best.in.demand.Rank, units)
		if best.sendUnits(units) == 0 {
			return
		}
		pool.recordDonation(best)
	}
}

// selectDemand prefers a member's request that the available units complete, because they may reach another site too late.
func (pool *Pool) selectDemand(view *view, isStarvingOnly bool) (best *link) {
	bestRank, isBestComplete := int64(noRank), false
	if first := pool.queue.findFirstWaiting(); first != nil {
		bestRank = first.request.rank
	}
	for _, link := range pool.links {
		if !link.isFillable(view) || isStarvingOnly && link.in.query.Urgency != protocol.UrgencyStarving {
			continue
		}
		isComplete := !isStarvingOnly && !pool.queue.isGathering && link.in.query.Scope == protocol.ScopePool && link.in.demand.MinUnits <= pool.getAvailableUnits()
		if rank := link.in.demand.Rank; isComplete && !isBestComplete || isComplete == isBestComplete && rank < bestRank {
			best, bestRank, isBestComplete = link, rank, isComplete
		}
	}
	return best
}

func (pool *Pool) sumNeeds(view *view) (needs needs) {
	available := pool.getAvailableUnits()
	own := need{units: -available, minUnits: protocol.MaxUnits, rank: noRank}
	if first := pool.queue.findFirstWaiting(); first != nil && pool.queue.minWaitingUnits <= view.floors.GetBound() {
		own.add(pool.queue.waitingUnits.get(), max(1, pool.queue.minWaitingUnits-available), first.request.rank)
	}
	needs.site, needs.all = own, own
	for _, link := range pool.links {
		if !view.hasDemand || !link.isFillable(view) {
			continue
		}
		units, demand := link.getDemandedUnits(), &link.in.demand
		if link.in.query.Scope == protocol.ScopePool {
			needs.site.add(units, demand.MinUnits, demand.Rank)
		}
		if link.in.query.Scope != protocol.ScopeShard {
			needs.all.add(units, demand.MinUnits, demand.Rank)
		}
	}
	return needs
}

// updateDemands asks the members, and then the nearest sites, for twice the deficit, because their reports are stale. For a
// starving request it asks every source.
func (pool *Pool) updateDemands(view *view, needs *needs, isStarving bool) {
	needs.site.units, needs.all.units = needs.site.units-pool.returns.returningUnits, needs.all.units-pool.returns.returningUnits
	if !isStarving {
		needs.site.units -= pool.sumSpareMemberUnits(view)
	}
	memberBudget, siteBudget := 2*needs.all.units, 2*needs.site.units
	if needs.site.units > askAllUnits {
		siteBudget = math.MaxInt64
	}
	for _, link := range pool.sortQueriedLinks(needs.all.units > 0) {
		need, budget := needs.site, &siteBudget
		if link.out.query.Scope == protocol.ScopeShard {
			need, budget = needs.all, &memberBudget
		}
		switch peerUnits := link.getPeerUnits(); {
		case need.units <= 0 || !link.session.IsReachable:
			need.units = 0
		case !view.isBroker || isStarving:
		case link.getDemandedUnits() > 0 && link.in.demand.Rank <= need.rank, link.in.report.IsExact && peerUnits == 0:
			need.units = 0
		default:
			if need.units = min(need.units, *budget); link.in.report.AnsweredUnits > 0 && link.getDemandedUnits() == 0 {
				*budget -= min(peerUnits, need.units)
			}
		}
		link.updateDemand(need)
	}
}

// sumSpareMemberUnits returns the units that a recall is known to yield.
func (pool *Pool) sumSpareMemberUnits(view *view) (units int64) {
	if view.members.knownUnits == 0 {
		return 0
	}
	for _, link := range pool.links {
		if link.out.query.Units > 0 && link.out.query.Scope == protocol.ScopeShard && link.session.IsReachable && link.in.report.AnsweredUnits > 0 && link.getDemandedUnits() == 0 {
			units += link.getPeerUnits()
		}
	}
	return units
}

// sortQueriedLinks returns the links that have a query, nearest first if isOrdered is set. The result is valid until the next call.
func (pool *Pool) sortQueriedLinks(isOrdered bool) []*link {
	links := pool.core.sortedLinks[:0]
	for _, link := range pool.links {
		if link.out.query.Units > 0 {
			links = append(links, link)
		}
	}
	if pool.core.sortedLinks = links; isOrdered {
		slices.SortStableFunc(links, func(left, right *link) int { return cmp.Compare(left.getDistance(), right.getDistance()) })
	}
	return links
}

func (link *link) getDistance() int64 {
	if link.session.IsLocal {
		return 0
	}
	return int64(link.session.RoundTrip)
}

// updateDemand leaves the peer's demand as it is while that gets the units soon enough, and few more.
func (link *link) updateDemand(need need) {
	_, received := link.getTransferred()
	previous := link.out.demand
	outstanding := int64(previous.Total - received)
	switch {
	case need.units <= 0 && (previous.MinUnits == 0 || outstanding <= 0):
		link.out.demand = protocol.LinkDemand{}
	case need.units <= 0:
		link.setDemand(protocol.LinkDemand{})
	case previous.MinUnits == 0 || need.units > outstanding || 2*need.units < outstanding || need.minUnits < previous.MinUnits ||
		need.rank < previous.Rank || need.rank != previous.Rank && link.out.query.Urgency >= protocol.UrgencyLate:
		link.setDemand(protocol.LinkDemand{Total: received + uint64(need.units), MinUnits: need.minUnits, Rank: need.rank})
	}
}
