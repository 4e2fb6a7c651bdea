package shard

import (
	"slices"
	"time"
)

const (
	// latencyWindowTicks is the number of ticks with writes that a latencyMeter summarizes.
	latencyWindowTicks = 15
	// maxIdleTicks is the time without writes after which a summary is out of date.
	maxIdleTicks = 10
)

// latencyMeter measures the time from a leader's append to one member's acknowledgement, which includes that member's
// CPU, disk and network. Its sample for a tick is the longest such time. Times are Host.clock values.
type latencyMeter struct {
	// awaitedIndex is the entry that is being timed, or 0. currentWait is its age.
	awaitedIndex             uint64
	appendTime               time.Duration
	currentWait, longestWait time.Duration

	samples                [latencyWindowTicks]time.Duration
	sampleCount, idleTicks int
	// summary counts missing samples as 0.
	summary latencySummary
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
	if countTick(&m.idleTicks, m.longestWait == 0); m.idleTicks > 0 {
		return
	}
	m.samples[m.sampleCount%latencyWindowTicks], m.longestWait = m.longestWait, 0
	m.sampleCount++
	sorted := m.samples
	slices.Sort(sorted[:])
	m.summary = latencySummary{Median: sorted[latencyWindowTicks/2], UpperQuartile: sorted[latencyWindowTicks*3/4]}
}

// getCurrentSummary returns the zero value unless there are enough samples, and a recent one.
func (m *latencyMeter) getCurrentSummary() latencySummary {
	if m.summary.Median == 0 || m.idleTicks > maxIdleTicks {
		return latencySummary{}
	}
	return m.summary
}
