package shard

import (
	"testing"
	"time"
)

// measureIterationInterval returns the mean interval of a loop that always has events.
func measureIterationInterval(p pacer, now time.Duration) time.Duration {
	for range 2 * maxIterationCredit {
		now += p.recordIteration(now)
	}
	return p.recordIteration(now).Round(time.Millisecond)
}

func TestIterationIntervalFollowsTheCommitLatency(t *testing.T) {
	const millisecond, now = time.Millisecond, time.Hour
	type phase struct {
		latency                 time.Duration
		batchBytes, commitCount int
	}
	for name, test := range map[string]struct {
		phases   []phase
		expected time.Duration
	}{
		"fast commits":         {[]phase{{4 * millisecond, 100, 100}}, 0},
		"one stall":            {[]phase{{millisecond, 100, 100}, {time.Second, 100, 1}}, 0},
		"slow commits":         {[]phase{{15 * millisecond, 100, 100}}, 3 * millisecond},
		"saturated machine":    {[]phase{{time.Second, 100, 100}}, maxIterationInterval},
		"after the saturation": {[]phase{{time.Second, 100, 100}, {millisecond, 100, 40}}, 0},
		"bulk batches":         {[]phase{{time.Second, bulkBytes, 100}}, 0},
	} {
		var p pacer
		for _, phase := range test.phases {
			for range phase.commitCount {
				p.recordCommit(now, phase.latency, phase.batchBytes)
			}
		}
		if interval := measureIterationInterval(p, now); interval != test.expected {
			t.Errorf("%s: interval=%v, expected %v", name, interval, test.expected)
		}
		if interval := measureIterationInterval(p, now+2*tickInterval); interval != 0 {
			t.Errorf("%s: a node that no longer commits has interval=%v", name, interval)
		}
		if p.isMachineIdle = true; measureIterationInterval(p, now) != 0 {
			t.Errorf("%s: an idle machine has interval=%v", name, measureIterationInterval(p, now))
		}
	}
}

// A lone call takes four iterations: its arrival, the leader's flush, and two acknowledgements.
func TestLoneCallerOnSlowDisksIsNotDelayed(t *testing.T) {
	const latency = 20 * time.Millisecond
	var p pacer
	for now := time.Second; now < 5*time.Second; now += latency {
		p.recordCommit(now, latency, 100)
		for range 4 {
			if delay := p.recordIteration(now); delay > 0 {
				t.Fatalf("delay=%v at now=%v", delay, now)
			}
		}
	}
}

func TestCommitsOfALeaderReachThePacer(t *testing.T) {
	s := startTestSite(t, 3, 0)
	for _, node := range s.nodes {
		node.maxDiskDelay = 5 * maxIterationInterval
	}
	s.runFor(3 * time.Second)
	s.waitForCommit(time.Second, 0)
	manager := s.findLeader(0).manager
	for range maxIterationCredit {
		manager.FinishIteration()
	}
	if delay := manager.FinishIteration(); delay < minIterationInterval || delay > maxIterationInterval {
		t.Errorf("delay=%v, expected one from %v to %v", delay, minIterationInterval, maxIterationInterval)
	}
}
