package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// waitForVoters waits until the leader of shard 0 has applied a membership with the expected voters.
func (s *testSite) waitForVoters(timeout time.Duration, expected ...topology.NodeID) {
	s.t.Helper()
	s.waitUntil(timeout, fmt.Sprint("shard 0 has voters=", expected), func() bool {
		leader := s.findLeader(0)
		return leader != nil && slices.Equal(group.ListNodes(leader.manager.findReplica(0).state.membership.ListVoters()), expected)
	})
}

func TestLongPauseIsReplacedAndRestored(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.writeInterval = 50 * time.Millisecond
	s.nodes[0].isPaused = true
	s.waitForVoters(17*time.Second, 1, 2, 3)
	s.runFor(45 * time.Second)
	s.nodes[0].resume()
	s.requireSteadyState(3 * time.Second)
}

// waitForJointMembership takes small steps, because that membership lasts for one commit.
func (s *testSite) waitForJointMembership() {
	s.t.Helper()
	for deadline := s.now + 2*time.Second; !s.nodes[0].manager.findReplica(0).state.membership.IsJoint(); s.runFor(10 * time.Microsecond) {
		if s.now > deadline {
			s.t.Fatalf("shard 0 has no joint membership\n%s", s.describe())
		}
	}
}

func TestFollowerWithHungDiskIsReportedAndReplaced(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[1].maxDiskDelay = time.Hour
	replacementDeadline := s.now + 20*time.Second
	s.waitUntil(2*stallTimeout, "node 1 reports its disk", func() bool {
		status := s.nodes[1].manager.GetStatus()[0]
		return status.IsStalled && status.Problem != "" && s.nodes[0].manager.GetStatus()[0].HealthyVoterCount == 2
	})
	s.waitForVoters(replacementDeadline-s.now, 0, 2, 3)
	s.nodes[2].restartWith(s.nodes[2].fs)
	s.waitForCommit(time.Second, 0)
}

func TestLeaderThatCommitsNothingIsReported(t *testing.T) {
	s := startTestSite(t, 3, 0)
	// Heartbeats still pass, and keep node 0 in its role.
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		return sent.Raft != nil && sent.Raft.Type == raftnode.Append
	}
	s.runFor(stallTimeout + time.Second)
	if status := s.nodes[0].manager.GetStatus()[0]; status.Role != RoleLeader || !status.IsStalled || status.Problem == "" {
		t.Errorf("status=%+v, expected a stalled leader", status)
	}
}

func TestHostLossDuringASwapOnThatHostLeavesAQuorum(t *testing.T) {
	cluster := newTestCluster(3, 1, 3)
	cluster.Sites[0].Nodes[3].Host = "host-2"
	s := newTestSite(t, 1, cluster)
	s.startAll()
	s.runFor(2 * time.Second)
	s.setDrained(1, true) // It has nowhere to move to.
	s.setDrained(2, true)
	s.waitForJointMembership()
	s.nodes[2].crash()
	s.nodes[3].crash()
	s.waitForVoters(time.Second, 0, 1, 3)
	s.waitForCommit(time.Second, 0)
}

func TestSwapKeepsVotersOnDistinctHosts(t *testing.T) {
	cluster := newTestCluster(3, 1, 3)
	cluster.Sites[0].Nodes[3].Host = "host-2"
	s := newTestSite(t, 1, cluster)
	s.startAll()
	s.runFor(2 * time.Second)
	s.nodes[1].crash()
	s.runFor(20 * time.Second)
	s.setDrained(2, true)
	s.waitForVoters(5*time.Second, 0, 1, 3)
}

func TestElectionUsesAChangeThatOnlyTheFormerVoterKnowsToBeCommitted(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.setDrained(2, true)
	s.waitForJointMembership()
	first := s.nodes[0].manager.findReplica(0)
	s.isDropped = func(from, to topology.NodeID, sent *envelope) bool {
		isFormerVotersVote := from == 2 && sent.Raft != nil && sent.Raft.Type == raftnode.VoteResponse
		return !first.state.membership.IsJoint() && ((from == 0 && to != 2) || isFormerVotersVote)
	}
	s.waitUntil(time.Second, "node 2 knows that it is no voter", func() bool { return s.nodes[2].manager.GetStatus()[0].Role == RoleLearner })
	s.nodes[0].crash()
	s.waitForCommit(2*time.Second, 0)
}

func TestDrainMovesReplicasToAnAddedNode(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.setDrained(0, true)
	s.waitUntil(time.Second, "node 1 leads", func() bool { return s.findLeader(0) == s.nodes[1] })
	s.runFor(2 * time.Second)
	s.waitForVoters(0, 0, 1, 2) // There is nowhere to move to yet.

	s.editNodes(func(nodes []topology.Node) []topology.Node {
		return append(nodes, topology.Node{Name: "same-host", Host: "host-1", PeerAddress: "unused"}, topology.Node{Name: "new-host", Host: "host-4", PeerAddress: "unused"})
	})
	s.addNode(3).start()
	s.addNode(4).start()
	s.waitForVoters(3*time.Second, 1, 2, 4)
	s.waitUntil(2*time.Second, "node 0 has no replicas", func() bool { return len(s.nodes[0].manager.GetStatus()) == 0 })

	// Neither node can tell from an empty disk that the initial membership is stale.
	for _, index := range []int{0, 4} {
		s.nodes[index].restartWith(disk.NewMemoryFS())
		s.runFor(2 * time.Second)
	}
	if statuses := s.nodes[0].manager.GetStatus(); len(statuses) != 0 {
		t.Errorf("the drained node has replicas=%+v", statuses)
	}
	statuses := s.nodes[4].manager.GetStatus()
	if len(statuses) != 3 || slices.ContainsFunc(statuses, func(status ReplicaStatus) bool { return status.Problem != "" }) {
		t.Errorf("the wiped spare has replicas=%+v", statuses)
	}

	s.setDrained(0, false)
	s.requireSteadyState(5 * time.Second)
	if id := s.nodes[0].manager.findReplica(0).id; id.GetGeneration() == 0 {
		t.Errorf("member id=%#x was reused", id)
	}
}

func TestInvalidMembershipChangesHaveNoEffect(t *testing.T) {
	only := group.MakeMemberID(0, 0)
	current := group.Membership{Voters: []group.MemberID{only}}
	for _, steps := range [][]group.Step{
		{makeStep(group.RemoveMember, only)},
		{makeStep(group.MakeVoter, 0)},
		{makeStep(group.MakeVoter, only+1), makeStep(group.MakeVoter, only+2)},
		nil,
	} {
		change := group.Change{Steps: steps}
		if next := current.ApplyChange(change, group.Position{}); next.Version != current.Version {
			t.Errorf("change=%v produced membership=%+v", change, next)
		}
	}
}

func TestStaleHeartbeatsDoNotMultiplyTheCatchUp(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[2].isPaused = true
	s.runFor(4 * time.Second)
	maxCopyCount, copyCounts := 0, map[uint64]int{}
	s.isDropped = func(_, to topology.NodeID, sent *envelope) bool {
		// The new leader of shard 2 probes its predecessor with entries or a snapshot offer.
		if message := sent.Raft; to == 2 && sent.Shard == 2 && message != nil && (len(message.Entries) > 0 || message.Type == raftnode.SnapshotOffer) {
			copyCounts[message.Index]++
			maxCopyCount = max(maxCopyCount, copyCounts[message.Index])
		}
		return false
	}
	s.nodes[2].resume()
	s.requireSteadyState(3 * time.Second)
	if maxCopyCount == 0 || maxCopyCount > 3 {
		t.Errorf("maxCopyCount=%d of one probe, expected 1 to 3", maxCopyCount)
	}
}
