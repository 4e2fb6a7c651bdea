package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
)

// A new leader resumes its predecessors' unfinished pools in spaced groups, which leaves the event loop to
// requests however many there are. A request or a message resumes its pool at once.
const (
	poolsPerResumption = 256
	resumptionInterval = 5 * time.Millisecond
)

func (allocator *Allocator) resumePools() {
	now := allocator.now.Monotonic
	if now < allocator.nextResumptionAt {
		return
	}
	allocator.nextResumptionAt = now + resumptionInterval
	for range poolsPerResumption {
		name, found := allocator.ledger.PopUnfinishedPool()
		if !found {
			allocator.nextResumptionAt = deadline.Never
			return
		}
		pool := allocator.getPool(name)
		pool.wakeAt = min(now, pool.wakeAt)
		allocator.poolTimers.Set(pool, pool.wakeAt)
	}
}
