package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func (n *testNode) vouch() (err error) {
	canVouch := n.manager.GetStatus()[0].CanVouch
	n.runOnLoop(n.manager, func() { err = n.manager.Vouch(0) })
	if canVouch != (err == nil) {
		n.site.t.Errorf("node=%d has canVouch=%t, but err=%v", n.id, canVouch, err)
	}
	return err
}

func (n *testNode) requireVouch() {
	n.site.t.Helper()
	if err := n.vouch(); err != nil {
		n.site.t.Fatal(err)
	}
}

func (n *testNode) requireVouchError(expected string) {
	n.site.t.Helper()
	if err := n.vouch(); err == nil || !strings.Contains(err.Error(), expected) {
		n.site.t.Fatalf("err=%v, expected it to contain %q", err, expected)
	}
}

func TestVouchEndsTheWait(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[0].crash()
	s.nodes[1].restartWith(s.nodes[1].fs)
	s.runFor(2 * time.Second)
	if problem := s.nodes[1].manager.GetStatus()[0].Problem; !strings.Contains(problem, "escrowd cluster vouch --site fra") {
		t.Errorf("problem=%q does not name the command", problem)
	}
	s.nodes[1].requireVouch()
	s.waitForCommit(time.Second, 0)
	s.nodes[0].start()
	s.requireSteadyState(5 * time.Second)
}

func TestVouchWithoutEffectIsAnError(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[1].requireVouchError("not waiting")
	oldDisks := []*disk.MemoryFS{s.nodes[1].fs.Clone(), s.nodes[2].fs.Clone()}
	s.runFor(time.Second)
	for _, node := range s.nodes {
		node.kill()
	}
	for index, expected := range []string{"no quorum", "was committed"} {
		s.nodes[1+index].fs = oldDisks[index]
		s.nodes[1+index].start()
		s.runFor(time.Second)
		s.nodes[1].requireVouchError(expected)
	}
	s.nodes[1].restartWith(disk.NewMemoryFS())
	s.nodes[2].restartWith(disk.NewMemoryFS())
	s.runFor(time.Second)
	s.nodes[1].requireVouchError("empty disk")
}

func TestReplicaThatContradictsAVouchedDiskKeepsItsFiles(t *testing.T) {
	for _, downtime := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		checkDivergedReplica(t, downtime)
	}
}

// Nodes 0 and 1 acknowledge batches that node 2 lacks. The volume of node 1 is rolled back while node 0 is down.
func startSiteAfterFalseVouch(t *testing.T) *testSite {
	s := startTestSite(t, 3, 0)
	s.isDropped = isolateNode(2)
	snapshot := s.nodes[1].fs.Clone()
	s.runFor(time.Second)
	s.nodes[0].crash()
	s.nodes[1].restartWith(snapshot)
	s.isDropped = nil
	s.runFor(3 * time.Second)
	s.model.shards[0], s.model.isDivergenceAllowed = nil, true // The operator accepts the loss.
	s.nodes[1].requireVouch()
	return s
}

func TestVouchCountsNoEmptyDisk(t *testing.T) {
	s := startSiteWithOneCopy(t)
	s.nodes[1].requireVouchError("have empty disks")
}

func checkDivergedReplica(t *testing.T, downtime time.Duration) {
	s := startSiteAfterFalseVouch(t)
	s.runFor(downtime)
	node := s.nodes[0]
	node.start()
	recordLength := node.manager.findReplica(0).state.recordLength
	returned := node.manager.findReplica(0)
	for _, other := range s.nodes[1:] { // The leader acts like one of an earlier release, which ignores the follower's history.
		if supervisor, point := other.manager.findReplica(0).supervisor, returned.getAppliedPoint(); supervisor != nil {
			supervisor.getFollower(returned.id).verifiedHistory = followerHistory{point.Position, point.Records}
		}
	}
	s.waitUntil(2*time.Second, "node 0 reports the divergence", func() bool { return strings.HasPrefix(node.manager.GetStatus()[0].Problem, "diverged") })
	s.waitForCommit(time.Second, 0)
	s.runFor(2 * time.Second) // Node 1 recovers the other shards.
	node.restartWith(node.fs)
	if names, _ := node.fs.List(); !slices.Contains(names, formatRecordsName(0, 0)) || node.manager.findReplica(0).state.recordLength < recordLength {
		t.Errorf("the diverged replica lost records: names=%q", names)
	}
	node.restartWith(disk.NewMemoryFS())
	s.requireSteadyState(5 * time.Second)
}

func TestVouchCountsNoVoterThatHasFailedSinceItResponded(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[0].crash()
	s.nodes[1].restartWith(s.nodes[1].fs)
	s.runFor(time.Second)
	s.nodes[2].crash()
	s.runFor(2 * time.Second)
	s.nodes[1].requireVouchError("no quorum")
}

func TestVouchCountsNoVoterWithAHungDisk(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.nodes[0].crash()
	s.nodes[1].restartWith(s.nodes[1].fs)
	s.runFor(time.Second)
	// The write that hangs is another shard's, so the log of shard 0 is durable.
	hung := s.nodes[2]
	hung.maxDiskDelay = time.Hour
	hung.runOnLoop(hung.manager, func() { hung.manager.findReplica(1).writeLogRecord(nil) })
	s.runFor(stallTimeout + 2*recovery.MaxResponseAge)
	s.nodes[1].requireVouchError("no quorum")
}

func TestDamagedDiskIsNotVouchedFor(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[0].crash()
	s.nodes[1].crash()
	corruptFile(t, s.nodes[1].fs, "shard-0.checkpoint")
	s.nodes[1].start()
	s.runFor(time.Second)
	s.nodes[1].requireVouchError("damaged")
}

// A committed change would be in the log of a responding voter too.
func TestVouchIgnoresAChangeThatOnlyAFailedVoterHeld(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[0].crash()
	s.nodes[3].crash()
	s.nodes[1].restartWith(s.nodes[1].fs)
	r := s.nodes[1].manager.findReplica(0)
	swap := group.Membership{Version: 2, Outgoing: r.recovery.Newest.Voters, Voters: []group.MemberID{group.MakeMemberID(0, 0), r.id, group.MakeMemberID(1, 3)}}
	s.nodes[1].deliverEnvelope(&envelope{From: group.MakeMemberID(0, 0), To: r.id, PollResponse: &recovery.PollResponse{Nonce: r.recovery.Nonce, Pending: []group.Membership{swap}}})
	s.runFor(2 * recovery.MaxResponseAge)
	s.nodes[1].requireVouch()
	s.waitForCommit(time.Second, 0)
}

// journal/bug-halt-after-false-vouch.md explains why the evidence outlasts the disk that supplied it.
func TestKnownBugHaltAfterAFalseVouchOutlastsTheDivergedDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "halted: another history", func(t *testing.T) {
		s := startSiteAfterFalseVouch(t)
		s.waitForCommit(2*time.Second, 0)
		s.runFor(2 * time.Second) // The new history outgrows the lost one, which selects the message of the halt.
		for _, node := range s.nodes {
			node.crash() // No quorum has a proof, so none resumes before node 0 has responded.
		}
		s.startAll()
		s.runFor(3 * time.Second)
		s.nodes[0].restartWith(disk.NewMemoryFS())
		s.waitForCommit(5*time.Second, 0)
	})
}
