package check

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// grantHistory is what the record says about one grant id in one pool. A cart has a history for each item.
type grantHistory struct {
	id, pool string
	calls    callList
	// request is the grant request that was granted, or else the largest that may have been, or else zero.
	request record.Request
	// quantity is the part of request that is in pool.
	quantity int64
	// firstGranted is the first response that shows the id as granted, or nil.
	firstGranted *call
	// These are the hold's expiry times without and with its extensions, lower bounds if no response shows them, or never.
	initialExpiresAt, expiresAt record.Time
	releases                    []release
	// remaining bounds the units that the id holds.
	remaining bounds
}

// release takes effect between start and end. If end is never, it may have no effect.
type release struct {
	start, end record.Time
	quantity   int64
	// lostQuantity is what an unanswered attempt can have returned in a lost commit. Its repeat is decided anew, at end.
	lostQuantity int64
}

func (checker *checker) buildGrantHistory(id, pool string, calls callList) *grantHistory {
	grant := &grantHistory{id: id, pool: pool, calls: calls, firstGranted: calls.findOutcome("granted"), initialExpiresAt: never}
	described := calls.findFirst(func(call *call) bool { return call.body.Outcome == "granted" })
	for _, call := range calls {
		if call.Operation != record.Grant || checker.writes[call.Request].isRejected() {
			continue
		}
		quantity := call.GetItems().FindItem(pool).Quantity
		matches := described == nil || described.body.Quantity == quantity && described.body.Pool == pool
		if matches && quantity > grant.quantity {
			grant.request, grant.quantity = call.Request, quantity
		}
	}
	firstExtension := calls.getFirstStart(record.Extend)
	showsInitialExpiry := func(call *call) bool {
		return call.getExpiry() != 0 && (call.Operation == record.Grant || call.End < firstExtension)
	}
	if hold := calls.findFirst(showsInitialExpiry); hold != nil {
		grant.initialExpiresAt = hold.getExpiry()
	} else if start := calls.getFirstStart(record.Grant); grant.getTTL() > 0 && start != never {
		grant.initialExpiresAt = start.Add(grant.getTTL() - timestampTolerance)
	}
	grant.expiresAt = grant.initialExpiresAt
	for _, call := range calls {
		grant.expiresAt = max(grant.expiresAt, call.getExpiry())
	}
	grant.releases = grant.listReleases(checker.mayShowLostCommit)
	grant.remaining = bounds{grant.computeLowerBound(), grant.computeUpperBound()}
	return grant
}

func (grant *grantHistory) getTTL() time.Duration { return grant.request.GetTTL() }

// isCartRelease reports whether the call releases all items of a cart. Its response does not give their quantities.
func (grant *grantHistory) isCartRelease(call *call) bool {
	return call.Operation == record.Release && call.Pool == "" && !grant.request.Items.IsEmpty()
}

func (grant *grantHistory) listReleases(mayShowLostCommit func(*call) bool) []release {
	var releases []release
	for _, first := range grant.calls {
		if first.Operation != record.Release || grant.isCartRelease(first) {
			continue
		}
		attempts := grant.calls.filterCalls(func(call *call) bool { return call.Request == first.Request })
		if first != attempts[0] || attempts.isRejected() {
			continue
		}
		next := release{attempts.getFirstStart(record.Release), never, cmp.Or(first.Quantity, grant.quantity), 0}
		if attempts.findFirst(func(call *call) bool { return !call.IsDecided() && mayShowLostCommit(call) }) != nil {
			next.lostQuantity = next.quantity
		}
		if success := attempts.findFirst((*call).IsSuccess); success != nil {
			next.end, next.quantity = success.End, success.body.Released
		}
		releases = append(releases, next)
	}
	return releases
}

// computeLowerBound assumes that the grant took effect as late, and everything that frees units as early, as possible.
func (grant *grantHistory) computeLowerBound() series {
	if grant.firstGranted == nil {
		return nil
	}
	start, end := grant.firstGranted.End, grant.getEarliestEnd()
	instants := []record.Time{start, end}
	for _, release := range grant.releases {
		instants = append(instants, release.start, release.end)
	}
	return sampleSeries(instants, func(instant record.Time) int64 {
		if instant < start || instant >= end {
			return 0
		}
		remaining := grant.quantity
		for _, release := range grant.releases {
			if release.end <= instant {
				remaining -= release.quantity
			} else if release.start <= instant {
				remaining -= max(release.quantity, release.lostQuantity)
			}
		}
		return max(remaining, 0)
	})
}

// getEarliestEnd returns the first instant at which a cancel, the release of a cart or the expiry can have freed all units.
func (grant *grantHistory) getEarliestEnd() record.Time {
	end := min(grant.calls.getFirstStart(record.Cancel), grant.calls.filterCalls(grant.isCartRelease).getFirstStart(record.Release))
	if isUnconfirmedHold(grant) {
		return min(end, grant.expiresAt, grant.calls.getFirstStart(record.CancelIfHeld))
	}
	return end
}

// computeUpperBound assumes that the grant took effect as early as possible, and that units stay allocated until a
// response shows otherwise.
func (grant *grantHistory) computeUpperBound() series {
	if grant.firstGranted == nil && cmp.Or(grant.calls.findOutcome("sold_out"), grant.calls.findOutcome("cancelled")) != nil {
		return nil
	}
	instants := []record.Time{grant.calls.getFirstStart(record.Grant)}
	var observations callList
	for _, call := range grant.calls {
		if call.showsRemaining() {
			instants, observations = append(instants, call.End), append(observations, call)
		}
	}
	return sampleSeries(instants, func(instant record.Time) int64 {
		remaining := grant.quantity
		for _, release := range grant.releases {
			if release.end <= instant {
				remaining -= release.quantity
			}
		}
		for _, call := range observations {
			if call.End <= instant {
				remaining = min(remaining, call.body.Remaining)
			}
		}
		return remaining
	})
}
