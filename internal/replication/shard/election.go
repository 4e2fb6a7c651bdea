package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// maxBackoffShift bounds the doubling of the election timeout after elections that found no leader.
const maxBackoffShift = 3

// election is the timer of a replica that does not lead. Times are ReplicaManager.clock values.
type election struct {
	replica  *replica
	deadline time.Duration
	// A follower ignores vote requests until leaseDeadline, which is one tick before the first campaign.
	leaseDeadline time.Duration
	lastContact   time.Duration
	gaps          gapEstimator
	// primary is raftMessage.Primary of lastLeader.
	lastLeader, primary group.MemberID
	// While isLeaderIdle is set, deadline only makes the follower suspect the leader.
	isLeaderIdle bool
	// leaderChangedAt is when the replica last gained, changed or lost its leader.
	leaderChangedAt time.Duration
	// campaignCount is the number of terms that this replica has started since it last knew a leader.
	campaignCount int
}

// hasTimer is false while the replica awaits its own disk: a new term would only add to that wait.
func (e *election) hasTimer() bool {
	r := e.replica
	return r.recovery.Phase <= recovery.PhaseActive && r.raft.GetRole() != raftnode.Leader && r.isLogDurable()
}

func (e *election) recordLeaderContact(leader group.MemberID, message *raftMessage) {
	clock := e.replica.manager.clock
	gap, plannedGap := clock-e.lastContact, e.getPlannedGap()
	e.primary = message.Primary
	plannedGap = max(plannedGap, e.getPlannedGap())
	if e.isLeaderIdle {
		plannedGap = timeouts.idleTick
	}
	e.gaps.recordGap(gap, plannedGap, leader == e.lastLeader)
	timeout := e.gaps.getTimeout(e.getPlannedGap())
	e.lastLeader, e.campaignCount, e.lastContact, e.leaseDeadline = leader, 0, clock, clock+timeout-timeouts.tick
	e.setTimer(timeout)
	if message.IsIdle {
		e.deadline = clock + timeouts.idleTick + timeouts.overdue - timeouts.wake
		e.isLeaderIdle, e.leaseDeadline = true, e.deadline
	}
}

// getPlannedGap returns the time between two messages that a leader intends even while it has writes.
func (e *election) getPlannedGap() time.Duration {
	if e.primary != 0 && e.primary != e.replica.id {
		return timeouts.tick
	}
	return 0
}

// resetTimer waits for a full timeout. The backoff lets an election finish on disks whose
// fsync takes longer than that.
func (e *election) resetTimer() {
	failedCount := max(e.campaignCount-1, 0)
	e.setTimer(timeouts.getElectionTimeout() << min(failedCount, maxBackoffShift))
}

// cancelBackoff leaves at most an ordinary timeout. It is for an election that is known to have failed,
// in which no vote is waiting for a slow disk.
func (e *election) cancelBackoff() {
	if e.isBackingOff() {
		previous := e.deadline
		e.setTimer(timeouts.getElectionTimeout())
		e.deadline = min(e.deadline, previous)
	}
}

func (e *election) isBackingOff() bool { return e.campaignCount > 1 }

// repeatVoteRequests keeps a lost request or vote from costing the whole backoff. The term must be durable.
func (e *election) repeatVoteRequests() {
	r := e.replica
	last := r.raft.GetLast()
	for _, voter := range r.state.membership.ListVoters() {
		if voter != r.id {
			r.sendRaftMessage(voter, raftnode.Message{Type: raftnode.Vote, Term: r.raft.GetTerm(), LogTerm: last.Term, Index: last.Index})
		}
	}
}

func (e *election) setTimer(delay time.Duration) {
	jitter := time.Duration(e.replica.manager.config.Random.Int64N(int64(timeouts.jitter)))
	e.isLeaderIdle = false
	e.deadline = e.replica.manager.clock + delay + time.Duration(e.getRank())*timeouts.rank + jitter
}

// getRank counts the voters, other than the last leader, that should campaign before this one.
func (e *election) getRank() (rank int) {
	r := e.replica
	getOrder := func(voter group.MemberID) int {
		if voter == e.primary && !r.manager.isDrained(voter.GetNode()) {
			return -1
		}
		return e.getPreference(voter)
	}
	for _, voter := range r.state.membership.ListVoters() {
		if voter != e.lastLeader && getOrder(voter) < getOrder(r.id) {
			rank++
		}
	}
	return rank
}

// getPreference orders members for leadership, lowest first: around the site's ring from the preferred
// node, with drained nodes last.
func (e *election) getPreference(member group.MemberID) int {
	const ringSize = 1 << 16
	preference := (member.GetNode().GetIndex() - e.replica.shard.GetIndex() + ringSize) % ringSize
	if e.replica.manager.isDrained(member.GetNode()) {
		preference += ringSize
	}
	return preference
}

// recordSentMessage gives an election a full timeout from when its request or vote leaves this node.
func (e *election) recordSentMessage(message *raftnode.Message) {
	if message.Type == raftnode.Vote || (message.Type == raftnode.VoteResponse && !message.Reject) {
		e.resetTimer()
	}
}

func (e *election) canCampaign() bool {
	return e.replica.recovery.CanCampaign() && !e.replica.manager.isShuttingDown
}

// scheduleFirstCampaign follows the end of the first poll. If there is a leader, its followers ignore the pre-vote.
func (e *election) scheduleFirstCampaign() {
	switch {
	case !e.canCampaign():
	case e.getRank() == 0:
		e.deadline = e.replica.manager.clock
	case e.replica.manager.clock >= timeouts.witness: // The preferred node has had that long to start.
		e.setTimer(0)
	}
}

func (e *election) recordRoleChange(previousLeader group.MemberID) {
	r := e.replica
	leader := r.raft.GetLeader()
	if leader != previousLeader {
		e.leaderChangedAt = r.manager.clock
	}
	if leader != 0 {
		e.lastLeader, e.campaignCount = leader, 0
	} else if e.isLeaderIdle {
		e.resetTimer()
	}
	if r.raft.GetRole() == raftnode.Candidate {
		e.campaignCount++
	}
}

func (e *election) runTimer(tick tickKind) {
	r := e.replica
	if e.hasTimer() && r.manager.clock >= e.deadline {
		e.handleTimeout()
	}
	if tick != tickNone && r.raft.GetRole() == raftnode.Candidate && e.isBackingOff() && r.isLogDurable() {
		e.repeatVoteRequests()
	}
}

// handleTimeout polls the other members, which is also how a replica that was removed while it
// was away finds out, and starts a pre-vote if it may.
func (e *election) handleTimeout() {
	r := e.replica
	if e.isLeaderIdle {
		e.suspectIdleLeader()
		return
	}
	e.setTimer(timeouts.tick)
	wasPolling := r.recovery.Phase == recovery.PhasePolling
	r.poller.repeatPoll()
	// Replicas end their waits for witnesses together, and the end of the poll has set the timer by rank.
	if e.canCampaign() && !wasPolling {
		r.raft.Campaign()
	} else {
		r.raft.ForgetLeader()
	}
}

func (e *election) admitVoteRequest(candidate group.MemberID, message *raftMessage) bool {
	r := e.replica
	candidateLast := message.GetLogPosition()
	isElectable := r.recovery.IsElectable(candidateLast)
	if failpoint.IsEnabled("vote_ignores_target") {
		isElectable = true
	}
	if !isElectable {
		return false
	}
	// Followers are not ticked, so the library's lease lasts until it is told to forget the leader.
	if message.Term > r.raft.GetTerm() && (r.manager.clock >= e.leaseDeadline || candidate == r.raft.GetLeader()) {
		if r.raft.GetLeader() != 0 && candidateLast.IsBefore(r.raft.GetLast()) {
			e.deadline = r.manager.clock // The candidate cannot win, so the rank delay would gain nothing.
		}
		r.raft.ForgetLeader()
	}
	return true
}

// suspectIdleLeader wakes the leader with a poll. The timeout that follows begins now, so a stall of this node cannot use it up.
func (e *election) suspectIdleLeader() {
	clock := e.replica.manager.clock
	timeout := max(timeouts.wake, e.lastContact+timeouts.getElectionTimeout()-clock)
	e.leaseDeadline = clock + timeout - timeouts.wake
	e.setTimer(timeout)
	e.replica.poller.sendPoll(e.lastLeader)
}

// ReportDisconnect says that a node has closed its connection, as it does when its process ends. Its
// followers campaign without waiting for the timeout. A false report costs one failed pre-vote.
func (m *ReplicaManager) ReportDisconnect(now time.Duration, node topology.NodeID) {
	m.advanceClock(now)
	for _, r := range m.replicas {
		if r.raft.GetRole() == raftnode.Follower && r.raft.GetLeader() != 0 && r.raft.GetLeader().GetNode() == node {
			r.election.leaseDeadline = m.clock
			r.election.setTimer(timeouts.disconnect)
		}
	}
}
