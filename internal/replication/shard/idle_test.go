package shard

import (
	"testing"
	"time"
)

// startIdleSite returns a site whose nodes sleep, at a random time between two heartbeats.
func startIdleSite(t *testing.T, seed uint64) *testSite {
	t.Helper()
	s := newTestSite(t, seed, newTestCluster(3, 1, 3))
	s.tuning.ReplacementTimeout = 2 * time.Second
	for _, node := range s.nodes {
		node.start()
		s.runFor(s.drawDelay(timeouts.tick))
	}
	s.requireSteadyState(3 * time.Second)
	s.writeInterval = 0
	s.runFor(2*time.Second + s.drawDelay(2*timeouts.idleTick))
	if !s.nodes[0].manager.findReplica(0).supervisor.idle.isIdle {
		t.Fatalf("shard 0 is not idle\n%s", s.describe())
	}
	return s
}

func TestIdleShardFailsOver(t *testing.T) {
	for seed := range uint64(10) {
		for isReported, timeout := range map[bool]time.Duration{false: 800 * time.Millisecond, true: 400 * time.Millisecond} {
			s := startIdleSite(t, seed)
			s.nodes[0].crash()
			for _, node := range s.nodes[1:] {
				if isReported {
					s.schedule(timeouts.overdue, func() { node.runOnLoop(node.manager, func() { node.manager.ReportOverdue(s.now, 0) }) })
				}
			}
			s.waitUntil(timeout, "shard 0 has a new leader", func() bool { return s.findLeader(0) != nil })
		}
	}
}

func TestIdleSiteKeepsItsLeaders(t *testing.T) {
	for name, disturb := range map[string]func(*testSite){
		"false reports": func(s *testSite) {
			for _, node := range s.nodes {
				node.runOnLoop(node.manager, func() { node.manager.ReportOverdue(s.now, 0) })
			}
		},
		"all processes pause": func(s *testSite) {
			for _, node := range s.nodes {
				node.isPaused = true
			}
			s.runFor(s.drawDelay(2 * time.Second))
			for _, node := range s.nodes {
				node.resume()
				s.runFor(20 * time.Millisecond)
			}
		},
		"writes resume": func(s *testSite) { s.writeInterval = 20 * time.Millisecond },
	} {
		for seed := range uint64(5) {
			s := startIdleSite(t, seed)
			before := s.countElections()
			disturb(s)
			s.runFor(2 * time.Second)
			if count := s.countElections() - before; count > 0 {
				t.Errorf("%s: seed=%d electionCount=%d, expected 0", name, seed, count)
			}
		}
	}
}

func TestLoneWriteLeavesAShardIdle(t *testing.T) {
	s := startIdleSite(t, 1)
	node := s.nodes[0]
	node.runOnLoop(node.manager, func() { node.writers[0].write(s.random) })
	s.runFor(timeouts.idleTick + timeouts.tick)
	if isIdle := node.manager.findReplica(0).supervisor.idle.isIdle; !isIdle || !s.hasConverged(0) {
		t.Errorf("isIdle=%t hasConverged=%t, expected both", isIdle, s.hasConverged(0))
	}
}

func TestIdleShardReplacesAFailedFollower(t *testing.T) {
	s := startIdleSite(t, 1)
	s.nodes[2].crash()
	s.waitForVoters(4*time.Second, 0, 1, 3)
}
