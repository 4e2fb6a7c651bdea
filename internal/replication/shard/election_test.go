package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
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
	s.runFor(messageGapDecay)
	if count := pauseLeader(200*time.Millisecond) + pauseLeader(310*time.Millisecond); count != 0 {
		t.Fatalf("electionCount=%d for a leader that has stalled before, expected 0", count)
	}
	s.runFor(messageGapDecay)
	if count := pauseLeader(310 * time.Millisecond); count != 1 {
		t.Errorf("electionCount=%d for a leader that was punctual, expected 1", count)
	}
}

func TestFollowerWithLongerLogSkipsItsRankDelay(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.isDropped = func(from, to topology.NodeID, _ *envelope) bool { return from == 0 && to == 1 }
	s.waitForCommit(time.Second, 0)
	s.nodes[0].crash()
	s.waitForCommit(electionTimeout+rankDelay/2, 0)
}

// A leader that abandons a hand-over too early appends entries that make the successor lose its election.
func TestHandOverOutlastsSlowDisks(t *testing.T) {
	for seed := range longtest.SampleSeeds(8) {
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

func TestLeadershipReturnsOnlyAfterSlowDisksHaveRecovered(t *testing.T) {
	for _, maxDiskDelay := range []time.Duration{400 * time.Millisecond, 1200 * time.Millisecond} {
		s := startTestSite(t, 3, 0)
		s.setDrained(0, true)
		s.runFor(time.Second)
		for _, node := range s.nodes {
			node.maxDiskDelay = maxDiskDelay
		}
		s.runFor(3 * time.Second)
		before := s.countElections()
		s.setDrained(0, false)
		s.runFor(30 * time.Second)
		if count := s.countElections() - before; count > 0 {
			t.Errorf("maxDiskDelay=%v: electionCount=%d, expected 0", maxDiskDelay, count)
		}
		for _, node := range s.nodes {
			node.maxDiskDelay = time.Millisecond
		}
		s.requireSteadyState(10 * time.Second)
	}
}

func TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor(t *testing.T) {
	checkDrainOnSlowDisks(t, 1, 0, 500*time.Millisecond)
	checkDrainOnSlowDisks(t, 1, 400*time.Millisecond, 420*time.Millisecond)
}

// With these seeds, one of the last two flushes before the hand-over is much shorter than the next ones.
func TestDrainOnErraticDisksNeedsOneElection(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{16, 37, 75, 78} {
		checkDrainOnSlowDisks(t, seed, 0, 500*time.Millisecond)
	}
}

// About one seed in 500 shows it, and firstSeed is the lowest. See journal/bug-drain-on-erratic-disks.md.
func TestKnownBugDrainOnErraticDisksRepeatsTheElection(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "hasNewLeader=true, expected 1", func(t *testing.T) {
		const firstSeed = 84
		for offset := range uint64(3000) {
			checkDrainOnSlowDisks(t, firstSeed+offset, 0, 500*time.Millisecond)
		}
	})
}

func checkDrainOnSlowDisks(t *testing.T, seed uint64, minDiskDelay, maxDiskDelay time.Duration) {
	s := newTestSite(t, seed, newTestCluster(3, 0, 3))
	s.startAll()
	s.runFor(2 * time.Second)
	s.requireSteadyState(0)
	for _, node := range s.nodes {
		node.minDiskDelay, node.maxDiskDelay = minDiskDelay, maxDiskDelay
	}
	s.runFor(3 * time.Second)
	before := s.countElections()
	s.setDrained(0, true)
	s.runFor(10 * time.Second)
	leader := s.findLeader(0)
	if count, hasNewLeader := s.countElections()-before, leader != nil && leader != s.nodes[0]; count != 1 || !hasNewLeader {
		t.Fatalf("seed=%d minDiskDelay=%v: electionCount=%d hasNewLeader=%t, expected 1 and true", seed, minDiskDelay, count, hasNewLeader)
	}
}

func TestLeaderWithAStalledWriteYieldsToSlowFollowers(t *testing.T) {
	for _, maxDiskDelay := range []time.Duration{35 * time.Millisecond, 70 * time.Millisecond} {
		s := startTestSite(t, 3, 0)
		for _, node := range s.nodes {
			node.maxDiskDelay = maxDiskDelay
		}
		s.runFor(3 * time.Second)
		s.nodes[0].maxDiskDelay = time.Hour
		s.waitUntil(2*time.Second, "node 1 or 2 leads shard 0", func() bool {
			leader := s.findLeader(0)
			return leader != nil && leader != s.nodes[0]
		})
	}
}

func TestEarlierSlowFlushExtendsNoReturnOfLeadership(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.setDrained(0, true)
	s.runFor(time.Second)
	s.setDrained(0, false)
	manager := s.nodes[1].manager
	leader := manager.findReplica(0).supervisor
	manager.log.flushDuration = time.Second
	for nodeIndex, expectsBackoff := range map[int]bool{0: false, 2: true} {
		leader.handOverTarget = s.nodes[nodeIndex].manager.findReplica(0).id
		leader.resetHandOverTimer()
		if timeout := leader.handOverDeadline - manager.clock; (timeout > 3*handOverTimeout) != expectsBackoff {
			t.Errorf("nodeIndex=%d: timeout=%v, but expectsBackoff=%t", nodeIndex, timeout, expectsBackoff)
		}
	}
}

func TestOneStalledFlushExtendsNoElectionTimeout(t *testing.T) {
	longtest.SkipByDefault(t)
	s := startTestSite(t, 3, 0)
	s.runFor(time.Second)
	node := s.nodes[1]
	node.maxDiskDelay = time.Minute
	s.waitUntil(3*time.Minute, "a stalled flush has ended", func() bool { return node.manager.log.flushDuration > time.Second })
	r := node.manager.findReplica(0)
	r.resetElectionTimer() // As when the vote that awaited this flush is sent.
	if timeout := r.election.deadline - node.manager.clock; timeout > time.Second {
		t.Errorf("timeout=%v, expected at most 1s", timeout)
	}
}

// Under sparse load, a follower's quantiles still describe the time before all disks became slow.
func TestEquallySlowDisksCauseNoYieldUnderSparseLoad(t *testing.T) {
	for _, slowDiskDelay := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond} {
		s := startTestSite(t, 3, 0)
		s.writeInterval = time.Second
		before := s.countElections()
		for range 20 {
			for _, maxDiskDelay := range []time.Duration{time.Millisecond, slowDiskDelay} {
				for _, node := range s.nodes {
					node.maxDiskDelay = maxDiskDelay
				}
				s.runFor(20 * time.Second)
			}
			if count := s.countElections() - before; count > 0 {
				t.Fatalf("slowDiskDelay=%v time=%v electionCount=%d, expected no election", slowDiskDelay, s.now, count)
			}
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
