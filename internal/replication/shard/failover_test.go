package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestPreferredNodesLeadSoonAfterStart(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(5, 1, 3))
	s.startAll()
	s.requireSteadyState(50 * time.Millisecond)
	if count := s.countElections(); count != 5 {
		t.Errorf("electionCount=%d, expected one per shard", count)
	}
}

func TestFailoverTime(t *testing.T) {
	longtest.SkipByDefault(t)
	faults := map[string]func(*testNode){
		"crash": (*testNode).crash,
		"pause": func(node *testNode) { node.isPaused = true },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			var slowest time.Duration
			for seed := range uint64(30) {
				s := newTestSite(t, seed, newTestCluster(3, 0, 3))
				s.startAll()
				s.runFor(s.drawDelay(time.Second))
				injectFault(s.nodes[0])
				slowest = max(slowest, s.waitForCommit(500*time.Millisecond, 0))
				if term := s.findLeader(0).manager.findReplica(0).raft.GetTerm(); term != 2 {
					t.Errorf("seed=%d: term=%d, expected 2: the vote was split", seed, term)
				}
			}
			t.Logf("slowest failover=%v", slowest)
		})
	}
}

func TestDisconnectShortensFailover(t *testing.T) {
	s := startTestSite(t, 3, 0)
	reportDisconnect := func(node *testNode) {
		node.runOnLoop(node.manager, func() { node.manager.ReportDisconnect(node.manager.now, s.nodes[0].id) })
	}
	term := s.findLeader(0).manager.findReplica(0).raft.GetTerm()
	reportDisconnect(s.nodes[1])
	s.runFor(time.Second)
	if actual := s.findLeader(0).manager.findReplica(0).raft.GetTerm(); actual != term {
		t.Fatalf("term=%d after a false report at one follower, expected %d", actual, term)
	}
	s.nodes[0].crash()
	s.runFor(5 * time.Millisecond)
	reportDisconnect(s.nodes[1])
	reportDisconnect(s.nodes[2])
	s.waitForCommit(150*time.Millisecond, 0)
}

func TestLeadershipReturnsWithoutLosingABatch(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = time.Millisecond
	s.nodes[0].crash()
	s.runFor(time.Second)
	s.nodes[0].start()
	requireShortHandOver(t, s, s.nodes[1], func() bool { return s.findLeader(0) == s.nodes[0] })
}

func TestShutdownHandsLeadershipOver(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = time.Millisecond
	s.runFor(time.Second)
	node := s.nodes[0]
	node.runOnLoop(node.manager, node.manager.BeginShutdown)
	start := s.now
	requireShortHandOver(t, s, node, node.manager.IsReadyToStop)
	node.crash()
	s.waitForCommit(start+30*time.Millisecond-s.now, 0)
}

// requireShortHandOver checks that shard 0 keeps committing while it moves from the node source.
func requireShortHandOver(t *testing.T, s *testSite, source *testNode, isDone func() bool) {
	t.Helper()
	leadership := source.manager.findReplica(0).leadership
	for start := s.now; !isDone(); s.waitForCommit(20*time.Millisecond, 0) {
		if s.now-start > 2*time.Second {
			t.Fatalf("the hand-over has not ended\n%s", s.describe())
		}
	}
	if !leadership.hasEnded || leadership.GetCommittedCount() != leadership.GetProposedCount() {
		t.Errorf("hasEnded=%t committed=%d proposed=%d", leadership.hasEnded, leadership.GetCommittedCount(), leadership.GetProposedCount())
	}
}

func TestIsolatedLeaderStepsDown(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.isDropped = isolateNode(0)
	s.waitUntil(1100*time.Millisecond, "node 0 steps down", func() bool { return len(s.nodes[0].writers) == 0 })
}

func TestStallsCauseNoElection(t *testing.T) {
	longtest.SkipByDefault(t)
	stalls := map[string]func(*testSite){
		"all processes pause": func(s *testSite) {
			for _, node := range s.nodes {
				node.isPaused = true
			}
			s.runFor(3 * time.Second)
			for _, node := range s.nodes {
				node.resume()
				s.runFor(20 * time.Millisecond)
			}
		},
		"fsyncs take seconds": func(s *testSite) {
			for _, node := range s.nodes {
				node.maxDiskDelay = 3 * time.Second
			}
		},
		"one link is cut": func(s *testSite) {
			s.isDropped = func(from, to topology.NodeID, sent *envelope) bool { return sent.Shard == 0 && from+to == 1 }
		},
	}
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			s := startTestSite(t, 3, 0)
			before := s.countElections()
			stall(s)
			s.runFor(20 * time.Second)
			if count := s.countElections() - before; count > 0 {
				t.Errorf("electionCount=%d, expected 0", count)
			}
		})
	}
}

func TestElectionFinishesOnSlowDisks(t *testing.T) {
	s := startTestSite(t, 3, 0)
	for _, node := range s.nodes {
		node.maxDiskDelay = time.Second
	}
	s.nodes[0].crash()
	s.waitForCommit(20*time.Second, 0)
	if term := s.findLeader(0).manager.findReplica(0).raft.GetTerm(); term > 5 {
		t.Errorf("term=%d, expected at most 5", term)
	}
}

func TestLeaderWithSlowDiskYields(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.runFor(time.Second)
	before := s.countElections()
	s.nodes[0].maxDiskDelay = 4 * time.Second
	s.runFor(20 * time.Millisecond)
	s.waitForCommit(600*time.Millisecond, 0)
	s.runFor(20 * time.Second)
	if count := s.countElections() - before; count != 1 {
		t.Errorf("electionCount=%d, expected 1", count)
	}
	s.nodes[0].maxDiskDelay = time.Millisecond
	s.requireSteadyState(10 * time.Second)
}

func TestBatchCostsOneAppendAndOneAcknowledgementPerFollower(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(2*tickInterval + tickInterval/2 - s.now%tickInterval)
	countFsyncs := func(counters Counters) uint64 { return counters.Fsyncs }
	messageCount, fsyncCount := s.messageCount, s.sumCounter(countFsyncs)
	node := s.nodes[0]
	node.runOnLoop(node.manager, func() { node.writers[0].write(s.random) })
	s.runFor(tickInterval / 4)
	if count := s.messageCount - messageCount; count != 4 {
		t.Errorf("messageCount=%d, expected 4", count)
	}
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		if sent.Raft == nil || (sent.Raft.Type != raftnode.Heartbeat && sent.Raft.Type != raftnode.HeartbeatResponse) {
			t.Errorf("an idle node sent envelope=%+v", sent)
		}
		return false
	}
	s.runFor(time.Second)
	if count := s.sumCounter(countFsyncs) - fsyncCount; count != 6 {
		t.Errorf("fsyncCount=%d, expected 6: a frame and its bounds on each node", count)
	}
}

// startSiteWithBackedOffCandidate returns a site in which node 1 has lost enough elections to wait for
// the longest timeout, and has just requested votes again. Node 0 is down, and every vote is lost.
func startSiteWithBackedOffCandidate(t *testing.T) (*testSite, *replica) {
	s := startTestSite(t, 3, 0)
	s.nodes[0].crash()
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		return sent.Raft != nil && (sent.Raft.Type == raftnode.VoteResponse || from == 2 && sent.Raft.Type == raftnode.PreVote)
	}
	candidate := s.nodes[1].manager.findReplica(0)
	s.waitUntil(10*time.Second, "node 1 has backed off", func() bool { return candidate.election.campaignCount > maxBackoffShift })
	s.runFor(tickInterval / 2)
	return s, candidate
}

func TestBackedOffCandidateRepeatsItsVoteRequest(t *testing.T) {
	s, _ := startSiteWithBackedOffCandidate(t)
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		return from == 2 && sent.Raft != nil && sent.Raft.Type == raftnode.PreVote
	}
	s.waitForCommit(time.Second, 0)
}

func TestBackoffEndsWhenTheElectionIsLost(t *testing.T) {
	s, candidate := startSiteWithBackedOffCandidate(t)
	for _, node := range []topology.NodeID{0, 2} {
		s.nodes[1].deliverEnvelope(&envelope{
			From: group.MakeMemberID(0, node), To: candidate.id, Raft: &raftMessage{Type: raftnode.VoteResponse, Term: candidate.raft.GetTerm(), Reject: true},
		})
	}
	term := candidate.raft.GetTerm()
	s.waitUntil(time.Second, "node 1 campaigns again", func() bool { return candidate.raft.GetTerm() > term })
}

func TestBackoffOfAVoterEndsWhenItsCandidateRestarts(t *testing.T) {
	s, _ := startSiteWithBackedOffCandidate(t)
	voter := s.nodes[2].manager.findReplica(0)
	voter.election.campaignCount = maxBackoffShift + 1
	voter.resetElectionTimer()
	s.nodes[1].restartWith(s.nodes[1].fs) // It polls, but cannot campaign while node 0 is unresponsive.
	s.waitUntil(time.Second, "node 2 starts a pre-vote", func() bool { return voter.raft.GetRole() == raftnode.PreCandidate })
}

// Its caller would otherwise acknowledge the batch once the previous one has committed.
func TestDroppedProposalStopsTheNode(t *testing.T) {
	s := startTestSite(t, 3, 0)
	manager := s.nodes[0].manager
	r := manager.findReplica(0)
	r.raft.TransferLeadership(group.MakeMemberID(0, 1)) // The library drops proposals meanwhile, and the supervisor does not know.
	r.leadership.PutRow("row", nil)
	if r.leadership.Propose(); manager.err == nil {
		t.Error("err=nil, expected the dropped proposal to stop the manager")
	}
}
