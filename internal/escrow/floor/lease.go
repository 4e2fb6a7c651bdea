package floor

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/escrow/suspend"
)

// These are L, M and C in the specification.
const (
	SiteLeaseDuration   = 1200 * time.Millisecond
	MemberLeaseDuration = 500 * time.Millisecond
	// ConfirmationDuration is how long a commit shows that no later leader takes part in leases.
	ConfirmationDuration = 100 * time.Millisecond
	// MaxRelianceDuration is the longest time after a shard's election for which another relies on a floor of its predecessor.
	MaxRelianceDuration = ConfirmationDuration + MemberLeaseDuration + SiteLeaseDuration
)

// Tenure is the time in which one leader alone takes part in its shard's leases. It starts ConfirmationDuration after the
// election, and each commit extends it. The tenures of a shard's leaders never overlap.
type Tenure struct {
	suspend.Detector
	startsAt, confirmedAt time.Duration
}

// NewTenure takes a time at which the term's first entry had committed.
func NewTenure(electedAt time.Duration) Tenure {
	if failpoint.IsEnabled("tenure_starts_at_election") {
		return Tenure{startsAt: electedAt, confirmedAt: -time.Hour}
	}
	return Tenure{startsAt: electedAt + ConfirmationDuration, confirmedAt: -time.Hour}
}

// GetStart returns the time from which the leader may request leases.
func (tenure *Tenure) GetStart() time.Duration { return tenure.startsAt }

// Confirm takes a time at which no later leader had been elected.
func (tenure *Tenure) Confirm(at time.Duration) { tenure.confirmedAt = max(tenure.confirmedAt, at) }

// GetExpiry returns when a period ends that another clock measures from no earlier than startsAt.
func (tenure *Tenure) GetExpiry(startsAt, duration time.Duration) time.Duration {
	if tenure.PrecedesSuspend(startsAt) {
		return startsAt
	}
	if failpoint.IsEnabled("lease_without_drift_margin") {
		return startsAt + duration
	}
	return startsAt + duration - duration/suspend.ClockRateTolerance
}

// Receipt is a value of a peer's packet that a leader may echo only if the packet arrived before the end of its tenure.
// It is a lease request or a sequence number. The zero value has none.
type Receipt[Value ~int64 | ~uint64] struct {
	// candidate is kept until it is confirmed, so that slow commits still confirm some value.
	confirmed, candidate, latest arrival[Value]
}

type arrival[Value ~int64 | ~uint64] struct {
	value Value
	at    time.Duration
}

// Record ignores a value that is not higher than all earlier ones.
func (receipt *Receipt[Value]) Record(value Value, arrivedAt time.Duration) {
	if value > receipt.latest.value {
		receipt.latest = arrival[Value]{value, arrivedAt}
	}
}

// Advance reports whether GetConfirmed has changed.
func (receipt *Receipt[Value]) Advance(tenure *Tenure) (hasChanged bool) {
	previous, end := receipt.confirmed, tenure.GetExpiry(tenure.confirmedAt, ConfirmationDuration)
	if receipt.latest.at < end || failpoint.IsEnabled("deposed_leader_renews_lease") {
		receipt.confirmed = receipt.latest
	} else if receipt.candidate.at < end {
		receipt.confirmed = receipt.candidate
	}
	if receipt.candidate.value <= receipt.confirmed.value {
		receipt.candidate = receipt.latest
	}
	return receipt.confirmed != previous
}

// IsPending reports whether a value waits for Tenure.Confirm.
func (receipt *Receipt[Value]) IsPending() bool { return receipt.confirmed != receipt.latest }

// GetConfirmed returns the highest value that may be echoed, or 0.
func (receipt *Receipt[Value]) GetConfirmed() (value Value, arrivedAt time.Duration) {
	return receipt.confirmed.value, receipt.confirmed.at
}
