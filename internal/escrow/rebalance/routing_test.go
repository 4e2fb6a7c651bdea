package rebalance

import (
	"math"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// recordAttempts returns the time of the last attempt.
func recordAttempts(attemptsPerSecond int, record func(now time.Duration)) (now time.Duration) {
	for range attemptsPerSecond {
		now += time.Second / time.Duration(attemptsPerSecond)
		record(now)
	}
	return now
}

func TestPoolIsSpreadWhilePlentifulOrBusy(t *testing.T) {
	// Three sites of eight brokers.
	const brokerUnits, minLimit = 4 * MinSpreadUnits, 48 * MinSpreadUnits
	for name, test := range map[string]struct {
		share             Share
		attemptsPerSecond int
		expected          bool
	}{
		"broker with units":            {Share{brokerUnits, minLimit, true, false}, 0, true},
		"broker with too few units":    {Share{brokerUnits - 1, minLimit, true, false}, 0, false},
		"broker of a small pool":       {Share{brokerUnits, minLimit - 1, true, false}, 0, false},
		"broker with a waiting call":   {Share{brokerUnits, minLimit, true, true}, 0, false},
		"busy broker without units":    {Share{0, 1, true, false}, spreadRate * 11 / 10, true},
		"quieter broker without units": {Share{0, minLimit, true, false}, spreadRate * 9 / 10, false},
		"member with units":            {Share{MinStock, minLimit, false, false}, 0, true},
		"member with too few units":    {Share{MinStock - 1, minLimit, false, false}, 0, false},
		"member of a small pool":       {Share{brokerUnits, minLimit - 1, false, false}, 0, false},
		"busy member without units":    {Share{0, 1, false, false}, minSpreadRate * 11 / 10, true},
		"quieter member without units": {Share{0, minLimit, false, false}, minSpreadRate * 9 / 10, false},
	} {
		attempts := rate.NewAttempts()
		now := recordAttempts(test.attemptsPerSecond, attempts.Record)
		if actual := IsSpread(now, test.share, &attempts, escrowtest.NewCluster(), 1); actual != test.expected {
			t.Errorf("%s: IsSpread=%t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLoadCountsTheRecentAttempts(t *testing.T) {
	for attemptsPerSecond, expected := range map[int]uint8{
		shardAttemptRate * 9 / 10: 0, shardAttemptRate * 11 / 10: 1, shardAttemptRate * 7 / 2: 3, shardAttemptRate * 300: math.MaxUint8,
	} {
		var meter LoadMeter
		now := recordAttempts(attemptsPerSecond, meter.RecordAttempt)
		if actual := meter.GetLoad(now); actual != expected {
			t.Errorf("attemptsPerSecond=%d: load=%d, expected %d", attemptsPerSecond, actual, expected)
		}
		if actual := meter.GetLoad(now + 2*loadWindow); actual != 0 {
			t.Errorf("attemptsPerSecond=%d: load=%d after the attempts have ended, expected 0", attemptsPerSecond, actual)
		}
	}
}
