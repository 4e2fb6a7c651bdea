// Package lease proves that a pool is sold out. It implements spec/sold-out.md: shards promise
// floors under their counts, brokers sum them, and a shard that holds the total refuses on its own.
package lease

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// Duration is L in the specification. It covers three nested renewals and an inter-site round
	// trip. A failed holder blocks a publication for at most this long.
	Duration = 1500 * time.Millisecond
	// A holder shortens each lease by 1/clockRateTolerance.
	clockRateTolerance = 16

	minPromiseInterval    = 2 * time.Millisecond
	pushIntervalPerHolder = 3 * time.Millisecond
	// minExtension is the gain in expiry that justifies a promise that was not asked for.
	minExtension = 400 * time.Millisecond
	// A renewal waits for the next tick only if the lease then still lasts minRemainingLease.
	minRemainingLease = 300 * time.Millisecond
	// publicationStallTime covers an inter-site round trip and the pacing of a broker's promises.
	publicationStallTime = 400 * time.Millisecond
	// memberAnswerTimeout is how long a broker waits for its shards before it reports a partial sum.
	memberAnswerTimeout = 40 * time.Millisecond
	// A bound below usefulBound is sent to every holder, since it may refuse the next buyer.
	usefulBound = 64
)

// Leader is the lease state that all pools of one shard leader share.
type Leader struct {
	tree      *broker.Tree
	term      uint64
	electedAt time.Duration
	// version spans all pools, so that it keeps rising when a pool's state is dropped.
	version         uint64
	suspendDetector suspendDetector
}

// NewLeader returns the state for a term that began no later than now.
func NewLeader(now time.Duration, tree *broker.Tree, term uint64) *Leader {
	return &Leader{tree: tree, term: term, electedAt: now}
}

func (leader *Leader) takeVersion() uint64 {
	leader.version++
	return leader.version
}

// Pool is one shard leader's lease state for one pool, at all three levels.
type Pool struct {
	name    string
	leader  *Leader
	account *ledger.Pool

	grantors [protocol.LeaseLevelCount]grantor
	inputs   [protocol.LeaseLevelCount][]input
	// usedAt is when the sum of each level's inputs was last needed.
	usedAt [protocol.LeaseLevelCount]time.Duration

	neededQuantity int64
	isStarving     bool
	shortageRate   float64
	wantsBids      bool
	boundChangedAt time.Duration

	// promisedCount is the latest own floor, less the units published since.
	promisedCount   int64
	publishingUnits int64
	// inheritedUntil is when the promises of earlier terms have expired.
	inheritedUntil time.Duration

	isDirty       bool
	advancedCount int64
	advancedFree  int64
	wakeAt        time.Duration
}

// NewPool returns the lease state of a pool. For an account whose IsLeased flag is set, it must be created
// before the count first falls in a term. It may be dropped once Advance returns deadline.Never.
func NewPool(leader *Leader, name string, account *ledger.Pool) *Pool {
	pool := &Pool{name: name, leader: leader, account: account, promisedCount: account.GetCount()}
	for level := range pool.usedAt {
		pool.usedAt[level] = -time.Hour
	}
	if account != nil && account.GetRow().IsLeased && !failpoint.IsEnabled("new_leader_does_not_wait") {
		pool.inheritHolders(account.GetSoleHolder())
	}
	return pool
}

// inheritHolders takes over the previous term's sole holder, which can acknowledge barriers once it subscribes
// again. Any other holders of earlier terms can only lapse.
func (pool *Pool) inheritHolders(sole ledger.SoleHolder) {
	leader := pool.leader
	if sole.GrantorTerm == 0 || sole.GrantorTerm != leader.term-1 && !failpoint.IsEnabled("sole_holder_of_older_term_inherited") {
		failpoint.Count("leader_waits_for_earlier_leases")
		pool.inheritedUntil = leader.electedAt + Duration
		return
	}
	pool.grantors[protocol.LeaseLevelShard].holders = []holder{{
		shard: topology.ShardID(sole.Shard), term: sole.Term, receivedAt: leader.electedAt, oldestVersion: leader.takeVersion(),
	}}
	if failpoint.IsEnabled("inherited_holder_does_not_block") {
		pool.grantors[protocol.LeaseLevelShard].holders[0].oldestVersion = 0
	}
}

// SetAccount supplies the shard's part of the pool once it has one.
func (pool *Pool) SetAccount(account *ledger.Pool) { pool.account, pool.isDirty = account, true }

// Bound is what a shard knows about the whole pool.
type Bound struct {
	protocol.Floor
	// ChangedAt is when Floor last changed.
	ChangedAt time.Duration
}

// GetBound returns the pool-level lease, or the zero Bound if there is none at now.
func (pool *Pool) GetBound(now time.Duration) Bound {
	if pool == nil {
		return Bound{}
	}
	if inputs := pool.inputs[protocol.LeaseLevelPool]; len(inputs) > 0 && now < pool.leader.getExpiry(&inputs[0]) {
		return Bound{inputs[0].floor, pool.boundChangedAt}
	}
	return Bound{}
}

// ProvesSoldOut reports whether the pool has fewer than quantity unallocated units.
func (bound Bound) ProvesSoldOut(quantity int64) bool {
	return (bound.HasOrigin || failpoint.IsEnabled("bound_without_origin") && bound.IsComplete) && -bound.Count < quantity
}

// RequestBound keeps the pool-level lease renewed on behalf of requests for quantity units.
func (pool *Pool) RequestBound(now time.Duration, quantity int64) {
	pool.neededQuantity = quantity
	pool.markUsed(now, protocol.LeaseLevelPool)
}

// PrepareBound makes a broker collect the bound before its shards ask for it.
func (pool *Pool) PrepareBound(now time.Duration) { pool.markUsed(now, protocol.LeaseLevelSite) }

// SetStarving says whether a request has waited so long that publications should pause.
func (pool *Pool) SetStarving(isStarving bool) {
	pool.isDirty = pool.isDirty || isStarving != pool.isStarving
	pool.isStarving = isStarving
}

func (pool *Pool) markUsed(now time.Duration, level protocol.LeaseLevel) {
	// Only the first use after a request schedules a renewal, which keeps refusals cheap.
	inputs := pool.inputs[level]
	if len(inputs) == 0 || pool.usedAt[level] <= inputs[0].requestedAt || now-pool.usedAt[level] > minPromiseInterval {
		pool.isDirty = true
	}
	pool.usedAt[level] = now
}

// HandleSubscription records a holder. For the shard level, the caller must make the durable
// envelopes wait for a new log entry.
func (pool *Pool) HandleSubscription(now time.Duration, from topology.ShardID, term uint64, subscription *protocol.Subscription) {
	if subscription.Level >= protocol.LeaseLevelCount {
		return
	}
	pool.grantors[subscription.Level].dropLapsedHolders(now)
	pool.grantors[subscription.Level].addSubscription(now, from, term, subscription)
	pool.isDirty = true
	if subscription.Level == protocol.LeaseLevelSite ||
		(subscription.Level == protocol.LeaseLevelPool && subscription.Quantity > pool.account.GetFree()) {
		pool.usedAt[subscription.Level-1] = now
	}
}

// Advance sends the subscriptions, promises and acknowledgements that are due, and returns the next
// deadline.
func (pool *Pool) Advance(now time.Duration) time.Duration {
	count, free := pool.account.GetCount(), pool.account.GetFree()
	if !pool.isDirty && now < pool.wakeAt && count == pool.advancedCount && free == pool.advancedFree {
		return pool.wakeAt
	}
	pool.isDirty, pool.advancedCount, pool.advancedFree, pool.wakeAt = false, count, free, deadline.Never

	for level := range protocol.LeaseLevelCount {
		pool.grantors[level].dropLapsedHolders(now)
	}
	for level := range protocol.LeaseLevelCount {
		wantsPause := pool.isStarving
		if level < protocol.LeaseLevelPool {
			wantsPause = pool.wantsPause(now, level+1)
			pool.sendSettledAcks(now, level)
		}
		pool.wakeAt = min(pool.wakeAt, pool.renewInputs(now, level, wantsPause))
	}
	for level := range protocol.LeaseLevelCount {
		if len(pool.grantors[level].holders) == 0 {
			continue
		}
		var floor protocol.Floor
		expiresAt := deadline.Never
		if level == protocol.LeaseLevelShard {
			floor = pool.getOwnFloor()
		} else {
			floor, expiresAt = pool.sumInputs(now, level-1)
			floor.WantsBids = level == protocol.LeaseLevelPool && pool.wantsBids
		}
		pool.wakeAt = min(pool.wakeAt, pool.sendPromises(now, level, floor, expiresAt))
	}

	if now < pool.inheritedUntil && !failpoint.IsEnabled("flag_cleared_before_predecessors_expire") {
		pool.wakeAt = min(pool.wakeAt, pool.inheritedUntil)
	} else if pool.account != nil && len(pool.grantors[protocol.LeaseLevelShard].holders) == 0 {
		pool.account.SetLeased(false, ledger.SoleHolder{})
	}
	return pool.wakeAt
}
