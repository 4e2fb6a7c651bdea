package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

const (
	// Holds that are due together expire in small, spaced groups, which leaves the event loop and the
	// disk to buyers. journal/throughput.md has the gain.
	pacedExpiryCount = 48
	expiryInterval   = 4 * time.Millisecond
	// Pacing ends when a hold is maxPacedLateness overdue. maxExpiriesPerAdvance then keeps a turn short.
	maxPacedLateness      = 750 * time.Millisecond
	maxExpiriesPerAdvance = 128
	unpacedExpiryInterval = time.Microsecond
	// expiriesPerRequest exceeds the one hold that a request can add.
	expiriesPerRequest = 2
	// expiryPollInterval bounds the effect of a wall-clock jump on the next expiry.
	expiryPollInterval = 250 * time.Millisecond
)

func (allocator *Allocator) expireHolds() {
	now := allocator.now
	if now.Monotonic < allocator.getExpiryDeadline() {
		return
	}
	count, interval := maxExpiriesPerAdvance, unpacedExpiryInterval
	if allocator.getExpiryLateness() < maxPacedLateness {
		count, interval = pacedExpiryCount, expiryInterval
	}
	allocator.nextExpiriesAt = now.Monotonic + interval
	allocator.expireDueHolds(count)
}

// expireLateHolds precedes each request. A turn admits any number of requests, whose holds would otherwise outrun the
// expiries of the turns.
func (allocator *Allocator) expireLateHolds() {
	if allocator.hasScheduledExpiry() && allocator.getExpiryLateness() >= maxPacedLateness {
		allocator.expireDueHolds(expiriesPerRequest)
	}
}

func (allocator *Allocator) expireDueHolds(count int) {
	for range count {
		id, isDue := allocator.postponedExpiries.PopDue(allocator.now.Monotonic)
		if !isDue {
			id, isDue = allocator.ledger.PopDueHold(allocator.now.WallMillis)
		}
		if !isDue {
			return
		}
		allocator.dispatchExpiry(id, false)
	}
}

func (allocator *Allocator) executeExpiry(current *call, record *ledger.Record) {
	if remaining := allocator.getTimeToExpiry(record); remaining > 0 {
		allocator.postponedExpiries.Set(current.request.ID, allocator.now.Monotonic+remaining)
	} else {
		allocator.releaseUnits(current, record, record.Remaining)
	}
}

// resumeExpiries repeats a pool's deferred expiries until one is deferred again, and returns the next deadline.
func (allocator *Allocator) resumeExpiries(pool *pool) time.Duration {
	now := allocator.now.Monotonic
	for count := 0; len(pool.deferredExpiries) > 0; count++ {
		if count == maxExpiriesPerAdvance || !allocator.outbox.hasRoom(maxExpiryBacklog) {
			return now + expiryInterval
		}
		id := pool.deferredExpiries[0]
		pool.deferredExpiries = pool.deferredExpiries[1:]
		if !allocator.dispatchExpiry(id, false) {
			return retry.GetNextTick(now)
		}
	}
	pool.deferredExpiries = nil
	return deadline.Never
}

// expireOnDemand runs a call on an overdue hold after its expiry. If that has to wait, so does the call, which
// would reveal it.
func (allocator *Allocator) expireOnDemand(current *call) {
	failpoint.Count("expiry_precedes_call")
	if !allocator.dispatchExpiry(current.request.ID, true) {
		allocator.completeWithCode(current, protocol.CodeOverloaded)
	} else if allocator.err == nil {
		allocator.dispatch(current)
	}
}

// dispatchExpiry reports false if the expiry had to wait, and found no slot.
func (allocator *Allocator) dispatchExpiry(id string, isOnDemand bool) bool {
	expiry := call{
		isInternal: true, isOnDemand: isOnDemand, arrivedAt: allocator.now.Monotonic,
		request: protocol.Request{Operation: protocol.OperationExpire, ID: id},
	}
	allocator.dispatch(&expiry)
	return !expiry.isRejected
}

func (current *call) isScheduledExpiry() bool {
	return current.request.Operation == protocol.OperationExpire && !current.isOnDemand
}

// getExpiryLateness is negative until the earliest hold is due.
func (allocator *Allocator) getExpiryLateness() time.Duration {
	return max(time.Duration(allocator.now.WallMillis)*time.Millisecond-allocator.ledger.GetEarliestExpiry(),
		allocator.now.Monotonic-allocator.postponedExpiries.GetEarliest())
}

func (allocator *Allocator) hasScheduledExpiry() bool {
	return min(allocator.ledger.GetEarliestExpiry(), allocator.postponedExpiries.GetEarliest()) != deadline.Never
}

func (allocator *Allocator) getExpiryDeadline() time.Duration {
	if !allocator.hasScheduledExpiry() || !allocator.outbox.hasRoom(maxExpiryBacklog) {
		return deadline.Never
	}
	return max(allocator.nextExpiriesAt, allocator.now.Monotonic+min(-allocator.getExpiryLateness(), expiryPollInterval))
}
