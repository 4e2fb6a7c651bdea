package check

import (
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// timestampTolerance is how old a node's clock reading may be when it decides a request.
const timestampTolerance = time.Second

// checkExpiry checks that exactly the unconfirmed holds expire, and that they do so on time.
func (checker *checker) checkExpiry(grant *grantHistory) {
	if grant.firstGranted == nil {
		return
	}
	ttl, expired, confirmed := grant.getTTL(), grant.calls.findState("expired"), grant.calls.findState("confirmed")
	switch {
	case ttl == 0:
		if grant.expiresAt != never || expired != nil || grant.calls.findState("held") != nil {
			checker.addViolation(Expiry, "id=%s is a hold without ttl_ms", grant.id)
		}
	case grant.initialExpiresAt < grant.calls.getFirstStart(record.Grant).Add(ttl-timestampTolerance),
		grant.initialExpiresAt > grant.firstGranted.End.Add(ttl+timestampTolerance):
		checker.addViolation(Expiry, "expires_at=%v does not match ttl=%v: %v", grant.initialExpiresAt, ttl, grant.firstGranted)
	case expired != nil && confirmed != nil:
		checker.addViolation(Expiry, "both confirmed and expired: %v and %v", confirmed, expired)
	case expired != nil && expired.End < grant.expiresAt:
		checker.addViolation(Expiry, "expired before expires_at=%v: %v", grant.expiresAt, expired)
	case confirmed != nil && grant.calls.getFirstStart(record.Confirm) > grant.expiresAt.Add(timestampTolerance) && !checker.hasUndecidedExtension(grant):
		checker.addViolation(Expiry, "confirmed after expires_at=%v: %v", grant.expiresAt, confirmed)
	}
	for _, call := range grant.calls {
		if !call.showsCurrentState() || call.getState() != "held" {
			continue
		}
		delay, _ := checker.getAvailableDuration(grant.expiresAt, call.Start)
		checker.report.LongestExpiryDelay = max(checker.report.LongestExpiryDelay, delay)
		healedTime, _ := checker.getTimeSinceHeal(call.Start)
		if delay > checker.options.ProgressTimeout || min(delay, healedTime) > documentedLimit {
			checker.addViolation(Expiry, "still held after delay=%v: %v", delay, call)
		}
	}
}
