package proof

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

const (
	shortageTimeConstant = 500 * time.Millisecond
	expectedRateLifetime = 100 * time.Millisecond
)

// Need describes what a shard's waiting calls need from the leases.
type Need struct {
	// MaxQuantity is the largest request that is neither granted nor refused, or 0. FirstArrival and LastArrival
	// are the arrival times of all such requests.
	MaxQuantity               int64
	FirstArrival, LastArrival time.Duration
	sums                      uint64
	// These are as in protocol.Shortage.
	RequestsCounts, RequestsPause, RequestsEstimate, RequestsAlignment bool
	// Slack is how far the shard's count should be able to fall.
	Slack int64
}

// AddRequest includes a waiting request. isMatchable is unset if a release alone could not complete it.
func (need *Need) AddRequest(quantity int64, arrivedAt time.Duration, isMatchable bool) {
	if need.MaxQuantity == 0 || arrivedAt < need.FirstArrival {
		need.FirstArrival = arrivedAt
	}
	need.MaxQuantity, need.LastArrival = max(need.MaxQuantity, quantity), max(need.LastArrival, arrivedAt)
	if isMatchable {
		need.sums |= (need.sums | 1) << quantity
	}
}

// Pool is one shard leader's state for one pool that is near its limit.
type Pool struct {
	*Prover
	name    string
	account *ledger.Pool
	leases  *lease.Pool

	need                Need
	shortages, releases rate.Estimator
	// expectedRate is the attempts per second of a broker that is about to run out. It applies until expectedUntil.
	expectedRate  float64
	expectedUntil time.Duration
	// seenQuantities is release.Router.Quantities.
	seenQuantities uint64
	// boundUsage is this shard's need for a bound, and floorUsage its need for the floors of other sites.
	boundUsage, floorUsage usage
	// sources is indexed by site.
	sources     []source
	subscribers []*subscriber
	// members is empty until the shard acts as a fallback broker.
	members []polledMember
	// countsDueAt is when the members have had time to report their counts, or deadline.Never if nobody asks for those.
	countsDueAt time.Duration
	estimate    Estimate
	// alignmentEndsAt is when this shard stops requesting alignment.
	alignmentEndsAt time.Duration

	// Advance has nothing to do before wakeAt, unless isDirty is set or the account differs from these.
	isDirty                     bool
	advancedCount, advancedFree int64
	wakeAt                      time.Duration
}

// NewPool has the conditions of lease.NewPool.
func NewPool(prover *Prover, name string, account *ledger.Pool) *Pool {
	pool := &Pool{
		Prover: prover, name: name, account: account, leases: lease.NewPool(prover.leader, name, account),
		shortages: rate.NewEstimator(shortageTimeConstant), releases: rate.NewEstimator(shortageTimeConstant),
		boundUsage: unused, floorUsage: unused,
		sources: make([]source, len(prover.tree.Cluster.Sites)), countsDueAt: deadline.Never,
	}
	pool.addInheritedSubscribers()
	return pool
}

// SetAccount supplies the shard's part of the pool once it has one.
func (pool *Pool) SetAccount(account *ledger.Pool) {
	pool.account, pool.isDirty = account, true
	pool.leases.SetAccount(account)
}

// ProvesSoldOut reports whether the pool has had fewer than quantity unallocated units at some instant since arrivedAt.
func (pool *Pool) ProvesSoldOut(now, arrivedAt time.Duration, quantity int64) bool {
	return pool.leases.GetMaxUnallocated(now, arrivedAt) < quantity
}

// GetBound returns the most units that were unallocated at some instant since arrivedAt, or protocol.NoBound. It accepts a nil pool.
func (pool *Pool) GetBound(now, arrivedAt time.Duration) int64 {
	if pool == nil {
		return protocol.NoBound
	}
	return pool.leases.GetMaxUnallocated(now, arrivedAt)
}

// GetMinCount returns how far the leases let the shard's count fall. A nil pool has none.
func (pool *Pool) GetMinCount(now time.Duration) int64 {
	if pool == nil {
		return lease.NoMinCount
	}
	return pool.leases.GetMinCount(now)
}

// IsAwaitingCommit reports whether Advance must also be called after the next commit.
func (pool *Pool) IsAwaitingCommit() bool { return pool.leases.IsAwaitingCommit() }

// IsIdle reports whether the state may be dropped. A request that waits for the first stable count has no deadline.
func (pool *Pool) IsIdle() bool {
	return pool.wakeAt == deadline.Never && pool.leases.IsIdle() && !pool.IsAwaitingCommit()
}

// RecordShortage counts a request that the shard has no units for, and keeps a bound available for the next.
func (pool *Pool) RecordShortage(now time.Duration, quantity int64) {
	pool.seenQuantities |= 1 << quantity
	pool.shortages.AddEvent(now, 1)
	pool.recordUse(now, &pool.boundUsage)
}

// PrepareBound makes a broker collect the floors before its site asks for a bound.
func (pool *Pool) PrepareBound(now time.Duration) { pool.recordUse(now, &pool.floorUsage) }

// ExpectShortage is PrepareBound at a broker that is about to run out. Other sites then hand it their releases, whose
// invalidations would otherwise be in progress when its first requests have to be refused.
func (pool *Pool) ExpectShortage(now time.Duration, attemptRate float64) {
	pool.expectedRate, pool.expectedUntil = attemptRate, now+expectedRateLifetime
	pool.PrepareBound(now)
}

// Advance sends the lease messages that are due, and returns the next deadline.
func (pool *Pool) Advance(now time.Duration, need Need) time.Duration {
	count, free := pool.account.GetCount(), pool.account.GetFree()
	if !pool.isDirty && now < pool.wakeAt && need == pool.need && count == pool.advancedCount && free == pool.advancedFree {
		return pool.wakeAt
	}
	pool.need, pool.advancedCount, pool.advancedFree = need, count, free
	if need.RequestsAlignment {
		pool.alignmentEndsAt = now + alignmentLifetime
	}
	for len(pool.sources) < len(pool.tree.Cluster.Sites) { // A site was added.
		pool.sources = append(pool.sources, source{})
	}
	if pool.countsDueAt = min(pool.countsDueAt, now+countReportTime); !pool.areCountsRequested(now) {
		pool.countsDueAt = deadline.Never
	}
	if pool.wakeAt = pool.leases.Advance(now); pool.wakeAt != deadline.Never {
		pool.wakeAt = retry.Align(pool.wakeAt)
	}
	pool.wakeAt = min(pool.wakeAt, pool.sendRequests(now), pool.pollMembers(now), pool.sendGrants(now))
	pool.isDirty = pool.IsAwaitingCommit() || need.Slack > 0 // No event reports that a holder has stalled.
	return pool.wakeAt
}
