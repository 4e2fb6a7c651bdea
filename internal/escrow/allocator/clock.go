package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// minWallJump is the smallest gain or loss of the wall clock between two readings that counts as a jump.
	minWallJump = 100 * time.Millisecond
	// maxWallJumps bounds the work for each due hold. Older jumps are forgotten.
	maxWallJumps = 64
)

// wallJump holds the readings on both sides of a jump.
type wallJump struct{ before, after Time }

// setTime must start every entry point, so that no step relies on a lease from before a suspend.
func (allocator *Allocator) setTime(now Time) {
	if last := allocator.now; (now.getWallOffset() - last.getWallOffset()).Abs() >= minWallJump {
		allocator.wallJumps = append(allocator.wallJumps, wallJump{last, now})
		allocator.wallJumps = allocator.wallJumps[max(0, len(allocator.wallJumps)-maxWallJumps):]
	}
	allocator.now = now
	allocator.leases.ObserveClocks(now.Monotonic, now.WallMillis)
}

func (reading Time) getWallOffset() time.Duration {
	return time.Duration(reading.WallMillis)*time.Millisecond - reading.Monotonic
}

// getTimeToExpiry is not positive once a hold is due. A hold that may have been granted before a jump of the wall clock
// also gets the time that it then had left, on the monotonic clock.
func (allocator *Allocator) getTimeToExpiry(record *ledger.Record) time.Duration {
	wallOffset, grantedAtMillis := allocator.now.getWallOffset(), record.ExpiresAtMillis-record.TTLMillis
	for index, jump := range allocator.wallJumps {
		// An earlier leader can have granted the hold at a time that the previous jump skipped.
		previous := allocator.wallJumps[max(index-1, 0)]
		if grantedAtMillis <= jump.before.WallMillis && (index == 0 || grantedAtMillis >= min(previous.before.WallMillis+1, previous.after.WallMillis)) {
			wallOffset = min(wallOffset, jump.before.getWallOffset())
		}
	}
	return time.Duration(record.ExpiresAtMillis)*time.Millisecond - wallOffset - allocator.now.Monotonic
}
