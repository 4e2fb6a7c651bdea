package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// beginRecovery compares the replayed disk with the watermark.
func (r *replica) beginRecovery() {
	if r.isRetired() {
		r.beginRetirement()
		return
	}
	if r.recovery.Phase == recovery.PhaseRemoved {
		return
	}
	r.readIncarnation()
	loaded := r.manager.loadWatermark(r.shard)
	r.learnEvidence(loaded.getEvidence())
	r.learnEvidence(r.manager.witness.getEvidence(r.shard).OmitMembership())
	if missing := r.manager.witness.getRecord(r.shard).Displaced; missing != nil {
		r.learnEvidence(*missing)
	}
	if r.matchesWatermark(loaded) && !r.recovery.GetMark().IsProofVoid() {
		failpoint.Count("watermark_matched")
		r.clearMark()
		r.recovery.IsProven, r.watermark, r.recovery.RunID = true, loaded, loaded.RunID
		r.beginPollRound()
		return
	}
	if r.isBehindWatermark(loaded) {
		failpoint.Count("disk_behind_watermark")
		r.logger.Warn("the disk lacks writes of this node's previous process", "last", r.raft.GetLast().Index, "committed", loaded.Committed.Index)
		r.manager.addMark(r.shard, r.selectMark(recovery.CommitPoint{Position: loaded.Committed, Records: loaded.Records}))
	}
	r.markFormerDisk()
	r.beginRun(max(loaded.RunID, r.recovery.Runs.GetID(r.id)))
}

// completePollRound acts on the responses once they suffice. A later round replaces the target, which
// is unreachable if its only holder has lost an unacknowledged suffix since.
func (r *replica) completePollRound() {
	r.restartSupersededRun()
	if r.recovery.IsInQuorumBehind(r.recovery.PriorCommit) {
		r.manager.markRecordsOutdated()
	}
	r.completeVouch()
	switch r.recovery.Decide() {
	case recovery.OutcomeWait:
	case recovery.OutcomePollAgain:
		r.pollVotersAgain()
	case recovery.OutcomeComplete:
		r.adoptResponses(r.recovery.FindLongestLog(r.recovery.HasResponded))
	case recovery.OutcomeCheckForLoss:
		r.checkForLostLog(r.recovery.FindLongestLog(r.recovery.HasResponded))
	}
}

func (r *replica) adoptResponses(longest group.Position) {
	r.recovery.Target = slices.MaxFunc([]group.Position{longest, r.recovery.Newest.Position}, group.Position.Compare)
	highestTerm := max(r.raft.GetTerm(), r.recovery.Committed.Term, r.recovery.Target.Term, r.recovery.ForkTerm)
	for _, response := range r.recovery.Responses { // Computes a maximum, so the order is irrelevant.
		highestTerm = max(highestTerm, response.Term)
	}
	r.recovery.IsComplete, r.recovery.VouchDeadline = true, 0
	wasPolling := r.recovery.Phase == recovery.PhasePolling
	if wasPolling {
		if r.recovery.HasEmptyDisk(r.id) && r.recovery.Newest.HasVoter(r.id) {
			r.recovery.HasJoinedCreation = r.recovery.Target.Index == 0 && !r.recovery.KnowsOfCommit()
			if r.recovery.Target.Index > 0 {
				r.manager.addMark(r.shard, recovery.MarkRefilling) // A part of the log must not count as a log after a restart.
			}
		}
		// The vote is spent, since this member may have cast it before the restart.
		vote := r.id
		if failpoint.IsEnabled("vote_not_spent") {
			vote = 0
		}
		r.recovery.Phase, r.recovery.DiskRunID, r.hasUnsavedMembers = recovery.PhaseCatchingUp, r.recovery.RunID, true
		r.raft.AdoptTerm(highestTerm, vote)
		r.resetElectionTimer()
	}
	r.checkForLostLog(longest)
	r.checkCaughtUp()
	switch { // If there is a leader, its followers ignore the pre-vote.
	case !wasPolling || (!r.canCampaign() && !r.recovery.IsAwaitingInitialVoters()):
	case r.getRank() == 0:
		r.election.deadline = r.manager.clock
	case r.manager.clock >= recovery.WitnessTimeout: // The preferred node has had that long to start.
		r.setElectionTimer(0)
	}
}

// checkForLostLog halts the shard if the voters lack a commit that preceded their responses. A later commit is not in
// the responses of a healthy shard either, so it only begins another round.
func (r *replica) checkForLostLog(longest group.Position) {
	wasHalted, isLacking, prior := r.recovery.IsHalted(), r.raft.GetLeader() == 0 && r.recovery.LacksCommittedLog(longest), r.recovery.PriorCommit
	isCertain := r.recovery.Conflict != nil || (!longest.Reaches(prior) && !r.raft.GetLast().Reaches(prior) && r.recovery.Committed.Reaches(prior))
	r.recovery.IsLogLost = isLacking && (isCertain || failpoint.IsEnabled("halt_on_later_evidence"))
	if isLacking && !r.recovery.IsLogLost {
		r.pollVotersAgain()
	}
	if r.recovery.IsHalted() && !wasHalted {
		failpoint.Count("committed_entries_lost")
		r.markHaltedDirectory()
		r.manager.saveEvidence(r.shard, r.getEvidence()) // A reboot would erase the watermark that it may have come from.
		r.logger.Error("shard is halted because it has lost committed state", "reason", r.describeProblem())
	}
}

// checkCaughtUp may use the in-memory log, because no vote, poll response or watermark leaves before it is durable.
func (r *replica) checkCaughtUp() {
	if r.recovery.Phase == recovery.PhaseCatchingUp && r.recovery.IsElectable(r.raft.GetLast()) {
		r.recovery.Phase, r.recovery.IsProven = recovery.PhaseActive, true
		r.deferWatermark()
		r.logger.Debug("replica has recovered", "term", r.raft.GetTerm(), "last", r.raft.GetLast().Index)
	}
}
