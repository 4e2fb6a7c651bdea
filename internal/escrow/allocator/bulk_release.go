package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
)

// Each item of a cart takes a parking slot, so only a few hundred large carts can wait for an invalidation at once. If
// each such group needed its own, thousands of carts would take too many round trips to expire. journal/carts.md has the gain.
const (
	// minBulkItemCount is the number of invalidating cart items in one pool from which more are expected.
	minBulkItemCount = 128
	// bulkSlackFactor is the multiple of their units that the invalidation then covers.
	bulkSlackFactor = 16
	// bulkIdleTimeout without a further item restores the floor, which refusals need. It outlasts a slow commit.
	bulkIdleTimeout = 250 * time.Millisecond
)

// bulkRelease keeps a pool's floor at or below minCount until endsAt.
type bulkRelease struct {
	minCount int64
	endsAt   time.Duration
}

// planBulkRelease must follow each update of neededSlack. itemCount is the number of cart items that it includes.
func (pool *pool) planBulkRelease(now time.Duration, itemCount int) {
	if itemCount < minBulkItemCount {
		return
	}
	if count := pool.account.GetCount(); pool.bulkRelease == nil || count-pool.neededSlack < pool.bulkRelease.minCount {
		pool.bulkRelease = &bulkRelease{minCount: count - bulkSlackFactor*pool.neededSlack}
	}
	pool.extendBulkRelease(now)
}

func (pool *pool) extendBulkRelease(now time.Duration) {
	if pool.bulkRelease != nil {
		pool.bulkRelease.endsAt = now + bulkIdleTimeout
	}
}

// advanceBulkRelease returns the slack that the pool's invalidations should gain, and the next deadline.
func (pool *pool) advanceBulkRelease(now time.Duration) (slack int64, wakeAt time.Duration) {
	if pool.bulkRelease == nil || now >= pool.bulkRelease.endsAt {
		pool.bulkRelease = nil
		return pool.neededSlack, deadline.Never
	}
	return max(pool.neededSlack, pool.account.GetCount()-pool.bulkRelease.minCount), pool.bulkRelease.endsAt
}
