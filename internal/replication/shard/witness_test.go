package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// replaceInitialVoters moves every replica from nodes 0 to 2 to the first three spares.
func (s *testSite) replaceInitialVoters() {
	s.t.Helper()
	for index := range 3 {
		s.setDrained(index, true)
	}
	s.waitForVoters(20*time.Second, 3, 4, 5)
	s.runFor(5 * time.Second)
}

func separateInitialVoters(from, to topology.NodeID, _ *envelope) bool { return (from < 3) != (to < 3) }

// requireOneGroup starts the former initial nodes, first cut off from the current members. The model fails the test if
// they elect a leader.
func (s *testSite) requireOneGroup() {
	s.t.Helper()
	current := s.nodes[3].manager.findReplica(0)
	s.isDropped = separateInitialVoters
	s.startAll()
	s.runFor(20 * time.Second)
	s.isDropped = nil
	s.waitUntil(2*time.Second, "the former initial nodes have learned of their removal", func() bool {
		return !slices.ContainsFunc(s.nodes[:3], func(node *testNode) bool {
			r := node.manager.findReplica(0)
			return r.id.GetGeneration() == 0 && r.recovery.Phase != recovery.PhaseRemoved
		})
	})
	if s.nodes[3].manager.findReplica(0) != current || current.recovery.Phase != recovery.PhaseActive {
		s.t.Errorf("a current replica was emptied or stopped\n%s", s.describe())
	}
	s.waitForCommit(2*time.Second, 0)
}

func TestFormerVotersFormNoSecondGroup(t *testing.T) {
	longtest.SkipByDefault(t)
	// Node 0 is killed (k) or paused (p) before the move. The others are wiped (w) or restored (r), and rebooted.
	for _, states := range []string{"www", "rrr", "rww", "kww", "krr", "krw", "pww", "prr"} {
		t.Run(states, func(t *testing.T) {
			s := startTestSite(t, 3, 3)
			s.writeInterval = 50 * time.Millisecond
			disks := make([]*disk.MemoryFS, 3)
			for index, state := range states {
				switch node := s.nodes[index]; state {
				case 'k':
					node.kill()
				case 'p':
					node.isPaused = true
				case 'r':
					disks[index] = node.fs.Clone()
				case 'w':
					disks[index] = disk.NewMemoryFS()
				}
			}
			s.replaceInitialVoters()
			for index, fs := range disks {
				if fs != nil {
					s.nodes[index].crash()
					s.nodes[index].fs = fs
				}
			}
			s.requireOneGroup()
		})
	}
}

// Node 1 is a former voter and node 0 the one current voter that has lost writes. Node 2 has missed everything.
func TestOnlyWitnessOfAFourNodeSiteIsRequired(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[2].kill()
	oldDisks := []*disk.MemoryFS{s.nodes[0].fs.Clone(), s.nodes[1].fs.Clone()}
	s.setDrained(1, true)
	s.waitForVoters(5*time.Second, 0, 2, 3)
	s.waitForCommit(time.Second, 0)
	s.nodes[3].kill()
	for index, fs := range oldDisks {
		s.nodes[index].restartWith(fs)
	}
	s.nodes[2].start()
	s.requireNoLeader(3 * time.Second)
}

func TestWipedInitialVotersWaitForDrainedWitnesses(t *testing.T) {
	longtest.SkipByDefault(t)
	s := startTestSite(t, 3, 3)
	s.replaceInitialVoters()
	for index, node := range s.nodes[:3] {
		node.crash()
		node.fs = disk.NewMemoryFS()
		s.setDrained(index, false)
		s.setDrained(index+3, true)
	}
	s.requireOneGroup()
	s.requireSteadyState(20 * time.Second)
}

func TestWipedWitnessesDoNotConfirmWipedVoters(t *testing.T) {
	s := startTestSite(t, 3, 3)
	s.nodes[5].crash()
	for _, node := range s.nodes[:5] {
		node.restartWith(disk.NewMemoryFS())
	}
	s.scheduleBootstrap()
	s.requireNoLeader(3 * time.Second)
	if problem := s.nodes[0].manager.GetStatus()[0].Problem; !strings.Contains(problem, "nodes=[fra-5]") {
		t.Errorf("problem=%q does not name the witness", problem)
	}
}

func TestWitnessesHaltARestoredShardAfterReboots(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(6, 0, 3))
	var staleResponses []func()
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		if sent.Witness != nil && sent.Witness.IsResponse && sent.Shard == 0 && s.now < 2*time.Second {
			for _, node := range s.nodes[:3] { // Any of them could have led.
				staleResponses = append(staleResponses, func() { node.deliverFrom(from, sent) })
			}
		}
		return false
	}
	s.startAll()
	s.runFor(2 * time.Second)
	oldDisks := []*disk.MemoryFS{s.nodes[0].fs.Clone(), s.nodes[1].fs.Clone(), s.nodes[2].fs.Clone()}
	s.runFor(reportInterval + 2*tickInterval)
	for _, node := range s.nodes[:3] {
		node.crash()
	}
	// The records must outlive the WAL segments that they were first written to.
	checkpointCount := s.nodes[4].manager.GetCounters().Checkpoints
	s.waitUntil(time.Minute, "the witnesses have written checkpoints", func() bool { return s.nodes[4].manager.GetCounters().Checkpoints >= checkpointCount+9 })
	s.isDropped = separateInitialVoters
	for index, node := range s.nodes {
		if index < len(oldDisks) {
			node.fs = oldDisks[index]
		}
		node.restartWith(node.fs)
	}
	for _, deliver := range staleResponses {
		deliver()
	}
	s.requireNoLeader(2 * time.Second)
	s.isDropped = nil
	s.requireNoLeader(2 * time.Second)
	if status := s.nodes[0].manager.GetStatus()[0]; !status.IsHalted {
		t.Errorf("status=%+v, expected a halted shard", status)
	}
}

func TestWitnessesThatSparesDisplaceStillHaltARestoredShard(t *testing.T) {
	s := startTestSite(t, 6, 0)
	oldDisks := []*disk.MemoryFS{s.nodes[0].fs.Clone(), s.nodes[1].fs.Clone(), s.nodes[2].fs.Clone()}
	s.runFor(2 * reportInterval)
	for index, fs := range oldDisks {
		s.nodes[index].crash()
		s.nodes[index].fs = fs
	}
	s.editNodes(func([]topology.Node) []topology.Node { return newTestCluster(6, 5, 3).Sites[0].Nodes })
	for _, id := range s.cluster.ListNodes()[6:] {
		s.addNode(id)
	}
	s.startAll()
	s.requireNoLeader(2 * time.Second)
}

func TestEmptyReplicaThatItsGroupDoesNotListHasNoStatus(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[3].deliverEnvelope(&envelope{From: group.MakeMemberID(0, 0), To: group.MakeMemberID(9, 3), PollRequest: &pollRequest{}})
	s.runFor(time.Second)
	if statuses := s.nodes[3].manager.GetStatus(); s.nodes[3].manager.findReplica(0) == nil || len(statuses) > 0 {
		t.Errorf("statuses=%+v, expected a replica that readiness does not wait for", statuses)
	}
}

func TestJointMembershipWaitsForWitnesses(t *testing.T) {
	s := startTestSite(t, 3, 3)
	s.nodes[4].maxDiskDelay, s.nodes[5].maxDiskDelay = time.Hour, time.Hour
	s.setDrained(2, true)
	s.waitForJointMembership()
	s.runFor(5 * time.Second)
	s.waitForVoters(0, 0, 1, 2, 3)
	s.waitForCommit(tickInterval, 0)
	if problem := s.nodes[3].manager.GetStatus()[0].Problem; !strings.Contains(problem, "witnesses=[fra-4 fra-5]") {
		t.Errorf("problem=%q does not name the witnesses", problem)
	}
	s.nodes[4].maxDiskDelay = time.Millisecond
	s.nodes[4].restartWith(s.nodes[4].fs)
	s.waitForVoters(time.Second, 0, 1, 3)
}

func TestMessageForAHigherMemberIDDeletesNothing(t *testing.T) {
	s := startTestSite(t, 3, 1)
	current := s.nodes[1].manager.findReplica(0)
	s.nodes[1].deliverEnvelope(&envelope{From: group.MakeMemberID(7, 3), To: group.MakeMemberID(9, 1), PollRequest: &pollRequest{}})
	s.runFor(time.Second)
	if s.nodes[1].manager.findReplica(0) != current {
		t.Error("the replica was replaced")
	}
}

// Without witnesses, a site that is bootstrapped on empty disks cannot be told from a new one.
func TestReplicaOfAnotherIncarnationStaysApart(t *testing.T) {
	s := startTestSite(t, 3, 0)
	node, originalDisk, secondDisk := s.nodes[1], s.nodes[1].fs, s.nodes[0].fs
	s.model = newModel(t)
	for _, wiped := range s.nodes {
		wiped.restartWith(disk.NewMemoryFS())
	}
	s.scheduleBootstrap()
	s.runFor(4 * time.Second)
	s.model.isDivergenceAllowed = true
	node.restartWith(originalDisk)
	expected := node.manager.GetStatus()[0].LastIndex
	s.runFor(2 * time.Second)
	if status := node.manager.GetStatus()[0]; status.LastIndex != expected || !strings.Contains(status.Problem, "another incarnation") {
		t.Errorf("status=%+v, expected lastIndex=%d and a report", status, expected)
	}

	// With two original disks back, an empty third node must not keep the incarnation of its watermark.
	s.model = newModel(t)
	s.nodes[0].restartWith(secondDisk)
	s.nodes[2].kill()
	s.nodes[2].fs = disk.NewMemoryFS()
	s.nodes[2].start()
	s.requireSteadyState(5 * time.Second)
}

func TestMembershipOfAnotherIncarnationDeletesNothing(t *testing.T) {
	s := startTestSite(t, 3, 1)
	current, sender := s.nodes[1].manager.findReplica(0), group.MakeMemberID(7, 3)
	foreign := group.Membership{Version: 9, Position: group.Position{Term: 9, Index: 1 << 20}, Voters: []group.MemberID{sender}, Incarnation: 2}
	s.nodes[1].deliverEnvelope(&envelope{From: sender, To: current.id, PollRequest: &pollRequest{Newest: foreign}})
	s.runFor(time.Second)
	if s.nodes[1].manager.findReplica(0) != current {
		t.Error("the replica was replaced")
	}
}

func TestReplayKeepsTheIncarnationOfAMembership(t *testing.T) {
	manager := startTestSite(t, 3, 0).nodes[0].manager
	empty := manager.newCheckpoint(0, group.MakeMemberID(0, 0))
	empty.Newest.Incarnation = 1
	r, learned := newReplica(manager, empty), group.Membership{Version: 1, Voters: empty.Newest.Voters, Incarnation: 2}
	if err := r.replayRecord(&logRecord{Newest: &learned}); err != nil || r.recovery.Newest.Incarnation != learned.Incarnation {
		t.Errorf("membership=%+v err=%v, expected incarnation=%d", r.recovery.Newest, err, learned.Incarnation)
	}
}

func TestIncarnationWaitsWhereAnotherHasServed(t *testing.T) {
	s := startTestSite(t, 3, 0)
	var firstDisks []*disk.MemoryFS
	for _, node := range s.nodes {
		node.crash()
		firstDisks, node.fs = append(firstDisks, node.fs), disk.NewMemoryFS()
	}
	s.model = newModel(t)
	s.startAll()
	s.scheduleBootstrap()
	s.runFor(time.Second)
	s.model.isDivergenceAllowed = true
	for index, node := range s.nodes {
		node.kill()
		node.fs = firstDisks[index]
	}
	s.startAll()
	s.requireNoLeader(3 * time.Second)
	if status := s.nodes[0].manager.GetStatus()[0]; !status.CanVouch || !strings.Contains(status.Problem, "another incarnation") {
		t.Errorf("status=%+v, expected it to name the other incarnation", status)
	}
}

func TestWitnessSelection(t *testing.T) {
	cluster := newTestCluster(9, 3, 3)
	cluster.Sites = append(cluster.Sites, newTestCluster(3, 3, 3).Sites[0])
	nodes := cluster.Sites[0].Nodes
	nodes[9].Drained, nodes[9].PeerAddress = true, ""
	nodes[10].Drained = true
	nodes[5].Host = nodes[4].Host
	cluster.Sites[1].Nodes[1].Drained = true
	expected := recovery.WitnessSet{Local: []topology.NodeID{6, 7, 8, 0, 1, 2, 3}, Remote: []topology.NodeID{topology.MakeNodeID(1, 2), topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 3)}}
	expected.Substitutes = []topology.NodeID{5, 10, 11, topology.MakeNodeID(1, 1), topology.MakeNodeID(1, 4), topology.MakeNodeID(1, 5)}
	if selected := recovery.SelectWitnesses(cluster, 4, 4); fmt.Sprint(selected) != fmt.Sprint(expected) {
		t.Errorf("witnesses=%v, expected %v", selected, expected)
	}
}

func TestWitnessQuorumsIntersect(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		nodes := []topology.NodeID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}[:rapid.IntRange(2, 10).Draw(t, "count")]
		set := recovery.WitnessSet{Local: nodes}
		if rapid.Bool().Draw(t, "isRemote") {
			set = recovery.WitnessSet{Local: []topology.NodeID{10, 11}, Remote: nodes}
		}
		drawQuorum := func(isQuorum func(func(topology.NodeID) bool) bool) (quorum []topology.NodeID) {
			order := rapid.Permutation(nodes).Draw(t, "order")
			for !isQuorum(func(id topology.NodeID) bool { return slices.Contains(quorum, id) }) {
				quorum = order[:len(quorum)+1]
			}
			return quorum
		}
		written := drawQuorum(set.HasWriteQuorum)
		read := drawQuorum(func(isMember func(topology.NodeID) bool) bool { return set.HasReadQuorum(isMember, isMember) })
		if !slices.ContainsFunc(read, func(id topology.NodeID) bool { return slices.Contains(written, id) }) {
			t.Fatalf("read=%v and written=%v of set=%v are disjoint", read, written, set)
		}
	})
}

func TestWitnessRecordLeavesAnAbandonedFork(t *testing.T) {
	manager := startTestSite(t, 3, 1).nodes[3].manager
	known := manager.witness.getEvidence(0)
	report := func(term, indexOffset uint64, version uint32) recovery.Evidence {
		return recovery.Evidence{
			Incarnation: known.Incarnation, HasServed: true,
			Committed:  group.Position{Term: term, Index: known.Committed.Index + indexOffset},
			Membership: group.Membership{Version: version, Voters: []group.MemberID{1, 2, 3}},
		}
	}
	fork, expected := report(9, 5, 3), report(2, 50, 1)
	manager.serveWitnessRequest(0, 0, &witnessMessage{Evidence: fork, Checked: known.Committed, CheckedRecords: known.Records})
	manager.serveWitnessRequest(0, 0, &witnessMessage{Evidence: expected, Checked: fork.Committed})
	if saved := manager.witness.getEvidence(0); saved.Committed != expected.Committed || saved.Membership.Version != 1 {
		t.Errorf("committed=%v version=%d, expected %v and 1", saved.Committed, saved.Membership.Version, expected.Committed)
	}
}

func TestElectionFollowsTheWaitForAStoppedWitnessAtOnce(t *testing.T) {
	s := startTestSite(t, 3, 3)
	for _, node := range s.nodes[:4] { // Two of the three witnesses remain.
		node.kill()
	}
	s.nodes[1].start()
	s.nodes[2].start()
	s.waitForCommit(recovery.WitnessTimeout+electionTimeout, 0)
}

// The same three disks would serve without that spare, so its lack of a record is no evidence.
func TestSpareThatIsAddedDuringAStopNeedsNoRecord(t *testing.T) {
	s := startTestSite(t, 3, 0)
	for _, node := range s.nodes {
		node.crash()
	}
	s.editNodes(func([]topology.Node) []topology.Node { return newTestCluster(3, 1, 3).Sites[0].Nodes })
	spare := s.addNode(3)
	s.startAll()
	s.requireSteadyState(2 * time.Second)

	s.runFor(2 * reportInterval)
	for _, node := range s.nodes {
		node.crash()
	}
	spare.fs = disk.NewMemoryFS()
	s.startAll()
	s.requireNoLeader(2 * time.Second)
}

func TestIdleLeaderReportsToAWipedWitness(t *testing.T) {
	s := startTestSite(t, 4, 0)
	s.writeInterval = 0
	s.runFor(3 * reportInterval)
	witness := s.nodes[3]
	witness.restartWith(disk.NewMemoryFS())
	s.waitUntil(2*time.Second, "node 3 has a record", func() bool { return witness.manager.witness.getEvidence(0).Committed.Index > 0 })
}

// Node 2 learns of a commit that it lacks, but it has heard of every later run all the same.
func TestLaggingVoterThatKeptRunningConfirmsAWatermark(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[3].kill()
	s.commitWithoutNode2()
	s.nodes[1].start()
	s.waitForCommit(recovery.WitnessTimeout+2*electionTimeout, 0)
}

// The wiped initial node polls the restored voters, and so knows their last commit.
func TestWipedInitialVoterDoesNotEchoTheVotersAsTheirWitness(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[2].crash()
	s.waitForVoters(20*time.Second, 0, 1, 3)
	s.runFor(2 * reportInterval)
	voters := []*testNode{s.nodes[0], s.nodes[1], s.nodes[3]}
	var oldDisks []*disk.MemoryFS
	for _, node := range voters {
		oldDisks = append(oldDisks, node.fs.Clone())
	}
	s.runFor(time.Second)
	for index, node := range voters {
		node.crash()
		node.fs = oldDisks[index]
	}
	s.nodes[2].fs = disk.NewMemoryFS()
	s.startAll()
	s.requireNoLeader(5 * time.Second)
}

func TestSpareIsNotNewToADiskOfAnEarlierFormat(t *testing.T) {
	s := startTestSite(t, 3, 1)
	for _, node := range s.nodes {
		node.crash()
	}
	s.nodes[3].fs = disk.NewMemoryFS()
	s.isDropped = func(topology.NodeID, topology.NodeID, *envelope) bool { return true }
	s.startAll()
	for _, node := range s.nodes[:3] {
		node.manager.findReplica(0).recovery.WitnessedNodeCount = 0 // As loaded from format 3.
	}
	s.isDropped = nil
	s.requireNoLeader(3 * time.Second)
}

// The lost part of its WAL may have held a later record.
func TestWitnessWithADamagedWALConfirmsNothingUntilTheNextReport(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.runFor(5 * reportInterval)
	for _, node := range s.nodes {
		node.crash()
	}
	witness := s.nodes[3]
	witness.corruptLastSegment()
	witness.start()
	s.runFor(time.Second)
	witness.crash()
	s.startAll()
	if witness.manager.witness.getEvidence(0).Committed.Index == 0 {
		t.Fatal("the damage has left no record, expected an earlier one")
	}
	s.requireNoLeader(3 * time.Second)
	s.nodes[0].requireVouch()
	s.nodes[1].requireVouch()
	s.waitForCommit(time.Second, 0)
	s.runFor(2 * reportInterval)
	for _, node := range s.nodes {
		node.crash()
	}
	s.startAll()
	s.waitForCommit(3*time.Second, 0)
}
