package shard

import "time"

// journal/flush-pacing.md has the measurements behind these values.
const (
	// A write's latency above its minimum is queueing for a CPU or a disk, which only fewer flushes relieve. The
	// interval is queueingGain times as long.
	queueingGain = 5
	// Below minFlushInterval there is no pacing, since timers have a resolution of 1 ms.
	minFlushInterval = 2 * time.Millisecond
	maxFlushInterval = 8 * time.Millisecond
	// maxFlushCredit is the idle time that a node can save up, so that only a sustained rate is paced.
	maxFlushCredit = 50 * time.Millisecond
	// unpacedBytes is the size of a batch that amortizes its messages and its fsyncs without waiting.
	unpacedBytes = 4 << 10
	// latencySmoothing is the reciprocal of a sample's weight in the average, and minimumDecay that of
	// its weight in the minimum, which thus follows a disk that has become slower.
	latencySmoothing = 32
	minimumDecay     = 1024
)

// pacer spaces a busy node's flushes. Each carries the node's own batches, which cost four messages apiece, and what it
// has received as a follower since the last one.
type pacer struct {
	meanLatency, minLatency time.Duration
	isMachineIdle           bool
	// schedule advances by one interval per flush.
	schedule time.Duration
	// nextFlush is the earliest start of the next flush, or 0 if flushes are not paced.
	nextFlush time.Duration
}

// SetMachineIdle says whether the machine has CPU to spare. Pacing would then only add to the waits.
func (m *ReplicaManager) SetMachineIdle(isIdle bool) { m.log.pacer.isMachineIdle = isIdle }

// IsMachineIdle reports whether SetMachineIdle has turned pacing off.
func (m *ReplicaManager) IsMachineIdle() bool { return m.log.pacer.isMachineIdle }

func (p *pacer) getInterval() time.Duration {
	interval := queueingGain * (p.meanLatency - p.minLatency)
	if interval < minFlushInterval || p.isMachineIdle {
		return 0
	}
	return min(interval, maxFlushInterval)
}

func (p *pacer) recordStart(now time.Duration) {
	interval := p.getInterval()
	p.schedule, p.nextFlush = min(max(p.schedule, now-maxFlushCredit), now)+interval, 0
	if p.schedule > now {
		p.nextFlush = p.schedule
	}
}

func (p *pacer) recordLatency(latency time.Duration) {
	if p.minLatency == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	// The cap keeps one stall from slowing the flushes after it.
	latency = min(latency, 2*max(p.meanLatency, p.minLatency)+maxFlushInterval/2)
	p.meanLatency += (latency - p.meanLatency) / latencySmoothing
	p.minLatency += (latency - p.minLatency) / minimumDecay
}
