package shard

import (
	"slices"
	"time"
)

const (
	// latencyWindowTicks is the number of samples in a latencyWindow.
	latencyWindowTicks = 15
	// maxIdleTicks is the time without writes after which a summary is out of date.
	maxIdleTicks = 10
)

// latencyWindow summarizes the latest samples, of which there is at most one per tick. Missing samples count as 0.
type latencyWindow struct {
	samples     [latencyWindowTicks]time.Duration
	sampleCount int
	summary     latencySummary
}

func (w *latencyWindow) addSample(sample time.Duration) {
	w.samples[w.sampleCount%latencyWindowTicks] = sample
	w.sampleCount++
	sorted := w.samples
	slices.Sort(sorted[:])
	w.summary = latencySummary{Median: sorted[latencyWindowTicks/2], UpperQuartile: sorted[latencyWindowTicks*3/4]}
}

// latencyMeter measures the time from a leader's append to one member's acknowledgement, which includes that member's
// CPU, disk and network. Its sample for a tick is the longest such time. Times are ReplicaManager.clock values.
type latencyMeter struct {
	latencyWindow
	// awaitedIndex is the entry that is being timed, or 0. currentWait is its age.
	awaitedIndex             uint64
	appendTime               time.Duration
	currentWait, longestWait time.Duration
	idleTicks                int
}

func (m *latencyMeter) recordProgress(clock time.Duration, acknowledgedIndex, lastIndex uint64) {
	if m.awaitedIndex != 0 {
		m.currentWait = clock - m.appendTime
		m.longestWait = max(m.longestWait, m.currentWait)
	}
	if acknowledgedIndex >= m.awaitedIndex {
		m.awaitedIndex, m.appendTime, m.currentWait = 0, clock, 0
		if acknowledgedIndex < lastIndex {
			m.awaitedIndex = lastIndex
		}
	}
}

func (m *latencyMeter) handleTick() {
	if countTick(&m.idleTicks, m.longestWait == 0); m.idleTicks == 0 {
		m.addSample(m.longestWait)
		m.longestWait = 0
	}
}

// getCurrentSummary returns the zero value unless there are enough samples, and a recent one.
func (m *latencyMeter) getCurrentSummary() latencySummary {
	if m.summary.Median == 0 || m.idleTicks > maxIdleTicks {
		return latencySummary{}
	}
	return m.summary
}
