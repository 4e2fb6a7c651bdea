package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func isolateNode(id topology.NodeID) func(from, to topology.NodeID, _ *envelope) bool {
	return func(from, to topology.NodeID, _ *envelope) bool { return from == id || to == id }
}

func TestLostDiskCatchesUp(t *testing.T) {
	for _, name := range []string{"wiped", "rolled back"} {
		t.Run(name, func(t *testing.T) {
			s := startTestSite(t, 3, 0)
			replacement := disk.NewMemoryFS()
			if name == "rolled back" {
				replacement = s.nodes[1].fs.Clone()
			}
			s.runFor(5 * time.Second)
			s.nodes[1].restartWith(replacement)
			for _, shard := range s.cluster.ListShards() {
				s.waitForCommit(time.Second, shard)
			}
			s.requireSteadyState(3 * time.Second)
		})
	}
}

// Nodes 0 and 1 acknowledge batches that node 2 lacks. Node 1 is wiped while node 0 is down.
func startSiteWithOneCopy(t *testing.T) *testSite {
	s := startTestSite(t, 3, 0)
	s.isDropped = isolateNode(2)
	s.runFor(time.Second)
	s.nodes[0].crash()
	s.nodes[1].restartWith(disk.NewMemoryFS())
	s.isDropped = nil
	s.runFor(3 * time.Second)
	return s
}

func TestRestartWaitsForUnresponsiveVoter(t *testing.T) {
	s := startSiteWithOneCopy(t)
	if s.findLeader(0) != nil {
		t.Fatalf("a leader was elected without the acknowledged batches\n%s", s.describe())
	}
	if status := s.nodes[1].manager.GetStatus()[0]; status.Role != RoleRecovering || !strings.Contains(status.Problem, "[fra-0]") {
		t.Errorf("status=%+v does not name the unresponsive voter", status)
	}
	s.nodes[0].start()
	s.requireSteadyState(5 * time.Second)
}

// Unlike an empty log, a restored one would complete a quorum with the lagging voter's.
func TestRestoredVoterWaitsForUnresponsiveVoter(t *testing.T) {
	s := startTestSite(t, 3, 0)
	oldDisk := s.nodes[1].fs.Clone()
	s.isDropped = isolateNode(2)
	s.runFor(time.Second)
	s.nodes[0].crash()
	s.nodes[1].restartWith(oldDisk)
	s.isDropped = nil
	s.requireNoLeader(3 * time.Second)
	s.nodes[0].start()
	s.requireSteadyState(5 * time.Second)
}

func TestResponsesFromBeforeTheRestartAreIgnored(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	var responses []*envelope
	s.isDropped = func(_, to topology.NodeID, sent *envelope) bool {
		if to == 1 && sent.PollResponse != nil {
			responses = append(responses, sent)
		}
		return false
	}
	s.startAll()
	s.runFor(time.Second)
	s.nodes[1].restartWith(s.nodes[1].fs) // The first poll's responses describe empty logs, which confirm nothing.
	s.runFor(time.Second)
	s.isDropped = isolateNode(1)
	s.nodes[1].restartWith(s.nodes[1].fs)
	for _, response := range responses {
		s.nodes[1].deliverEnvelope(response)
	}
	s.runFor(2 * time.Second) // Outlasts the wait for every witness.
	if status := s.nodes[1].manager.GetStatus()[0]; len(responses) == 0 || status.Role != RoleRecovering {
		t.Errorf("status=%+v after responseCount=%d stale responses", status, len(responses))
	}
}

func TestVoteOfTheAdoptedTermIsSpent(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.isDropped = func(from, to topology.NodeID, sent *envelope) bool {
		if from == 1 && sent.Raft != nil && sent.Raft.Type == raftnode.VoteResponse && !sent.Raft.Reject {
			t.Errorf("node 1 voted again in term=%d", sent.Raft.Term)
		}
		return to == 1 && sent.Raft != nil
	}
	s.nodes[1].restartWith(disk.NewMemoryFS())
	s.waitUntil(time.Second, "node 1 has polled", func() bool { return s.nodes[1].manager.findReplica(0).recovery.Phase == recovery.PhaseCatchingUp })
	term := s.nodes[0].manager.GetStatus()[0].Term
	s.nodes[1].deliverEnvelope(&envelope{
		From: group.MakeMemberID(0, 2), To: group.MakeMemberID(0, 1), Raft: &raftMessage{Type: raftnode.Vote, Term: term, LogTerm: term, Index: 1 << 20},
	})
	s.runFor(tickInterval)
}

func (n *testNode) deliverEnvelope(sent *envelope) { n.deliverFrom(sent.From.GetNode(), sent) }

func (n *testNode) deliverFrom(from topology.NodeID, sent *envelope) {
	n.runOnLoop(n.manager, func() { n.manager.Receive(n.site.now, from, appendEncoding([]byte{wireVersion}, sent)) })
}

// The wiped node is a voter of three shards, and one of two witnesses of the others.
func TestWholeSiteRestarts(t *testing.T) {
	s := startTestSite(t, 5, 0)
	for _, node := range s.nodes {
		node.crash()
	}
	s.nodes[2].fs = disk.NewMemoryFS()
	s.startAll()
	for _, shard := range s.cluster.ListShards() {
		s.waitForCommit(time.Second, shard)
	}
	s.requireSteadyState(3 * time.Second)
}

// The voters of shard 3 cannot tell this from a restore of their disks, which only node 2 could have contradicted.
func TestPowerLossThatDestroysTheOnlyWitnessNeedsAVouch(t *testing.T) {
	s := startTestSite(t, 4, 0)
	for _, node := range s.nodes {
		node.crash()
	}
	s.nodes[2].fs = disk.NewMemoryFS()
	s.startAll()
	for _, shard := range s.cluster.ListShards()[:3] {
		s.waitForCommit(time.Second, shard)
	}
	if s.runFor(2 * time.Second); s.findLeader(3) != nil {
		t.Fatal("shard 3 has a leader, although no witness has a record")
	}
	for _, node := range s.nodes[:2] {
		node.runOnLoop(node.manager, func() {
			if err := node.manager.Vouch(3); err != nil {
				t.Error(err)
			}
		})
	}
	s.waitForCommit(time.Second, 3)
	s.requireSteadyState(3 * time.Second)
}

// Recovery finds a forgotten acknowledgement only through the leader's disk.
func TestCommitWaitsForTheLeadersOwnFsync(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	leader := s.nodes[0]
	leader.maxDiskDelay = 200 * time.Millisecond
	leader.runOnLoop(leader.manager, func() { leader.writers[0].write(s.random) })
	s.waitUntil(time.Second, "the batch commits", func() bool { return len(leader.writers[0].pending) == 0 })
	if !leader.manager.findReplica(0).isLogDurable() {
		t.Error("the batch committed before the leader had synced it")
	}
}

func TestSnapshotFinishesUnderLoadOnALossyNetwork(t *testing.T) {
	longtest.SkipByDefault(t)
	s := startTestSite(t, 3, 0)
	s.writeInterval = 2 * time.Millisecond
	s.runFor(5 * time.Second)
	s.lossRate, s.duplicationRate = 0.01, 0.05
	s.nodes[2].restartWith(disk.NewMemoryFS())
	s.requireSteadyState(5 * time.Second)
	if count := s.nodes[2].manager.GetCounters().SnapshotsInstalled; count < 3 {
		t.Errorf("snapshotCount=%d, expected one per shard", count)
	}
}

// Node 1 has polled, and has received nothing. Only its target keeps it from electing node 2.
func TestReplicaBehindItsTargetElectsNoShorterLog(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(time.Second)
	leader, node := s.nodes[0], s.nodes[1]
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool { return from == 0 && sent.Raft != nil }
	leader.runOnLoop(leader.manager, func() { leader.writers[0].write(s.random) }) // Node 1 may have acknowledged it.
	s.runFor(10 * time.Millisecond)
	node.restartWith(node.fs)
	s.waitUntil(tickInterval, "node 1 has polled", func() bool { return node.manager.findReplica(0).recovery.Phase == recovery.PhaseCatchingUp })
	leader.isPaused = true
	s.requireNoLeader(2 * time.Second)
	node.kill() // An unfinished recovery leaves no proof.
	node.start()
	s.requireNoLeader(2 * time.Second)
}

func TestVoteRequestsAndPollResponsesWaitForTheFsync(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(time.Second)
	term := s.nodes[1].manager.GetStatus()[0].Term
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		revealsTerm := (sent.Raft != nil && sent.Raft.Type == raftnode.Vote) || (sent.PollResponse != nil && sent.PollResponse.Term > term)
		if from == 1 && sent.Shard == 0 && revealsTerm {
			t.Fatalf("node 1 revealed an unsynced term in envelope=%+v", sent)
		}
		return false
	}
	s.nodes[1].maxDiskDelay = time.Hour
	s.nodes[0].crash()
	s.runFor(time.Second)
	if status := s.nodes[1].manager.GetStatus()[0]; status.Term == term {
		t.Errorf("status=%+v, expected a new term", status)
	}
}

func TestPollWaitsForThePendingVoters(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.setDrained(2, true)
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		isPromoting := slices.Contains(s.nodes[0].manager.GetStatus()[0].PendingVoters, 3)
		return isPromoting && (from == 3 || (sent.Raft != nil && sent.Raft.Type == raftnode.AppendResponse))
	}
	s.runFor(2 * time.Second)
	s.nodes[1].restartWith(s.nodes[1].fs)
	s.runFor(time.Second)
	if problem := s.nodes[1].manager.GetStatus()[0].Problem; !strings.Contains(problem, "voters=[fra-3]") {
		t.Errorf("problem=%q, expected a wait for the pending voter", problem)
	}
}

// The leader has the missing entries in memory, so it offers no snapshot, but it counts them as acknowledged.
func TestRestoredFollowerOfAnIdleShardCatchesUp(t *testing.T) {
	s := startTestSite(t, 3, 0)
	oldDisk := s.nodes[1].fs.Clone()
	s.waitForCommit(time.Second, 0)
	s.writeInterval = 0
	s.runFor(time.Second)
	s.nodes[1].restartWith(oldDisk)
	s.waitUntil(2*time.Second, "node 1 has caught up", func() bool { return s.nodes[1].manager.GetStatus()[0].Problem == "" })
}

// Node 2 responses, and then acknowledges a batch that node 0 commits and loses before its own response.
func TestResponsesFromBeforeAnotherVotersRestartEndNoRound(t *testing.T) {
	s := startTestSite(t, 3, 0)
	oldDisk, poller := s.nodes[0].fs.Clone(), s.nodes[1]
	s.isDropped = func(from, to topology.NodeID, _ *envelope) bool { return from == 0 && to == 1 }
	poller.restartWith(poller.fs)
	r := poller.manager.findReplica(0)
	s.waitUntil(time.Second, "node 2 has responded", func() bool { return r.recovery.HasResponded(group.MakeMemberID(0, 2)) })
	s.isDropped = func(_, to topology.NodeID, _ *envelope) bool { return to == 1 }
	s.waitForCommit(time.Second, 0)
	s.isDropped = func(from, to topology.NodeID, _ *envelope) bool { return from == 2 || to == 2 }
	s.nodes[0].restartWith(oldDisk)
	if s.runFor(3 * time.Second); r.recovery.Phase != recovery.PhasePolling {
		t.Fatalf("phase=%d and target=%v, expected the poll to wait for node 2", r.recovery.Phase, r.recovery.Target)
	}
	s.isDropped = nil
	s.requireSteadyState(5 * time.Second)
}

// The witness's response is late, so it names entries that were committed after the follower's response.
func TestRestartBesideARunningShardReportsNoHalt(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[2].kill()
	s.runFor(500 * time.Millisecond)
	startedAt := s.now
	s.isDropped = func(from, to topology.NodeID, _ *envelope) bool {
		return to == 2 && (from == 0 || (from == 1 && s.now > startedAt+tickInterval) || (from == 3 && s.now < startedAt+700*time.Millisecond))
	}
	s.nodes[2].start()
	for range 200 {
		if s.runFor(10 * time.Millisecond); s.nodes[2].manager.IsHalted(0) {
			t.Fatalf("node 2 reports a halt\n%s", s.describe())
		}
	}
}
