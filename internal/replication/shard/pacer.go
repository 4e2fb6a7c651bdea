package shard

import "time"

// journal/loop-pacing.md has the measurements behind these values.
const (
	// iterationsPerCommit exceeds the three or so intervals that pacing adds to a commit, so pacing cannot sustain itself.
	iterationsPerCommit = 5
	// minIterationInterval is the resolution of timers.
	minIterationInterval = time.Millisecond
	maxIterationInterval = 8 * time.Millisecond
	// maxIterationCredit is the number of iterations that a node can save up. It covers those of a lone call.
	maxIterationCredit = 8
	// latencySmoothing is the reciprocal of a sample's weight in the average.
	latencySmoothing = 16
)

// pacer limits a busy machine to iterationsPerCommit iterations of the event loop in the time of one commit. An iteration makes at
// most one flush, and one packet per peer. The commit latency includes every kind of queueing, so the wait stays small beside it.
type pacer struct {
	isMachineIdle bool
	commitLatency time.Duration
	committedAt   time.Duration
	// schedule advances by one interval per iteration.
	schedule time.Duration
}

// SetMachineIdle says whether the machine has CPU to spare. Pacing would then only add to the waits.
func (m *ReplicaManager) SetMachineIdle(isIdle bool) { m.pacer.isMachineIdle = isIdle }

// IsMachineIdle reports whether SetMachineIdle has turned pacing off.
func (m *ReplicaManager) IsMachineIdle() bool { return m.pacer.isMachineIdle }

// FinishIteration follows the last Advance of an iteration of the event loop. The next one should start at least delay after this one did.
func (m *ReplicaManager) FinishIteration() (delay time.Duration) {
	return m.pacer.recordIteration(m.now)
}

func (p *pacer) recordIteration(now time.Duration) (delay time.Duration) {
	interval := p.commitLatency / iterationsPerCommit
	if interval < minIterationInterval || p.isMachineIdle || now-p.committedAt > tickInterval {
		return 0
	}
	p.schedule = min(max(p.schedule, now-maxIterationCredit*interval), now) + interval
	return max(0, p.schedule-now)
}

func (p *pacer) recordCommit(now, latency time.Duration, batchBytes int) {
	if batchBytes >= bulkBytes { // It has amortized its fixed costs, and its callers are probably waiting to send the next.
		latency = 0
	}
	p.committedAt = now
	p.commitLatency += (min(latency, iterationsPerCommit*maxIterationInterval) - p.commitLatency) / latencySmoothing
}
