package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// journal/election-timing.md derives these values.
const (
	// overdueTimeout is how late a leader's next message must be before the first-ranked follower campaigns.
	overdueTimeout = 250 * time.Millisecond
	// electionTimeout is the resulting timeout if the leader sends only heartbeats, or is unknown.
	electionTimeout = tickInterval + overdueTimeout
	// messageGapDecay is the time in which a follower lowers the expected gap by tickInterval.
	messageGapDecay = 10 * time.Second
	// election.stallTimeout is at most maxStallTimeout, and falls by 100 ms per second. See journal/yield-rate.md.
	maxStallTimeout   = 2 * electionTimeout
	stallDecayDivisor = 10
	// rankDelay separates the campaigns of successive ranks, so that votes do not split.
	rankDelay      = 80 * time.Millisecond
	electionJitter = 20 * time.Millisecond
	// disconnectDelay lets the other follower notice a closed connection too.
	disconnectDelay = 2 * time.Millisecond
	// maxBackoffShift bounds the doubling of electionTimeout after elections that found no leader.
	maxBackoffShift = 3
	// voteFlushCount covers the flush in progress at a voter, that of its vote, and a margin.
	voteFlushCount = 3
)

// election is the timer of a replica that does not lead. Times are ReplicaManager.clock values.
type election struct {
	deadline time.Duration
	// A follower ignores vote requests until leaseDeadline, which is one tick before the first campaign.
	leaseDeadline time.Duration
	lastContact   time.Duration
	// messageGap is the longest recent time between two messages of a leader, at most tickInterval.
	messageGap time.Duration
	// stallTimeout is twice the longest recent gap. On saturated machines stalls grow
	// gradually, and a successor would be as slow.
	stallTimeout time.Duration
	lastLeader   group.MemberID
	// leaderChangedAt is when the replica last gained, changed or lost its leader.
	leaderChangedAt time.Duration
	// campaignCount is the number of terms that this replica has started since it last knew a leader.
	campaignCount int
}

// hasElectionTimer is false while the replica awaits its own disk: a new term would only add to that wait.
func (r *replica) hasElectionTimer() bool {
	return r.recovery.Phase <= recovery.PhaseActive && r.raft.GetRole() != raftnode.Leader && r.isLogDurable()
}

func (r *replica) recordLeaderContact(leader group.MemberID) {
	e, clock := &r.election, r.manager.clock
	gap := clock - e.lastContact
	e.messageGap = min(max(gap, e.messageGap-gap/(messageGapDecay/tickInterval)), tickInterval)
	if e.stallTimeout -= gap / stallDecayDivisor; leader == e.lastLeader {
		e.stallTimeout = min(max(e.stallTimeout, 2*gap), maxStallTimeout)
	}
	timeout := max(e.messageGap+overdueTimeout, e.stallTimeout)
	e.lastLeader, e.campaignCount, e.lastContact, e.leaseDeadline = leader, 0, clock, clock+timeout-tickInterval
	e.deadline = clock + timeout + r.getRankDelay() // The followers of one leader agree on their ranks, so they need no jitter.
}

// resetElectionTimer waits for a full timeout.
func (r *replica) resetElectionTimer() {
	r.setElectionTimer(r.getElectionTimeout(r.manager.log.getSustainedFlushDuration()))
}

// getElectionTimeout includes the backoff, which lets an election finish on disks that need longer than
// electionTimeout to sync a vote.
func (r *replica) getElectionTimeout(flushDuration time.Duration) time.Duration {
	failedCount := max(r.election.campaignCount-1, 0)
	timeout := max(electionTimeout<<min(failedCount, maxBackoffShift), voteFlushCount*flushDuration)
	return min(timeout, electionTimeout<<maxBackoffShift)
}

// cancelBackoff leaves at most an ordinary timeout. It is for an election that is known to have failed,
// in which no vote is waiting for a slow disk.
func (r *replica) cancelBackoff() {
	if r.isBackingOff() {
		previous := r.election.deadline
		r.setElectionTimer(electionTimeout)
		r.election.deadline = min(r.election.deadline, previous)
	}
}

func (r *replica) isBackingOff() bool {
	return r.getElectionTimeout(r.manager.log.getSustainedFlushDuration()) > electionTimeout
}

// repeatVoteRequests keeps a lost request or vote from costing the whole backoff. The term must be durable.
func (r *replica) repeatVoteRequests() {
	last := r.raft.GetLast()
	for _, voter := range r.state.membership.ListVoters() {
		if voter != r.id {
			r.sendEnvelope(&envelope{To: voter, Raft: &raftMessage{Type: raftnode.Vote, Term: r.raft.GetTerm(), LogTerm: last.Term, Index: last.Index}})
		}
	}
}

func (r *replica) setElectionTimer(delay time.Duration) {
	jitter := time.Duration(r.manager.config.Random.Int64N(int64(electionJitter)))
	r.election.deadline = r.manager.clock + delay + r.getRankDelay() + jitter
}

func (r *replica) getRankDelay() time.Duration { return time.Duration(r.getRank()) * rankDelay }

// getRank counts the voters, other than the last leader, that should lead in preference to this one.
func (r *replica) getRank() (rank int) {
	for _, voter := range r.state.membership.ListVoters() {
		if voter != r.election.lastLeader && r.getPreference(voter) < r.getPreference(r.id) {
			rank++
		}
	}
	return rank
}

// recordSentMessage gives an election a full timeout from when its request or vote leaves this node.
func (r *replica) recordSentMessage(message *raftMessage) {
	if message.Type == raftnode.Vote || (message.Type == raftnode.VoteResponse && !message.Reject) {
		r.resetElectionTimer()
	}
}

func (r *replica) canCampaign() bool {
	hasRecovered := r.recovery.Phase == recovery.PhaseActive && r.recovery.ReachesEvidence(r.raft.GetLast())
	if failpoint.IsEnabled("campaign_while_behind") {
		hasRecovered = r.raft.IsRunning()
	}
	// Raft would count the votes of the applied membership.
	return hasRecovered && !r.recovery.IsAwaitingInitialVoters() && !r.manager.isShuttingDown && r.recovery.Newest.HasVoter(r.id) && r.state.membership.Version == r.recovery.Newest.Version
}

// handleElectionTimeout polls the other members, which is also how a replica that was removed while it
// was away finds out, and starts a pre-vote if it may.
func (r *replica) handleElectionTimeout() {
	r.setElectionTimer(tickInterval)
	wasPolling := r.recovery.Phase == recovery.PhasePolling
	if r.repeatPoll(); r.recovery.Phase == recovery.PhasePolling {
		r.saveMissingCommit()
	}
	// Replicas end their waits for witnesses together, and the end of the poll has set the timer by rank.
	if r.canCampaign() && !wasPolling {
		r.raft.Campaign()
	} else {
		r.raft.ForgetLeader()
	}
}

// ReportDisconnect says that a node has closed its connection, as it does when its process ends. Its
// followers campaign without waiting for the timeout. A false report costs one failed pre-vote.
func (m *ReplicaManager) ReportDisconnect(now time.Duration, node topology.NodeID) {
	m.advanceClock(now)
	for _, r := range m.replicas {
		if r.raft.GetRole() == raftnode.Follower && r.raft.GetLeader() != 0 && r.raft.GetLeader().GetNode() == node {
			r.election.leaseDeadline = m.clock
			r.setElectionTimer(disconnectDelay)
		}
	}
}

func (r *replica) admitVoteRequest(candidate group.MemberID, message *raftMessage) bool {
	candidateLast := group.Position{Term: message.LogTerm, Index: message.Index}
	if !r.recovery.IsElectable(candidateLast) && !failpoint.IsEnabled("vote_ignores_target") {
		return false
	}
	// Followers are not ticked, so the library's lease lasts until it is told to forget the leader.
	if message.Term > r.raft.GetTerm() && (r.manager.clock >= r.election.leaseDeadline || candidate == r.raft.GetLeader()) {
		if r.raft.GetLeader() != 0 && candidateLast.IsBefore(r.raft.GetLast()) {
			r.election.deadline = r.manager.clock // The candidate cannot win, so the rank delay would gain nothing.
		}
		r.raft.ForgetLeader()
	}
	return true
}
