package core

import (
	"math/bits"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// The reasons for these values are in journal/stream-core.md.
const (
	// minQueryUnits covers an ordinary request, so that a query rarely changes.
	minQueryUnits = 6
	// interestDuration is how long a shard keeps its floors after its last shortage.
	interestDuration = 3 * time.Second
	// urgencyDuration keeps an urgency below protocol.UrgencyStarving from changing with each request.
	urgencyDuration = 1500 * time.Millisecond
)

// interest is a shard's own reason to query its sources.
type interest struct {
	// units is the largest ordinary quantity that the shard has lacked, until endsAt.
	units  int64
	endsAt time.Duration
	// Until these times, the shard's queries have at least that urgency.
	contendedUntil, lateUntil time.Duration
	// urgency is the highest of the shard's and its peers'.
	urgency protocol.Urgency
}

// recordShortage keeps the floors that can refuse units available for the next request.
func (pool *Pool) recordShortage(units int64) {
	if pool.interest.endsAt = pool.core.now + interestDuration; pool.interest.units < min(units, rebalance.SmallQuantity) {
		pool.interest.units = roundQueryUnits(min(units, rebalance.SmallQuantity))
		pool.touch()
	}
}

func roundQueryUnits(units int64) int64 {
	if units <= minQueryUnits {
		return minQueryUnits
	}
	return 1 << bits.Len64(uint64(units-1))
}

// makeOwnQuery returns the query for the shard's own requests, and sets the timers that end it.
func (pool *Pool) makeOwnQuery(view *view, neededUnits int64) (query protocol.LinkQuery) {
	interest, now := &pool.interest, pool.core.now
	if pool.queue.count > 0 {
		interest.endsAt = now + interestDuration
	}
	if now >= interest.endsAt || pool.account == nil && pool.queue.count == 0 {
		interest.units = 0
	} else {
		pool.setTimer(interest.endsAt)
	}
	if query.Units = interest.units; pool.queue.count > 0 && pool.queue.maxUnits > query.Units {
		query.Units = roundQueryUnits(pool.queue.maxUnits)
	}
	total := pool.getTally(view, protocol.ScopePool)
	if view.isBroker && neededUnits > 0 && total.estimatedUnits < neededUnits+minQueryUnits {
		interest.contendedUntil = now + urgencyDuration
	}
	if pool.queue.lateCount > 0 || pool.queue.count > 0 && total.isPartial {
		interest.lateUntil = now + urgencyDuration
	}
	switch first := pool.queue.findFirstWaiting(); {
	case first != nil && first.request.isStarving:
		query.Urgency = protocol.UrgencyStarving
	case now < interest.lateUntil:
		query.Urgency = protocol.UrgencyLate
		pool.setTimer(interest.lateUntil)
	case now < interest.contendedUntil:
		query.Urgency = protocol.UrgencyContended
		pool.setTimer(interest.contendedUntil)
	}
	return query
}

func combineQueries(left, right protocol.LinkQuery, scope protocol.FloorScope) protocol.LinkQuery {
	return protocol.LinkQuery{Units: max(left.Units, right.Units), Scope: scope, Urgency: max(left.Urgency, right.Urgency)}
}

// updateQueries tells each source what the shard, and the peers that it speaks for, need to know and to get. It reports whether a new
// query already has its response, which a source that has not yet seen the end of the last query does not repeat.
func (pool *Pool) updateQueries(view *view) (hasResponse bool) {
	needs := pool.sumNeeds(view)
	own := pool.makeOwnQuery(view, needs.site.units+pool.getAvailableUnits())
	siteQuery := combineQueries(own, view.peerQueries[protocol.ScopePool], protocol.ScopeSite)
	memberQuery := combineQueries(siteQuery, view.peerQueries[protocol.ScopeSite], protocol.ScopeShard)
	pool.interest.urgency = max(memberQuery.Urgency, view.peerQueries[protocol.ScopeShard].Urgency)
	pool.proof.maxQueryUnits = max(memberQuery.Units, view.peerQueries[protocol.ScopeShard].Units)
	for _, link := range pool.links {
		query := siteQuery
		if !view.isBroker {
			query.Scope = protocol.ScopePool
		} else if link.session.IsLocal {
			query = memberQuery
		}
		// A query stands once it was needed, so that a refill does not end it.
		isNeeded := link.out.query.Units > 0 || pool.getAvailableUnits() < query.Units || pool.queue.waitingCount > 0
		if query.LacksAccount = pool.account == nil; !link.isSource || query.Units == 0 || !isNeeded {
			query = protocol.LinkQuery{}
			link.out.demand = protocol.LinkDemand{}
		}
		hasResponse = hasResponse || link.out.query.Units == 0 && query.Units > 0 && link.in.report.AnsweredUnits > 0
		link.setQuery(query)
	}
	pool.updateDemands(view, &needs, memberQuery.Urgency == protocol.UrgencyStarving)
	return hasResponse
}
