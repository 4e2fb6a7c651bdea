package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// siteDelay distinguishes a slow site, whose responses to queries arrive late, from one that is cut off.
type siteDelay struct {
	sender topology.NodeID
	// latest is from sender, and previous from another node, so that one slow node does not count as a slow site.
	latest, previous time.Duration
	expiresAt        time.Duration
}

func (delay *siteDelay) recordRoundTrip(now time.Duration, sender topology.NodeID, roundTrip time.Duration) {
	if sender != delay.sender {
		delay.previous = delay.latest
	}
	delay.sender, delay.latest = sender, min(roundTrip, probeLifetime)
	delay.expiresAt = now + delay.latest + slowSiteQueryInterval
}

// getExcess returns the time by which the site's round trip exceeds timing.FirstProbeDelay, or 0.
func (delay *siteDelay) getExcess(now time.Duration) time.Duration {
	if now >= delay.expiresAt || min(delay.latest, delay.previous) <= timing.FirstProbeDelay {
		return 0
	}
	return max(delay.latest, delay.previous) - timing.FirstProbeDelay
}
