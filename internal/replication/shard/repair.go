package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// repairMembership takes at most one step toward the placement that selectPlacement returns. A new member joins
// as a learner, and a joint membership swaps it for a voter, so that no step needs more than two of three voters.
func (s *supervisor) repairMembership() {
	r := s.replica
	current := r.state.membership
	if current.IsJoint() {
		s.leaveJointMembership()
		return
	}
	if slices.ContainsFunc(current.Voters, func(id group.MemberID) bool { return r.manager.config.Cluster.GetNode(id.GetNode()) == nil }) {
		return // This node's configuration is out of date, so it cannot tell which hosts are in use.
	}
	initial := r.manager.config.Cluster.GetInitialReplicas(r.shard)
	placement := s.selectPlacement(initial)
	isPlaced := len(placement) == len(initial)
	for _, node := range placement {
		member, isMember := current.FindMember(node)
		if current.HasVoter(member) {
			continue
		}
		isPlaced = false
		if !isMember && s.proposeChange(makeStep(group.MakeLearner, group.MakeMemberID(current.Version+1, node))) {
			return
		}
		if isMember && s.promoteLearner(member, placement) {
			return
		}
	}
	if isPlaced {
		s.removeSurplusMember(placement, initial)
	}
}

// promoteLearner reports whether it has taken a step toward making learner a voter.
func (s *supervisor) promoteLearner(learner group.MemberID, placement []topology.NodeID) bool {
	r, promotion := s.replica, makeStep(group.MakeVoter, learner)
	if progress := s.getFollower(learner); progress.currentTicks == 0 || !progress.isProven {
		return false
	}
	voters := slices.Clone(r.state.membership.Voters)
	if len(voters) < r.manager.config.Cluster.ReplicaCount {
		return s.proposeChange(promotion) // Disk format 1 can hold two voters.
	}
	// The voter that is furthest behind leaves, unless the result would have two voters on one host.
	slices.SortStableFunc(voters, func(left, right group.MemberID) int {
		return cmp.Compare(s.getTimeWithoutProgress(right), s.getTimeWithoutProgress(left))
	})
	return slices.ContainsFunc(voters, func(voter group.MemberID) bool {
		return !slices.Contains(placement, voter.GetNode()) && s.proposeChange(promotion, makeStep(group.MakeLearner, voter))
	})
}

// advanceJointMembership does not wait for a tick, since until the change ends, a second failure can stop the shard.
func (s *supervisor) advanceJointMembership() {
	r := s.replica
	if !r.state.membership.IsJoint() || s.isBlockingProposals() || r.manager.isShuttingDown || r.manager.err != nil {
		return
	}
	if s.reportedVersion != r.state.membership.Version {
		s.reportedVersion = r.state.membership.Version
		s.reportToWitnesses()
	}
	if slices.Contains(r.state.membership.Voters, r.id) { // A leader that leaves hands over first, at a tick.
		s.leaveJointMembership()
	}
}

// leaveJointMembership waits for the witnesses, because from then on the outgoing voters could lose their disks, agree
// with each other on an old state, and form a second group.
func (s *supervisor) leaveJointMembership() {
	r := s.replica
	voters := r.state.membership.Voters
	isSuccessor := func(id group.MemberID) bool {
		return s.getFollower(id).currentTicks > 0 && !r.manager.isDrained(id.GetNode())
	}
	if !slices.Contains(voters, r.id) && slices.ContainsFunc(voters, isSuccessor) {
		s.handOver(s.selectSuccessor()) // Otherwise the change would cost an election timeout.
	} else if s.haveWitnessesSavedMembership() || failpoint.IsEnabled("membership_not_witnessed") {
		s.proposeChange()
	}
}

func (s *supervisor) removeSurplusMember(placement, initial []topology.NodeID) {
	r := s.replica
	for _, member := range r.state.membership.ListMembers() {
		node, changeType := member.GetNode(), group.RemoveMember
		if r.state.membership.HasVoter(member) {
			changeType = group.MakeLearner // Disk format 1 can hold four voters.
		} else if slices.Contains(initial, node) && !r.manager.isDrained(node) {
			continue // It stays a learner, so that it needs only the missing suffix when it returns.
		}
		if !slices.Contains(placement, node) && s.proposeChange(makeStep(changeType, member)) {
			return
		}
	}
}

func makeStep(kind group.StepKind, member group.MemberID) group.Step {
	return group.Step{Kind: kind, Member: member}
}

// proposeChange proposes the steps if their result is viable. A change of voters enters a joint membership, and
// a change without steps leaves it.
func (s *supervisor) proposeChange(steps ...group.Step) bool {
	current := s.replica.state.membership
	change := group.Change{Steps: steps, RetiredWitnesses: current.RetiredWitnesses}
	for _, step := range steps {
		if step.Kind == group.MakeVoter || current.HasVoter(step.Member) {
			change.EntersJoint = true
		}
	}
	return s.proposeIfViable(change)
}

// updateRetiredWitnesses commits a retirement or a readmission as a membership with the same members.
func (s *supervisor) updateRetiredWitnesses() {
	r, m := s.replica, s.replica.manager
	retired, pinged := s.monitor.Update(&r.recovery, m.pongTimes, m.config.Tuning.ReplacementTimeout)
	for _, node := range pinged {
		m.sendEnvelope(node, &envelope{IsPing: true})
	}
	if current := r.state.membership; !slices.Equal(retired, current.RetiredWitnesses) && !current.IsJoint() && !s.isBlockingProposals() && !m.isShuttingDown {
		s.proposeIfViable(group.Change{Steps: []group.Step{makeStep(group.MakeVoter, r.id)}, RetiredWitnesses: retired})
	}
}

func (s *supervisor) proposeIfViable(change group.Change) bool {
	r := s.replica
	if !failpoint.IsEnabled("membership_without_runs") {
		change.Runs = r.recovery.Runs
	}
	next := r.state.membership.ApplyChange(change, group.Position{})
	if !next.HasQuorum(s.isResponsive) || (next.IsJoint() && s.hasMajorityOnOneHost(next.Voters)) || r.raft.ProposeChange(change) != nil {
		return false
	}
	s.findPendingChange()
	return true
}

func (s *supervisor) hasMajorityOnOneHost(voters []group.MemberID) bool {
	nodes := group.ListNodes(voters)
	return !failpoint.IsEnabled("voters_share_a_host") &&
		slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return 2*s.replica.manager.countOnHost(nodes, node) > len(nodes) })
}
