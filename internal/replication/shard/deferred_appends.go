package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// A commit needs one follower. A batch therefore goes at once only to the primary follower, which is the next node of the
// ring unless another has overtaken it. The other gets all batches of a tick as one append, beside its heartbeat, or as soon as the primary
// is late. journal/third-copy.md has the measurements.
const (
	// maxDeferredBytes bounds the work that one merged append causes. With raftnode.EntryOverhead, it also keeps the deferred entries
	// below raftnode.MaxInflightAppends.
	maxDeferredBytes = 24 << 10
	// minHedgeTimeout is the resolution of timers.
	minHedgeTimeout = time.Millisecond
	// The hedge timeout grows by a quarter when it expires, and otherwise shrinks by a fortieth. It thus expires for a tenth
	// of the batches, however slow the machines are.
	hedgeGrowthDivisor = 4
	hedgeDecayDivisor  = 40
)

// hedgeTimer times the wait for a first acknowledgement. Times are ReplicaManager.clock values.
type hedgeTimer struct {
	primary           group.MemberID
	acknowledgedIndex uint64
	// awaitedIndex is the entry that is due at deadline, or 0.
	awaitedIndex      uint64
	timeout, deadline time.Duration
}

func (h *hedgeTimer) hasExpired(clock time.Duration) bool {
	return h.awaitedIndex != 0 && clock >= h.deadline
}

func (h *hedgeTimer) awaitEntry(clock time.Duration, lastIndex uint64) {
	if h.awaitedIndex == 0 && lastIndex > h.acknowledgedIndex {
		h.timeout = min(max(h.timeout, minHedgeTimeout), timeouts.tick)
		h.awaitedIndex, h.deadline = lastIndex, clock+h.timeout
	}
}

func (h *hedgeTimer) recordAcknowledgement(clock time.Duration, voter group.MemberID, index uint64) {
	if index <= h.acknowledgedIndex {
		return
	}
	h.primary, h.acknowledgedIndex = voter, index
	if h.awaitedIndex == 0 || index < h.awaitedIndex {
		return
	}
	if h.hasExpired(clock) {
		h.timeout += h.timeout / hedgeGrowthDivisor
	} else {
		h.timeout -= h.timeout / hedgeDecayDivisor
	}
	h.awaitedIndex = 0
}

// deferredAppend is the merger of consecutive appends for one follower.
type deferredAppend struct {
	message *raftMessage
	size    int
}

// merge reports whether next continues the append, and has been added to it.
func (d *deferredAppend) merge(next *raftMessage) bool {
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

// getPrimary returns 0 while every follower gets each entry at once.
func (s *supervisor) getPrimary() group.MemberID {
	if s.replica.state.membership.IsJoint() || s.isBlockingProposals() {
		return 0
	}
	return s.hedge.primary
}

// restorePrimary runs once per tick. While all nodes are prompt, it makes each the primary of one shard, which evens out
// their load.
func (s *supervisor) restorePrimary() {
	if id := s.selectSuccessor(); id != 0 {
		if writes := &s.getFollower(id).writes; writes.getLatest() < s.hedge.timeout {
			s.hedge.primary = id
		}
	}
}

func (s *supervisor) mayDeferAppends(member *follower) bool {
	primary := s.getPrimary()
	return primary != 0 && primary != member.id && member.currentTicks > 0 && !member.hasOutlier &&
		s.replica.state.membership.HasVoter(member.id) && !s.hedge.hasExpired(s.replica.manager.clock)
}

// sendAppend sends an append, or defers it unless it repairs the follower's log.
func (s *supervisor) sendAppend(to group.MemberID, appended raftnode.Message) {
	isRepair := to == s.probedFollower
	if len(appended.Entries) == 0 && !isRepair {
		return // It would only announce the commit index, as the next batch or heartbeat does.
	}
	member, message := s.getFollower(to), &raftMessage{Message: appended}
	s.limitAppend(message)
	if isRepair || !s.mayDeferAppends(member) || !member.deferred.merge(message) {
		s.sendDeferredAppend(member)
		s.sendToFollower(to, message)
	}
}

// sendDeferredAppends sends those that may no longer wait, or all if isForced is set.
func (s *supervisor) sendDeferredAppends(isForced bool) {
	s.hedge.awaitEntry(s.replica.manager.clock, s.replica.raft.GetLast().Index)
	for _, member := range s.followerList {
		if member.deferred.message != nil && (isForced || !s.mayDeferAppends(member)) {
			s.sendDeferredAppend(member)
		}
	}
}

func (s *supervisor) sendDeferredAppend(member *follower) {
	if message := member.deferred.message; message != nil {
		member.deferred, message.Commit = deferredAppend{}, s.replica.raft.GetCommit()
		s.sendToFollower(member.id, message)
	}
}

func (s *supervisor) sendHeartbeat(to group.MemberID, heartbeat raftnode.Message) {
	heartbeat.LogTerm = s.replica.raft.GetTermAt(heartbeat.Commit)
	s.sendToFollower(to, &raftMessage{Message: heartbeat, Health: &nodeHealth{Latency: s.getFollower(to).writes.getCurrentSummary()}})
}

// sendToFollower adds what the follower's election timer depends on to an append or a heartbeat.
func (s *supervisor) sendToFollower(to group.MemberID, message *raftMessage) {
	message.Primary, message.IsIdle = s.getPrimary(), s.idle.isIdle
	s.replica.sendEnvelope(&envelope{To: to, Raft: message})
}
