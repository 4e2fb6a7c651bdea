package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/release"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// maxInvalidationPause is the longest that waiting requests can postpone a decrement's invalidation.
const maxInvalidationPause = 2 * lease.Duration

// maxCancelledHandoffs keeps a pool that is just above its share of the slots from cancelling all. Each rejection saves a record.
const maxCancelledHandoffs = 64

// advanceDecrements moves each waiting decrement to its next stage when due, and returns the next deadline.
func (allocator *Allocator) advanceDecrements(pool *pool) time.Duration {
	if len(pool.decrements) == 0 {
		return deadline.Never
	}
	now := allocator.now.Monotonic
	wakeAt, router, isPaused := retry.GetNextTick(now), pool.proof.GetReleaseRouter(now), pool.proof.IsPauseRequested(now)
	areRaisesPaused := pool.proof.AreRaisesPaused(now)
	// spareCount is what the count can cover beyond the invalidations of older decrements.
	spareCount, mayOverdraw := pool.rights.Account.GetCount(), allocator.mayOverdraw(pool)
	for index, current := range pool.decrements {
		isCovered := mayOverdraw || (pool.rights.IsPrimary() && current.units <= spareCount)
		isPostponed := isPaused || areRaisesPaused && current.isMint()
		decision := allocator.routeDecrement(pool, &router, current, index)
		switch {
		case current.stage == stageHandedOff:
		case decision.Action == release.ActionRedirect:
			allocator.handOff(pool, current, decision.Target)
		case decision.Action != release.ActionEscalate:
			current.isCombining = current.isCombining || decision.Action == release.ActionCombine
			wakeAt = min(wakeAt, now+max(decision.Duration, time.Millisecond))
		case !isCovered && current.handoff == nil && allocator.holdsExcessSlot(pool, current.call):
			allocator.rejectCall(pool, current.call)
		case !isCovered:
			wakeAt = min(wakeAt, allocator.handOffShortfall(pool, current))
		case current.stage == stageSearching && (!isPostponed || current.lateness+now-current.call.arrivedAt >= maxInvalidationPause):
			isPaused, areRaisesPaused = false, false // One at a time, the postponed decrements would be a stream again, only a later one.
			current.stage, current.isCombining = stageInvalidating, current.isMatchable()
			allocator.Counters.InvalidatingReleases++
		}
		if current.stage == stageInvalidating {
			spareCount -= current.units
		}
		if current.stage == stageHandedOff {
			request := protocol.Handoff{Kind: protocol.HandoffRequest, Age: now - current.call.arrivedAt, Lateness: current.lateness}
			if index >= len(pool.decrements)-maxCancelledHandoffs && request.Age >= callTimeout && !current.handoff.IsCountOnly() &&
				allocator.holdsExcessSlot(pool, current.call) {
				request.Kind = protocol.HandoffCancel // The target serves, but may itself wait for an unreachable shard.
			}
			allocator.repeatHandoff(pool, current.handoff, &current.handoffTimer, request)
		}
		allocator.serveBlockedReads(pool, current)
		switch {
		case !current.call.isParked:
		case current.stage == stageHandedOff || !isCovered: // A handoff can wait for as long as a cut lasts.
			allocator.timeOutBlockedCalls(current.call, callTimeout, protocol.CodeRightsUnreachable)
		default:
			allocator.timeOutBlockedCalls(current.call, maxInvalidationPause+lease.Duration, protocol.CodeTimeout)
		}
	}
	pool.dropFinishedCalls()
	return wakeAt
}

// serveBlockedReads responds to the reads behind a release that is taking long. It has had no effect unless it has a
// handoff, and only the target knows then. The reads of an overdue hold must wait for its expiry.
func (allocator *Allocator) serveBlockedReads(pool *pool, current *decrement) {
	owner, record := current.call, &current.record
	if !owner.isParked || len(owner.blockedCalls) == 0 || current.isMint() || allocator.now.Monotonic-owner.arrivedAt < release.MaxSearchTime {
		return
	}
	response := protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(owner.request.ID)}
	if pool.rights.Account.IsDeleted() {
		response = protocol.Response{Code: protocol.CodePoolNotFound}
	} else if current.handoff != nil || record.State == protocol.StateHeld && allocator.getTimeToExpiry(record) <= 0 {
		return
	}
	owner.blockedCalls = slices.DeleteFunc(owner.blockedCalls, func(blocked *call) bool {
		isRead := blocked.request.Operation == protocol.OperationGetGrant
		if isRead {
			allocator.releaseSlot(blocked)
			allocator.completeCall(blocked, &response)
		}
		return isRead
	})
}

func (allocator *Allocator) routeDecrement(pool *pool, router *release.Router, current *decrement, olderCount int) release.Decision {
	if current.stage == stageHandedOff || !current.isMatchable() {
		return release.Decision{Action: release.ActionEscalate}
	}
	now := allocator.now.Monotonic
	if current.searchStartedAt == 0 {
		current.searchStartedAt = now
		pool.proof.RecordRelease(now)
	}
	pending := release.Pending{Units: current.units, Age: now - current.call.arrivedAt, LocalAge: now - current.searchStartedAt, OlderCount: olderCount}
	if foreign := current.foreign; foreign != nil {
		pending.Age += foreign.request.Age
		pending.HomeRoundTrip = allocator.prover.GetRoundTrip(foreign.home.GetSiteIndex())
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
	return router.Route(pending)
}
