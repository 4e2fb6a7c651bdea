package shard

import "time"

// A gapEstimator's jitter falls by 10 ms per second, and its stallTimeout by 100 ms. journal/election-timing.md and
// journal/yield-rate.md have the measurements.
const (
	jitterDecayDivisor = 100
	stallDecayDivisor  = 10
)

// gapEstimator derives a follower's election timeout from the gaps between its leader's messages.
type gapEstimator struct {
	// jitter is the longest recent excess of a gap over the planned one, up to a tick.
	jitter time.Duration
	// stallTimeout is twice that excess, up to timeouts.slowLeader. On saturated machines stalls grow gradually, and a
	// successor would be as slow.
	stallTimeout time.Duration
}

func (g *gapEstimator) recordGap(gap, plannedGap time.Duration, hasSameLeader bool) {
	g.jitter = min(max(0, gap-plannedGap, g.jitter-gap/jitterDecayDivisor), timeouts.tick)
	g.stallTimeout -= gap / stallDecayDivisor
	if hasSameLeader {
		g.stallTimeout = min(max(g.stallTimeout, 2*(gap-plannedGap)), timeouts.slowLeader)
	}
}

func (g *gapEstimator) getTimeout(plannedGap time.Duration) time.Duration {
	return max(max(g.jitter, plannedGap)+timeouts.overdue, plannedGap+g.stallTimeout)
}
