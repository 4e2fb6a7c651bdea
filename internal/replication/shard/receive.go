package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// receiveEnvelope handles a message addressed to this member, or to another one on this node.
func (r *replica) receiveEnvelope(received *envelope) {
	if r.phase == phaseDiverged || r.phase == phaseRetiring {
		return
	}
	if areDifferentIncarnations(received.Incarnation, r.rowIncarnation) {
		r.recovery.foreignSender = received.From
		return
	}
	r.recovery.lastSender = received.From
	if r.phase != phaseRemoved {
		r.adoptIncarnation(received.Incarnation)
	}
	r.learnRuns(r.listReportedRuns(received))
	r.recordWitnessed(received.WitnessedNodeCount)
	switch {
	case r.isSuperseded(received) && received.PollRequest == nil:
		// The sender may be a paused process whose node has since recovered elsewhere. Its next poll tells it so.
	case received.Raft != nil:
		if r.raft != nil && received.To == r.id && r.assembleAppend(received.From, received.Raft) {
			r.receiveRaftMessage(received)
		}
	case received.PollRequest != nil:
		r.answerPoll(received.From, received.PollRequest)
		if uint64(received.From) == r.hardState.Vote {
			r.cancelBackoff() // The candidate has restarted or timed out.
		}
	case received.To != r.id || r.phase == phaseRemoved:
	case received.PollAnswer != nil:
		r.receivePollAnswer(received)
	case received.ChunkRequest != nil && r.supervisor != nil:
		r.supervisor.recordChunkRequest(received.From, received.ChunkRequest)
		r.manager.setError(r.manager.wrapShardError(r.shard, r.supervisor.serveChunk(received.From, received.ChunkRequest)))
	case received.FragmentRequest != nil && r.supervisor != nil:
		r.serveFragment(received.From, received.FragmentRequest)
	case received.Chunk != nil && r.download != nil:
		r.manager.setError(r.manager.wrapShardError(r.shard, r.receiveChunk(received.Chunk)))
	}
}

// receiveRaftMessage applies the rules that the library lacks, then steps it.
func (r *replica) receiveRaftMessage(received *envelope) {
	message, from := received.Raft, received.From
	wasLeader, wasCandidate := r.role == raft.StateLeader, r.role == raft.StateCandidate
	isResponse := raft.IsResponseMsg(message.Type)
	var isAdmitted bool
	switch {
	case isResponse:
		isAdmitted = !wasLeader || message.Term != r.hardState.Term || r.supervisor.admitResponse(received)
	case received.MembershipVersion < r.newest.Version && !r.newest.hasVoter(from) && !failpoint.IsEnabled("former_voter_admitted"):
		// The sender leads or campaigns under a membership that has since demoted or removed it.
		failpoint.Count("former_voter_ignored")
	case message.Type == raftpb.MsgPreVote || message.Type == raftpb.MsgVote:
		isAdmitted = r.admitVoteRequest(from, message)
	case message.Type == raftpb.MsgTimeoutNow:
		isAdmitted = r.canCampaign()
	default:
		isAdmitted = r.admitLeaderMessage(from, message)
	}
	if !isAdmitted {
		return
	}
	r.stepRaft(message.decode(from, r.id))
	if isResponse && wasLeader && r.role != raft.StateLeader {
		// A follower raised its term to reset this leader's progress. No rival is campaigning.
		r.election.deadline = r.manager.clock
	}
	if message.Type == raftpb.MsgVoteResp && wasCandidate && r.role == raft.StateFollower {
		r.cancelBackoff() // It has lost the election.
	}
	r.checkCaughtUp()
}

// admitLeaderMessage checks an append, a heartbeat or a snapshot offer, and may rewrite it.
func (r *replica) admitLeaderMessage(from memberID, message *raftMessage) bool {
	isOffer := message.Type == raftpb.MsgSnap
	if isOffer {
		// As an empty append, it is acknowledged if the log has the offered position.
		message.Type, message.Commit, message.Entries = raftpb.MsgApp, message.Index, nil
	}
	if message.Term < r.hardState.Term {
		return true // The library answers with the newer term.
	}
	r.recordLeaderContact(from)
	if message.Type == raftpb.MsgHeartbeat {
		r.reportedLatency = message.getHealth().Latency
		return r.admitHeartbeat(message)
	}
	previous := position{Term: message.LogTerm, Index: message.Index}
	if r.contradictsCommitted(previous) ||
		slices.ContainsFunc(message.Entries, func(e entry) bool { return r.contradictsCommitted(e.Position) }) {
		r.stopAsDiverged(fmt.Sprintf("the leader's log from position=%v contradicts committed entries", previous))
		return false
	}
	if r.download != nil && r.download.isInstalling {
		return false
	}
	if r.hasPosition(previous) {
		r.download = nil
	} else if isOffer {
		r.acceptSnapshotOffer(from, message.Term)
	}
	// Refusing appends bounds the unapplied entries while the record store's disk is behind.
	return r.log.size <= retainedLogFactor*r.manager.config.Tuning.LogCacheBytes || !r.state.records.IsBacklogged()
}

// admitHeartbeat verifies the commit index, which the library trusts. The leader derives it from this
// member's acknowledgements, and a restored disk may lack the entries that those were for.
func (r *replica) admitHeartbeat(message *raftMessage) bool {
	committed := position{Term: message.LogTerm, Index: message.Commit}
	switch {
	case committed.Index <= r.log.getLast().Index && committed.Term == 0:
		message.Commit = 0 // The leader has compacted the entry, so it cannot be verified.
	case committed.Term != 0 && r.contradictsCommitted(committed):
		r.stopAsDiverged(fmt.Sprintf("the leader's committed position=%v contradicts committed entries", committed))
		return false
	case committed.Index > r.log.getLast().Index || !r.hasPosition(committed):
		// A leader never lowers a follower's match index, but a new term resets it.
		failpoint.Count("acknowledged_entries_missing")
		r.logger.Warn("acknowledged entries are missing from this disk", "acknowledged", committed.Index, "last", r.log.getLast().Index)
		if !failpoint.IsEnabled("lost_entries_keep_term") {
			r.adoptTerm(hardState{Term: message.Term + 1})
		}
		message.Commit = 0
	}
	return true
}

// hasPosition reports whether the log, including its compacted part, contains a leader's entry.
func (r *replica) hasPosition(at position) bool {
	return at.Index <= r.hardState.Commit || (at.Term != 0 && r.log.getTerm(at.Index) == at.Term)
}

// contradictsCommitted reports whether a current leader's entry differs from a committed one here.
// That can happen only after a false vouch, or the undetected loss of two disks.
func (r *replica) contradictsCommitted(at position) bool {
	if at.Index < r.log.compacted.Index {
		return at.Term > r.log.compacted.Term
	}
	return at.Index <= r.hardState.Commit && r.log.getTerm(at.Index) != at.Term
}

// stopAsDiverged ends a replica whose contents contradict its leader's. Its files may be the only copy of
// acknowledged writes, so only an operator deletes them.
func (r *replica) stopAsDiverged(reason string) {
	r.logger.Error("replica has diverged from its leader and is stopped", "reason", reason)
	r.stopRaft()
	r.phase, r.recovery.divergence = phaseDiverged, reason
	r.deferred, r.download = nil, nil
}
