package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// advanceDeletedPool ends everything that waits for a deleted pool, and leaves only its tombstone. It returns the next deadline.
func (allocator *Allocator) advanceDeletedPool(pool *pool) time.Duration {
	allocator.lifecycle.joinWaitingDeletions(pool)
	allocator.decider.failWaiters(pool, protocol.CodePoolNotFound)
	allocator.releaser.failDecrements(pool)
	allocator.releaser.discardDetachedHandoffs(pool)
	pool.proof = nil // Its leases stay true, because no unit of this shard can be granted any more.
	if allocator.isOrigin(pool) {
		pool.rights.Account.SaveDeletionEvent()
	}
	pool.rights.EndPlacement()
	allocator.pools.placeAncestors(pool)
	pool.rights.Account.Purge()
	wakeAt := min(allocator.lifecycle.advanceCreation(pool), allocator.lifecycle.advanceDeletion(pool),
		allocator.sales.advanceSale(pool), allocator.raiser.advanceDecreasePoll(pool))
	if wakeAt == deadline.Never && !pool.rights.Account.Evict() {
		return retry.Align(allocator.now.Monotonic + timing.RetryInterval)
	}
	return wakeAt
}

// admitMessage returns the pool of a peer's message. If that is deleted, the shard has no state from which to
// handle the message. It then returns nil, and responds with the tombstone, which ends the peer's part too.
func (allocator *Allocator) admitMessage(from topology.ShardID, name string) *pool {
	pool := allocator.pools.touchPool(name)
	if failpoint.IsEnabled("deleted_pool_is_leased") {
		return pool
	}
	if pool.rights.Account.IsDeleted() {
		allocator.sendPoolNotice(from, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
		return nil
	}
	return pool
}
