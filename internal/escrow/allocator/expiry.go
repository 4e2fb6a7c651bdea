package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
	// expiriesPerRequest exceeds the one hold that a request can add.
	expiriesPerRequest = 2
	// holdsPerSweep is the number of rows that one step checks for holds of deleted pools.
	holdsPerSweep = 256
)

// expiryScheduler starts the expiries of holds that are due.
type expiryScheduler struct {
	*leader
	editor *grantEditor
	// nextExpiriesAt is the earliest time for the next group of expiries.
	nextExpiriesAt time.Duration
	nextSweepAt    time.Duration
	clockSavedAt   time.Duration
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
	expiries.nextExpiriesAt = now.Monotonic + interval
	expiries.expireDueHolds(count)
}

// expireLateHolds precedes each request. An iteration admits any number of requests, whose holds would otherwise outrun
// the expiries of the iterations.
func (expiries *expiryScheduler) expireLateHolds() {
	if expiries.canStartExpiry() && expiries.getExpiryLateness() >= maxPacedLateness {
		expiries.expireDueHolds(expiriesPerRequest)
	}
}

func (expiries *expiryScheduler) canStartExpiry() bool {
	return min(expiries.ledger.GetEarliestExpiry(), expiries.postponedExpiries.GetEarliest()) != deadline.Never && expiries.loader.callCount < maxLoadingCalls/2 &&
		expiries.Log.GetSpaceLevel() < protocol.SpaceRefusesCompletions
}

func (expiries *expiryScheduler) expireDueHolds(count int) {
	for range count {
		id, isDue := expiries.postponedExpiries.PopDue(expiries.now.Monotonic)
		if !isDue {
			id, isDue = expiries.ledger.PopDueHold(expiries.getShardTime())
		}
		if !isDue {
			return
		}
		if expiry := expiries.newExpiry(id, false); !expiries.loader.deferCall(id, &expiry) {
			expiries.editor.dispatchExpiry(id, false)
		}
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
		// The expiry of a cart can move to the queue of another of its pools.
		if queuedCount := len(pool.deferredExpiries); !expiries.editor.dispatchExpiry(id, false) && len(pool.deferredExpiries) > queuedCount {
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
func (expiries *expiryScheduler) getExpiryLateness() time.Duration {
	return max(expiries.getShardTime()-expiries.ledger.GetEarliestExpiry(), expiries.now.Monotonic-expiries.postponedExpiries.GetEarliest())
}

func (expiries *expiryScheduler) getExpiryDeadline() time.Duration {
	if !expiries.canStartExpiry() || !expiries.outbox.hasRoom(maxExpiryBacklog) {
		return deadline.Never
	}
	return max(expiries.nextExpiriesAt, expiries.now.Monotonic-expiries.getExpiryLateness())
}

func (expiries *expiryScheduler) sweepHolds() {
	if now := expiries.now.Monotonic; now >= expiries.getSweepDeadline() {
		expiries.nextSweepAt = now + expiryInterval
		expiries.recordError(expiries.ledger.SweepHolds(holdsPerSweep))
	}
}

func (expiries *expiryScheduler) getSweepDeadline() time.Duration {
	// A sweep adds to the WAL, and frees no disk space before a checkpoint, which may not fit.
	if !expiries.ledger.HasStaleHolds() || !expiries.outbox.hasRoom(maxExpiryBacklog) || expiries.Log.GetSpaceLevel() >= protocol.SpaceRefusesGrants {
		return deadline.Never
	}
	return expiries.nextSweepAt
}
