package core

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/floor"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/stream"
)

// timerResolution lets the timers of many pools share their packets.
const timerResolution = 100 * time.Millisecond

// Pool is a leader's volatile state for one pool name.
type Pool struct {
	// Owner is the host's.
	Owner any
	name  string
	core  *Core
	// account is nil until the shard has a part of the pool.
	account *ledger.Pool
	links   []*link
	// broker is the pool's in this site.
	broker, origin topology.ShardID

	queue    queue
	returns  poolReturns
	proof    proof
	interest interest
	stock    stock
	// placer is nil while the pool has no placement activity.
	placer *placer

	timerAt time.Duration
	// linkedSiteCount is the number of sites whose brokers have a link.
	linkedSiteCount int32
	isTouched       bool
	// isDistributing is set while the host waits for IsDistributed.
	isDistributing    bool
	isDeletionHandled bool
	// earlyDemandUnits is the demand while placer is nil.
	earlyDemandUnits uint8
}

// NewPool returns the state of a name. account may be nil.
func (core *Core) NewPool(name string, account *ledger.Pool, owner any) *Pool {
	pool := &Pool{
		Owner: owner, name: name, core: core, timerAt: deadline.Never,
		broker: core.Cluster.GetBroker(name, core.Shard.GetSiteIndex()), origin: core.Cluster.GetOrigin(name),
	}
	pool.proof.invalidate()
	if account != nil {
		account.UpgradeAdjustments(core.Shard, pool.origin)
		pool.SetAccount(account)
	}
	return pool
}

// GetName returns the pool's name.
func (pool *Pool) GetName() string { return pool.name }

// SetAccount supplies the shard's part of the pool once it has one.
func (pool *Pool) SetAccount(account *ledger.Pool) {
	pool.account = account
	for _, link := range pool.links {
		if link.in.query.LacksAccount {
			link.announceTotals()
		}
	}
	pool.AnnounceChanges()
}

// AnnounceChanges follows a change of the account that no method of this package has made.
func (pool *Pool) AnnounceChanges() {
	pool.proof.invalidate()
	if pool.touch(); pool.account.IsDeleted() {
		return
	}
	pool.ReviewPlacement()
	for _, totals := range pool.account.GetLinks() {
		link := pool.getLinkTo(totals.Peer)
		if link.totals = totals; link.needsDetails() || totals.GetUnconfirmed() > 0 {
			link.announceTotals()
		}
	}
}

// HandleDeletion must follow the tombstone, once the pool's requests are cancelled.
func (pool *Pool) HandleDeletion() {
	if !pool.isDeletionHandled {
		pool.isDeletionHandled = true
		pool.touch()
	}
}

// TryRemove reports whether the pool is idle, and may be forgotten. It must be deleted, or lack an account.
func (pool *Pool) TryRemove() bool {
	if pool.isTouched || pool.queue.count > 0 || pool.returns.hasWaiting() || pool.interest.units > 0 || slices.ContainsFunc(pool.links, (*link).isInUse) {
		return false
	}
	pool.links = slices.DeleteFunc(pool.links, (*link).tryRemove)
	if pool.linkedSiteCount = 0; len(pool.links) == 0 {
		pool.core.poolTimers.Set(pool, deadline.Never)
	}
	return len(pool.links) == 0
}

func (pool *Pool) touch() {
	if !pool.isTouched {
		pool.isTouched, pool.core.touchedPools = true, append(pool.core.touchedPools, pool)
	}
}

func (pool *Pool) setTimer(at time.Duration) {
	if at = deadline.AlignUp(at, timerResolution); at < pool.timerAt {
		pool.timerAt = at
		pool.core.poolTimers.Set(pool, at)
	}
}

func (pool *Pool) getRole() floor.Role {
	return floor.Role{IsBroker: pool.broker == pool.core.Shard, IsOrigin: pool.origin == pool.core.Shard}
}

// IsBroker reports whether this shard is the pool's broker in its site.
func (pool *Pool) IsBroker() bool { return pool.broker == pool.core.Shard }

func (pool *Pool) getLink(session *stream.Session) *link {
	for _, link := range pool.links {
		if link.session == session {
			return link
		}
	}
	added := &link{pool: pool, session: session}
	session.AddLink(added)
	pool.links = append(pool.links, added)
	return added
}

func (pool *Pool) getLinkTo(peer topology.ShardID) *link {
	return pool.getLink(pool.core.endpoint.GetSession(peer))
}

// advance runs the pool's rules in the order that wastes least: waiting requests get units before peers do, and a request is
// refused only if no return matches it.
func (pool *Pool) advance() {
	if pool.queue.hasNewUnits = false; pool.account.IsDeleted() {
		pool.advanceDeleted()
		return
	}
	view := pool.makeView()
	if view.hasDemand {
		pool.serveDemands(&view, true)
	}
	pool.serveWaiters(&view)
	pool.matchReturns()
	pool.endNeedlessDeferrals()
	if pool.refuseWaiters(&view) {
		pool.serveWaiters(&view)
	}
	pool.refuseSurplusRequests()
	if view.hasDemand {
		pool.serveDemands(&view, false)
	}
	pool.queue.compact()
	pool.linkToBroker()

	pool.updateView(&view)
	if pool.updateQueries(&view) {
		pool.updateView(&view)
	}
	pool.prefetchUnits(&view)
	pool.advancePlacement()
	pool.publishReports(&view)
	if pool.account == nil {
		pool.core.Host.ReviewPool(pool)
	}
}

// advanceDeleted withdraws everything. The floors stay true meanwhile, because no unit of this shard can be granted any more.
func (pool *Pool) advanceDeleted() {
	pool.interest = interest{}
	pool.advancePlacement()
	pool.queue.compact()
	pool.proof.invalidate()
	pool.lowerFloorsForDeferred(len(pool.returns.deferred))
	for _, link := range pool.links {
		link.totals, link.committed = nil, committedTotals{}
		link.session.SetAwaited(link, false)
		link.setView(linkState{})
		link.setQuery(protocol.LinkQuery{})
		link.setDemand(protocol.LinkDemand{})
		link.setReport(protocol.LinkReport{})
	}
	pool.core.Host.ReviewPool(pool)
}

// linkToBroker makes a member known to its broker, if a fallback broker or a recovery has given it units or grants.
func (pool *Pool) linkToBroker() {
	if account := pool.account; !pool.IsBroker() && account.GetFree()+account.GetOwnCount() > 0 && account.FindLink(pool.broker) == nil {
		pool.getLinkTo(pool.broker).openTotals().announceTotals()
	}
}

// IsScarce reports whether the shard has run out, or the pool is about to.
func (pool *Pool) IsScarce() bool {
	return pool.queue.waitingCount > 0 || pool.account.GetFree() < rebalance.MinStock ||
		rebalance.IsSellingOut(pool.stock.activity.GetUnits(pool.core.now), pool.account.GetKnownLimit())
}
