package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// advanceDeletedPool leaves only the tombstone of a pool for whose units nothing waits. It returns the next deadline.
func (allocator *Allocator) advanceDeletedPool(pool *pool) time.Duration {
	if allocator.isOrigin(pool) {
		pool.account.SaveDeletionEvent()
	}
	pool.account.Purge()
	wakeAt := min(allocator.lifecycle.advanceDeletion(pool), allocator.advancePoolCalls(pool))
	if wakeAt == deadline.Never && !pool.account.Evict() {
		return retry.Align(allocator.now.Monotonic + timing.RetryInterval)
	}
	return wakeAt
}
