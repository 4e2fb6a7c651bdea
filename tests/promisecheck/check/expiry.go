package check

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// timestampTolerance is how old a node's clock reading may be when it decides a request.
const timestampTolerance = time.Second

// These are those of spec/expiry.md.
const (
	clockSaveInterval = time.Second
	expiryGracePeriod = 750 * time.Millisecond
)

// checkExpiry checks that exactly the unconfirmed holds expire, and that they do so on time.
func (checker *checker) checkExpiry(grant *grantHistory) {
	if grant.firstGranted == nil {
		return
	}
	ttl, expired, confirmed := grant.getTTL(), grant.calls.findState("expired"), grant.calls.findState("confirmed")
	latestExpiry := checker.getLatestExpiry(grant)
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
	case confirmed != nil && grant.calls.getFirstStart(record.Confirm) > latestExpiry.Add(timestampTolerance) && !checker.hasUndecidedExtension(grant):
		checker.addViolation(Expiry, "confirmed after expires_at=%v: %v", grant.expiresAt, confirmed)
	}
	checker.checkExpiryDelay(grant)
}

// checkExpiryDelay uses only the id, calls and expiresAt of grant.
func (checker *checker) checkExpiryDelay(grant *grantHistory) {
	latestExpiry := checker.getLatestExpiry(grant)
	for _, call := range grant.calls {
		if !call.showsCurrentState() || call.getState() != "held" {
			continue
		}
		delay, _ := checker.getAvailableDuration(latestExpiry, call.Start)
		checker.report.LongestExpiryDelay = max(checker.report.LongestExpiryDelay, delay)
		healedTime, _ := checker.getTimeSinceHeal(call.Start)
		if delay > checker.options.ProgressTimeout || min(delay, healedTime) > documentedLimit && !checker.isInGracePeriod(grant.id, call.Start) {
			checker.addViolation(Expiry, "still held after delay=%v: %v", delay, call)
		}
	}
}

var shardPrefixPattern = regexp.MustCompile(`^@[^:/]+/[0-9]+:`)

// isInGracePeriod reports whether a shard that can be id's home had its first grant after a fault at most expiryGracePeriod before instant.
func (checker *checker) isInGracePeriod(id string, instant record.Time) bool {
	return slices.ContainsFunc(checker.events[record.Recovery], func(recovery record.Event) bool {
		shard, _, _ := strings.Cut(recovery.Description, " ")
		site, _, _ := strings.Cut(shard, "/")
		namesOtherShard := shardPrefixPattern.MatchString(id) && !strings.HasPrefix(id, "@"+shard+":")
		return canBeHomeSite(site, id) && !namesOtherShard && recovery.End <= instant && instant <= recovery.End.Add(expiryGracePeriod)
	})
}

// getLatestExpiry returns expires_at, unless an outage of its site began during the hold. That then keeps the time that it had left at
// the shard's last saved time, or its whole TTL if an older binary granted it, until the cluster is available again.
func (checker *checker) getLatestExpiry(grant *grantHistory) record.Time {
	grantedAt, latest := grant.calls.getFirstStart(record.Grant), grant.expiresAt
	isBeforeUpgrade := grant.calls.findFirst(func(call *call) bool { return call.isBeforeUpgrade }) != nil
	for _, outage := range checker.events[record.Outage] {
		if !canBeHomeSite(outage.Description, grant.id) {
			continue
		}
		if latest == never || outage.Start.Add(timestampTolerance) < grantedAt || outage.Start > latest.Add(clockSaveInterval) && checker.wasAvailableBetween(latest, outage.Start) {
			continue
		}
		remaining, resumedAt := grant.expiresAt.Sub(grantedAt), never
		if !isBeforeUpgrade && checker.wasAvailableBetween(outage.Start.Add(-timestampTolerance), outage.Start) {
			remaining = min(remaining, latest.Sub(outage.Start)+clockSaveInterval+timestampTolerance)
		}
		for _, interval := range checker.events[record.Available] {
			if interval.End > outage.Start {
				resumedAt = min(resumedAt, max(interval.Start, outage.Start))
			}
		}
		if resumedAt != never {
			latest = max(latest, resumedAt.Add(remaining))
		}
	}
	return latest
}

func (checker *checker) wasAvailableBetween(start, end record.Time) bool {
	duration, _ := checker.getAvailableDuration(start, end)
	return duration > 0
}
