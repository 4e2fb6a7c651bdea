package poolview

import (
	"sync/atomic"
	"time"
)

// LatestTime is the time of the last event of some kind. It is safe for concurrent use, and never decreases.
type LatestTime struct{ latest atomic.Pointer[time.Time] }

// SetToNow records an event.
func (event *LatestTime) SetToNow() {
	for {
		if previous := event.latest.Load(); event.latest.CompareAndSwap(previous, new(time.Now())) {
			return
		}
	}
}

// GetLater returns the time of the last event if that is after other, and otherwise other.
func (event *LatestTime) GetLater(other time.Time) time.Time {
	if latest := event.latest.Load(); latest != nil && latest.After(other) {
		return *latest
	}
	return other
}
