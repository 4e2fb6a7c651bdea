package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/release"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

const (
	// blockedCallTimeout covers that pause, and a wait for leases to expire.
	blockedCallTimeout = timing.MaxInvalidationPause + 2*timing.LeaseDuration
)

// advanceDecrements moves each waiting decrement to its next stage when due, and returns the next deadline.
func (releaser *releaser) advanceDecrements(pool *pool) time.Duration {
	if len(pool.decrements) == 0 {
		return deadline.Never
	}
	now := releaser.now.Monotonic
	wakeAt, router, isPaused := retry.GetNextTick(now), pool.proof.GetReleaseRouter(now), pool.proof.IsPauseRequested(now)
	// spareCount is what the count can cover beyond the invalidations of older decrements.
	spareCount, isOrigin := pool.rights.Account.GetCount(), releaser.isOrigin(pool)
	// A bulk release may need several invalidations, and has no time to wait before each.
	isAligned := len(pool.decrements) < minBulkItemCount && pool.proof.IsAlignmentRequested(now)
	for index, current := range pool.decrements {
		isCovered := isOrigin || (pool.rights.IsPrimary() && current.units <= spareCount)
		decision := releaser.routeDecrement(pool, &router, current, index, isAligned && isCovered)
		switch {
		case current.stage == stageHandedOff:
		case decision.Action == release.ActionRedirect:
			releaser.handOff(pool, current, decision.Target)
		case decision.Action != release.ActionEscalate:
			current.isCombining = current.isCombining || decision.Action == release.ActionCombine
			wakeAt = min(wakeAt, now+max(decision.Duration, time.Millisecond))
		case !isCovered:
			releaser.handOffShortfall(pool, current)
		case current.stage == stageSearching && (!isPaused || current.getAge(now) >= timing.MaxInvalidationPause):
			isPaused = false // The later decrements share this invalidation, so that the next pause can be as long.
			current.stage, current.isCombining = stageInvalidating, !current.isIncrease()
			releaser.Counters.InvalidatingReleases++
		}
		if current.stage == stageInvalidating {
			spareCount -= current.units
		}
		if current.stage == stageHandedOff {
			releaser.repeatHandoff(pool, current)
		}
		switch {
		case !current.call.isParked:
		case current.stage == stageHandedOff || !isCovered: // A handoff can wait for as long as a cut lasts.
			releaser.calls.timeOutBlockedCalls(current.call, timing.ShardCallTimeout, protocol.CodeRightsUnreachable)
		default:
			releaser.calls.timeOutBlockedCalls(current.call, blockedCallTimeout, protocol.CodeTimeout)
		}
	}
	pool.dropCompletedCalls()
	return wakeAt
}

func (releaser *releaser) routeDecrement(pool *pool, router *release.Router, current *decrement, olderCount int, isAligned bool) release.Decision {
	if current.stage == stageHandedOff || current.isIncrease() {
		return release.Decision{Action: release.ActionEscalate}
	}
	now := releaser.now.Monotonic
	if current.searchStartedAt == 0 {
		current.searchStartedAt = now
		pool.proof.RecordRelease(now)
	}
	pending := release.Pending{Units: current.units, Age: current.getAge(now), LocalAge: now - current.searchStartedAt, OlderCount: olderCount}
	if foreign := current.foreign; foreign != nil {
		pending.HomeRoundTrip = releaser.prover.GetRoundTrip(foreign.home.GetSiteIndex())
	}
	if pending.Age < release.MaxSearchTime {
		if member, found := pool.proof.TakeWaitingMember(now, current.units); found {
			failpoint.Count("release_redirected_to_member")
			return release.Decision{Action: release.ActionRedirect, Target: member}
		}
	}
	if current.stage == stageInvalidating {
		return release.Decision{Action: release.ActionEscalate}
	}
	if isAligned {
		return releaser.alignDecrement(current)
	}
	return router.Route(pending)
}

// alignDecrement makes a decrement search for a match until the next epoch starts: see "Epochs" in spec/carts.md.
func (releaser *releaser) alignDecrement(current *decrement) release.Decision {
	now, epochAge := releaser.now.Monotonic, time.Duration(releaser.now.WallMillis%epochMillis)*time.Millisecond
	delay := min(epochMillis*time.Millisecond-epochAge, timing.MaxInvalidationPause-current.getAge(now))
	if delay <= 0 || now-current.call.arrivedAt > epochAge {
		return release.Decision{Action: release.ActionEscalate}
	}
	return release.Decision{Action: release.ActionSearch, Duration: delay}
}
