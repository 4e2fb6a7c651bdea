package group

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// GetInitialMembership returns the membership with which the current incarnation of shard is created.
func GetInitialMembership(cluster *topology.Cluster, shard topology.ShardID) Membership {
	var voters []MemberID
	for _, node := range cluster.GetFoundingReplicas(shard) {
		voters = append(voters, MakeMemberID(0, node))
	}
	return Membership{Voters: UniteMembers(voters)}
}

// IsJoint reports whether a swap of voters is in progress.
func (m Membership) IsJoint() bool { return len(m.Outgoing) > 0 }

// ListVoterSets returns the sets of which a quorum needs a majority, the older one first.
func (m Membership) ListVoterSets() [][]MemberID {
	if m.IsJoint() {
		return [][]MemberID{m.Outgoing, m.Voters}
	}
	return [][]MemberID{m.Voters}
}

// ListVoters includes the outgoing ones.
func (m Membership) ListVoters() []MemberID {
	if m.IsJoint() {
		return UniteMembers(m.Voters, m.Outgoing)
	}
	return m.Voters
}

// ListMembers returns the voters and the learners.
func (m Membership) ListMembers() []MemberID { return UniteMembers(m.Voters, m.Outgoing, m.Learners) }

// HasVoter includes the outgoing ones.
func (m Membership) HasVoter(id MemberID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// HasMember reports whether id is a voter or a learner.
func (m Membership) HasMember(id MemberID) bool {
	return m.HasVoter(id) || slices.Contains(m.Learners, id)
}

// FindMember returns the member that runs on node.
func (m Membership) FindMember(node topology.NodeID) (id MemberID, found bool) {
	for _, id := range m.ListMembers() {
		if id.GetNode() == node {
			return id, true
		}
	}
	return 0, false
}

// HasQuorum reports whether the voters that isCounted selects are a quorum.
func (m Membership) HasQuorum(isCounted func(MemberID) bool) bool {
	return !slices.ContainsFunc(m.ListVoterSets(), func(voters []MemberID) bool {
		return 2*CountMatches(voters, isCounted) <= len(voters)
	})
}

// HasRemoved reports whether id was introduced by this or an earlier version, and is no longer listed.
func (m Membership) HasRemoved(id MemberID) bool {
	return m.Version >= id.GetGeneration() && !m.HasMember(id)
}

// IsValid reports whether the Raft library accepts the membership.
func (m Membership) IsValid() bool {
	return len(m.Voters) > 0 && len(UniteMembers(m.Voters, m.Learners)) == len(m.Voters)+len(m.Learners) &&
		len(UniteMembers(m.Outgoing)) == len(m.Outgoing) &&
		!slices.ContainsFunc(m.ListMembers(), func(id MemberID) bool { return !id.IsValid() })
}

// StepKind is what a Step does to its member.
type StepKind int

// The kinds of steps.
const (
	MakeVoter StepKind = iota
	MakeLearner
	RemoveMember
)

// Step changes one member.
type Step struct {
	Kind   StepKind
	Member MemberID
}

// Change leads from one membership to the next. It enters a joint membership, takes a single step outside one, or
// leaves one by having no steps.
type Change struct {
	EntersJoint bool
	Steps       []Step
	Runs        RunTable
	// RetiredWitnesses replaces those of the membership.
	RetiredWitnesses NodeList
}

func (m Membership) acceptsChange(change Change) bool {
	if m.IsJoint() {
		return !change.EntersJoint && len(change.Steps) == 0
	}
	return len(change.Steps) == 1 || (change.EntersJoint && len(change.Steps) > 1)
}

// ApplyChange returns the membership after change, which is at position at. An invalid change has no effect.
func (m Membership) ApplyChange(change Change, at Position) Membership {
	if !m.acceptsChange(change) {
		return m
	}
	next := Membership{Version: m.Version + 1, Position: at, Voters: slices.Clone(m.Voters), Learners: slices.Clone(m.Learners), Runs: change.Runs}
	next.RetiredWitnesses = change.RetiredWitnesses
	if change.EntersJoint {
		next.Outgoing = m.Voters
	}
	for _, step := range change.Steps {
		isChanged := func(other MemberID) bool { return other == step.Member }
		next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isChanged), slices.DeleteFunc(next.Learners, isChanged)
		switch step.Kind {
		case MakeVoter:
			next.Voters = UniteMembers(next.Voters, []MemberID{step.Member})
		case MakeLearner:
			next.Learners = UniteMembers(next.Learners, []MemberID{step.Member})
		case RemoveMember:
		}
	}
	if !next.IsValid() {
		return m
	}
	return next
}
