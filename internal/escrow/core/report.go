package core

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// publishReports responds to the peers' queries. It leaves no floor above floor.Sum.GetMaxFloor.
func (pool *Pool) publishReports(view *view) {
	batch, isCountRising := pool.proof.count.GetAwaitedBatch()
	isQueried := false
	for _, link := range pool.links {
		query := link.getPeerQuery()
		if query.Units == 0 {
			link.setReport(protocol.LinkReport{})
			continue
		}
		isQueried = true
		report, previous := link.makeReport(view, query), &link.out.report
		// The commit raises the floor, so one record can report both changes.
		isPostponed := isCountRising && report.IsExact && (!previous.HasFloor && previous.AnsweredUnits == 0 || report.HasFloor == previous.HasFloor &&
			report.Floor == previous.Floor && report.Scope == previous.Scope && report.Balance < previous.Balance)
		if !isPostponed || pool.proof.awaitedBatch == 0 && pool.proof.hasPostponed {
			link.setReport(report)
		}
	}
	if pool.proof.hasPostponed = false; isCountRising && (isQueried || pool.interest.units > 0 || pool.queue.count > 0) {
		if pool.proof.hasPostponed = true; pool.proof.awaitedBatch == 0 {
			pool.proof.awaitedBatch = batch
			pool.core.commits.waiting.push(uncommitted{batch: batch, pool: pool})
		}
	}
}

func (link *link) makeReport(view *view, query protocol.LinkQuery) protocol.LinkReport {
	pool, report := link.pool, protocol.LinkReport{Scope: query.Scope}
	tally := pool.getTally(view, query.Scope)
	maxFloor, hasFloor := view.floors.GetMaxFloor(query.Scope)
	isUseful := tally.knownUnits < query.Units
	if query.Scope == protocol.ScopePool {
		isUseful = -maxFloor < query.Units && pool.account != nil
	}
	isRoutine := query.Urgency < protocol.UrgencyLate && query.Units <= rebalance.SmallQuantity
	if isRoutine && query.Scope == protocol.ScopeSite && isUseful && !tally.isInexact && view.sites.knownUnits >= query.Units {
		return link.makeCoarseReport(view, query, maxFloor, hasFloor)
	}
	// Only the broker counts a member's floor.
	if hasFloor && isUseful && (query.Scope != protocol.ScopeShard || link.session.Peer == pool.broker) {
		report.HasFloor, report.Floor = true, maxFloor
	}
	if failpoint.IsEnabled("bound_not_raised") && query.Scope == protocol.ScopePool && link.out.report.HasFloor {
		report.HasFloor, report.Floor = true, link.out.report.Floor
	}
	switch {
	case query.Scope == protocol.ScopePool && isRoutine:
		// An ordinary request needs only the bound, which changes far less often than the units.
	case tally.knownUnits >= query.Units:
		if report.AnsweredUnits = query.Units; query.Scope == protocol.ScopePool {
			report.Balance = query.Units
		}
	case !tally.isInexact:
		report.AnsweredUnits, report.IsExact, report.Balance = query.Units, true, tally.knownUnits
		if query.Scope != protocol.ScopePool {
			report.Balance = link.getBalance(pool.getOwnUnits(), view.members.knownUnits)
		}
		if query.Urgency >= protocol.UrgencyLate {
			report.Reach = pool.getReach(&tally, query.Scope, link)
		}
	}
	if !report.HasFloor && report.AnsweredUnits == 0 {
		return protocol.LinkReport{}
	}
	return report
}

// makeCoarseReport is for a site with few units while others have enough. No floor could refuse the querier's requests, so it
// learns only whether the site has any units.
func (link *link) makeCoarseReport(view *view, query protocol.LinkQuery, maxFloor int64, hasFloor bool) protocol.LinkReport {
	previous := link.out.report
	report := protocol.LinkReport{
		Scope: query.Scope, AnsweredUnits: query.Units, IsExact: true, Balance: link.getBalance(link.pool.getOwnUnits(), view.members.knownUnits),
	}
	if previous.HasFloor && hasFloor && previous.Floor <= maxFloor {
		report.HasFloor, report.Floor = true, previous.Floor
	}
	if emptyBalance := link.getBalance(0, 0); previous.IsExact && previous.Balance > emptyBalance && report.Balance > emptyBalance {
		report.Balance = previous.Balance
	}
	return report
}

// getReach takes an exact tally of scope. It counts the units in flight to its sources, and to querier, which may be nil.
func (pool *Pool) getReach(tally *tally, scope protocol.FloorScope, querier *link) protocol.Reach {
	isPartial := tally.isPartial
	for _, link := range pool.links {
		isCounted := link.isSource && (scope == protocol.ScopePool || scope == protocol.ScopeSite && link.session.IsLocal)
		if link != querier && !isCounted && link.totals != nil && link.totals.GetUnconfirmed() > 0 {
			if pool.setTimer(pool.core.now + 1); link.session.IsReachable { // No event reports that this peer has failed.
				return protocol.ReachUnknown
			}
			isPartial = true
		}
	}
	switch {
	case tally.isReachUnknown:
		return protocol.ReachUnknown
	case isPartial:
		return protocol.ReachPartial
	default:
		return protocol.ReachComplete
	}
}
