package core

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

const (
	// prefetchGap is the pause between a prefetch's round trip and the next prefetch.
	prefetchGap = 20 * time.Millisecond
	// A larger deficit than prefetchAllUnits is prefetched from all sources at once.
	prefetchAllUnits = 64
)

// stock is the state of a pool's transfers ahead of need.
type stock struct {
	activity       rebalance.Activity
	nextPrefetchAt time.Duration
	// memberUnits is a broker's estimate at its last advance.
	memberUnits int64
	// hasNewRequests is set from a request to the next advance that may prefetch.
	hasNewRequests bool
}

// RecordGrant must follow each grant.
func (pool *Pool) RecordGrant(units int64, hasWaited bool) {
	// Placement counts only grants, since another pool may refuse a waiting request.
	if pool.recordDemand(units); !hasWaited {
		pool.recordRequest(units)
	}
	available := pool.getAvailableUnits()
	if available < minQueryUnits && pool.IsBroker() {
		pool.recordShortage(minQueryUnits)
	}
	if available < pool.proof.maxQueryUnits || pool.core.now >= pool.stock.nextPrefetchAt && available < pool.getTargetStock() {
		pool.touch()
	}
}

func (pool *Pool) recordRequest(units int64) {
	pool.stock.activity.AddUnits(pool.core.now, rebalance.LimitDemand(units, pool.account.GetCreatedLimit()))
	pool.stock.hasNewRequests = true
}

// recordDonation follows a transfer for a peer's requests or prefetch.
func (pool *Pool) recordDonation(receiver *link) {
	if !receiver.session.IsLocal {
		pool.scheduleRestore()
	} else if pool.IsBroker() {
		pool.stock.hasNewRequests = true
	}
}

// recordRefill follows a credit. A member whose broker has units need not wait for prefetchGap, which may outlast them.
func (link *link) recordRefill() {
	if link.session.Peer == link.pool.broker {
		link.pool.stock.nextPrefetchAt = 0
	}
}

func (pool *Pool) getTargetStock() int64 {
	return rebalance.GetTargetStock(pool.stock.activity.GetUnits(pool.core.now), pool.IsBroker())
}

// prefetchUnits asks for a refill before requests wait: a member from its broker, and a broker first from its members.
func (pool *Pool) prefetchUnits(view *view) {
	stock, now := &pool.stock, pool.core.now
	if !stock.hasNewRequests || now < stock.nextPrefetchAt {
		return
	}
	stock.hasNewRequests = false
	target, available := pool.getTargetStock(), pool.getAvailableUnits()
	if available >= target || pool.account == nil {
		return
	}
	stock.nextPrefetchAt = now + prefetchGap
	switch {
	case view.floors.GetBound() < minQueryUnits:
	case view.uplink != nil:
		if stock.activity.GetUnits(now) >= rebalance.MinStock || available > 0 {
			view.uplink.requestPrefetch(2*target - available)
		}
	case pool.IsBroker():
		pool.prefetchFrom(true, 2*target-available)
		if siteUnits := available + view.members.estimatedUnits/2; siteUnits < target {
			pool.prefetchFrom(false, 2*target-siteUnits)
		}
	}
}

// prefetchFrom asks the richest of a broker's members or of the other sites, or all of them for many units.
func (pool *Pool) prefetchFrom(areLocal bool, units int64) {
	var richest *link
	minUnits := max(pool.account.GetFree()+4, minQueryUnits)
	for _, link := range pool.links {
		switch {
		case !link.isSource || link.session.IsLocal != areLocal || !link.session.IsReachable || link.getPeerUnits() < minUnits:
		case units > 2*prefetchAllUnits:
			link.requestPrefetch(units / 2)
		case richest == nil || link.getPeerUnits() > richest.getPeerUnits():
			richest = link
		}
	}
	if richest != nil {
		richest.requestPrefetch(units)
	}
}

func (link *link) requestPrefetch(units int64) {
	stock := &link.pool.stock
	link.prefetchUnits, stock.nextPrefetchAt = units, max(stock.nextPrefetchAt, link.pool.core.now+time.Duration(link.getDistance())+prefetchGap)
	link.queueRecord()
}

func (link *link) makePrefetch() protocol.LinkPrefetch {
	pool := link.pool
	_, received := link.getTransferred()
	prefetch := protocol.LinkPrefetch{
		Total: received + uint64(link.prefetchUnits), FreeUnits: pool.getAvailableUnits(), RecentUnits: max(1, pool.stock.activity.GetUnits(pool.core.now)),
	}
	if !link.session.IsLocal {
		prefetch.FreeUnits += pool.stock.memberUnits
	}
	return prefetch
}

// servePrefetch keeps no state. Its reply corrects the requester's estimate of this shard.
func (link *link) servePrefetch(prefetch *protocol.LinkPrefetch) {
	pool := link.pool
	sent, _ := link.getTransferred()
	requested, spare := int64(prefetch.Total-sent), pool.getSpareUnits()-pool.queue.waitingUnits.get()
	own := rebalance.Stock{FreeUnits: spare, RecentUnits: pool.stock.activity.GetUnits(pool.core.now)}
	requester := rebalance.Stock{FreeUnits: prefetch.FreeUnits, RecentUnits: prefetch.RecentUnits}
	var units int64
	switch {
	case requested <= 0:
	case !link.session.IsLocal:
		own.FreeUnits += pool.sumMemberEstimates()
		// More than the request would undo a creation's weights, an operator's, or a round.
		if units = min(requested, rebalance.GetFairUnits(own, requester)); units > spare/2 {
			pool.prefetchFrom(true, 2*units) // The next request finds the members' units here.
		}
	case link.session.Peer == pool.broker:
		units = rebalance.GetDonation(requested, own, requester)
	default:
		units = rebalance.GetRefill(requested, spare, len(pool.account.GetLinks())-len(pool.core.Cluster.Sites)+1)
	}
	if link.sendUnits(min(units, spare)) > 0 {
		pool.recordDonation(link)
	} else if link.queueRecord(); link.session.IsLocal && pool.IsBroker() {
		pool.recordRequest(0)
	}
}

// sumMemberEstimates also marks a broker's members as sources, which the pool may not have had an advance for.
func (pool *Pool) sumMemberEstimates() (units int64) {
	for _, link := range pool.links {
		if pool.IsBroker() && link.session.IsLocal && link.totals != nil && link.session.IsReachable {
			link.isSource, units = true, units+link.getPeerUnits()
		}
	}
	return units
}
