// Package placement keeps each site's free units in proportion to its demand, or to an operator's weights: see
// spec/placement.md. No guarantee depends on it.
package placement

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// Host is a shard's part of one pool. It sends the messages and moves the units.
type Host interface {
	// GetAccount returns nil until the shard has a part of the pool.
	GetAccount() *ledger.Pool
	GetCluster() *topology.Cluster
	GetDetector() protocol.FailureDetector
	// IsExhausted reports whether the pool is known to have too few unallocated units for a round.
	IsExhausted() bool
	// EstimateMemberUnits returns the free units of a link's peer in this site, with those in flight.
	EstimateMemberUnits(link *ledger.Link) int64
	// GetRetainedUnits returns the free units below which the shard would soon prefetch.
	GetRetainedUnits(now time.Duration) int64
	// TransferUnits accepts units that are negative, or exceed the free ones.
	TransferUnits(to topology.ShardID, units int64)
	// OpenLink tells a peer of the pool and of its limit.
	OpenLink(to topology.ShardID)
	SendMessage(to topology.ShardID, message protocol.PlacementMessage)
	// SendMemberReport gives the broker the shard's used units, and the result of Pool.TakeMemberReport.
	SendMemberReport(now time.Duration)
}

// Pool is one shard leader's volatile placement state for one pool.
type Pool struct {
	host Host
	name string
	// broker is the pool's in the site of shard.
	shard, broker topology.ShardID

	// sale is the latest one seen. placedAtMillis and siteWeights are from its placement call.
	sale           *protocol.Sale
	placedAtMillis int64
	siteWeights    []int64
	// hasNewCall is set until TakeNewCall.
	hasNewCall bool
	// knownLimit is the latest one seen, or 0.
	knownLimit int64

	// demand is the whole site's at a broker.
	demand rate.History
	// newUnits is the demand since the last round or member report. The next is due from nextRoundAt.
	newUnits    float64
	nextRoundAt time.Duration
	// reportedUsedUnits is that of a member's latest report.
	reportedUsedUnits int64
	// rounds is nil until the shard takes part in one.
	rounds *roundState
}

// NewPool returns the state of a pool at shard. FollowLimit treats any limit but knownLimit as new.
func NewPool(host Host, name string, shard, broker topology.ShardID, knownLimit int64) Pool {
	return Pool{host: host, name: name, shard: shard, broker: broker, knownLimit: knownLimit}
}

func (pool *Pool) isBroker() bool { return pool.broker == pool.shard }

func (pool *Pool) getBroker(siteIndex int) topology.ShardID {
	return pool.host.GetCluster().GetBroker(pool.name, siteIndex)
}

// GetTargetUnits returns the own site's latest target, or protocol.MaxUnits.
func (pool *Pool) GetTargetUnits() int64 {
	if pool.rounds == nil {
		return protocol.MaxUnits
	}
	return pool.rounds.targetUnits
}

// RecordDemand counts units that this shard's requests, or a member's, have asked for.
func (pool *Pool) RecordDemand(now time.Duration, units float64) {
	pool.demand.AddUnits(now, units)
	pool.newUnits += units
}

// takeNewDemand starts the interval to the next round or report. It discounts old requests.
func (pool *Pool) takeNewDemand(now time.Duration) float64 {
	units := pool.GetNewDemand(now)
	pool.newUnits, pool.nextRoundAt = 0, retry.Align(now+RoundInterval)
	return units
}

// ResetDemand forgets the demand so far.
func (pool *Pool) ResetDemand() { pool.demand, pool.newUnits = rate.History{}, 0 }

// GetNewDemand returns the demand since the last round or member report, at most what remains of it.
func (pool *Pool) GetNewDemand(now time.Duration) float64 {
	return min(pool.newUnits, pool.demand.GetUnits(now))
}

// IsDue reports whether new demand or released units give Advance work to do.
func (pool *Pool) IsDue(now time.Duration) bool {
	return pool.isRoundDue(now) || pool.hasUnreportedReleases()
}

// FollowCall starts to apply a call that is new to this leader.
func (pool *Pool) FollowCall(now time.Duration) {
	if sale := pool.host.GetAccount().GetSale(); sale != pool.sale {
		call := sale.GetPlacement()
		isNew := call.TimeMillis != pool.placedAtMillis || !slices.Equal(call.SiteWeights, pool.siteWeights)
		pool.sale, pool.placedAtMillis, pool.siteWeights = sale, call.TimeMillis, call.SiteWeights
		if isNew {
			pool.hasNewCall = true
			pool.startCallRounds(now, len(call.SiteWeights) == 0)
		}
	}
}

// HasWeights reports whether an operator's weights apply to the pool: its own, or those of descendants.
func (pool *Pool) HasWeights() bool {
	return len(pool.siteWeights) > 0 || pool.host.GetAccount().HasPlacedDescendant()
}

// StartRestore takes back the share of a site that has given units to others.
func (pool *Pool) StartRestore(now time.Duration) {
	isAwaitingOthers := pool.HasWeights() || pool.hasCallRounds() && !pool.rounds.isRestore
	pool.startCallRounds(now, len(pool.siteWeights) == 0) // The current distribution is the drained one.
	if pool.rounds != nil {
		pool.rounds.isRestore = !isAwaitingOthers
	}
}

func (pool *Pool) hasCallRounds() bool {
	return pool.rounds != nil && pool.rounds.remainingCallRounds > 0
}

// ResumeRounds continues an earlier leader's rounds, which no request may prompt before the next cut.
func (pool *Pool) ResumeRounds(now time.Duration) {
	if account := pool.host.GetAccount(); account != nil && account.GetRow().HasCallRounds && !pool.hasCallRounds() {
		pool.startCallRounds(now, false)
	}
}

// startCallRounds starts the rounds that need no demand. A member only reports its units for them.
func (pool *Pool) startCallRounds(now time.Duration, hasEqualPrior bool) {
	switch {
	case pool.host.GetAccount().IsDeleted():
	case pool.isBroker():
		rounds := pool.getRounds()
		rounds.hasEqualPrior = hasEqualPrior || rounds.hasEqualPrior && rounds.remainingCallRounds > 0
		rounds.remainingCallRounds, rounds.awaitsAllSites, rounds.isRestore, rounds.timeoutAt = maxCallRounds, false, false, deadline.Never
		pool.host.GetAccount().SetCallRounds(true)
		pool.nextRoundAt = retry.Align(now + RoundInterval) // The call is still on its way to other shards.
		if rebalance.GetSiteWeight(pool.siteWeights, pool.shard.GetSiteIndex()) == 0 {
			rounds.targetUnits = 0 // No other site would request what a prefetch before the first round takes.
		}
	case pool.hasUnitsToReport():
		pool.host.SendMemberReport(now)
	}
}

// Advance returns the next deadline. Only demand and placement calls start rounds, so an idle pool has none.
func (pool *Pool) Advance(now time.Duration) time.Duration {
	rounds := pool.rounds
	if pool.host.GetAccount() == nil || pool.host.GetAccount().IsDeleted() {
		return deadline.Never
	}
	if rounds != nil && rounds.timeoutAt != deadline.Never {
		if now < rounds.timeoutAt && slices.ContainsFunc(rounds.sites, func(site remoteSite) bool { return site.isQueried && !site.hasReported }) {
			return rounds.timeoutAt
		}
		pool.finishRound(now)
	}
	if pool.hasCallRounds() {
		if now < pool.nextRoundAt {
			return pool.nextRoundAt
		}
		if rounds.awaitsAllSites = rounds.awaitsAllSites && !pool.areAllBrokersReachable(); rounds.awaitsAllSites && !pool.isRoundDue(now) {
			return deadline.AlignUp(now+1, RoundInterval) // No event reports that a site is reachable again.
		}
		return pool.startRound(now)
	}
	if pool.hasUnreportedReleases() {
		if now < pool.nextRoundAt {
			return pool.nextRoundAt
		}
		pool.host.SendMemberReport(now)
	}
	if !pool.isRoundDue(now) {
		return deadline.Never
	}
	if pool.isBroker() {
		return pool.startRound(now)
	}
	pool.host.SendMemberReport(now)
	return deadline.Never
}
