package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

const (
	// Holds that are due together expire in small, spaced groups, which leaves the event loop and the
	// disk to grant requests. journal/throughput.md has the gain.
	pacedExpiryCount = 48
	expiryInterval   = 4 * time.Millisecond
	// Pacing ends when a hold is maxPacedLateness overdue. maxExpiriesPerAdvance then keeps an iteration short.
	maxPacedLateness      = 750 * time.Millisecond
	maxExpiriesPerAdvance = 128
	unpacedExpiryInterval = time.Microsecond
<<<<<<< HEAD
	// expiriesPerRequest exceeds the one hold that a request can add.
	expiriesPerRequest = 2
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
	// holdsPerSweep is the number of rows that one step checks for holds of deleted pools.
	holdsPerSweep = 256
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	// expiryPollInterval bounds the effect of a wall-clock jump on the next expiry.
	expiryPollInterval = 250 * time.Millisecond
)

// expiryScheduler starts the expiries of holds that are due.
type expiryScheduler struct {
	*leader
	editor *grantEditor
	// nextExpiriesAt is the earliest time for the next group of expiries.
	nextExpiriesAt time.Duration
	nextSweepAt    time.Duration
}

func (expiries *expiryScheduler) expireHolds() {
	now := expiries.now
	if now.Monotonic < expiries.getExpiryDeadline() {
		return
	}
	count, interval := maxExpiriesPerAdvance, unpacedExpiryInterval
	if expiries.getExpiryLateness() < maxPacedLateness {
		count, interval = pacedExpiryCount, expiryInterval
	}
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator.nextExpiriesAt = now.Monotonic + interval
=======
	expiries.nextExpiriesAt = now.Monotonic + interval
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	for range count {
<<<<<<< HEAD
		id, isDue := allocator.postponedExpiries.PopDue(allocator.now.Monotonic)
		if !isDue {
			id, isDue = allocator.ledger.PopDueHold(allocator.now.WallMillis)
		}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		id, isDue := allocator.ledger.PopDueHold(now.WallMillis)
=======
		id, isDue := expiries.ledger.PopDueHold(now.WallMillis)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		if !isDue {
			return
		}
		if expiry := expiries.newExpiry(id, false); !expiries.loader.deferCall(id, &expiry) {
			expiries.editor.dispatchExpiry(id, false)
		}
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
func (expiries *expiryScheduler) resumeExpiries(pool *pool) time.Duration {
	now := expiries.now.Monotonic
	for count := 0; len(pool.deferredExpiries) > 0; count++ {
		if count == maxExpiriesPerAdvance || !expiries.outbox.hasRoom(maxExpiryBacklog) {
			return now + expiryInterval
		}
		id := pool.deferredExpiries[0]
		pool.deferredExpiries = pool.deferredExpiries[1:]
		if !expiries.editor.dispatchExpiry(id, false) {
			return retry.GetNextTick(now)
		}
	}
	pool.deferredExpiries = nil
	return deadline.Never
}

func (leader *leader) newExpiry(id string, isOnDemand bool) call {
	return call{
		isInternal: true, isOnDemand: isOnDemand, arrivedAt: leader.now.Monotonic,
		request: protocol.Request{Operation: protocol.OperationExpire, ID: id},
	}
}

func (current *call) isScheduledExpiry() bool {
	return current.request.Operation == protocol.OperationExpire && !current.isOnDemand
}

// getExpiryLateness is negative until the earliest hold is due.
<<<<<<< HEAD
func (allocator *Allocator) getExpiryLateness() time.Duration {
	return max(time.Duration(allocator.now.WallMillis)*time.Millisecond-allocator.ledger.GetEarliestExpiry(),
		allocator.now.Monotonic-allocator.postponedExpiries.GetEarliest())
}

func (allocator *Allocator) hasScheduledExpiry() bool {
	return min(allocator.ledger.GetEarliestExpiry(), allocator.postponedExpiries.GetEarliest()) != deadline.Never
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (allocator *Allocator) getExpiryLateness() time.Duration {
	return time.Duration(allocator.now.WallMillis)*time.Millisecond - allocator.ledger.GetEarliestExpiry()
=======
func (expiries *expiryScheduler) getExpiryLateness() time.Duration {
	return time.Duration(expiries.now.WallMillis)*time.Millisecond - expiries.ledger.GetEarliestExpiry()
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
func (allocator *Allocator) getExpiryDeadline() time.Duration {
	if !allocator.hasScheduledExpiry() || !allocator.outbox.hasRoom(maxExpiryBacklog) {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (allocator *Allocator) getExpiryDeadline() time.Duration {
	if allocator.ledger.GetEarliestExpiry() == deadline.Never || !allocator.outbox.hasRoom(maxExpiryBacklog) {
=======
func (expiries *expiryScheduler) getExpiryDeadline() time.Duration {
	if expiries.ledger.GetEarliestExpiry() == deadline.Never || !expiries.outbox.hasRoom(maxExpiryBacklog) || expiries.loader.callCount >= maxLoadingCalls/2 {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		return deadline.Never
	}
	return max(expiries.nextExpiriesAt, expiries.now.Monotonic+min(-expiries.getExpiryLateness(), expiryPollInterval))
}

func (expiries *expiryScheduler) sweepHolds() {
	if now := expiries.now.Monotonic; now >= expiries.getSweepDeadline() {
		expiries.nextSweepAt = now + expiryInterval
		expiries.recordError(expiries.ledger.SweepHolds(holdsPerSweep))
	}
}

func (expiries *expiryScheduler) getSweepDeadline() time.Duration {
	if !expiries.ledger.HasStaleHolds() || !expiries.outbox.hasRoom(maxExpiryBacklog) {
		return deadline.Never
	}
	return expiries.nextSweepAt
}
