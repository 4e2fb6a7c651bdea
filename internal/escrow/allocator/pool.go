package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/core"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// pool is the leader's volatile state for one pool name, which need not exist.
type pool struct {
	name string
	// account is the shard's part of the pool in the ledger. It is nil until the shard first has one.
	account *ledger.Pool
	// reportedAttempts is for the pool's status, which counts a choice in one option only.
	attempts, reportedAttempts rate.Attempts
	// The escrowCore sets one of these.
	*leasePool
	units *core.Pool

	// waitingRaises is used only with units.
	waitingRaises []waitingRaise
	// deferredExpiries are the ids of overdue holds whose expiries found no slot.
	deferredExpiries []string
	// creators and deleters wait at the origin until the other shards have been told.
	creators []creator
	deleters []*call

	// These matter only while the shard has no account for the pool. Calls have waited for one since unknownSince, unless that is 0.
	isKnownToExist bool
	unknownSince   time.Duration
	queryTimer     retry.Timer

	// tombstone is nil until this leader has started to spread a deletion.
	tombstone *broadcast
	// decreasePoll is the origin's latest one, or nil.
	decreasePoll *decreasePoll
	// saleAnnouncement is this leader's latest one, or nil.
	saleAnnouncement *saleAnnouncement

	isBroker bool
	// isRateTracked is set if a page of changes will have the pool even without a further attempt.
	isRateTracked bool
	isTouched     bool
	wakeAt        time.Duration
}

// leasePool is a leaseCore's part of a pool.
type leasePool struct {
	rights broker.Pool
	// proof is nil unless the pool is near its limit.
	proof *proof.Pool

	waiters []*waiter
	// queuedCarts is in order of arrival. queuedUnits is what the queued carts of any pool lack of this one.
	queuedCarts []queuedCart
	queuedUnits int64
	// exclusiveUnits is the sum of the waiters' exclusive claims.
	exclusiveUnits   int64
	decrements       []*decrement
	detachedHandoffs []*detachedHandoff
	// neededSlack is the uncovered units of the decrements that are invalidating leases.
	neededSlack int64
	// bulkRelease is nil unless many carts are being returned.
	bulkRelease *bulkRelease

	// These matter only while the shard has no account for the pool.
	hasObservedSale   bool
	originSale        protocol.SaleStatus
	isUnknownAtBroker bool
	isKnownAsChild    bool
	nextSaleQueryAt   time.Duration

	overdraft overdraft
	// countPoll is nil until a release has found the origin unreachable.
	countPoll        *countPoll
	isAwaitingCommit bool
}

// isRemovable reports whether the state can be forgotten, unless the escrowCore needs it.
func (pool *pool) isRemovable() bool {
	return pool.wakeAt == deadline.Never && (pool.account == nil || pool.account.IsDeleted())
}

func (pool *pool) hasWaitingRequests() bool { return len(pool.waiters) > 0 || len(pool.decrements) > 0 }

func (pool *pool) dropCompletedCalls() {
	pool.decrements = slices.DeleteFunc(pool.decrements, func(decrement *decrement) bool { return decrement.stage == stageApplied || !decrement.call.isParked })
	pool.dropCompletedWaiters()
}

// dropCompletedWaiters must precede a pass over the waiters, because any of a cart's pools can complete it.
func (pool *pool) dropCompletedWaiters() {
	pool.waiters = slices.DeleteFunc(pool.waiters, func(waiter *waiter) bool { return !waiter.isParked })
}

func (pool *pool) takeParkedCalls() []*call {
	calls := slices.Clone(pool.deleters)
	if pool.leasePool != nil {
		calls = append(calls, pool.takeWaitingCalls()...)
	}
	for _, creator := range pool.creators {
		calls = append(calls, creator.call)
	}
	if announcement := pool.saleAnnouncement; announcement != nil {
		calls, announcement.calls = append(calls, announcement.calls...), nil
	}
	if pool.decreasePoll != nil && pool.decreasePoll.owner != nil {
		calls = append(calls, pool.decreasePoll.owner)
	}
	pool.creators, pool.deleters, pool.decreasePoll = nil, nil, nil
	return calls
}

func (pool *leasePool) takeWaitingCalls() (calls []*call) {
	for _, waiter := range pool.waiters {
		calls = append(calls, waiter.call)
	}
	for _, queued := range pool.queuedCarts {
		calls = append(calls, queued.call)
	}
	for _, decrement := range pool.decrements {
		calls = append(calls, decrement.call)
	}
	pool.waiters, pool.queuedCarts, pool.decrements = nil, nil, nil
	return calls
}
