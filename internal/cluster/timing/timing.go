// Package timing holds the timeouts that must agree across packages, from a client's call down to a lease. Validate
// states how. TestTimeoutsAgree in package shard adds those of replication.
package timing

import (
	"errors"
	"fmt"
	"time"
)

// docs/guarantees.md states these limits.
const (
	MaxFailoverTime = time.Second
	// MaxProgressTime follows a heal, or the expiry of a hold.
	MaxProgressTime = 2 * time.Second
)

// SiteRoundTrip is assumed between two sites until it has been measured. A longer one costs time and packets, never safety.
const SiteRoundTrip = 150 * time.Millisecond

// Each layer gives up on a call after its own timeout.
const (
	ShardCallTimeout = 3 * time.Second
	NodeCallTimeout  = 4 * time.Second
	ProxyCallTimeout = 5 * time.Second
	// DetachedCallTimeout applies to a confirm or an extension whose caller has got a retryable response.
	// A settlement's export must begin this much earlier: see "Settle" in docs/runbook.md.
	DetachedCallTimeout = 2 * time.Minute
)

// MinEventRetention is the least time for which a deleted pool reserves its ids. No delayed call is assumed to outlast it.
const MinEventRetention = 10 * time.Minute

// These repair lost messages.
const (
	// FirstProbeDelay is the time without a response after which a node queries a shard's leader.
	FirstProbeDelay = 250 * time.Millisecond
	// FirstContactTimeout is how long a site of unknown distance has for a node's first connection and response.
	FirstContactTimeout = 3 * time.Second
	// CallResendInterval applies to a forwarded call, and doubles with each repeat.
	CallResendInterval = 500 * time.Millisecond
	// RetryInterval applies to a message between shards, and doubles up to MaxRetryInterval.
	RetryInterval    = 250 * time.Millisecond
	MaxRetryInterval = 750 * time.Millisecond
	// UrgentRetryInterval replaces RetryInterval inside a site while a request waits.
	UrgentRetryInterval = 100 * time.Millisecond
)

// ExpiryGracePeriod is how long a leader postpones expiries after its election or a stall, so that the confirms and extensions that
// routers received meanwhile can reach it.
const ExpiryGracePeriod = 750 * time.Millisecond

// These apply to a pool near its limit.
const (
	// LeaseDuration is L in spec/sold-out.md. An unreachable holder blocks an invalidation for at most this long.
	LeaseDuration = 1500 * time.Millisecond
	// LeaseRenewalMargin is what remains of a lease when its renewal arrives. It outlasts a failover of a busy grantor.
	LeaseRenewalMargin = 750 * time.Millisecond
	// GatherTimeout covers a recall from another site and the reports that follow it.
	GatherTimeout = 400 * time.Millisecond
	// ChoiceWaitTime is how long a choice waits for the pool and the quantity that it prefers.
	ChoiceWaitTime = 250 * time.Millisecond
	// ReleaseTimeBudget is the time within which a release should finish, its search and its invalidation included.
	ReleaseTimeBudget = 310 * time.Millisecond
	// MaxReservationTime is how long a request that could be refused waits for a release instead.
	MaxReservationTime = 350 * time.Millisecond
	// StarvationTime is how long a request waits before it asks for a pause in invalidations, of at most MaxInvalidationPause.
	StarvationTime       = 450 * time.Millisecond
	MaxInvalidationPause = 1500 * time.Millisecond
	// MaxPauseExtension bounds GetPauseExtension.
	MaxPauseExtension = time.Second
)

// GetPauseExtension returns what a pause needs beyond MaxInvalidationPause on links with roundTrip. The units of the last
// invalidation may pass through several sites before a request gets them or can be refused.
func GetPauseExtension(roundTrip time.Duration) time.Duration {
	const roundTripsPerPause = 5
	return min(max(0, roundTripsPerPause*roundTrip-MaxInvalidationPause), MaxPauseExtension)
}

// GetReconnectTime returns the time from a heal to the first response on a link with roundTrip. The TCP, TLS and hello
// exchanges and a query take one round trip each, and the dial and the query each wait for their next attempt.
func GetReconnectTime(roundTrip time.Duration) time.Duration { return 4*roundTrip + 2*RetryInterval }

// Validate checks the relations between the constants.
func Validate() error {
	return errors.Join(
		RequireBelow(SiteRoundTrip, FirstProbeDelay, "every call to another site would cause a probe"),
		RequireBelow(SiteRoundTrip, RetryInterval, "every message to another site would be repeated"),
		RequireBelow(FirstProbeDelay+SiteRoundTrip, CallResendInterval, "a call would be resent before a probe has found the new leader"),
		RequireBelow(CallResendInterval+SiteRoundTrip, ExpiryGracePeriod, "a hold would expire before its confirm is resent to the new leader"),
		RequireBelow(MaxFailoverTime+ExpiryGracePeriod, MaxProgressTime, "a failover would delay an expiry for too long"),
		RequireBelow(UrgentRetryInterval, RetryInterval, "a waiting request would slow the repeats"),
		RequireBelow(MaxFailoverTime+MaxRetryInterval+SiteRoundTrip, MaxProgressTime, "a message that a cut has lost would be repeated too late"),
		RequireBelow(LeaseRenewalMargin+SiteRoundTrip+RetryInterval, LeaseDuration, "a lease would be due for renewal when it arrives"),
		RequireBelow(LeaseDuration+SiteRoundTrip, MaxProgressTime, "an unreachable holder would delay an expiry for too long"),
		RequireBelow(MaxInvalidationPause+ReleaseTimeBudget, MaxProgressTime, "a pause would delay an expiry for too long"),
		RequireBelow(2*SiteRoundTrip, GatherTimeout, "a request would get rights_unreachable while its units are on their way"),
		RequireBelow(SiteRoundTrip, ChoiceWaitTime, "a choice would skip a pool whose units are in another site"),
		RequireBelow(ReleaseTimeBudget, MaxReservationTime, "a request would stop waiting for the release that it has reserved"),
		RequireBelow(MaxReservationTime, StarvationTime, "a request would pause the invalidation that it waits for"),
		RequireBelow(StarvationTime+MaxInvalidationPause+MaxPauseExtension, ShardCallTimeout, "a request would time out during its own pause"),
		RequireBelow(MaxProgressTime, ShardCallTimeout, "a call that arrives at a heal would time out"),
		RequireBelow(ShardCallTimeout+SiteRoundTrip, NodeCallTimeout, "the shard's response, which names the cause, would be lost"),
		RequireBelow(FirstContactTimeout, NodeCallTimeout, "the first call to a cut-off site would time out"),
		RequireBelow(2*DetachedCallTimeout, MinEventRetention, "a confirm that waits at its router and then at its shard could reach its id's next order"),
		RequireBelow(NodeCallTimeout, ProxyCallTimeout, "the node's response, which names the cause, would be lost"),
	)
}

// RequireBelow returns an error unless timeout is below limit.
func RequireBelow(timeout, limit time.Duration, consequence string) error {
	if timeout >= limit {
		return fmt.Errorf("timeout=%v is not below limit=%v: %s", timeout, limit, consequence)
	}
	return nil
}
