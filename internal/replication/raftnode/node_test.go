package raftnode

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// These tests state what package shard assumes about the library. Run them first after upgrading it.

type testMessage struct {
	from, to group.MemberID
	Message
}

type testMember struct {
	*Node
	applied    group.Position
	membership group.Membership
	proposals  []string
	saveCount  int
	// unsynced holds the messages that wait for the member's disk, which works unless isDiskHung is set.
	unsynced   []testMessage
	isDiskHung bool
}

// testGroup has the voters 1, 2 and 3, and the learner 4.
type testGroup struct {
	members  map[group.MemberID]*testMember
	isolated group.MemberID
	// sent holds every message, of which deliveredCount have been handled.
	sent           []testMessage
	deliveredCount int
}

// startTestGroup returns a group that member 1 leads in term 1.
func startTestGroup() *testGroup {
	g := &testGroup{members: map[group.MemberID]*testMember{}}
	for id := group.MemberID(1); id <= 4; id++ {
		member := &testMember{membership: group.Membership{Voters: []group.MemberID{1, 2, 3}, Learners: []group.MemberID{4}}}
		member.Node = New(Config{
			ID: id, QuorumCheckTicks: 5,
			GetApplied: func() (uint64, group.Membership) { return member.applied.Index, member.membership },
			SaveState:  func([]Entry) { member.saveCount++ },
			Send:       func(to group.MemberID, message Message) { g.sent = append(g.sent, testMessage{id, to, message}) },
			SendWhenDurable: func(to group.MemberID, message Message) {
				member.unsynced = append(member.unsynced, testMessage{id, to, message})
			},
			ReportRole: func(Role, group.MemberID) {},
		}, group.Position{})
		member.AdoptTerm(0, 0)
		g.members[id] = member
	}
	g.members[1].Campaign()
	g.deliverMessages()
	return g
}

func (member *testMember) applyEntry(entry Entry) error {
	member.applied = entry.Position
	if next, hasChanged := entry.ApplyTo(member.membership); hasChanged {
		member.membership = next
		member.AdoptChange(entry)
	} else if len(entry.Data) > 0 {
		member.proposals = append(member.proposals, string(entry.Data))
	}
	return nil
}

func (g *testGroup) deliverMessages() {
	for ; ; g.deliveredCount++ {
		for id := group.MemberID(1); id <= 4; id++ {
			member := g.members[id]
			for member.HasCommittedEntries() {
				_ = member.ApplyCommittedEntries(member.applyEntry) // applyEntry cannot fail.
			}
			if !member.isDiskHung {
				g.sent, member.unsynced = append(g.sent, member.unsynced...), nil
			}
		}
		if g.deliveredCount == len(g.sent) {
			return
		}
		if next := g.sent[g.deliveredCount]; next.Type != SnapshotOffer && (next.from == g.isolated) == (next.to == g.isolated) {
			g.members[next.to].Step(next.from, &next.Message)
		}
	}
}

func (g *testGroup) runTicks(tickCount int) {
	for range tickCount {
		for id := group.MemberID(1); id <= 4; id++ {
			g.members[id].Tick()
		}
		g.deliverMessages()
	}
}

func (g *testGroup) countMessages(from group.MemberID, messageType MessageType) int {
	return group.CountMatches(g.sent, func(sent testMessage) bool { return sent.from == from && sent.Type == messageType })
}

func requireEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func TestMessageTypesHaveTheLibrarysNumbers(t *testing.T) {
	requireEqual(t, "names", fmt.Sprint(Append, AppendResponse, Vote, VoteResponse, SnapshotOffer, Heartbeat, HeartbeatResponse, TimeoutNow, PreVote, PreVoteResponse),
		"MsgApp MsgAppResp MsgVote MsgVoteResp MsgSnap MsgHeartbeat MsgHeartbeatResp MsgTimeoutNow MsgPreVote MsgPreVoteResp")
}

func TestProposalIsCopiedAndCommitsOnceItIsDurable(t *testing.T) {
	g := startTestGroup()
	leader, data := g.members[1], []byte("first")
	saveCount := leader.saveCount
	g.members[2].isDiskHung, g.members[3].isDiskHung = true, true
	requireEqual(t, "error", leader.Propose(data), nil)
	clear(data)
	g.deliverMessages()
	requireEqual(t, "proposals", leader.proposals, nil)
	g.members[2].isDiskHung = false
	g.deliverMessages()
	requireEqual(t, "proposals", leader.proposals, []string{"first"})
	requireEqual(t, "saveCount", leader.saveCount, saveCount+1)
}

func TestTicksDeposeAnIsolatedLeaderButStartNoCampaign(t *testing.T) {
	g := startTestGroup()
	g.isolated = 1
	g.runTicks(10)
	requireEqual(t, "role", g.members[1].GetRole(), Follower)
	g.runTicks(100)
	requireEqual(t, "preVoteCount", g.countMessages(2, PreVote)+g.countMessages(3, PreVote), 0)
}

func TestElectionNeedsForgetLeaderAndADurableTerm(t *testing.T) {
	g := startTestGroup()
	g.isolated = 1
	candidate := g.members[2]
	candidate.Campaign()
	g.deliverMessages()
	requireEqual(t, "role", candidate.GetRole(), PreCandidate)

	candidate.isDiskHung = true
	g.members[3].ForgetLeader()
	g.members[3].Step(2, &Message{Type: PreVote, Term: 2, LogTerm: 1, Index: 1})
	g.deliverMessages()
	requireEqual(t, "role", candidate.GetRole(), Candidate)
	requireEqual(t, "voteRequestCount", g.countMessages(2, Vote), 0)

	candidate.isDiskHung = false
	g.deliverMessages()
	requireEqual(t, "role", candidate.GetRole(), Leader)
}

func TestAdoptedVoteIsSpent(t *testing.T) {
	for vote, expectsRejection := range map[group.MemberID]bool{0: false, 3: true} {
		voter := startTestGroup().members[3]
		voter.AdoptTerm(5, vote)
		voter.Step(2, &Message{Type: Vote, Term: 5, LogTerm: 1, Index: 1})
		requireEqual(t, "isRejected", voter.unsynced[0].Reject, expectsRejection)
	}
}

func TestCommitThroughAppliesEachEntryOnce(t *testing.T) {
	g := startTestGroup()
	leader := g.members[1]
	requireEqual(t, "error", leader.Propose([]byte("first")), nil)
	g.deliverMessages()
	g.isolated = 1
	requireEqual(t, "error", leader.Propose([]byte("second")), nil)
	leader.CommitThrough(leader.GetLast().Index)
	g.deliverMessages()
	requireEqual(t, "proposals", leader.proposals, []string{"first", "second"})
	requireEqual(t, "hardState", leader.GetHardState(), HardState{Term: 1, Vote: 1, Commit: 3})
	requireEqual(t, "role", leader.GetRole(), Follower)
}

func TestSnapshotIsOfferedUntilItIsInstalled(t *testing.T) {
	g := startTestGroup()
	leader, follower := g.members[1], g.members[3]
	g.isolated = 3
	requireEqual(t, "error", leader.Propose([]byte("first")), nil)
	g.deliverMessages()
	leader.Compact(leader.applied.Index, 0)
	g.isolated = 0
	g.runTicks(3)
	requireEqual(t, "offerCount", g.countMessages(1, SnapshotOffer), 3)

	follower.applied = leader.applied
	follower.InstallSnapshot(leader.applied)
	follower.Step(1, &Message{Type: Append, Term: 1, LogTerm: 1, Index: leader.applied.Index})
	g.deliverMessages()
	requireEqual(t, "error", leader.Propose([]byte("second")), nil)
	g.runTicks(3)
	requireEqual(t, "offerCount", g.countMessages(1, SnapshotOffer), 3)
	requireEqual(t, "proposals", follower.proposals, []string{"second"})
}

func TestTransferBlocksProposalsUntilItEnds(t *testing.T) {
	g := startTestGroup()
	leader := g.members[1]
	g.isolated = 2
	leader.TransferLeadership(2)
	requireEqual(t, "isRefused", leader.Propose([]byte("first")) != nil, true)
	leader.AbortTransfer()
	requireEqual(t, "error", leader.Propose([]byte("second")), nil)
	leader.TransferLeadership(3)
	g.deliverMessages()
	requireEqual(t, "leader", leader.GetLeader(), 3)
	requireEqual(t, "proposals", g.members[3].proposals, []string{"second"})
}

// Recovery counts quorums by group.Membership, and the library by its own configuration.
func TestMembershipMatchesTheLibrarysConfiguration(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		g := startTestGroup()
		leader := g.members[1]
		steps := rapid.Custom(func(t *rapid.T) group.Step {
			return group.Step{Kind: group.StepKind(rapid.IntRange(0, 2).Draw(t, "kind")), Member: group.MemberID(rapid.IntRange(2, 4).Draw(t, "member"))}
		})
		for range 12 {
			change := group.Change{EntersJoint: rapid.Bool().Draw(t, "entersJoint"), Steps: rapid.SliceOfN(steps, 0, 2).Draw(t, "steps"), Runs: group.RunTable{{Member: 1, ID: 7}}}
			expected := leader.membership.ApplyChange(change, group.Position{Term: 1, Index: leader.GetLast().Index + 1})
			if expected.Version == leader.membership.Version {
				continue
			}
			err := leader.ProposeChange(change)
			g.runTicks(1)
			tracked := tracker.ProgressTracker{Config: leader.library.Status().Config}
			err = errors.Join(err, newStorage(nil, HardState{}, expected).confState.Equivalent(tracked.ConfState()))
			if err != nil || fmt.Sprint(leader.membership) != fmt.Sprint(expected) {
				t.Fatalf("error=%v membership=%+v, expected %+v", err, leader.membership, expected)
			}
		}
	})
}

func TestChangesThatThisPackageNeverProposesHaveNoEffect(t *testing.T) {
	update := &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(1))}
	addition := &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(2))}
	for _, change := range []*raftpb.ConfChangeV2{
		{Changes: []*raftpb.ConfChangeSingle{update}},
		{Changes: []*raftpb.ConfChangeSingle{addition}, Transition: raftpb.ConfChangeTransitionJointImplicit.Enum()},
		{Changes: []*raftpb.ConfChangeSingle{addition}, Context: []byte("malformed")},
	} {
		data, err := proto.Marshal(change)
		entry := Entry{IsMembershipChange: true, Data: data}
		if next, hasChanged := entry.ApplyTo(group.Membership{Voters: []group.MemberID{1}}); err != nil || hasChanged {
			t.Errorf("change=%v: error=%v membership=%+v", change, err, next)
		}
	}
}
