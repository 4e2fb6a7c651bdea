package check

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// grantHistory is what the record says about one grant id.
type grantHistory struct {
	id    string
	calls callList
	// request is the grant request that was granted, or else the largest that may have been, or else zero.
	request record.Request
	// firstGranted is the first response that shows the id as granted, or nil.
	firstGranted *call
	// expiresAt is the hold's expiry time, a lower bound if no response shows it, or never.
	expiresAt record.Time
	releases  []release
	// remaining bounds the units that the id holds.
	remaining bounds
}

// release takes effect between start and end. If end is never, it may have no effect.
type release struct {
	start, end record.Time
	quantity   int64
}

func (checker *checker) buildGrantHistory(id string, calls callList) *grantHistory {
	grant := &grantHistory{id: id, calls: calls, firstGranted: calls.findOutcome("granted"), expiresAt: never}
	described := calls.findFirst(func(call *call) bool { return call.body.Outcome == "granted" })
	for _, call := range calls {
		if call.Operation != record.Grant || checker.writes[call.Request].isRejected() {
			continue
		}
		matches := described == nil || described.body.Quantity == call.Quantity && described.body.Pool == call.Pool
		if matches && call.Quantity > grant.request.Quantity {
			grant.request = call.Request
		}
	}
	if hold := calls.findFirst(func(call *call) bool { return !call.body.ExpiresAt.IsZero() }); hold != nil {
		grant.expiresAt = record.ConvertTime(hold.body.ExpiresAt)
	} else if grant.getTTL() > 0 {
		grant.expiresAt = calls.getFirstStart(record.Grant).Add(grant.getTTL() - timestampTolerance)
	}
	grant.releases = checker.listReleases(grant)
	grant.remaining = bounds{grant.computeLowerBound(), grant.computeUpperBound()}
	return grant
}

func (grant *grantHistory) getTTL() time.Duration {
	return time.Duration(grant.request.TTLMillis) * time.Millisecond
}

func (checker *checker) listReleases(grant *grantHistory) []release {
	var releases []release
	for _, first := range grant.calls {
		attempts := checker.writes[first.Request]
		if first.Operation != record.Release || first != attempts[0] || attempts.isRejected() {
			continue
		}
		next := release{attempts.getFirstStart(record.Release), never, cmp.Or(first.Quantity, grant.request.Quantity)}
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
		instants = append(instants, release.start)
	}
	return sampleSeries(instants, func(instant record.Time) int64 {
		if instant < start || instant >= end {
			return 0
		}
		remaining := grant.request.Quantity
		for _, release := range grant.releases {
			if release.start <= instant {
				remaining -= release.quantity
			}
		}
		return max(remaining, 0)
	})
}

// getEarliestEnd returns the first instant at which a cancel or the expiry can have freed all units.
func (grant *grantHistory) getEarliestEnd() record.Time {
	end := grant.calls.getFirstStart(record.Cancel)
	if grant.calls.findState("confirmed") == nil {
		return min(end, grant.expiresAt)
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
		remaining := grant.request.Quantity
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
