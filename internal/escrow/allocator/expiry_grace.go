package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// "Outages" in spec/expiry.md.

// stallGraceCost is what a stall uses of the grace periods that it interrupts, so that repeated stalls cannot postpone an expiry forever.
const stallGraceCost = 100 * time.Millisecond

// expiryGrace is a period in which a leader postpones expiries, so that routers can deliver the confirms and extensions
// that they received during an outage.
type expiryGrace struct {
	startedAt, duration time.Duration
	// It applies to the holds with a deadline from minDeadline on, in shard time.
	minDeadline time.Duration
}

// isObsolete keeps a full period while a call that arrived in it can still wait: see timeOutBlockedCalls. Shorter ones can be too frequent for that.
func (grace expiryGrace) isObsolete(now time.Duration) bool {
	timeSinceEnd := now - grace.startedAt - grace.duration
	return timeSinceEnd >= 0 && (grace.duration < timing.ExpiryGracePeriod || timeSinceEnd >= timing.DetachedCallTimeout)
}

// detectStall starts a grace period if the process has not run from leader.now until now, although one of its timers was due.
func (leader *leader) detectStall(now time.Duration) {
	const maxTimerDelay = 2 * retry.Resolution
	gap, shardTime := now-leader.now.Monotonic, leader.getShardTime()
	if gap <= maxTimerDelay {
		return
	}
	if gap-maxTimerDelay > clockSaveInterval || shardTime+gap-maxTimerDelay > leader.ledger.GetEarliestExpiry() || now-maxTimerDelay > leader.postponedExpiries.GetEarliest() {
		leader.graces = slices.DeleteFunc(leader.graces, func(grace expiryGrace) bool { return grace.isObsolete(leader.now.Monotonic) })
		// After a short stall the calls still wait in the sockets. After a longer one, routers may have to resend them.
		duration := gap
		if gap >= timing.FirstProbeDelay {
			duration = timing.ExpiryGracePeriod
			for index, grace := range leader.graces {
				if leader.now.Monotonic-grace.startedAt < grace.duration {
					leader.graces[index].startedAt += gap - stallGraceCost
				}
			}
		}
		leader.graces = append(leader.graces, expiryGrace{startedAt: now, duration: duration, minDeadline: shardTime - maxWallClockWait})
	}
}

// getRemainingGrace returns the time until the end of the last grace period that applies to a hold, if one does.
func (leader *leader) getRemainingGrace(record *ledger.Record) (remaining time.Duration, isCovered bool) {
	holdDeadline := time.Duration(record.GetDeadlineMillis()) * time.Millisecond
	for _, grace := range leader.graces {
		elapsed := leader.now.Monotonic - grace.startedAt
		// An extension hides the time of the grant.
		mayPredateGrace := record.ExtendedUntilMillis != 0 || holdDeadline-time.Duration(record.TTLMillis)*time.Millisecond < leader.getShardTime()-elapsed
		if mayPredateGrace && holdDeadline >= grace.minDeadline && (!isCovered || grace.duration-elapsed > remaining) {
			remaining, isCovered = grace.duration-elapsed, true
		}
	}
	return remaining, isCovered
}

// isLateDuringGrace reports whether a confirm or an extension would succeed only because of the grace period, which is not meant for it.
func (leader *leader) isLateDuringGrace(current *call, record *ledger.Record) bool {
	receivedAtMillis := cmp.Or(current.request.ReceivedAtMillis, leader.now.WallMillis) // An earlier release sends none.
	lateness := time.Duration(receivedAtMillis-record.GetExpiryMillis()) * time.Millisecond
	return current.request.Operation.PreventsExpiry() && lateness >= timing.MaxFailoverTime && leader.now.Monotonic+leader.getTimeToDeadline(record) <= current.arrivedAt
}

// getAgeSinceReceipt includes the time that a detached call has spent at its router.
func (leader *leader) getAgeSinceReceipt(current *call) time.Duration {
	return current.request.DetachedAge + leader.now.Monotonic - current.arrivedAt
}
