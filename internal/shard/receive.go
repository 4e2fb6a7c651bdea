package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// receiveEnvelope handles a message addressed to this member, or to an earlier one on this node.
func (r *replica) receiveEnvelope(received *envelope) {
	if r.phase == phaseRetiring {
		return
	}
	r.recovery.lastSender = received.From
	switch {
	case received.Raft != nil:
		if r.raft != nil && received.To == r.id {
			r.receiveRaftMessage(received)
		}
	case received.PollRequest != nil:
		r.answerPoll(received.From, received.PollRequest)
		if uint64(received.From) == r.hardState.Vote {
			r.cancelBackoff() // The candidate has restarted or timed out.
		}
	case received.To != r.id || r.phase == phaseRemoved:
	case received.PollAnswer != nil:
		r.receivePollAnswer(received.From, received.PollAnswer)
	case received.ChunkRequest != nil && r.supervisor != nil:
		r.host.setError(r.host.wrapShardError(r.shard, r.supervisor.serveChunk(received.From, received.ChunkRequest)))
	case received.Chunk != nil && r.download != nil:
		r.host.setError(r.host.wrapShardError(r.shard, r.receiveChunk(received.Chunk)))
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
		isAdmitted = !wasLeader || message.Term != r.hardState.Term || r.supervisor.admitResponse(from, message)
	case received.MembershipVersion < r.newest.Version && !r.newest.hasVoter(from):
		// The sender leads or campaigns under a membership that has since demoted or removed it.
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
		r.election.deadline = r.host.clock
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
		return r.admitHeartbeat(message)
	}
	previous := position{Term: message.LogTerm, Index: message.Index}
	if r.contradictsCommitted(previous) ||
		slices.ContainsFunc(message.Entries, func(e entry) bool { return r.contradictsCommitted(e.Position) }) {
		r.rebuildFromPeers(fmt.Sprintf("the leader's log from position=%v contradicts committed entries", previous))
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
	return r.log.size <= retainedLogFactor*r.host.config.Tuning.LogCacheBytes || !r.state.records.IsBacklogged()
}

// admitHeartbeat verifies the commit index, which the library trusts. The leader derives it from this
// member's acknowledgements, and a restored disk may lack the entries that those were for.
func (r *replica) admitHeartbeat(message *raftMessage) bool {
	committed := position{Term: message.LogTerm, Index: message.Commit}
	switch {
	case committed.Index <= r.log.getLast().Index && committed.Term == 0:
		message.Commit = 0 // The leader has compacted the entry, so it cannot be verified.
	case committed.Term != 0 && r.contradictsCommitted(committed):
		r.rebuildFromPeers(fmt.Sprintf("the leader's committed position=%v contradicts committed entries", committed))
		return false
	case committed.Index > r.log.getLast().Index || !r.hasPosition(committed):
		// A leader never lowers a follower's match index, but a new term resets it.
		r.logger.Warn("acknowledged entries are missing from this disk", "acknowledged", committed.Index, "last", r.log.getLast().Index)
		r.adoptTerm(hardState{Term: message.Term + 1})
		message.Commit = 0
	}
	return true
}

// hasPosition reports whether the log, including its compacted part, contains a leader's entry.
func (r *replica) hasPosition(at position) bool {
	return at.Index <= r.hardState.Commit || (at.Term != 0 && r.log.getTerm(at.Index) == at.Term)
}

// contradictsCommitted reports whether a current leader's entry differs from a committed one here.
// That can happen only after an operator has vouched for a disk that lacked committed entries.
func (r *replica) contradictsCommitted(at position) bool {
	if at.Index < r.log.compacted.Index {
		return at.Term > r.log.compacted.Term
	}
	return at.Index <= r.hardState.Commit && r.log.getTerm(at.Index) != at.Term
}
