package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// receiveEnvelope handles a message addressed to this member, or to another one on this node.
func (r *replica) receiveEnvelope(received *envelope) {
	if r.recovery.Phase == recovery.PhaseDiverged || r.recovery.Phase == recovery.PhaseRetiring {
		return
	}
	if recovery.AreDifferentIncarnations(received.Incarnation, r.rowIncarnation) {
		r.recovery.ForeignSender = received.From
		return
	}
	r.recovery.LastSender = received.From
	if r.recovery.Phase != recovery.PhaseRemoved {
		r.adoptIncarnation(received.Incarnation)
	}
	r.learnRuns(r.listReportedRuns(received))
	r.recordWitnessed(received.WitnessedNodeCount)
	switch {
	case r.isSuperseded(received) && received.PollRequest == nil:
		// The sender may be a paused process whose node has since recovered elsewhere. Its next poll tells it so.
	case received.Raft != nil:
		if r.raft.IsRunning() && received.To == r.id && r.assembleAppend(received.From, received.Raft) {
			r.receiveRaftMessage(received)
		}
	case received.PollRequest != nil:
		r.respondToPoll(received.From, received.PollRequest)
		if uint64(received.From) == r.raft.GetHardState().Vote {
			r.cancelBackoff() // The candidate has restarted or timed out.
		}
	case received.To != r.id || r.recovery.Phase == recovery.PhaseRemoved:
	case received.PollResponse != nil:
		r.receivePollResponse(received)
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
	wasLeader, wasCandidate := r.raft.GetRole() == raftnode.Leader, r.raft.GetRole() == raftnode.Candidate
	isResponse := message.Type.IsResponse()
	var isAdmitted bool
	switch {
	case isResponse:
		isAdmitted = !wasLeader || message.Term != r.raft.GetTerm() || r.supervisor.admitResponse(received)
	case received.MembershipVersion < r.recovery.Newest.Version && !r.recovery.Newest.HasVoter(from) && !failpoint.IsEnabled("former_voter_admitted"):
		// The sender leads or campaigns under a membership that has since demoted or removed it.
		failpoint.Count("former_voter_ignored")
	case message.Type == raftnode.PreVote || message.Type == raftnode.Vote:
		isAdmitted = r.admitVoteRequest(from, message)
	case message.Type == raftnode.TimeoutNow:
		isAdmitted = r.canCampaign()
	default:
		isAdmitted = r.admitLeaderMessage(from, message)
	}
	if !isAdmitted {
		return
	}
	r.stepRaft(from, message)
	if isResponse && wasLeader && r.raft.GetRole() != raftnode.Leader {
		// A follower raised its term to reset this leader's progress. No rival is campaigning.
		r.election.deadline = r.manager.clock
	}
	if message.Type == raftnode.VoteResponse && wasCandidate && r.raft.GetRole() == raftnode.Follower {
		r.cancelBackoff() // It has lost the election.
	}
	r.checkCaughtUp()
}

// admitLeaderMessage checks an append, a heartbeat or a snapshot offer, and may rewrite it.
func (r *replica) admitLeaderMessage(from group.MemberID, message *raftMessage) bool {
	isOffer := message.Type == raftnode.SnapshotOffer
	if isOffer {
		// As an empty append, it is acknowledged if the log has the offered position.
		message.Type, message.Commit, message.Entries = raftnode.Append, message.Index, nil
	}
	if message.Term < r.raft.GetTerm() {
		return true // The library responds with the newer term.
	}
	r.recordLeaderContact(from)
	r.recordJoinedTerm(message.Term)
	if message.Type == raftnode.Heartbeat {
		r.reportedLatency, r.heartbeatIndex = message.getHealth().Latency, message.Index
		return r.admitHeartbeat(message)
	}
	previous := group.Position{Term: message.LogTerm, Index: message.Index}
	if r.raft.ContradictsCommitted(previous) ||
		slices.ContainsFunc(message.Entries, func(e raftnode.Entry) bool { return r.raft.ContradictsCommitted(e.Position) }) {
		r.stopAsDiverged(fmt.Sprintf("the leader's log from position=%v contradicts committed entries", previous))
		return false
	}
	if r.download != nil && r.download.isInstalling {
		return false
	}
	if r.raft.HasPosition(previous) {
		r.download = nil
	} else if isOffer {
		r.acceptSnapshotOffer(from, message.Term)
	}
	if !isOffer {
		r.recordLeaderCommit(message.Commit)
	}
	dataBytes := 0
	for _, entry := range message.Entries {
		dataBytes += len(entry.Data)
	}
	if len(message.Entries) > 0 && !r.manager.hasSpaceForEntries(dataBytes) {
		if !r.manager.isLogPausedForCheckpoint() {
			r.spaceWaitUntil = r.manager.clock + stallTimeout
		}
		return false
	}
	// Refusing appends bounds the unapplied entries while the record store's disk is behind.
	return r.raft.GetLogSize() <= retainedLogFactor*r.manager.config.Tuning.LogCacheBytes || !r.state.records.IsBacklogged()
}

// admitHeartbeat verifies the commit index, which the library trusts. The leader derives it from this
// member's acknowledgements, and a restored disk may lack the entries that those were for.
func (r *replica) admitHeartbeat(message *raftMessage) bool {
	committed := group.Position{Term: message.LogTerm, Index: message.Commit}
	switch {
	case committed.Index <= r.raft.GetLast().Index && committed.Term == 0:
		message.Commit = 0 // The leader has compacted the entry, so it cannot be verified.
	case committed.Term != 0 && r.raft.ContradictsCommitted(committed):
		r.stopAsDiverged(fmt.Sprintf("the leader's committed position=%v contradicts committed entries", committed))
		return false
	case committed.Index > r.raft.GetLast().Index || !r.raft.HasPosition(committed):
		// A leader never lowers a follower's match index, but a new term resets it.
		failpoint.Count("acknowledged_entries_missing")
		r.logger.Warn("acknowledged entries are missing from this disk", "acknowledged", committed.Index, "last", r.raft.GetLast().Index)
		if r.recovery.GetMark() == 0 && !failpoint.IsEnabled("follower_without_entries_confirms") { // Whatever set a mark has checked the records.
			r.manager.markRecordsOutdated()
		}
		if !failpoint.IsEnabled("lost_entries_keep_term") {
			r.raft.AdoptTerm(message.Term+1, 0)
		}
		message.Commit = 0
	}
	return true
}

// stopAsDiverged ends a replica whose contents contradict its leader's. Its files may be the only copy of
// acknowledged writes, so only an operator deletes them.
func (r *replica) stopAsDiverged(reason string) {
	r.logger.Error("replica has diverged from its leader and is stopped", "reason", reason)
	r.raft.Stop()
	r.recovery.Phase, r.recovery.Divergence = recovery.PhaseDiverged, reason
	r.deferred, r.download = nil, nil
}
