package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

func (r *replica) beginPollRound() {
	r.recovery.Round = recovery.Round{
		Nonce: r.manager.config.Random.Uint64(), Responses: map[group.MemberID]recovery.PollResult{}, WitnessHasRecord: map[topology.NodeID]bool{},
		PriorCommit: r.recovery.Committed.Position, PriorRuns: r.recovery.Runs,
	}
	r.recovery.WitnessNonce = r.recovery.Nonce
}

// pollVotersAgain keeps the witnesses' responses.
func (r *replica) pollVotersAgain() {
	previous := r.recovery.Round
	r.beginPollRound()
	r.recovery.WitnessNonce, r.recovery.WitnessHasRecord, r.recovery.WitnessDeadline = previous.WitnessNonce, previous.WitnessHasRecord, previous.WitnessDeadline
	r.sendVoterPolls()
}

// repeatPoll runs at each election timeout.
func (r *replica) repeatPoll() {
	r.recheckEvidence()
	if r.recovery.Phase == recovery.PhaseActive && !r.recovery.ReachesEvidence(r.raft.GetLast()) {
		r.recovery.Phase = recovery.PhaseCatchingUp // So that the status says whether any voter reaches the evidence.
	}
	if r.recovery.IsComplete {
		witnessDeadline := r.recovery.WitnessDeadline
		r.beginPollRound()
		r.recovery.WitnessDeadline = witnessDeadline // A round that replaces the target does not wait for a stopped witness again.
	}
	r.sendPolls()
	r.completePollRound()
}

// sendVoterPolls also repeats the request to members that have responded, since they may know a newer
// membership by now.
func (r *replica) sendVoterPolls() {
	recipients := r.recovery.ListPolledVoters()
	if sender := r.recovery.LastSender; sender != 0 {
		recipients = group.UniteMembers(recipients, []group.MemberID{sender})
	}
	for _, member := range recipients {
		r.sendEnvelope(&envelope{To: member, PollRequest: &pollRequest{Nonce: r.recovery.Nonce, Newest: r.recovery.Newest}})
	}
}

func (r *replica) sendPolls() {
	r.sendVoterPolls()
	if r.recovery.Phase == recovery.PhaseActive {
		return
	}
	witnesses := r.recovery.ListUnresponsiveWitnesses()
	for _, node := range r.recovery.Witnesses.ListConfirming() {
		// It may have got its disk back, or have found it to be old. A cluster that awaits its bootstrap has no record to find.
		if r.recovery.HasWitnessResponded(node) && r.recovery.KnowsOfCommit() {
			witnesses = append(witnesses, node)
		}
	}
	for _, node := range witnesses {
		r.sendWitnessRequest(node, witnessMessage{})
	}
}

func (r *replica) sendWitnessRequest(to topology.NodeID, request witnessMessage) {
	request.Nonce = r.recovery.WitnessNonce
	if r.recovery.VouchDeadline != 0 {
		request.VouchedRuns = group.RunTable{{Member: r.id, ID: r.recovery.RunID}}
	}
	r.manager.sendEnvelope(to, &envelope{Shard: r.shard, Witness: &request})
}

// respondToPoll describes the log in memory, once that is durable. A leader thus reports, and keeps, every
// entry that the poller may have acknowledged before its restart.
func (r *replica) respondToPoll(from group.MemberID, request *pollRequest) {
	if r.recovery.Phase <= recovery.PhaseActive && !failpoint.IsEnabled("responder_ignores_pollers_membership") {
		if r.learnEvidence(recovery.Evidence{Membership: request.Newest}); r.recovery.Phase == recovery.PhaseRetiring {
			return
		}
		if r.hasUnsavedMembers {
			r.writeLogRecord(nil)
		}
	}
	response := &envelope{To: from, PollResponse: &recovery.PollResponse{
		Nonce:         request.Nonce,
		Term:          r.raft.GetTerm(),
		Last:          r.raft.GetLast(),
		IsVoter:       r.state.membership.HasVoter(r.id),
		IsProven:      r.recovery.IsProven,
		Mark:          r.recovery.GetMark(),
		IsHalted:      r.recovery.IsHalted(),
		HasPassedPoll: r.recovery.Phase == recovery.PhaseCatchingUp || r.recovery.Phase == recovery.PhaseActive,
		IsActive:      r.recovery.Phase == recovery.PhaseActive,
		Evidence:      r.getEvidence(),
		Pending:       r.listPendingMemberships(),

		HasJoinedCreation: r.recovery.HasJoinedCreation,
		HasCreationRecord: r.hasRecordOfIncarnation(),
	}}
	if failpoint.IsEnabled("poll_response_before_fsync") {
		r.sendEnvelope(response)
	} else if r.isLogDurable() || !r.manager.isDiskStalled() { // Otherwise the queue would grow without a bound.
		r.deferOutput(deferredOutput{envelope: response})
	}
}

func (r *replica) receivePollResponse(received *envelope) {
	response := received.PollResponse
	if response.Nonce != r.recovery.Nonce && !failpoint.IsEnabled("poll_without_nonce") {
		return
	}
	result := recovery.PollResult{PollResponse: response, ReceivedAt: r.manager.clock}
	if response.IsProven {
		result.ProvenRunID = received.RunID
	}
	if r.recovery.Phase != recovery.PhaseActive {
		r.recovery.Responses[received.From] = result
	}
	r.recordJoinedVoter(received.From, response)
	r.learnEvidence(response.Evidence)
	r.completePollRound()
}

func (r *replica) receiveWitnessResponse(from topology.NodeID, response *witnessMessage) {
	r.learnRuns(response.VouchedRuns)
	if response.Nonce != r.recovery.WitnessNonce && !failpoint.IsEnabled("witness_poll_without_nonce") {
		return
	}
	if !response.IsDeselected || !slices.Contains(r.recovery.Witnesses.Remote, from) {
		r.recovery.WitnessHasRecord[from] = response.Evidence.Committed.Index > 0 && !response.HasNoRecord
	}
	previous := r.recovery.WitnessRecords[from]
	r.recovery.WitnessRecords[from] = response.Evidence.OmitMembership()
	if response.Displaced != nil {
		r.learnEvidence(*response.Displaced)
	}
	if r.learnEvidence(response.Evidence); r.leadership != nil {
		r.supervisor.handleWitnessResponse(from, previous.GetPoint(), response.Displaced)
	}
	r.completePollRound()
}

// listPendingMemberships returns the results of the unapplied changes in the log.
func (r *replica) listPendingMemberships() (pending []group.Membership) {
	current := r.state.membership
	for logEntry := range r.raft.RangeEntriesAfter(r.state.applied.Index) {
		if next, hasChanged := logEntry.ApplyTo(current); hasChanged {
			current = next
			pending = append(pending, next)
		}
	}
	return pending
}
