package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// The leader's part of spec/expiry.md.

const (
	// clockSaveInterval bounds the time before a stop of all replicas that the shard's time omits.
	clockSaveInterval = time.Second
	// retentionSaveInterval replaces it while only the events of deleted pools depend on the time.
	retentionSaveInterval = time.Minute
	// maxWallClockWait is how long a hold outlasts its deadline while the wall clock has not reached its expires_at.
	maxWallClockWait = 500 * time.Millisecond
)

// setTime must start every entry point, so that no step relies on a lease from before a suspend.
func (leader *leader) setTime(now Time) {
	leader.detectStall(now.Monotonic)
	leader.now = now
	leader.ledger.SetTime(now.WallMillis)
	leader.ledger.SetClock(ledger.ClockRow{Time: leader.getShardTime(), Term: leader.Log.GetTerm(), TermStartedAt: leader.termStartedAt})
	leader.core.setTime()
}

func (leader *leader) getShardTime() time.Duration {
	return leader.ShardClock.GetTime(leader.termStartedAt) + leader.now.Monotonic - leader.termStartedAt
}

// makeDeadlineMillis returns the shard time at which a TTL that starts now ends.
func (leader *leader) makeDeadlineMillis(ttlMillis int64) int64 {
	return deadline.AlignUp(leader.getShardTime(), time.Millisecond).Milliseconds() + ttlMillis
}

// getTimeToExpiry is not positive once a hold is due.
func (leader *leader) getTimeToExpiry(record *ledger.Record) time.Duration {
	if remainingGrace, isCovered := leader.getRemainingGrace(record); isCovered {
		return max(leader.getTimeToDeadline(record), remainingGrace)
	}
	return leader.getTimeToDeadline(record)
}

// getTimeToDeadline is getTimeToExpiry without a grace period.
func (leader *leader) getTimeToDeadline(record *ledger.Record) time.Duration {
	byShardTime := time.Duration(record.GetDeadlineMillis())*time.Millisecond - leader.getShardTime()
	byWallClock := time.Duration(record.GetExpiryMillis()-leader.now.WallMillis) * time.Millisecond
	return min(max(byShardTime, byWallClock), byShardTime+maxWallClockWait)
}

// isOverdueFor reports whether record is a hold that was due when the call arrived. The call may have waited since.
func (leader *leader) isOverdueFor(current *call, record *ledger.Record) bool {
	return record.State == protocol.StateHeld && leader.now.Monotonic+leader.getTimeToExpiry(record) <= current.arrivedAt
}

func (expiries *expiryScheduler) saveClock() {
	if now := expiries.now.Monotonic; now >= expiries.getClockSaveDeadline() {
		expiries.clockSavedAt = now
		expiries.ledger.SaveClock()
	}
}

func (expiries *expiryScheduler) getClockSaveDeadline() time.Duration {
	// At that level no hold expires, and the saves alone would fill the disks.
	if expiries.ledger.CountHolds() > 0 && expiries.Log.GetSpaceLevel() < protocol.SpaceRefusesCompletions {
		return expiries.clockSavedAt + clockSaveInterval
	}
	if _, hasRetention := expiries.ledger.GetOldestPurgeTime(); hasRetention {
		return expiries.clockSavedAt + retentionSaveInterval
	}
	return deadline.Never
}
