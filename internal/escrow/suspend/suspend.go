// Package suspend finds the times at which the monotonic clock may have stopped, so that no lease outlasts them.
package suspend

import "time"

const (
	// ClockRateTolerance is the inverse of the most by which the rates of two clocks may differ.
	ClockRateTolerance = 16
	// maxClockLag exceeds the wall clock's resolution and the usual time between the two readings.
	maxClockLag = 10 * time.Millisecond
)

// Detector reports a suspend when the wall clock gains on the monotonic one by more than the tolerated difference in rate.
// A step of the wall clock looks the same, so a suspend may only shorten the leases that a shard holds.
type Detector struct {
	monotonic, wall time.Duration // the last readings
	// lag accumulates, so that many short suspends are detected too.
	lag time.Duration
	// minReading is just after the last monotonic reading before the latest suspend.
	minReading time.Duration
}

// ObserveClocks must be given each reading of the clocks before a lease is used. It reports whether they show a new suspend.
func (detector *Detector) ObserveClocks(monotonic time.Duration, wallMillis int64) (isSuspend bool) {
	wall := time.Duration(wallMillis) * time.Millisecond
	if detector.wall != 0 {
		elapsed := monotonic - detector.monotonic
		detector.lag = max(0, detector.lag+wall-detector.wall-elapsed-elapsed/ClockRateTolerance)
	}
	if isSuspend = detector.lag > maxClockLag; isSuspend {
		detector.lag, detector.minReading = 0, detector.monotonic+1
	}
	detector.monotonic, detector.wall = monotonic, wall
	return isSuspend
}

// PrecedesSuspend reports whether the monotonic clock may have stopped since reading.
func (detector *Detector) PrecedesSuspend(reading time.Duration) bool {
	return reading < detector.minReading
}

// GetMinReading returns the first reading that does not precede a suspend.
func (detector *Detector) GetMinReading() time.Duration { return detector.minReading }
