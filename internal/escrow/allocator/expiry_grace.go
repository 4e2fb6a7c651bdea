package allocator

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// "Outages" in spec/expiry.md.

// expiryGrace is the last period in which a leader postpones expiries, so that routers can deliver the confirms and extensions
// that they received during an outage.
type expiryGrace struct {
	startedAt time.Duration
	// It applies to the holds with a deadline from minDeadline on, in shard time.
	minDeadline time.Duration
}

// detectStall starts a grace period if the process has not run from leader.now until now, although one of its timers was due.
func (leader *leader) detectStall(now time.Duration) {
	gap, shardTime := now-leader.now.Monotonic, leader.getShardTime()
	if gap < timing.FirstProbeDelay {
		return
	}
	const maxTimerDelay = 2 * retry.Resolution
	if gap-maxTimerDelay > clockSaveInterval || shardTime+gap-maxTimerDelay > leader.ledger.GetEarliestExpiry() || now-maxTimerDelay > leader.postponedExpiries.GetEarliest() {
		leader.grace = expiryGrace{startedAt: now, minDeadline: shardTime - maxWallClockWait}
	}
}

// getRemainingGrace returns the time until the end of the grace period, and whether that applies to a hold.
func (leader *leader) getRemainingGrace(record *ledger.Record) (remaining time.Duration, isCovered bool) {
	grace, holdDeadline := leader.grace, time.Duration(record.GetDeadlineMillis())*time.Millisecond
	elapsed := leader.now.Monotonic - grace.startedAt
	// An extension hides the time of the grant.
	mayPredateGrace := record.ExtendedUntilMillis != 0 || holdDeadline-time.Duration(record.TTLMillis)*time.Millisecond < leader.getShardTime()-elapsed
	return timing.ExpiryGracePeriod - elapsed, mayPredateGrace && holdDeadline >= grace.minDeadline
}

// isLateDuringGrace reports whether a confirm or an extension would succeed only because of the grace period, which is not meant for it.
func (leader *leader) isLateDuringGrace(current *call, record *ledger.Record) bool {
	receivedAtMillis := cmp.Or(current.request.ReceivedAtMillis, leader.now.WallMillis) // An earlier release sends none.
	lateness := time.Duration(receivedAtMillis-record.GetExpiryMillis()) * time.Millisecond
	return current.request.Operation.PreventsExpiry() && lateness > timing.MaxFailoverTime && leader.now.Monotonic+leader.getTimeToDeadline(record) <= current.arrivedAt
}
