package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// minWallJump is the smallest gain of the wall clock between two readings that counts as a jump.
	minWallJump = 100 * time.Millisecond
	// maxWallJumps bounds the work for each due hold. Older jumps are forgotten.
	maxWallJumps = 64
)

// setTime must start every entry point, so that no step relies on a lease from before a suspend.
func (allocator *Allocator) setTime(now Time) {
	if last := allocator.now; now.getWallOffset()-last.getWallOffset() >= minWallJump {
		allocator.readingsBeforeJumps = append(allocator.readingsBeforeJumps, last)
		allocator.readingsBeforeJumps = allocator.readingsBeforeJumps[max(0, len(allocator.readingsBeforeJumps)-maxWallJumps):]
	}
	allocator.now = now
	allocator.leases.ObserveClocks(now.Monotonic, now.WallMillis)
}

func (reading Time) getWallOffset() time.Duration {
	return time.Duration(reading.WallMillis)*time.Millisecond - reading.Monotonic
}

// getTimeToExpiry is not positive once a hold is due. A hold that was granted before a forward jump of the wall clock
// also gets the time that it then had left, on the monotonic clock.
func (allocator *Allocator) getTimeToExpiry(record *ledger.Record) time.Duration {
	wallOffset := allocator.now.getWallOffset()
	for _, reading := range allocator.readingsBeforeJumps {
		if record.ExpiresAtMillis-record.TTLMillis <= reading.WallMillis {
			wallOffset = min(wallOffset, reading.getWallOffset())
		}
	}
	return time.Duration(record.ExpiresAtMillis)*time.Millisecond - wallOffset - allocator.now.Monotonic
}
