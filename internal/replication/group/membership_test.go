package group

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestRecoveredShardStartsWithTheVotersOfItsRecovery(t *testing.T) {
	cluster := &topology.Cluster{Recoveries: []topology.Recovery{{Shards: []topology.RecoveredShard{{Shard: 0, Replicas: []topology.NodeID{4, 0, 3}}}}}}
	if voters := ListNodes(GetInitialMembership(cluster, 0).Voters); !slices.Equal(voters, []topology.NodeID{0, 3, 4}) {
		t.Errorf("voters=%v, expected the recovery's nodes 0, 3 and 4", voters)
	}
}

func TestInvalidMembershipChangesHaveNoEffect(t *testing.T) {
	current := Membership{Voters: []MemberID{1}}
	for _, steps := range [][]Step{{{RemoveMember, 1}}, {{MakeVoter, 0}}, {{MakeVoter, 2}, {MakeVoter, 3}}, nil} {
		if next := current.ApplyChange(Change{Steps: steps}, Position{}); next.Version != current.Version {
			t.Errorf("steps=%v produced membership=%+v", steps, next)
		}
	}
}

func TestSwapNeedsAMajorityOfBothVoterSets(t *testing.T) {
	initial := Membership{Voters: []MemberID{1, 2, 3}, Learners: []MemberID{4}}
	joint := initial.ApplyChange(Change{EntersJoint: true, Steps: []Step{{MakeVoter, 4}, {MakeLearner, 3}}}, Position{})
	final := joint.ApplyChange(Change{}, Position{})
	for _, test := range []struct {
		members  []MemberID
		expected [3]bool
	}{
		{[]MemberID{1, 2}, [3]bool{true, true, true}},
		{[]MemberID{1, 3}, [3]bool{true, false, false}},
		{[]MemberID{1, 4}, [3]bool{false, false, true}},
	} {
		isCounted := func(id MemberID) bool { return slices.Contains(test.members, id) }
		if actual := [3]bool{initial.HasQuorum(isCounted), joint.HasQuorum(isCounted), final.HasQuorum(isCounted)}; actual != test.expected {
			t.Errorf("members=%v: hasQuorum=%v, expected %v", test.members, actual, test.expected)
		}
	}
}
