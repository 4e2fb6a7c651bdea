package shard

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/failpoint"
)

const (
	// stableTicks is the time for which the preferred node must keep up before leadership returns to it,
	// and the time between two hand-overs.
	stableTicks = 10
	// handOverTimeout is the time after which a leader abandons a hand-over and proposes again.
	handOverTimeout = 2 * tickInterval
	// slowDiskTicks is the stall after which a leader yields to a follower whose disk is fast. It yields
	// to any follower that has been ahead of it for hungDiskTicks.
	slowDiskTicks = 4
	hungDiskTicks = 100
)

func (s *supervisor) checkHandOver() {
	r := s.replica
	if s.handOverTarget != 0 && r.host.clock >= s.handOverDeadline {
		if target := r.host.getName(s.handOverTarget.getNode()); r.host.isShuttingDown {
			r.logger.Info("successor did not take leadership; it may be stopping too", "to", target)
		} else {
			r.logger.Warn("leadership hand-over timed out", "to", target)
		}
		s.handOverTarget = 0
		r.raft.TransferLeader(uint64(r.id)) // Aborts the transfer.
	}
	successor := s.selectSuccessor()
	switch {
	case successor == 0:
	case s.isOwnDiskSlow(s.getFollower(successor)):
		// The library's transfer would wait for that disk. The batches in flight get no answer here.
		failpoint.Count("leader_yields_for_slow_disk")
		r.logger.Warn("yielding leadership because this disk is slow", "to", r.host.getName(successor.getNode()))
		r.sendEnvelope(&envelope{To: successor, Raft: &raftMessage{Type: raftpb.MsgTimeoutNow, Term: r.hardState.Term}})
	case r.leadership == nil || s.isBlockingProposals():
	case r.host.isShuttingDown || r.host.isDrained(r.id.getNode()) || s.shouldReturnLeadership(successor):
		s.handOver(successor)
	}
}

func (s *supervisor) shouldReturnLeadership(successor memberID) bool {
	r := s.replica
	return successor.getNode() == r.shard.GetPreferredNode() && s.getFollower(successor).currentTicks >= stableTicks &&
		r.host.now >= r.leadership.earliestReturnTime
}

// isOwnDiskSlow tells one slow disk from a site of slow disks, where an election would not help: successor
// must have been prompt since well before the stall.
func (s *supervisor) isOwnDiskSlow(successor *follower) bool {
	isWaitingForOwnDisk := s.durableIndex < successor.match || s.replica.state.records.IsBacklogged()
	return isWaitingForOwnDisk && s.stalledTicks >= slowDiskTicks &&
		successor.promptTicks >= min(s.stalledTicks+slowDiskTicks, hungDiskTicks)
}

// selectSuccessor returns the most preferred voter that could lead at once, or 0.
func (s *supervisor) selectSuccessor() (successor memberID) {
	r := s.replica
	for _, id := range r.state.membership.Voters {
		// A new leader has not yet heard which followers decline.
		if id == r.id || s.getFollower(id).currentTicks == 0 || s.getFollower(id).isDeclining || r.host.isDrained(id.getNode()) {
			continue
		}
		if successor == 0 || r.getPreference(id) < r.getPreference(successor) {
			successor = id
		}
	}
	return successor
}

// handOver stops proposals. The library tells successor to campaign once it has the whole log, and the
// acknowledgement that shows this also commits the last batch.
func (s *supervisor) handOver(successor memberID) {
	r := s.replica
	if successor == 0 || (r.host.clock < s.nextHandOver && !r.host.isShuttingDown) {
		return
	}
	s.handOverTarget = successor
	s.handOverDeadline = r.host.clock + handOverTimeout
	s.nextHandOver = s.handOverDeadline + stableTicks*tickInterval
	r.raft.TransferLeader(uint64(successor))
	r.drainReady()
}

// needsHandOver reports whether stopping now would leave the shard waiting for an election timeout that
// this replica can still avoid: it has a successor, or its vote is in the successor's election.
func (r *replica) needsHandOver() bool {
	if r.supervisor != nil {
		return r.supervisor.handOverTarget != 0 || r.supervisor.selectSuccessor() != 0
	}
	return r.phase == phaseActive && r.election.lastLeader == r.id
}

func (r *replica) isDecliningLeadership() bool {
	return !r.canCampaign() || r.host.isDrained(r.id.getNode()) || r.state.records.IsBacklogged()
}
