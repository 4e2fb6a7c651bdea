package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// These count a cart, a choice or a grant under a parent once for each pool that it waits in.
const (
	maxCartWaiters = 16384
	// maxCongestedCartWaiters is divided equally between the pools, so that a blocked one excludes no other.
	maxCongestedCartWaiters = 2048
)

// reviewedOptionsPerTick takes about 1 ms of CPU time.
const reviewedOptionsPerTick = 1024

// congestionHoldTime outlasts the wait that marks congestion, so the limit rises only after later calls have avoided that wait.
const congestionHoldTime = time.Second

// cartLimit bounds the waiters of calls over several pools. Every advance of a pool visits its waiters, so a long queue slows the
// transfers and proofs that would end it. The length that a node sustains depends on its CPU, so starving calls lower the limit.
type cartLimit struct {
	*quota.Table[*pool]
	congestedUntil time.Duration
	// optionCount is the sum of cart.optionCount over the parked calls.
	optionCount int
}

// getNextReviewTime keeps the mean cost of the reviews per tick constant. If it grew with the number of waiting choices, it would
// prolong their waits, and so sustain that number after a burst.
func (limit *cartLimit) getNextReviewTime(now time.Duration) time.Duration {
	return retry.GetNextTick(now) + time.Duration(limit.optionCount/reviewedOptionsPerTick)*retry.Resolution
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
