package shard

import (
	"cmp"
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// responsiveTimeout is the time without a response after which a leader no longer counts on a follower.
const responsiveTimeout = 3 * tickInterval

// supervisor is a leader's view of its followers. It hands leadership over (hand_over.go, slow_node.go), repairs the
// membership (repair.go), reports to witnesses (witness_report.go) and serves snapshots (snapshot_sender.go).
// Times are ReplicaManager.clock values.
type supervisor struct {
	replica   *replica
	followers map[group.MemberID]*follower
	// followerList holds the values of followers, for the loops that run in every Advance.
	followerList []*follower
	// durableIndex is the last index that this node has synced in this term, or 0.
	durableIndex uint64
	// previous holds the indexes at the previous tick.
	previous logIndexes
	// stalledTicks counts the consecutive ticks at which there were entries to apply and none had been.
	stalledTicks       int
	ownWrites, commits latencyMeter
	healthyTicks       int
	// primary was the first voter to acknowledge primaryIndex, or is 0: see third_copy.go.
	primary      group.MemberID
	primaryIndex uint64

	handOverTarget   group.MemberID // 0 if there is no hand-over.
	handOverDeadline time.Duration
	nextHandOver     time.Duration

	// pending is the result of the last membership change in the log, which may have been applied since.
	pending  group.Membership
	nextPing time.Duration
	// reportedVersion is that of the last joint membership that was reported without waiting for a tick.
	reportedVersion uint32

	reporter reporter
	monitor  recovery.WitnessMonitor
	upload   *upload
}

type logIndexes struct {
	applied, commit, last uint64
}

type follower struct {
	id           group.MemberID
	deferred     deferredAppend
	lastResponse time.Duration
	// lastProgress is when the follower last had the whole log, or had synced or fetched more of it. Responses
	// alone do not show that its disk works.
	lastProgress time.Duration
	fetched      snapshotProgress
	spaceLevel   protocol.SpaceLevel
	isProven     bool
	nextProbe    time.Duration
	match        uint64
	// assumedMatch replaces match until the follower has acknowledged an entry in this term, or has requested a chunk.
	assumedMatch uint64
	isDeclining  bool
	// currentTicks counts the consecutive ticks at which the follower was responsive and had the
	// entries that were committed one tick earlier.
	currentTicks int
	writes       latencyMeter
	// health is from the follower's last heartbeat response.
	health nodeHealth
	// heartbeatSentAt is the ReplicaManager.now of the last heartbeat that the follower has acknowledged, or 0.
	heartbeatSentAt time.Duration
	// fasterSince is the value of ReplicaManager.now since which isMuchFaster has held, or 0.
	fasterSince time.Duration
	// verifiedHistory is the last one that the leader has found among its own applied states.
	verifiedHistory followerHistory
}

func newSupervisor(r *replica) *supervisor {
	last := r.raft.GetLast().Index
	s := &supervisor{replica: r, followers: map[group.MemberID]*follower{}, previous: logIndexes{commit: last, last: last}}
	for _, id := range r.state.membership.ListMembers() {
		if id != r.id {
			s.getFollower(id) // Until the first tick, compaction would otherwise ignore a follower that is down.
		}
	}
	s.findPendingChange()
	return s
}

func (s *supervisor) findPendingChange() {
	if pending := s.replica.listPendingMemberships(); len(pending) > 0 {
		s.pending = pending[len(pending)-1]
	}
}

// getFollower starts a member's timeouts at the first call for it.
func (s *supervisor) getFollower(id group.MemberID) *follower {
	if s.followers[id] == nil {
		s.followers[id] = &follower{id: id, lastResponse: s.replica.manager.clock, lastProgress: s.replica.manager.clock, assumedMatch: s.replica.raft.GetCompacted().Index}
		s.followerList = append(s.followerList, s.followers[id])
	}
	return s.followers[id]
}

func (s *supervisor) getTimeWithoutProgress(id group.MemberID) time.Duration {
	if id == s.replica.id {
		return 0
	}
	return s.replica.manager.clock - s.getFollower(id).lastProgress
}

func (s *supervisor) isResponsive(id group.MemberID) bool {
	return id == s.replica.id || s.replica.manager.clock-s.getFollower(id).lastResponse < responsiveTimeout
}

func (s *supervisor) recordChunkRequest(from group.MemberID, request *chunkRequest) {
	sender := s.followers[from]
	if sender == nil {
		return
	}
	if sender.assumedMatch = 0; sender.fetched.recordRequest(request) {
		sender.lastProgress = s.replica.manager.clock
	}
}

// admitResponse records a response of the current term, and reports whether Raft may see it.
func (s *supervisor) admitResponse(received *envelope) bool {
	r, from, message := s.replica, received.From, received.Raft
	if !r.state.membership.HasMember(from) {
		return false
	}
	sender := s.getFollower(from)
	if !r.verifyFollowerHistory(sender, message.History) {
		return false
	}
	sender.lastResponse, sender.isProven = r.manager.clock, received.IsProven
	if sender.match >= s.previous.last {
		sender.lastProgress = r.manager.clock
	}
	if message.Type == raftnode.HeartbeatResponse || message.Type == raftnode.AppendResponse {
		sender.spaceLevel = protocol.SpaceLevel(message.getHealth().SpaceLevel)
	}
	switch {
	case message.Type == raftnode.HeartbeatResponse:
		sender.isDeclining, sender.health = message.Reject, message.getHealth()
		sender.recordHeartbeatResponse(message, r.manager.now)
		if sender.match < s.previous.last {
			// While probing, the library resends a full append for each response, and a follower that
			// resumes responds to all the heartbeats of its pause at once.
			if r.manager.clock < sender.nextProbe {
				return false
			}
			sender.nextProbe = r.manager.clock + tickInterval/2
			r.probedFollower = from // An append from before the heartbeat may have been lost.
		}
	case message.Type != raftnode.AppendResponse:
	case message.Index > r.raft.GetLast().Index:
		return false
	case message.Reject && message.Index <= sender.match:
		return false // The follower has lost entries. Resending cannot help; it will raise the term.
	case message.Reject:
		r.probedFollower = from
	default:
		// Raft would take it for a repeat of durableIndex, and while probing would resend all that follows.
		isRedundant := message.Index > s.durableIndex && sender.match >= s.durableIndex
		if message.Index > sender.match {
			sender.match, sender.lastProgress, sender.fetched = message.Index, r.manager.clock, snapshotProgress{}
			s.recordAcknowledgement(from, message.Index)
			if from == s.handOverTarget {
				s.resetHandOverTimer() // It has yet to sync its campaign.
			}
		}
		if failpoint.IsEnabled("commit_before_leader_fsync") {
			return true
		}
		// An entry must not commit before it is on this disk: a follower that acknowledged it and then
		// lost its own disk learns of it only from this node. acknowledgeOwnWrite supplies the rest.
		message.Index = min(message.Index, s.durableIndex)
		return message.Index > 0 && !isRedundant
	}
	return true
}

// acknowledgeOwnWrite steps the leader's own acknowledgement, and those of followers that awaited it.
func (s *supervisor) acknowledgeOwnWrite(own *raftMessage) {
	r := s.replica
	if own.Term != r.raft.GetTerm() {
		return
	}
	previous := s.durableIndex
	s.durableIndex = own.Index
	r.stepRaft(r.id, own)
	for _, id := range r.state.membership.ListMembers() {
		if member := s.followers[id]; member != nil && member.match > previous {
			held := raftMessage{Type: raftnode.AppendResponse, Term: own.Term, Index: min(member.match, s.durableIndex)}
			r.stepRaft(id, &held)
		}
	}
}

func (s *supervisor) isChangingMembership() bool {
	return s.pending.Version > s.replica.state.membership.Version
}

// isBlockingProposals holds during a membership change, so that every batch is committed by a quorum of
// the membership that precedes it in the log. Recovery relies on that.
func (s *supervisor) isBlockingProposals() bool {
	return s.handOverTarget != 0 || s.isChangingMembership()
}

// getRetainedIndex returns the index above which followers still need the log. A fixed amount is kept even for an unresponsive
// one: after a restart it then fetches what it has missed, and not every row of the shard.
func (s *supervisor) getRetainedIndex() uint64 {
	retained := uint64(math.MaxUint64)
	compacted := s.replica.raft.GetCompacted().Index
	isLogShort := s.replica.raft.GetLogSize() <= retainedLogFactor*s.replica.manager.config.Tuning.LogCacheBytes
	for id, member := range s.followers { // Computes a minimum, so the order is irrelevant.
		if member.match >= compacted && s.isResponsive(id) {
			retained = min(retained, member.match)
		} else if match := cmp.Or(member.match, member.assumedMatch); match >= compacted && isLogShort && s.replica.state.membership.HasMember(id) {
			retained = min(retained, match)
		}
	}
	if s.upload != nil && s.upload.index >= compacted {
		retained = min(retained, s.upload.index)
	}
	return retained
}

func (s *supervisor) handleTick() {
	r := s.replica
	if r.manager.isDiskStalled() || !r.recovery.ReachesEvidence(r.raft.GetLast()) {
		r.raft.StepDown() // While it leads, no follower campaigns, and other shards choose no fallback broker.
		return
	}
	s.measureProgress()
	s.compareWithFollowers()
	s.expireUpload()
	r.compactLog()
	s.checkHandOver()
	if r.leadership != nil {
		s.reportToWitnesses()
		s.updateRetiredWitnesses()
	}
	if r.leadership != nil && !s.isBlockingProposals() && r.manager.isReplicated() && !r.manager.isShuttingDown {
		s.repairMembership()
	}
}

func (s *supervisor) measureProgress() {
	r := s.replica
	for _, id := range r.state.membership.ListMembers() {
		if id != r.id {
			member := s.getFollower(id)
			countTick(&member.currentTicks, s.isResponsive(id) && member.match >= s.previous.commit)
		}
	}
	indexes := logIndexes{applied: r.state.applied.Index, commit: r.raft.GetCommit(), last: r.raft.GetLast().Index}
	countTick(&s.stalledTicks, indexes.applied == s.previous.applied && indexes.applied < indexes.last)
	s.previous = indexes
}

// countTick maintains the number of consecutive ticks at which a condition held.
func countTick(tickCount *int, isHolding bool) {
	if *tickCount++; !isHolding {
		*tickCount = 0
	}
}
