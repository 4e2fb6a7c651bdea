package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// maxOpenHolds bounds the only rows that sales add. Every replica keeps them in memory, and with the longest ids
	// they fill an eighth of a checkpoint's 4 GiB.
	maxOpenHolds = 2_000_000
	// reservedHolds more are for pools with under maxReserveUnits held at the shard, so that one pool cannot exclude the others.
	reservedHolds   = maxOpenHolds / 4
	maxReserveUnits = 65_536
)

// hasRoomForHold takes a nil account for a pool of which the shard has no record.
func (allocator *Allocator) hasRoomForHold(account *ledger.Pool) bool {
	holdCount := allocator.ledger.CountHolds()
	return holdCount < maxOpenHolds || holdCount < maxOpenHolds+reservedHolds && (account == nil || account.GetRow().Held < maxReserveUnits)
}

// sweepHolds frees the room that deleted pools take in a full shard. It has the pace of expiries.
func (allocator *Allocator) sweepHolds() {
	if allocator.ledger.CountHolds() >= maxOpenHolds {
		allocator.ledger.StartHoldSweep()
	}
	if now := allocator.now.Monotonic; now >= allocator.getSweepDeadline() {
		allocator.nextSweepAt = now + expiryInterval
		allocator.failOn(allocator.ledger.SweepHolds(pacedExpiryCount))
	}
}

func (allocator *Allocator) getSweepDeadline() time.Duration {
	if !allocator.ledger.IsSweepingHolds() || !allocator.outbox.hasRoom(maxExpiryBacklog) {
		return deadline.Never
	}
	return allocator.nextSweepAt
}
