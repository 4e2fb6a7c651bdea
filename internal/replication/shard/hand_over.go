package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

const (
	// stableTicks is the time for which the preferred node must keep up before leadership returns to it,
	// and the time between two hand-overs.
	stableTicks = 10
	// handOverTimeout is the time without progress of the successor after which a leader abandons a hand-over and
	// proposes again. Slow commits extend it up to threefold.
	handOverTimeout = 2 * tickInterval
)

func (s *supervisor) checkHandOver() {
	r := s.replica
	if s.handOverTarget != 0 && r.manager.clock >= s.handOverDeadline {
		if target := r.manager.getName(s.handOverTarget.GetNode()); r.manager.isShuttingDown {
			r.logger.Info("successor did not take leadership; it may be stopping too", "to", target)
		} else {
			r.logger.Warn("leadership hand-over timed out", "to", target)
		}
		s.handOverTarget = 0
		r.raft.AbortTransfer()
	} else if s.handOverTarget != 0 {
		r.raft.TransferLeadership(s.handOverTarget) // The library abandons it after a fixed time, which slow disks exceed.
	}
	successor, fasterSuccessor := s.selectSuccessor(), s.selectFasterSuccessor()
	switch {
	case successor == 0:
	case fasterSuccessor != 0:
		s.yieldLeadership(fasterSuccessor)
	case r.leadership == nil || s.isBlockingProposals():
	case r.manager.isShuttingDown || r.manager.isDrained(r.id.GetNode()) || s.shouldReturnLeadership(successor),
		s.isNearlyFull(r.id) && !s.isNearlyFull(successor):
		s.handOver(successor)
	}
}

// shouldReturnLeadership is false while commits are too slow for the timeout to follow them: the hand-over would stop the
// shard for seconds, and could fail and repeat.
func (s *supervisor) shouldReturnLeadership(successor group.MemberID) bool {
	r := s.replica
	return successor.GetNode() == r.getPreferredLeader() && s.getFollower(successor).currentTicks >= stableTicks &&
		s.isFitToLead(s.getFollower(successor)) && s.commits.getCurrentSummary().UpperQuartile < handOverTimeout
}

// listSuccessors returns the voters that could lead at once, the most preferred first.
func (s *supervisor) listSuccessors() []group.MemberID {
	r := s.replica
	successors := slices.DeleteFunc(slices.Clone(r.state.membership.Voters), func(id group.MemberID) bool {
		// A new leader has not yet heard which followers decline.
		return id == r.id || s.getFollower(id).currentTicks == 0 || s.getFollower(id).isDeclining || r.manager.isDrained(id.GetNode())
	})
	if !s.isNearlyFull(r.id) || slices.ContainsFunc(successors, func(id group.MemberID) bool { return !s.isNearlyFull(id) }) {
		successors = slices.DeleteFunc(successors, s.isNearlyFull)
	}
	slices.SortFunc(successors, r.comparePreferences)
	return successors
}

// selectSuccessor returns the first of listSuccessors, or 0.
func (s *supervisor) selectSuccessor() group.MemberID { return cmp.Or(s.listSuccessors()...) }

// handOver stops proposals. The library tells successor to campaign once it has the whole log, and the
// acknowledgement that shows this also commits the last batch.
func (s *supervisor) handOver(successor group.MemberID) (hasStarted bool) {
	r := s.replica
	if successor == 0 || (r.manager.clock < s.nextHandOver && !r.manager.isShuttingDown) {
		return false
	}
	s.handOverTarget = successor
	s.resetHandOverTimer()
	r.raft.TransferLeadership(successor)
	return true
}

func (s *supervisor) resetHandOverTimer() {
	r := s.replica
	s.handOverDeadline = r.manager.clock + handOverTimeout + 2*min(s.commits.summary.UpperQuartile, handOverTimeout)
	// A return to the preferred node starts only while commits are fast, so a slow flush is then out of date.
	if s.handOverTarget.GetNode() != r.getPreferredLeader() || r.manager.isDrained(r.id.GetNode()) {
		s.handOverDeadline += r.getElectionTimeout(max(r.manager.log.flushDuration, r.manager.log.getSustainedFlushDuration())) - electionTimeout
	}
	s.nextHandOver = s.handOverDeadline + stableTicks*tickInterval
}

// needsHandOver reports whether stopping now would leave the shard waiting for an election timeout that
// this replica can still avoid: it has a successor, or its vote is in the successor's election.
func (r *replica) needsHandOver() bool {
	if r.supervisor != nil {
		return r.supervisor.handOverTarget != 0 || r.supervisor.selectSuccessor() != 0
	}
	return r.recovery.Phase == recovery.PhaseActive && r.election.lastLeader == r.id
}

func (r *replica) isDecliningLeadership() bool {
	return !r.canCampaign() || r.manager.isDrained(r.id.GetNode()) || r.state.records.IsBacklogged()
}
