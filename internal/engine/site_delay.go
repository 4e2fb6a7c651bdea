package engine

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxLinkRoundTrip bounds the time by which a distant site's cut is detected later.
const maxLinkRoundTrip = 1500 * time.Millisecond

// siteDelay distinguishes a slow site, whose responses to queries arrive late, from one that is cut off.
type siteDelay struct {
	sender topology.NodeID
	// latest is from sender, and previous from another node, so that one slow node does not count as a slow site.
	latest, previous time.Duration
	expiresAt        time.Duration
	// linkRoundTrip is the shortest round trip so far, or 0 before the first query's response. Unlike a load, a distance does not expire.
	linkRoundTrip time.Duration
	// firstContactDeadline is 0 until a response is first awaited.
	firstContactDeadline time.Duration
	hasRespondedPromptly bool
}

func (delay *siteDelay) recordRoundTrip(now time.Duration, sender topology.NodeID, roundTrip time.Duration) {
	if sender != delay.sender {
		delay.previous = delay.latest
	}
	delay.sender, delay.latest = sender, min(roundTrip, probeLifetime)
	delay.expiresAt = now + delay.latest + slowSiteQueryInterval
	delay.linkRoundTrip = cmp.Or(delay.linkRoundTrip, maxLinkRoundTrip)
	delay.limitLinkRoundTrip(roundTrip)
}

// limitLinkRoundTrip takes the duration of any exchange with the site, since none is shorter than the link's round trip.
func (delay *siteDelay) limitLinkRoundTrip(duration time.Duration) {
	delay.linkRoundTrip = min(delay.linkRoundTrip, max(duration, 1))
	delay.hasRespondedPromptly = delay.hasRespondedPromptly || duration < timing.FirstProbeDelay
}

// isRefusalDue reports whether a call for an unreachable shard has waited long enough to rule out a link that works, but is
// still connecting. The wait is 0 for a link that reconnects within timing.MaxProgressTime, and leaves time for the call itself.
func (delay *siteDelay) isRefusalDue(now, callStartedAt time.Duration) bool {
	wait := min(timing.GetReconnectTime(delay.linkRoundTrip)-timing.MaxProgressTime, timing.MaxProgressTime)
	return delay.hasRespondedPromptly || now >= max(callStartedAt+wait, delay.firstContactDeadline)
}

// getExcess returns the time by which the site's round trip exceeds timing.FirstProbeDelay, or 0.
func (delay *siteDelay) getExcess(now time.Duration) time.Duration {
	if now >= delay.expiresAt || min(delay.latest, delay.previous) <= timing.FirstProbeDelay {
		return 0
	}
	return max(delay.latest, delay.previous) - timing.FirstProbeDelay
}
