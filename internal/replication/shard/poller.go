package shard

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// poller exchanges the messages of recovery, and carries out the decisions of a recovery.State.
type poller struct {
	replica *replica
	// lastSender is polled as well. It may be the only member that an empty or a removed replica knows of.
	lastSender group.MemberID
	// foreignSender is the last sender of another incarnation.
	foreignSender group.MemberID
}

// beginRecovery compares the replayed disk with the watermark.
func (p *poller) beginRecovery() {
	r := p.replica
	if r.recovery.Phase == recovery.PhaseRemoved {
		return
	}
	r.readIncarnation()
	loaded := r.manager.loadWatermark(r.shard)
	p.learnEvidence(loaded.GetEvidence())
	p.learnEvidence(r.manager.witness.getEvidence(r.shard).OmitMembership())
	if r.recovery.Start(loaded, r.sequence); r.recovery.IsProven() {
		r.watermark.stored = loaded
	} else if loaded.Member == r.id {
		failpoint.Count("disk_behind_watermark")
		r.logger.Warn("the disk lacks writes of this node's previous process", "last", r.raft.GetLast().Index, "committed", loaded.Committed.Index)
	} else if loaded.Member == 0 {
		r.watermark.reserveRun()
	}
}

func (p *poller) recheckEvidence() {
	p.replica.recovery.RecheckEvidence(p.replica.manager.witness.getEvidence(p.replica.shard))
}

// repeatPoll runs at each election timeout.
func (p *poller) repeatPoll() {
	p.recheckEvidence()
	p.replica.recovery.RepeatRound()
	p.sendPolls()
	p.checkRound()
}

// sendPolls also repeats the request to members that have responded, since they may know a newer
// membership by now.
func (p *poller) sendPolls() {
	recipients := p.replica.recovery.ListPolledVoters()
	if p.lastSender != 0 {
		recipients = group.UniteMembers(recipients, []group.MemberID{p.lastSender})
	}
	for _, member := range recipients {
		p.sendPoll(member)
	}
	for _, node := range p.replica.recovery.ListWitnessesToAsk() {
		p.sendWitnessRequest(node, witnessMessage{})
	}
}

func (p *poller) sendPoll(to group.MemberID) {
	r := p.replica
	r.sendEnvelope(&envelope{To: to, PollRequest: &pollRequest{Nonce: r.recovery.GetNonce(), Newest: r.recovery.GetNewest()}})
}

func (p *poller) sendWitnessRequest(to topology.NodeID, request witnessMessage) {
	r := p.replica
	request.Nonce = r.recovery.GetNonce()
	r.manager.sendEnvelope(to, &envelope{Shard: r.shard, Witness: &request})
}

// respondToPoll describes the log in memory, once that is durable. A leader thus reports, and keeps, every
// entry that the sender may have acknowledged before its restart.
func (p *poller) respondToPoll(from group.MemberID, request *pollRequest) {
	r := p.replica
	if failpoint.IsEnabled("responder_ignores_pollers_membership") {
		request.Newest = group.Membership{}
	}
	if r.recovery.Phase <= recovery.PhaseActive {
		if p.learnEvidence(recovery.Evidence{Membership: request.Newest}); r.recovery.Phase == recovery.PhaseRetiring {
			return
		}
		if r.recovery.HasUnsavedMembers() {
			r.writeLogRecord(nil)
		}
	}
	response := &envelope{To: from, PollResponse: r.recovery.DescribeReplica(request.Nonce, r.raft.GetTerm())}
	if failpoint.IsEnabled("poll_response_before_fsync") {
		r.sendEnvelope(response)
		return
	}
	if r.isLogDurable() || !r.manager.isDiskStalled() { // Otherwise the queue would grow without a bound.
		r.deferOutput(deferredOutput{envelope: response})
	}
}

func (p *poller) receivePollResponse(received *envelope) {
	if r := p.replica; r.recovery.RecordResponse(r.manager.clock, received.getRun(), received.PollResponse) {
		p.learnEvidence(received.PollResponse.Evidence)
		p.checkRound()
	}
}

func (p *poller) receiveWitnessResponse(from topology.NodeID, response *witnessMessage) {
	r := p.replica
	previous := r.recovery.GetWitnessRecord(from)
	if !r.recovery.RecordWitnessResponse(from, response.Nonce, response.Evidence, response.IsDeselected) {
		return
	}
	if p.learnEvidence(response.Evidence); r.leadership != nil {
		r.supervisor.handleWitnessResponse(from, previous.GetPoint())
	}
	p.checkRound()
}

// learnEvidence acts on what a member, a witness or the watermark knows. It may retire the replica.
func (p *poller) learnEvidence(learned recovery.Evidence) {
	r := p.replica
	isRelevant, hasNewerMembership := r.recovery.LearnEvidence(learned)
	switch newest := r.recovery.GetNewest(); {
	case !isRelevant:
		return
	case newest.HasRemoved(r.id):
		r.replaceWithEmpty(r.id)
		return
	case r.raft.GetRole() != raftnode.Follower && (!newest.HasVoter(r.id) || !r.recovery.ReachesEvidence(r.raft.GetLast())):
		r.raft.StepDown() // Ends its campaign or its term as leader, in which it must commit nothing.
	default:
		p.commitMembership(newest.Position)
	}
	if hasNewerMembership && r.recovery.Phase != recovery.PhaseActive {
		p.sendPolls()
	}
}

// commitMembership commits a change that is in the log. Otherwise an election would need a quorum of the previous
// membership, which may never exist again.
func (p *poller) commitMembership(changed group.Position) {
	if failpoint.IsEnabled("committed_membership_not_applied") {
		return
	}
	if node := p.replica.raft; node.IsRunning() && node.GetRole() != raftnode.Leader && changed.Index > node.GetCommit() && node.HasPosition(changed) {
		failpoint.Count("membership_committed_by_evidence")
		node.CommitThrough(changed.Index)
	}
}

// learnRuns saves the runs that a peer reports, before any later poll response leaves.
func (p *poller) learnRuns(runs group.RunTable) {
	if r := p.replica; r.recovery.Phase <= recovery.PhaseActive && r.recovery.MergeRuns(runs...) {
		p.restartSupersededRun()
		r.writeLogRecord(nil)
	}
}

func (p *poller) restartSupersededRun() {
	if r := p.replica; r.recovery.RestartSupersededRun() {
		r.raft.Stop()
		r.deferred, r.watermark.stored = nil, recovery.Watermark{}
		p.sendPolls()
	}
}

func (p *poller) checkRound() {
	p.restartSupersededRun()
	p.executeDecision(p.replica.recovery.Decide(p.replica.manager.clock))
}

func (p *poller) executeDecision(decision recovery.Decision) {
	switch decision.Outcome {
	case recovery.OutcomeWait:
	case recovery.OutcomePollAgain:
		p.sendPolls()
	case recovery.OutcomeCheckForLoss:
		p.checkForLostLog(decision)
	case recovery.OutcomeComplete:
		p.completeRound(decision)
	}
}

func (p *poller) completeRound(decision recovery.Decision) {
	r := p.replica
	wasPolling := r.recovery.Phase == recovery.PhasePolling
	highestTerm := max(r.raft.GetTerm(), r.recovery.CompleteRound(decision))
	if wasPolling {
		vote := r.id // It is spent, since this member may have cast it before the restart.
		if failpoint.IsEnabled("vote_not_spent") {
			vote = 0
		}
		r.raft.AdoptTerm(highestTerm, vote)
		r.election.resetTimer()
	}
	p.checkForLostLog(decision)
	p.checkCaughtUp()
	if wasPolling {
		r.election.scheduleFirstCampaign()
	}
}

func (p *poller) checkForLostLog(decision recovery.Decision) {
	if r := p.replica; r.recovery.CheckForLostLog(decision) {
		failpoint.Count("committed_entries_lost")
		r.manager.saveEvidence(r.shard, r.recovery.GetEvidence()) // A reboot would erase the watermark that it may have come from.
		r.writeLogRecord(nil)                                     // Saves the commit index, since only applied entries can conflict with the evidence.
		r.logger.Error("shard is halted because it has lost committed state", "reason", r.describeProblem())
	}
}

func (p *poller) checkCaughtUp() {
	if r := p.replica; r.recovery.CheckCaughtUp() {
		r.watermark.deferStore()
		r.logger.Debug("replica has recovered", "term", r.raft.GetTerm(), "last", r.raft.GetLast().Index)
	}
}
