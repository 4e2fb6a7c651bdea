package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// GetHeartbeatQuorumTime returns the latest time since which a quorum has been sent a heartbeat and has acknowledged it in
// this term. No later leader had been elected by then. Unlike a commit, this proof costs no message and no write.
func (l *Leadership) GetHeartbeatQuorumTime() (quorumTime time.Duration, isFound bool) {
	r := l.replica
	if l.isBlocked() {
		return 0, false
	}
	getSendTime := func(id group.MemberID) time.Duration {
		if id == r.id {
			return r.manager.now
		}
		return r.supervisor.getFollower(id).heartbeatSentAt
	}
	for _, voter := range r.state.membership.ListVoters() {
		sentAt := getSendTime(voter)
		if sentAt > quorumTime && r.state.membership.HasQuorum(func(id group.MemberID) bool { return getSendTime(id) >= sentAt }) {
			quorumTime = sentAt
		}
	}
	return quorumTime, quorumTime > 0
}

// recordHeartbeatResponse ignores a time in the future, which an earlier process sent in a term that a restore has repeated.
func (member *follower) recordHeartbeatResponse(response *raftMessage, now time.Duration) {
	if sentAt := time.Duration(response.Index); sentAt <= now {
		member.heartbeatSentAt = max(member.heartbeatSentAt, sentAt)
	}
}
