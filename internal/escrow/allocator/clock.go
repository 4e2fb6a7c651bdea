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
func (leader *leader) setTime(now Time) {
	if last := leader.now; (now.getWallOffset() - last.getWallOffset()).Abs() >= minWallJump {
		leader.wallJumps = append(leader.wallJumps, wallJump{last, now})
		leader.wallJumps = leader.wallJumps[max(0, len(leader.wallJumps)-maxWallJumps):]
	}
	leader.now = now
	leader.ledger.SetTime(now.WallMillis)
	leader.leases.ObserveClocks(now.Monotonic, now.WallMillis)
}

func (reading Time) getWallOffset() time.Duration {
	return time.Duration(reading.WallMillis)*time.Millisecond - reading.Monotonic
}

// getTimeToExpiry is not positive once a hold is due. A hold that may have been granted before a jump of the wall clock
// also gets the time that it then had left, on the monotonic clock.
func (leader *leader) getTimeToExpiry(record *ledger.Record) time.Duration {
	wallOffset, grantedAtMillis := leader.now.getWallOffset(), record.ExpiresAtMillis-record.TTLMillis
	for index, jump := range leader.wallJumps {
		// An earlier leader can have granted the hold at a time that the previous jump skipped.
		previous := leader.wallJumps[max(index-1, 0)]
		if grantedAtMillis <= jump.before.WallMillis && (index == 0 || grantedAtMillis >= min(previous.before.WallMillis+1, previous.after.WallMillis)) {
			wallOffset = min(wallOffset, jump.before.getWallOffset())
		}
	}
	return time.Duration(record.GetExpiryMillis())*time.Millisecond - wallOffset - leader.now.Monotonic
}
