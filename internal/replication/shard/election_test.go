package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

func TestElectionTimeoutFollowsMessageGaps(t *testing.T) {
	s := startTestSite(t, 3, 0)
	pauseLeader := func(duration time.Duration) (electionCount uint64) {
		before := s.countElections()
		s.nodes[0].isPaused = true
		s.runFor(duration)
		s.nodes[0].resume()
		s.runFor(200 * time.Millisecond)
		return s.countElections() - before
	}
	s.runFor(jitterDecayDivisor * timeouts.tick)
	if count := pauseLeader(200*time.Millisecond) + pauseLeader(310*time.Millisecond); count != 0 {
		t.Fatalf("electionCount=%d for a leader that has stalled before, expected 0", count)
	}
	s.runFor(jitterDecayDivisor * timeouts.tick)
	if count := pauseLeader(310 * time.Millisecond); count != 1 {
		t.Errorf("electionCount=%d for a leader that was punctual, expected 1", count)
	}
}

func TestFollowerWithLongerLogSkipsItsRankDelay(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.isDropped = func(from, to topology.NodeID, _ *envelope) bool { return from == 0 && to == 1 }
	s.waitForCommit(time.Second, 0)
	s.nodes[0].crash()
	s.waitForCommit(timeouts.getElectionTimeout()+timeouts.rank/2, 0)
}

// A leader that abandons a leadership transfer too early appends entries that make the successor lose its election.
func TestLeadershipTransferOutlastsSlowDisks(t *testing.T) {
	for seed := range uint64(8) {
		s := newTestSite(t, seed, newTestCluster(3, 0, 3))
		s.startAll()
		s.runFor(time.Second)
		for _, node := range s.nodes {
			node.maxDiskDelay = 150 * time.Millisecond
		}
		s.runFor(2 * time.Second)
		before := s.countElections()
		s.setDrained(0, true)
		s.runFor(3 * time.Second)
		if count := s.countElections() - before; count != 1 || s.findLeader(0) == s.nodes[0] {
			t.Errorf("seed=%d: electionCount=%d, expected 1 and a new leader", seed, count)
		}
	}
}

func TestGraduallyGrowingStallsCauseNoElection(t *testing.T) {
	s := startTestSite(t, 3, 0)
	leader, before := s.nodes[0], s.countElections()
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		return sent.Raft != nil && sent.Raft.Type == raftnode.TimeoutNow // A saturated site has no follower to yield to.
	}
	for _, millis := range []time.Duration{200, 240, 290, 350, 430, 550} {
		leader.isPaused = true
		s.runFor(millis * time.Millisecond)
		leader.resume()
		s.runFor(400 * time.Millisecond)
	}
	if count := s.countElections() - before; count != 0 {
		t.Fatalf("electionCount=%d, expected 0", count)
	}
	leader.crash()
	s.waitForCommit(timing.MaxFailoverTime, 0)
}
