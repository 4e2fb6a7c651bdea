package broker

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/rate"
)

// attemptMeter measures the attempts that a pool's status reports. No policy reads it.
type attemptMeter struct {
	recent rate.Estimator
	window attemptWindow
}

// attemptWindow counts the attempts since startedAt. rate is that of the previous window.
type attemptWindow struct {
	startedAt    time.Duration
	attemptCount uint32
	rate         float32
}

// RecordReportedAttempt counts a grant request towards SampleAttemptRate only.
func (pool *Pool) RecordReportedAttempt(now time.Duration) {
	pool.reported.recent.AddEvent(now, 0)
	pool.reported.window.attemptCount++
}

// SampleAttemptRate returns the mean attempts per second of a window of at least minWindow. A decaying rate overstates a batched
// load for a reader that follows each batch, so it only stands in for a first or an empty window.
func (pool *Pool) SampleAttemptRate(now, minWindow time.Duration) float32 {
	window := &pool.reported.window
	switch elapsed := now - window.startedAt; {
	case window.startedAt == 0, elapsed >= 3*minWindow, elapsed >= minWindow && window.attemptCount == 0:
		*window = attemptWindow{startedAt: now}
	case elapsed >= minWindow:
		*window = attemptWindow{startedAt: now, rate: float32(float64(window.attemptCount) / elapsed.Seconds())}
	}
	return cmp.Or(window.rate, float32(pool.reported.recent.GetEventRate(now)))
}

// HasRecentAttempt reports whether SampleAttemptRate is worth calling.
func (pool *Pool) HasRecentAttempt(now time.Duration) bool {
	return now-pool.reported.recent.GetLastEventTime() < 5*attemptTimeConstant
}
