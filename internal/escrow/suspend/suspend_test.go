package suspend

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestToleratedDriftAndBackwardStepsAreNoSuspend(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var detector Detector
		monotonic, wall := time.Duration(0), 1000*time.Hour
		for range 100 {
			elapsed := time.Duration(rapid.Int64Range(0, int64(time.Second)).Draw(t, "elapsed"))
			monotonic, wall = monotonic+elapsed, wall+elapsed+time.Duration(rapid.Int64Range(-int64(time.Minute), int64(elapsed/ClockRateTolerance)).Draw(t, "gain"))
			if detector.ObserveClocks(monotonic, wall.Milliseconds()) || detector.PrecedesSuspend(0) {
				t.Fatalf("monotonic=%v wall=%v show a suspend, expected none", monotonic, wall)
			}
		}
	})
}

func TestShortSuspendsAddUp(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Millisecond, maxClockLag, time.Hour} {
		var detector Detector
		monotonic, suspendedTime := time.Second, time.Duration(0)
		for !detector.ObserveClocks(monotonic, (monotonic + suspendedTime).Milliseconds()) {
			if suspendedTime > 2*maxClockLag {
				t.Fatalf("duration=%v: no suspend is reported after suspendedTime=%v", duration, suspendedTime)
			}
			monotonic, suspendedTime = monotonic+time.Millisecond, suspendedTime+duration
		}
		if !detector.PrecedesSuspend(monotonic-time.Millisecond) || detector.PrecedesSuspend(monotonic) {
			t.Errorf("duration=%v: minReading=%v, expected it between the last two readings, up to %v", duration, detector.GetMinReading(), monotonic)
		}
	}
}
