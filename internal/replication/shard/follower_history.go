package shard

import (
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// After an unnoticed rollback, two leaders can have had the same term, and Raft would take the entries of one for the
// other's. So a leader compares each follower's records with its own before it counts that follower's responses.

// joinedHistory covers the entries that a follower had before it first heard the leader of term. Later ones are that leader's.
type joinedHistory struct {
	term, lastIndex uint64
	// applied follows the applied state until that has reached lastIndex, so the leader reads its records only a few times.
	applied *followerHistory
}

func (r *replica) recordJoinedTerm(term uint64) {
	if r.joined.term != term {
		r.joined = joinedHistory{term: term, lastIndex: r.raft.GetLast().Index}
	}
}

func (r *replica) describeHistory() *followerHistory {
	if r.joined.applied == nil || r.joined.applied.Position.Index < r.joined.lastIndex {
		point := r.getAppliedPoint()
		r.joined.applied = &followerHistory{point.Position, point.Records}
	}
	return r.joined.applied
}

// verifyFollowerHistory reports whether the replica still leads. Not every message has a history.
func (r *replica) verifyFollowerHistory(sender *follower, history *followerHistory) bool {
	if history == nil || *history == sender.verifiedHistory {
		return true
	}
	if history.Position.Index <= r.state.applied.Index {
		sender.verifiedHistory = *history
	}
	r.learnEvidence(recovery.Evidence{Committed: history.Position, Records: history.Records})
	return r.raft.GetRole() == raftnode.Leader
}
