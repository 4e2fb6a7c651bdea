package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// A commit needs one follower. So only the primary follower, which is the voter that last acknowledged an entry first, gets
// every batch at once. Under sustained load the others get one append per thirdCopyInterval, which saves them most messages and
// flushes. A late primary thus delays a commit by at most that interval. See journal/third-copy.md.
const (
	thirdCopyInterval = 10 * time.Millisecond
	// maxThirdCopyCredit is the idle time that a follower can save up. A lightly loaded shard has little to merge, so it
	// keeps the faster of two acknowledgements.
	maxThirdCopyCredit = 5 * thirdCopyInterval
	// maxDeferredBytes is the size of an append that amortizes its messages and its flush. With raftnode.EntryOverhead, it
	// also keeps the deferred entries below raftnode.MaxInflightAppends.
	maxDeferredBytes = 24 << 10
)

// deferredAppend merges consecutive appends for one follower.
type deferredAppend struct {
	message *raftMessage
	size    int
	// dueAt is the ReplicaManager.clock value before which the follower need not get another append.
	dueAt time.Duration
}

// mergeAppend reports whether next continues the deferred append, and has been added to it.
func (d *deferredAppend) mergeAppend(next *raftMessage) bool {
	size := d.size
	for _, added := range next.Entries {
		size += len(added.Data) + raftnode.EntryOverhead
	}
	switch {
	case size > maxDeferredBytes || next.Fragment != nil:
		return false
	case d.message == nil:
		d.message = next
	case next.Index == d.message.Index+uint64(len(d.message.Entries)):
		d.message.Entries = append(d.message.Entries, next.Entries...)
	default:
		return false
	}
	d.size = size
	return true
}

// getSentIndex returns the index up to which the follower's appends have left.
func (d *deferredAppend) getSentIndex(lastIndex uint64) uint64 {
	if d.message != nil {
		return d.message.Index
	}
	return lastIndex
}

// recordAcknowledgement makes a voter the primary if it is the first to acknowledge index.
func (s *supervisor) recordAcknowledgement(from group.MemberID, index uint64) {
	if index > s.primaryIndex && s.replica.state.membership.HasVoter(from) {
		s.primary, s.primaryIndex = from, index
	}
}

func (s *supervisor) mayDeferAppends(member *follower) bool {
	return s.replica.manager.clock < member.deferred.dueAt && s.primary != 0 && s.primary != member.id &&
		!s.isBlockingProposals() && !s.replica.state.membership.IsJoint()
}

// sendAppend defers message unless it is due, or repairs the follower's log.
func (s *supervisor) sendAppend(member *follower, message *raftMessage) {
	if member.id == s.replica.probedFollower || !member.deferred.mergeAppend(message) {
		s.sendDeferredAppend(member)
		s.sendAppendNow(member, message)
	} else if !s.mayDeferAppends(member) {
		s.sendDeferredAppend(member)
	}
}

// sendDueAppends runs in every Advance.
func (s *supervisor) sendDueAppends() {
	for _, member := range s.followerList {
		if member.deferred.message != nil && !s.mayDeferAppends(member) {
			s.sendDeferredAppend(member)
		}
	}
}

func (s *supervisor) sendDeferredAppend(member *follower) {
	if message := member.deferred.message; message != nil {
		message.Commit = s.replica.raft.GetCommit()
		s.sendAppendNow(member, message)
	}
}

func (s *supervisor) sendAppendNow(member *follower, message *raftMessage) {
	clock := s.replica.manager.clock
	member.deferred = deferredAppend{dueAt: min(max(member.deferred.dueAt, clock-maxThirdCopyCredit), clock) + thirdCopyInterval}
	s.replica.sendEnvelope(&envelope{To: member.id, Raft: message})
}

// getAppendDeadline returns the earlier of deadline and the time at which a deferred append is due.
func (s *supervisor) getAppendDeadline(deadline time.Duration) time.Duration {
	for _, member := range s.followerList {
		if member.deferred.message != nil {
			deadline = min(deadline, member.deferred.dueAt)
		}
	}
	return deadline
}
