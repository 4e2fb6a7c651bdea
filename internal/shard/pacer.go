package shard

import "time"

// journal/flush-pacing.md has the measurements behind these values.
const (
	// minPacedLatency is the commit latency below which batches are not paced. Timers have a
	// resolution of 1 ms, so shorter intervals would only add that much to a wait.
	minPacedLatency = 2 * time.Millisecond
	// maxBaseInterval caps the part of the interval that follows the commit latency.
	maxBaseInterval = 4 * time.Millisecond
	// Latency beyond both jitterAllowance and twice its minimum is queueing for a CPU or a disk, which
	// only fewer batches relieve. It adds queueingGain times as much to the interval.
	jitterAllowance = 7 * time.Millisecond
	queueingGain    = 4
	maxInterval     = 32 * time.Millisecond
	// latencySmoothing is the reciprocal of a sample's weight in the average, and minimumDecay that of
	// its weight in the minimum, which thus follows a disk that has become slower.
	latencySmoothing = 8
	minimumDecay     = 1024
)

// pacer spaces a leader's batches, each of which costs four messages and three fsyncs. A leader may
// run one batch ahead of the interval.
type pacer struct {
	meanLatency, minLatency time.Duration
	// pacedUntil advances by one interval per batch, and never lags the last proposal.
	pacedUntil time.Duration
}

func (p *pacer) getInterval() time.Duration {
	if proposalInterval > 0 {
		return proposalInterval
	}
	if p.meanLatency < minPacedLatency {
		return 0
	}
	queueing := max(0, p.meanLatency-max(jitterAllowance, 2*p.minLatency))
	return min(min(p.meanLatency, maxBaseInterval)+queueingGain*queueing, maxInterval)
}

// getEarliestProposal returns when the next batch may be proposed.
func (p *pacer) getEarliestProposal() time.Duration { return p.pacedUntil - p.getInterval() }

func (p *pacer) recordProposal(now time.Duration) {
	interval := p.getInterval()
	p.pacedUntil = min(max(p.pacedUntil, now)+interval, now+2*interval)
}

func (p *pacer) recordCommit(latency time.Duration) {
	if p.minLatency == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	// The cap keeps one stall from slowing the batches after it.
	latency = min(latency, maxInterval, 2*max(p.meanLatency, maxBaseInterval))
	p.meanLatency += (latency - p.meanLatency) / latencySmoothing
	p.minLatency += max(0, latency-p.minLatency) / minimumDecay
}
