package shard

import (
	"io"
	"log"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

func TestSwapNeedsAMajorityOfBothVoterSets(t *testing.T) {
	initial := membership{Voters: []memberID{1, 2, 3}, Learners: []memberID{4}}
	joint := initial.applyChange(&raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    []*raftpb.ConfChangeSingle{makeStep(raftpb.ConfChangeAddNode, 4), makeStep(raftpb.ConfChangeAddLearnerNode, 3)},
	}, position{})
	final := joint.applyChange(&raftpb.ConfChangeV2{}, position{})
	for _, test := range []struct {
		members  []memberID
		expected [3]bool
	}{
		{[]memberID{1, 2}, [3]bool{true, true, true}},
		{[]memberID{1, 3}, [3]bool{true, false, false}},
		{[]memberID{1, 4}, [3]bool{false, false, true}},
	} {
		isCounted := func(id memberID) bool { return slices.Contains(test.members, id) }
		if actual := [3]bool{initial.hasQuorum(isCounted), joint.hasQuorum(isCounted), final.hasQuorum(isCounted)}; actual != test.expected {
			t.Errorf("members=%v: hasQuorum=%v, expected %v", test.members, actual, test.expected)
		}
	}
}

// Recovery counts quorums by membership, and the library by its own configuration.
func TestMembershipMatchesTheLibrarysConfiguration(t *testing.T) {
	steps := rapid.Custom(func(t *rapid.T) *raftpb.ConfChangeSingle {
		types := []raftpb.ConfChangeType{raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeRemoveNode}
		return makeStep(rapid.SampledFrom(types).Draw(t, "type"), memberID(rapid.IntRange(2, 4).Draw(t, "member")))
	})
	rapid.Check(t, func(t *rapid.T) {
		current := membership{Voters: []memberID{1, 2, 3}}
		library, err := raft.NewRawNode(&raft.Config{
			ID: 1, Storage: &entryLog{initialMembership: current}, HeartbeatTick: 1, ElectionTick: quorumCheckTicks, MaxInflightMsgs: 1,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		if err != nil {
			t.Fatal(err)
		}
		for range 12 {
			change := &raftpb.ConfChangeV2{Changes: rapid.SliceOfN(steps, 0, 2).Draw(t, "steps")}
			if rapid.Bool().Draw(t, "entersJoint") {
				change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
			}
			if next := current.applyChange(change, position{}); next.Version != current.Version {
				if err := next.getConfState().Equivalent(library.ApplyConfChange(change)); err != nil {
					t.Fatalf("membership=%+v: %v", next, err)
				}
				current = next
			}
		}
	})
}

func TestChangesThatThisPackageNeverProposesHaveNoEffect(t *testing.T) {
	addition := []*raftpb.ConfChangeSingle{makeStep(raftpb.ConfChangeAddNode, 2)}
	for _, change := range []*raftpb.ConfChangeV2{
		{Changes: []*raftpb.ConfChangeSingle{makeStep(raftpb.ConfChangeUpdateNode, 2)}},
		{Changes: addition, Transition: raftpb.ConfChangeTransitionJointImplicit.Enum()},
		{Changes: addition, Context: []byte("malformed")},
	} {
		if next := (membership{Voters: []memberID{1}}).applyChange(change, position{}); next.Version != 0 {
			t.Errorf("change=%v produced membership=%+v", change, next)
		}
	}
}
