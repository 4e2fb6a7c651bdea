package lease

import (
	"testing"
	"time"
)

func TestHeldLeaseExpiresOnlyWhenTheWallClockGains(t *testing.T) {
	for _, test := range []struct {
		name                    string
		stepCount               int
		monotonicStep, wallStep time.Duration
		isExpired               bool
	}{
		{"readings within one millisecond", 10_000, 7 * time.Microsecond, 7 * time.Microsecond, false},
		{"tolerated drift", 1000, 100 * time.Millisecond, 106 * time.Millisecond, false},
		{"pause with running clocks", 1, time.Minute, time.Minute, false},
		{"backward step", 1, time.Millisecond, -time.Hour, false},
		{"suspend", 1, 0, 20 * time.Millisecond, true},
		{"many short suspends", 10, time.Millisecond, 3 * time.Millisecond, true},
	} {
		monotonic, wall := time.Second, time.Unix(1_800_000_000, 0)
		leader, requestedAt := NewLeader(monotonic, nil, nil, 0, 1), monotonic
		leader.ObserveClocks(monotonic, wall.UnixMilli())
		for range test.stepCount {
			monotonic, wall = monotonic+test.monotonicStep, wall.Add(test.wallStep)
			leader.ObserveClocks(monotonic, wall.UnixMilli())
		}
		if isExpired := leader.getExpiry(requestedAt, time.Hour) <= monotonic; isExpired != test.isExpired {
			t.Errorf("%s: isExpired=%t, expected %t", test.name, isExpired, test.isExpired)
		}
	}
}
