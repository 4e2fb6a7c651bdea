package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/quota"
)

// These count a cart, a choice or a grant under a parent once for each pool that it waits in.
const (
	maxCartWaiters = 16384
	// maxCongestedCartWaiters is divided equally between the pools, so that a blocked one excludes no other.
	maxCongestedCartWaiters = 2048
)

// congestionHoldTime outlasts the wait that marks congestion, so the limit rises only after later calls have avoided that wait.
const congestionHoldTime = time.Second

// cartLimit bounds the waiters of calls over several pools. Every advance of a pool visits its waiters, so a long queue slows the
// transfers and proofs that would end it. The length that a node sustains depends on its CPU, so starving calls lower the limit.
type cartLimit struct {
	*quota.Table[*pool]
	congestedUntil time.Duration
}

func (limit *cartLimit) observeWaiter(now time.Duration, observed *waiter) {
	if observed.cart != nil && now-observed.arrivedAt >= observed.getStarvationTime() {
		limit.congestedUntil = now + congestionHoldTime
	}
}

func (limit *cartLimit) isCongested(now time.Duration) bool { return now < limit.congestedUntil }

func (limit *cartLimit) admitsCall(now time.Duration, owner *pool) bool {
	return limit.HasRoom(owner) && (!limit.isCongested(now) || limit.GetCount(owner)*limit.GetOwnerCount() < maxCongestedCartWaiters)
}
