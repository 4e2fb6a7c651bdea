package shard

import (
	"testing"
	"time"
)

func TestPacingFollowsQueueingAndNotSlowness(t *testing.T) {
	const millisecond = time.Millisecond
	type phase struct {
		latency     time.Duration
		commitCount int
	}
	for name, test := range map[string]struct {
		phases   []phase
		expected time.Duration
	}{
		"fast machine":            {[]phase{{millisecond, 100}}, 0},
		"one stall":               {[]phase{{millisecond, 100}, {time.Second, 1}}, 0},
		"slow disk":               {[]phase{{20 * millisecond, 100}}, maxBaseInterval},
		"saturated machine":       {[]phase{{2 * millisecond, 100}, {20 * millisecond, 100}}, maxInterval},
		"after the saturation":    {[]phase{{2 * millisecond, 100}, {20 * millisecond, 100}, {millisecond, 30}}, 0},
		"disk that became slower": {[]phase{{2 * millisecond, 100}, {20 * millisecond, 2000}}, maxBaseInterval},
	} {
		var p pacer
		for _, phase := range test.phases {
			for range phase.commitCount {
				p.recordCommit(phase.latency)
			}
		}
		if interval := p.getInterval(); interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, interval, test.expected)
		}
	}
}
