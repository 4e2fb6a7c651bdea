package floor

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/escrow/suspend"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func drawMillis(t *rapid.T, label string, low, high int64) time.Duration {
	return time.Duration(rapid.Int64Range(low, high).Draw(t, label)) * time.Millisecond
}

// convertSlowDuration returns the real length of a duration on the slowest tolerated clock.
func convertSlowDuration(duration time.Duration) time.Duration {
	return duration * suspend.ClockRateTolerance / (suspend.ClockRateTolerance - 1)
}

func TestLeaseEndsFirstAtAHolderWithASlowClock(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		tenure, requestedAt, duration := NewTenure(0), drawMillis(t, "requestedAt", 100, 5000), drawMillis(t, "duration", 1, 1200)
		if actual := convertSlowDuration(tenure.GetExpiry(requestedAt, duration) - requestedAt); actual != duration {
			t.Fatalf("the lease lasts %v of real time, expected duration=%v", actual, duration)
		}
	})
}

func TestSuspendEndsOnlyEarlierLeases(t *testing.T) {
	tenure := NewTenure(0)
	tenure.ObserveClocks(time.Second, 1000)
	tenure.ObserveClocks(time.Second+time.Millisecond, 5000)
	if expiry := tenure.GetExpiry(time.Second, SiteLeaseDuration); expiry > time.Second {
		t.Errorf("expiry=%v for a request before the suspend, expected at most 1s", expiry)
	}
	if expiry := tenure.GetExpiry(time.Second+time.Millisecond, SiteLeaseDuration); expiry < 2*time.Second {
		t.Errorf("expiry=%v for a request after the suspend, expected at least 2s", expiry)
	}
}

func TestTenuresDoNotOverlap(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		// The deposed leader has the slowest clock, and its successor is elected just after its last confirmation.
		confirmedAt, delay := drawMillis(t, "confirmedAt", 100, 5000), drawMillis(t, "delay", 0, 200)
		deposed, successor := NewTenure(0), NewTenure(confirmedAt)
		deposed.Confirm(confirmedAt)
		var receipt Receipt[uint64]
		receipt.Record(1, confirmedAt+delay)
		isEchoed, arrivedAt := receipt.Advance(&deposed), confirmedAt+convertSlowDuration(delay)
		if expected := arrivedAt < successor.GetStart(); isEchoed != expected {
			t.Fatalf("isEchoed=%t for arrivedAt=%v, expected %t with a successor from start=%v", isEchoed, arrivedAt, expected, successor.GetStart())
		}
	})
}

func TestReceiptConfirmsOnlyArrivalsWithinTheTenure(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var receipt Receipt[uint64]
		var highest, previous uint64
		now, confirmedAt := time.Second, -time.Hour
		tenure, arrivalTimes := NewTenure(0), map[uint64]time.Duration{}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) { now += drawMillis(t, "duration", 1, 150) },
			"record": func(t *rapid.T) {
				value := max(highest+rapid.Uint64Range(0, 4).Draw(t, "step"), 2) - 2
				if receipt.Record(value, now); value > highest {
					highest, arrivalTimes[value] = value, now
				}
			},
			"confirm": func(t *rapid.T) {
				at := now - drawMillis(t, "age", 0, 300)
				tenure.Confirm(at)
				confirmedAt = max(confirmedAt, at)
			},
			"advance": func(t *rapid.T) {
				hasChanged := receipt.Advance(&tenure)
				value, arrivedAt := receipt.GetConfirmed()
				if value < previous || hasChanged != (value != previous) || receipt.IsPending() != (value != highest) {
					t.Fatalf("value=%d hasChanged=%t isPending=%t after previous=%d with highest=%d", value, hasChanged, receipt.IsPending(), previous, highest)
				}
				if previous = value; value != 0 && (arrivedAt != arrivalTimes[value] || arrivedAt >= confirmedAt+ConfirmationDuration) {
					t.Fatalf("value=%d has arrivedAt=%v, expected %v and within the tenure of confirmedAt=%v", value, arrivedAt, arrivalTimes[value], confirmedAt)
				}
			},
		})
		tenure.Confirm(now)
		receipt.Advance(&tenure)
		if value, _ := receipt.GetConfirmed(); value != highest {
			t.Fatalf("value=%d after a current confirmation, expected highest=%d", value, highest)
		}
	})
}

func TestReceiptAdvancesWhileCommitsAreSlowerThanArrivals(t *testing.T) {
	const commitDelay, interval = 4 * ConfirmationDuration, 10 * time.Millisecond
	var receipt Receipt[time.Duration]
	tenure := NewTenure(0)
	for now := time.Second; now < 5*time.Second; now += interval {
		receipt.Record(now, now)
		tenure.Confirm(now - commitDelay)
		receipt.Advance(&tenure)
		if value, _ := receipt.GetConfirmed(); now > 2*time.Second && now-value > 2*commitDelay {
			t.Fatalf("value=%v at now=%v, expected at most twice commitDelay=%v earlier", value, now, commitDelay)
		}
	}
}
