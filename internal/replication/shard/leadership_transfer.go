package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

const (
	// stableTicks is the time for which the preferred node must keep up before leadership returns to it,
	// and the time between two leadership transfers.
	stableTicks = 10
)

func (s *supervisor) checkTransfer() {
	r := s.replica
	if s.transferTarget != 0 && r.manager.clock >= s.transferDeadline {
		if target := r.manager.getName(s.transferTarget.GetNode()); r.manager.isShuttingDown {
			r.logger.Info("successor did not take leadership; it may be stopping too", "to", target)
		} else {
			r.logger.Warn("leadership transfer timed out", "to", target)
		}
		s.transferTarget = 0
		r.raft.AbortTransfer()
	}
	successor, fasterSuccessor := s.selectSuccessor(), s.selectFasterSuccessor()
	switch {
	case successor == 0:
	case fasterSuccessor != 0:
		s.yieldLeadership(fasterSuccessor)
	case r.leadership == nil || s.isBlockingProposals():
	case r.manager.isShuttingDown || r.manager.isDrained(r.id.GetNode()) || s.shouldReturnLeadership(successor):
		s.transferLeadership(successor)
	}
}

func (s *supervisor) shouldReturnLeadership(successor group.MemberID) bool {
	r := s.replica
	return successor.GetNode() == r.manager.config.Cluster.GetPreferredLeader(r.shard) && s.getFollower(successor).currentTicks >= stableTicks &&
		s.isFitToLead(s.getFollower(successor))
}

// listSuccessors returns the voters that could lead at once, the most preferred first.
func (s *supervisor) listSuccessors() []group.MemberID {
	r := s.replica
	successors := slices.DeleteFunc(slices.Clone(r.state.membership.Voters), func(id group.MemberID) bool {
		// A new leader has not yet heard which followers decline.
		return id == r.id || s.getFollower(id).currentTicks == 0 || s.getFollower(id).isDeclining || r.manager.isDrained(id.GetNode())
	})
	slices.SortFunc(successors, func(left, right group.MemberID) int {
		return r.election.getPreference(left) - r.election.getPreference(right)
	})
	return successors
}

// selectSuccessor returns the first of listSuccessors, or 0.
func (s *supervisor) selectSuccessor() group.MemberID { return cmp.Or(s.listSuccessors()...) }

// transferLeadership stops proposals. The library tells successor to campaign once it has the whole log, and the
// acknowledgement that shows this also commits the last batch.
func (s *supervisor) transferLeadership(successor group.MemberID) (hasStarted bool) {
	r := s.replica
	if successor == 0 || (r.manager.clock < s.nextTransfer && !r.manager.isShuttingDown) {
		return false
	}
	s.transferTarget = successor
	s.transferDeadline = r.manager.clock + timeouts.transfer + 3*min(s.commits.summary.UpperQuartile, timeouts.transfer)
	s.nextTransfer = s.transferDeadline + stableTicks*timeouts.tick
	s.sendDeferredAppends(true)
	r.raft.TransferLeadership(successor)
	return true
}

// needsTransfer reports whether stopping now would leave the shard waiting for an election timeout that
// this replica can still avoid: it has a successor, or its vote is in the successor's election.
func (r *replica) needsTransfer() bool {
	if r.supervisor != nil {
		return r.supervisor.transferTarget != 0 || r.supervisor.selectSuccessor() != 0
	}
	return r.recovery.Phase == recovery.PhaseActive && r.election.lastLeader == r.id
}

func (r *replica) isDecliningLeadership() bool {
	return !r.election.canCampaign() || r.manager.isDrained(r.id.GetNode()) || r.state.records.IsBacklogged()
}
