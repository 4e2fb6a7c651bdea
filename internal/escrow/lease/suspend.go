package lease

import "time"

// maxClockLag exceeds the wall clock's resolution and the usual time between the two readings.
const maxClockLag = 10 * time.Millisecond

// suspendDetector finds the times at which the monotonic clock may have stopped: those at which the
// wall clock gains on it by more than the tolerated difference in rate.
type suspendDetector struct {
	monotonic, wall time.Duration // the last readings
	// lag accumulates, so that many short suspends are detected too.
	lag time.Duration
	// minRequestTime is just after the last monotonic reading before the latest suspend.
	minRequestTime time.Duration
}

// ObserveClocks must be given each reading of the clocks before any Pool uses it. After a suspend it
// expires the leases that this leader holds or has requested. Those that it has granted keep their
// expiry, because a step of the wall clock looks the same, and their holders would then still use them.
func (leader *Leader) ObserveClocks(monotonic time.Duration, wallMillis int64) {
	detector, wall := &leader.suspendDetector, time.Duration(wallMillis)*time.Millisecond
	if detector.wall != 0 {
		elapsed := monotonic - detector.monotonic
		detector.lag = max(0, detector.lag+wall-detector.wall-elapsed-elapsed/clockRateTolerance)
	}
	if detector.lag > maxClockLag {
		detector.lag, detector.minRequestTime = 0, detector.monotonic+1
	}
	detector.monotonic, detector.wall = monotonic, wall
}

// PrecedesSuspend reports whether the monotonic clock may have stopped since reading.
func (leader *Leader) PrecedesSuspend(reading time.Duration) bool {
	return reading < leader.suspendDetector.minRequestTime
}
