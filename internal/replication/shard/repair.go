package shard

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// repairMembership takes at most one step toward the placement that selectPlacement returns. A new member joins
// as a learner, and a joint membership swaps it for a voter, so that no step needs more than two of three voters.
func (s *supervisor) repairMembership() {
	r := s.replica
	current := r.state.membership
	if current.isJoint() {
		s.leaveJointMembership()
		return
	}
	if slices.ContainsFunc(current.Voters, func(id memberID) bool { return r.manager.config.Cluster.GetNode(id.getNode()) == nil }) {
		return // This node's configuration is out of date, so it cannot tell which hosts are in use.
	}
	founding := r.manager.config.Cluster.GetInitialReplicas(r.shard)
	placement := s.selectPlacement(founding)
	isPlaced := len(placement) == len(founding)
	for _, node := range placement {
		member, isMember := current.findMember(node)
		if current.hasVoter(member) {
			continue
		}
		isPlaced = false
		if !isMember && s.proposeChange(makeStep(raftpb.ConfChangeAddLearnerNode, makeMemberID(current.Version+1, node))) {
			return
		}
		if isMember && s.promoteLearner(member, placement) {
			return
		}
	}
	if isPlaced {
		s.removeSurplusMember(placement, founding)
	}
}

// promoteLearner reports whether it has taken a step toward making learner a voter.
func (s *supervisor) promoteLearner(learner memberID, placement []topology.NodeID) bool {
	r, promotion := s.replica, makeStep(raftpb.ConfChangeAddNode, learner)
	if progress := s.getFollower(learner); progress.currentTicks == 0 || !progress.isProven {
		return false
	}
	voters := slices.Clone(r.state.membership.Voters)
	if len(voters) < r.manager.config.Cluster.ReplicaCount {
		return s.proposeChange(promotion) // Disk format 1 can hold two voters.
	}
	// The voter that is furthest behind leaves, unless the result would have two voters on one host.
	slices.SortStableFunc(voters, func(left, right memberID) int {
		return cmp.Compare(s.getTimeWithoutProgress(right), s.getTimeWithoutProgress(left))
	})
	return slices.ContainsFunc(voters, func(voter memberID) bool {
		return !slices.Contains(placement, voter.getNode()) && s.proposeChange(promotion, makeStep(raftpb.ConfChangeAddLearnerNode, voter))
	})
}

// advanceJointMembership does not wait for a tick, since until the change ends, a second failure can stop the shard.
func (s *supervisor) advanceJointMembership() {
	r := s.replica
	if !r.state.membership.isJoint() || s.isBlockingProposals() || r.manager.isShuttingDown || r.manager.err != nil {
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
	isSuccessor := func(id memberID) bool {
		return s.getFollower(id).currentTicks > 0 && !r.manager.isDrained(id.getNode())
	}
	if !slices.Contains(voters, r.id) && slices.ContainsFunc(voters, isSuccessor) {
		s.handOver(s.selectSuccessor()) // Otherwise the change would cost an election timeout.
	} else if s.haveWitnessesSavedMembership() || failpoint.IsEnabled("membership_not_witnessed") {
		s.proposeChange()
	}
}

func (s *supervisor) removeSurplusMember(placement, founding []topology.NodeID) {
	r := s.replica
	for _, member := range r.state.membership.listMembers() {
		node, changeType := member.getNode(), raftpb.ConfChangeRemoveNode
		if r.state.membership.hasVoter(member) {
			changeType = raftpb.ConfChangeAddLearnerNode // Disk format 1 can hold four voters.
		} else if slices.Contains(founding, node) && !r.manager.isDrained(node) {
			continue // It stays a learner, so that it needs only the missing suffix when it returns.
		}
		if !slices.Contains(placement, node) && s.proposeChange(makeStep(changeType, member)) {
			return
		}
	}
}

func makeStep(changeType raftpb.ConfChangeType, member memberID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(member))}
}

// proposeChange proposes the steps if their result is viable. A change of voters enters a joint membership, and
// a change without steps leaves it.
func (s *supervisor) proposeChange(steps ...*raftpb.ConfChangeSingle) bool {
	r := s.replica
	current := r.state.membership
	change := &raftpb.ConfChangeV2{Changes: steps}
	if !failpoint.IsEnabled("membership_without_runs") {
		change.Context = appendEncoding(nil, r.runs)
	}
	for _, step := range steps {
		if step.GetType() == raftpb.ConfChangeAddNode || current.hasVoter(memberID(step.GetNodeId())) {
			change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		}
	}
	next := current.applyChange(change, position{})
	if !next.hasQuorum(s.isResponsive) || (next.isJoint() && s.hasMajorityOnOneHost(next.Voters)) || r.raft.ProposeConfChange(change) != nil {
		return false
	}
	r.drainReady()
	s.findPendingChange()
	return true
}

func (s *supervisor) hasMajorityOnOneHost(voters []memberID) bool {
	nodes := listNodes(voters)
	return !failpoint.IsEnabled("voters_share_a_host") &&
		slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return 2*s.replica.manager.countOnHost(nodes, node) > len(nodes) })
}
