package allocator

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/rate"
)

// poolTable holds the pools that were used in this term, and schedules their advances.
type poolTable struct {
	*leader
	byName       map[string]*pool
	touchedPools []*pool
	// poolsAwaitingCommit are advanced once the log has committed more than advancedBatch.
	poolsAwaitingCommit []*pool
	advancedBatch       uint64
	poolTimers          deadline.Queue[*pool]
	// nextResumptionAt is deadline.Never once every unfinished pool of earlier terms has been resumed.
	nextResumptionAt time.Duration
}

func (pools *poolTable) getPool(name string) *pool {
	found := pools.byName[name]
	if found == nil {
		name = strings.Clone(name) // It may be part of a large request buffer.
		found = &pool{
			name: name, account: pools.ledger.GetPool(name), wakeAt: deadline.Never,
			attempts: rate.NewAttempts(), reportedAttempts: rate.NewAttempts(),
			isBroker: pools.Cluster.GetBroker(name, pools.shard.GetSiteIndex()) == pools.shard,
		}
		pools.byName[name] = found
		pools.core.initPool(found)
	}
	return found
}

// touchPool returns a pool's state, and makes the next Advance look at it.
func (pools *poolTable) touchPool(name string) *pool {
	pool := pools.getPool(name)
	pools.markTouched(pool)
	return pool
}

func (pools *poolTable) markTouched(pool *pool) {
	if !pool.isTouched {
		pool.isTouched = true
		pools.touchedPools = append(pools.touchedPools, pool)
	}
}

// touchCart makes the next Advance look at every pool of a cart, which may be nil.
func (pools *poolTable) touchCart(cart *cart) {
	if cart == nil {
		return
	}
	for _, item := range cart.items {
		pools.markTouched(item.pool)
	}
}

func (pools *poolTable) getProof(pool *pool) *proof.Pool {
	if pool.proof == nil {
		pool.proof = proof.NewPool(pools.prover, pool.name, pool.account)
	}
	return pool.proof
}

func (pools *poolTable) openAccount(pool *pool, createdLimit int64) {
	if pool.account != nil {
		pool.account.LearnCreatedLimit(createdLimit)
		return
	}
	pool.account = pools.ledger.AddPool(pool.name, createdLimit)
	pools.core.setAccount(pool)
}

// saveTombstone follows the news of a deletion.
func (pools *poolTable) saveTombstone(pool *pool) {
	if pool.account == nil {
		pools.openAccount(pool, 0)
		pool.account.MarkAsUnused()
	}
	if !pool.account.IsDeleted() { // The origin must keep spreading its own.
		pool.account.SetDeleted(false)
	}
	pools.core.handleDeletion(pool)
}

func (pools *poolTable) setWakeTime(pool *pool, wakeAt time.Duration) {
	if wakeAt != pool.wakeAt {
		pool.wakeAt = wakeAt
		pools.poolTimers.Set(pool, wakeAt)
	}
}

// schedulePool makes an Advance look at a pool, but not at too many at once.
func (pools *poolTable) schedulePool(name string) *pool {
	pool := pools.getPool(name)
	pool.wakeAt = min(pools.now.Monotonic, pool.wakeAt)
	pools.poolTimers.Set(pool, pool.wakeAt)
	return pool
}

// announcePool follows a step of a recovery that has changed or added the pool's rows.
func (pools *poolTable) announcePool(name string) {
	pool := pools.schedulePool(name)
	if pools.openAccount(pool, pools.ledger.GetPool(name).GetCreatedLimit()); !pool.account.IsDeleted() {
		pools.core.announceTotals(pool)
	}
}

// advanceProof returns the next deadline.
func (pools *poolTable) advanceProof(pool *pool, need proof.Need) time.Duration {
	now := pools.now.Monotonic
	if pool.rights.IsScarce() {
		pools.getProof(pool).ExpectShortage(now, pool.attempts.GetRate(now))
	}
	if pool.proof == nil {
		return deadline.Never
	}
	slack, wakeAt := pool.advanceBulkRelease(now)
	need.Slack = slack
	wakeAt = min(wakeAt, pool.proof.Advance(now, need))
	switch {
	case pool.proof.IsAwaitingCommit() && !pool.isAwaitingCommit:
		pool.isAwaitingCommit = true
		pools.poolsAwaitingCommit = append(pools.poolsAwaitingCommit, pool)
	case pool.proof.IsIdle() && !pool.hasWaitingRequests():
		pool.proof = nil
	}
	return wakeAt
}

func (pools *poolTable) touchPoolsAwaitingCommit() {
	if pools.Log.GetCommittedCount() == pools.advancedBatch {
		return
	}
	pools.advancedBatch = pools.Log.GetCommittedCount()
	for _, pool := range pools.poolsAwaitingCommit {
		pool.isAwaitingCommit = false
		pools.markTouched(pool)
	}
	pools.poolsAwaitingCommit = pools.poolsAwaitingCommit[:0]
}

// listBusyPools returns, sorted by name, the pools that may have parked calls.
func (pools *poolTable) listBusyPools() (busy []*pool) {
	for _, pool := range pools.byName {
		if pool.isTouched || pool.wakeAt != deadline.Never {
			busy = append(busy, pool)
		}
	}
	slices.SortFunc(busy, func(left, right *pool) int { return strings.Compare(left.name, right.name) })
	return busy
}
