package rate

import (
	"cmp"
	"time"
)

// AttemptTimeConstant is that of a pool's attempts.
const AttemptTimeConstant = 300 * time.Millisecond

// Attempts measures the grant requests for one pool at one shard.
type Attempts struct {
	estimator Estimator
	// The window counts the attempts since its start. windowRate is that of the previous window.
	windowStart time.Duration
	windowCount uint32
	windowRate  float32
}

// NewAttempts returns a measure that has seen no attempt.
func NewAttempts() Attempts { return Attempts{estimator: NewEstimator(AttemptTimeConstant)} }

// Record counts one attempt.
func (attempts *Attempts) Record(now time.Duration) {
	attempts.estimator.AddEvent(now, 0)
	attempts.windowCount++
}

// GetRate returns the recent attempts per second.
func (attempts *Attempts) GetRate(now time.Duration) float64 {
	return attempts.estimator.GetEventRate(now)
}

// SampleRate returns the mean attempts per second of a window of at least minWindow. GetRate overstates a batched
// load for a reader that follows each batch, so it only stands in for a first or an empty window.
func (attempts *Attempts) SampleRate(now, minWindow time.Duration) float32 {
	switch elapsed := now - attempts.windowStart; {
	case attempts.windowStart == 0, elapsed >= 3*minWindow, elapsed >= minWindow && attempts.windowCount == 0:
		attempts.windowStart, attempts.windowCount, attempts.windowRate = now, 0, 0
	case elapsed >= minWindow:
		attempts.windowStart, attempts.windowCount, attempts.windowRate = now, 0, float32(float64(attempts.windowCount)/elapsed.Seconds())
	}
	return cmp.Or(attempts.windowRate, float32(attempts.GetRate(now)))
}

// IsRecent reports whether GetRate is worth reading.
func (attempts *Attempts) IsRecent(now time.Duration) bool {
	return now-attempts.estimator.GetLastEventTime() < 5*AttemptTimeConstant
}
