package shard

import "time"

// journal/yield-rate.md derives these values.
const (
	// confirmationDelay outlasts the age of a report, so that a slowdown of all nodes does not look like one of this node.
	confirmationDelay = 280 * time.Millisecond
	// A replica that has yielded or been deposed is not handed leadership for a backoff, which doubles each time. It
	// starts again from its minimum after maxReturnBackoff without either.
	minDeposedBackoff = time.Second
	minYieldBackoff   = 4 * time.Second
	maxReturnBackoff  = 256 * time.Second

	// A median latency of severeLatency and of severeFactor times the successor's is always worth an election. A lower
	// one must last for mildConfirmationDelay, unless the site's leaders are stable: on noisy hosts it usually ends by
	// itself, and on saturated ones it moves with the shard.
	severeFactor          = 6
	severeLatency         = 75 * time.Millisecond
	mildConfirmationDelay = 15 * time.Second
	// A successor with loadedSuccessorLatency is saturated too, so mildConfirmationDelay applies even if the leaders are stable.
	loadedSuccessorLatency = 25 * time.Millisecond
	// backoffConfirmationDelay spaces the yields of a shard that overloads whichever node leads it.
	backoffConfirmationDelay = 2 * time.Second
	// A site's leaders are stable after stablePeriod without a change. Changes within incidentDuration count as one, so
	// that all nodes of a slow host can yield.
	stablePeriod     = 256 * time.Second
	incidentDuration = 2 * time.Second
	// A node that has led for minHealthyTicks without being slow is not slow because it leads.
	minHealthyTicks = 50
	// maxYieldIdleTicks is the time without a write after which a leader does not yield.
	maxYieldIdleTicks = 2
)

// returnBackoff keeps leadership from a replica that has lost it. Times are ReplicaManager.clock values.
type returnBackoff struct {
	duration, deadline time.Duration
}

func (b *returnBackoff) isActive(clock time.Duration) bool { return clock < b.deadline }

func (b *returnBackoff) recordLoss(clock, minDuration time.Duration) {
	if b.isActive(clock) {
		return
	}
	if clock > b.deadline+maxReturnBackoff {
		b.duration = 0
	}
	b.duration = min(max(2*b.duration, minDuration), maxReturnBackoff)
	b.deadline = clock + b.duration
}

// leaderChanges is the period in which the site's leaders are not stable. Times are ReplicaManager.clock values.
type leaderChanges struct {
	unstableFrom, unstableUntil time.Duration
}

// ReportLeaderChange says that a shard of this site has moved to another node. Every node of the site learns that, so
// the limit on yields is site-wide.
func (m *ReplicaManager) ReportLeaderChange() {
	if m.clock >= m.leaderChanges.unstableUntil {
		m.leaderChanges.unstableFrom = m.clock + incidentDuration
	}
	m.leaderChanges.unstableUntil = m.clock + stablePeriod
}

// getConfirmationDelay returns for how long candidate must have been much faster before this node yields to it.
func (s *supervisor) getConfirmationDelay(candidate *follower) time.Duration {
	m, isBackingOff := s.replica.manager, candidate.health.IsBackingOff
	isUnstable := m.clock >= m.leaderChanges.unstableFrom && m.clock < m.leaderChanges.unstableUntil
	latency := candidate.getLatency().UpperQuartile
	switch {
	case (isUnstable || isBackingOff || latency >= loadedSuccessorLatency) && s.getOwnMedianLatency() < max(severeLatency, severeFactor*latency):
		return mildConfirmationDelay
	case isBackingOff:
		return backoffConfirmationDelay
	default:
		return confirmationDelay
	}
}

func (s *supervisor) startYieldBackoff() {
	r := s.replica
	if s.healthyTicks >= minHealthyTicks {
		r.returnBackoff = returnBackoff{}
	}
	r.returnBackoff.recordLoss(r.manager.clock, minYieldBackoff)
}
