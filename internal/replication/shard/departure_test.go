package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

func TestVoteRequestOfADemotedMemberIsIgnored(t *testing.T) {
	const term = 100
	s := startTestSite(t, 3, 1)
	s.nodes[2].crash()
	s.waitForVoters(17*time.Second, 0, 1, 3)
	s.runFor(time.Second)
	s.nodes[0].crash()
	s.nodes[3].crash()
	s.runFor(time.Second)
	s.nodes[1].deliverEnvelope(&envelope{
		From: group.MakeMemberID(0, 2), To: group.MakeMemberID(0, 1), Raft: &raftMessage{Type: raftnode.Vote, Term: term, LogTerm: term - 1, Index: 1 << 20},
	})
	s.runFor(tickInterval)
	if status := s.nodes[1].manager.GetStatus()[0]; status.Term >= term {
		t.Errorf("node 1 has adopted the demoted member's term=%d", status.Term)
	}
}

func TestDrainedVotersDoNotPassLeadershipAround(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		if sent.Raft != nil && sent.Raft.Type == raftnode.TimeoutNow {
			t.Error("leadership was handed to a drained node")
		}
		return sent.Raft != nil && sent.Raft.Type == raftnode.HeartbeatResponse // It would say that its sender declines.
	}
	for index := range s.nodes {
		s.setDrained(index, true)
	}
	s.runFor(2 * tickInterval)
}

func TestLeaderElectedAfterItsDemotionStepsDown(t *testing.T) {
	s := startTestSite(t, 3, 1)
	commitDemotionOnLeaderOnly(s)
	s.waitForRoleOfNode1(raftnode.Leader)
	s.nodes[3].crash() // Node 1 now needs node 0, which ignores it, while node 2 follows it.
	s.isDropped = nil
	s.waitForCommit(2*time.Second, 0)
	s.nodes[3].start()
	s.requireSteadyState(5 * time.Second)
}

// commitDemotionOnLeaderOnly commits the demotion of node 1 on node 0, whose messages are lost from then on.
func commitDemotionOnLeaderOnly(s *testSite) group.Membership {
	first := s.nodes[0].manager.findReplica(0)
	isDemoted := func() bool { return !first.state.membership.HasVoter(group.MakeMemberID(0, 1)) }
	s.isDropped = func(from, _ topology.NodeID, _ *envelope) bool { return from == 0 && isDemoted() }
	s.setDrained(1, true)
	s.waitForJointMembership()
	s.setDrained(1, false) // Node 1 is now the first to campaign.
	s.waitUntil(time.Second, "node 0 applies the demotion", isDemoted)
	return first.state.membership
}

// waitForRoleOfNode1 takes small steps, because a role can last less than a round trip.
func (s *testSite) waitForRoleOfNode1(role raftnode.Role) {
	for deadline := s.now + time.Second; s.nodes[1].manager.findReplica(0).raft.GetRole() != role; s.runFor(10 * time.Microsecond) {
		if s.now > deadline {
			s.t.Fatalf("node 1 did not reach role=%v\n%s", role, s.describe())
		}
	}
}

func TestCandidateThatLearnsOfItsDemotionIsNotElected(t *testing.T) {
	for _, role := range []raftnode.Role{raftnode.PreCandidate, raftnode.Candidate} {
		t.Run(role.String(), func(t *testing.T) {
			s := startTestSite(t, 3, 1)
			committed := commitDemotionOnLeaderOnly(s)
			demoted := s.nodes[1].manager.findReplica(0)
			s.waitForRoleOfNode1(role)
			s.nodes[1].deliverEnvelope(&envelope{
				From: group.MakeMemberID(0, 0), To: demoted.id, PollResponse: &recovery.PollResponse{Nonce: demoted.recovery.Nonce, Evidence: recovery.Evidence{Membership: committed}},
			})
			s.runFor(tickInterval / 2)
			if demoted.raft.GetRole() != raftnode.Follower {
				t.Errorf("node 1 has role=%v after it learned of its demotion", demoted.raft.GetRole())
			}
			s.nodes[0].restartWith(s.nodes[0].fs)
			s.isDropped = nil
			s.waitForCommit(2*time.Second, 0)
			s.requireSteadyState(5 * time.Second)
		})
	}
}

// Node 0 ignores the demoted leader, but the membership version in its envelopes is the older, applied one.
func TestDemotedLeaderStepsDownIfNoVoterHasAppliedTheDemotion(t *testing.T) {
	s := startTestSite(t, 3, 1)
	oldDisk := s.nodes[0].fs.Clone()
	committed := commitDemotionOnLeaderOnly(s)
	s.waitForRoleOfNode1(raftnode.Leader)
	s.nodes[0].restartWith(oldDisk)
	s.nodes[0].manager.findReplica(0).learnMembership(committed) // As from a learner's poll response.
	s.isDropped = nil
	s.waitForCommit(2*time.Second, 0)
	s.requireSteadyState(5 * time.Second)
}

// A poller that knows of a demotion does not ask the former voter, which may hold its forgotten vote.
func TestPolledVoterIgnoresTheVotersThatThePollOmits(t *testing.T) {
	s := startTestSite(t, 3, 1)
	committed := commitDemotionOnLeaderOnly(s)
	s.isDropped = isolateNode(2)
	node, voter := s.nodes[2], group.MakeMemberID(0, 2)
	node.deliverEnvelope(&envelope{From: group.MakeMemberID(0, 0), To: voter, PollRequest: &pollRequest{Newest: committed}})
	s.runFor(tickInterval)
	node.restartWith(node.fs)
	if newest := node.manager.findReplica(0).recovery.Newest; newest.HasVoter(group.MakeMemberID(0, 1)) {
		t.Errorf("node 2 has membership=%+v after a restart, expected version=%d", newest, committed.Version)
	}
}
