package broker

import (
	"math"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// recordAttempts returns the time of the last attempt.
func recordAttempts(pool *Pool, attemptsPerSecond int) (now time.Duration) {
	for range attemptsPerSecond {
		now += time.Second / time.Duration(attemptsPerSecond)
		pool.RecordAttempt(now)
	}
	return now
}

func TestPoolIsSpreadWhilePlentifulOrBusy(t *testing.T) {
	// Three sites of eight brokers.
	const broker, member, brokerUnits, minLimit = 0, 1, 4 * minSpreadUnits, 48 * minSpreadUnits
	for name, test := range map[string]struct {
		rank, attemptsPerSecond       int
		limit, freeUnits, neededUnits int64
		expected                      bool
	}{
		"broker with units":            {broker, 0, minLimit, brokerUnits, 0, true},
		"broker with too few units":    {broker, 0, minLimit, brokerUnits - 1, 0, false},
		"broker of a small pool":       {broker, 0, minLimit - 1, brokerUnits, 0, false},
		"broker with a waiting call":   {broker, 0, minLimit, brokerUnits, brokerUnits + 1, false},
		"busy broker without units":    {broker, spreadRate * 11 / 10, 1, 0, 0, true},
		"quieter broker without units": {broker, spreadRate * 9 / 10, minLimit, 0, 0, false},
		"member with units":            {member, 0, minLimit, minMemberUnits, 0, true},
		"member with too few units":    {member, 0, minLimit, minMemberUnits - 1, 0, false},
		"member of a small pool":       {member, 0, minLimit - 1, brokerUnits, 0, false},
		"busy member without units":    {member, minSpreadRate * 11 / 10, 1, 0, 0, true},
		"quieter member without units": {member, minSpreadRate * 9 / 10, minLimit, 0, 0, false},
	} {
		_, pool := newTestPool(escrowtest.GetShardID(1, test.rank))
		receiveTransfer(t, pool, 0, escrowtest.GetShardID(1, 2), uint64(test.freeUnits))
		report := protocol.LimitReport{Version: 1, Change: test.limit - pool.Account.GetCreatedLimit()}
		if err := pool.Account.OpenLink(escrowtest.GetShardID(1, 2)).MergeLimitReport(&report); err != nil {
			t.Fatal(err)
		}
		now := recordAttempts(pool, test.attemptsPerSecond)
		pool.Advance(now, Need{Units: test.neededUnits, Minimum: test.neededUnits}, noHints)
		if actual := pool.GetRouting(now).IsSpread; actual != test.expected {
			t.Errorf("%s: IsSpread=%t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLoadCountsTheRecentAttemptsOfAllPools(t *testing.T) {
	for attemptsPerSecond, expected := range map[int]uint8{
		shardAttemptRate * 9 / 10: 0, shardAttemptRate * 11 / 10: 1, shardAttemptRate * 7 / 2: 3, shardAttemptRate * 300: math.MaxUint8,
	} {
		_, busyPool := newTestPool(escrowtest.GetShardID(1, 1))
		otherPool, now := NewPool(busyPool.tree, "other", nil), recordAttempts(busyPool, attemptsPerSecond)
		if actual := otherPool.GetRouting(now); actual != (protocol.Routing{Load: expected}) {
			t.Errorf("attemptsPerSecond=%d: routing=%+v, expected only Load=%d", attemptsPerSecond, actual, expected)
		}
		if actual := busyPool.GetRouting(now + 2*loadWindow); actual != (protocol.Routing{}) {
			t.Errorf("attemptsPerSecond=%d: routing=%+v after the attempts have ended, expected no hint", attemptsPerSecond, actual)
		}
	}
}
