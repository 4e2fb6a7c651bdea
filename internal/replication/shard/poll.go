package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// pollRound collects the responses to one nonce, so that only those given after the round began count.
type pollRound struct {
	nonce uint64
	// witnessNonce differs from nonce once the voters have been polled again.
	witnessNonce uint64
	answers      map[memberID]pollResult
	// witnessHasRecord has a key for each witness that has responded.
	witnessHasRecord map[topology.NodeID]bool
	// witnessDeadline is a ReplicaManager.clock value, or 0 until the round has the responses that it requires.
	witnessDeadline time.Duration
	isComplete      bool
	// priorCommit is the evidence when the round began. Only that is certain to be older than the answers.
	priorCommit position
	// priorRuns holds the runs that were known when the round began.
	priorRuns runTable
}

// pollResult is a member's answer in the current round.
type pollResult struct {
	*pollAnswer
	// provenRunID is the sender's run id, or 0 if it has no proof.
	provenRunID uint64
	receivedAt  time.Duration // A ReplicaManager.clock value.
}

func (r *replica) beginPollRound() {
	r.recovery.pollRound = pollRound{
		nonce: r.manager.config.Random.Uint64(), answers: map[memberID]pollResult{}, witnessHasRecord: map[topology.NodeID]bool{},
		priorCommit: r.committed.position, priorRuns: r.runs,
	}
	r.recovery.witnessNonce = r.recovery.nonce
}

// hasNewRun reports whether the latest run of id may have begun after the round did. Its disk may then have
// lost a write that another voter acknowledged after its own answer. A later RecoveredID can mark a disk that has answered.
func (r *replica) hasNewRun(id memberID) bool {
	return r.runs.getRun(id) != r.recovery.priorRuns.getRun(id) && !failpoint.IsEnabled("round_spans_a_restart")
}

// pollVotersAgain keeps the witnesses' responses.
func (r *replica) pollVotersAgain() {
	previous := r.recovery.pollRound
	r.beginPollRound()
	r.recovery.witnessNonce, r.recovery.witnessHasRecord, r.recovery.witnessDeadline = previous.witnessNonce, previous.witnessHasRecord, previous.witnessDeadline
	r.sendVoterPolls()
}

// repeatPoll runs at each election timeout.
func (r *replica) repeatPoll() {
	r.recheckEvidence()
	if r.phase == phaseActive && !r.reachesEvidence(r.log.getLast()) {
		r.phase = phaseCatchingUp // So that the status says whether any voter reaches the evidence.
	}
	if r.recovery.isComplete {
		witnessDeadline := r.recovery.witnessDeadline
		r.beginPollRound()
		r.recovery.witnessDeadline = witnessDeadline // A round that replaces the target does not wait for a stopped witness again.
	}
	r.sendPolls()
	r.completePollRound()
}

// sendVoterPolls also repeats the request to members that have answered, since they may know a newer
// membership by now.
func (r *replica) sendVoterPolls() {
	recipients := r.listPolledVoters()
	if sender := r.recovery.lastSender; sender != 0 {
		recipients = insertMember(recipients, sender)
	}
	for _, member := range recipients {
		r.sendEnvelope(&envelope{To: member, PollRequest: &pollRequest{Nonce: r.recovery.nonce, Newest: r.newest}})
	}
}

func (r *replica) sendPolls() {
	r.sendVoterPolls()
	if r.phase == phaseActive {
		return
	}
	witnesses := r.listSilentWitnesses()
	for _, node := range r.witnesses.listConfirming() {
		// It may have got its disk back, or have found it to be old. A cluster that awaits its bootstrap has no record to find.
		if r.hasWitnessResponded(node) && r.knowsOfCommit() {
			witnesses = append(witnesses, node)
		}
	}
	for _, node := range witnesses {
		r.sendWitnessRequest(node, witnessMessage{})
	}
}

func (r *replica) sendWitnessRequest(to topology.NodeID, request witnessMessage) {
	request.Nonce = r.recovery.witnessNonce
	r.manager.sendEnvelope(to, &envelope{Shard: r.shard, Witness: &request})
}

// answerPoll describes the log in memory, once that is durable. A leader thus reports, and keeps, every
// entry that the poller may have acknowledged before its restart.
func (r *replica) answerPoll(from memberID, request *pollRequest) {
	if r.phase <= phaseActive && !failpoint.IsEnabled("responder_ignores_pollers_membership") {
		if r.learnEvidence(evidence{Membership: request.Newest}); r.phase == phaseRetiring {
			return
		}
		if r.hasUnsavedMembers {
			r.writeLogRecord(nil)
		}
	}
	answer := &envelope{To: from, PollAnswer: &pollAnswer{
		Nonce:         request.Nonce,
		Term:          r.hardState.Term,
		Last:          r.log.getLast(),
		IsVoter:       r.state.membership.hasVoter(r.id),
		IsProven:      r.isProven,
		Mark:          r.getMark(),
		IsHalted:      r.isHalted(),
		HasPassedPoll: r.phase == phaseCatchingUp || r.phase == phaseActive,
		IsActive:      r.phase == phaseActive,
		Evidence:      r.getEvidence(),
		Pending:       r.listPendingMemberships(),
	}}
	if failpoint.IsEnabled("poll_response_before_fsync") {
		r.sendEnvelope(answer)
	} else if r.isLogDurable() || !r.manager.isDiskStalled() { // Otherwise the queue would grow without a bound.
		r.deferOutput(deferredOutput{envelope: answer})
	}
}

func (r *replica) receivePollAnswer(received *envelope) {
	answer := received.PollAnswer
	if answer.Nonce != r.recovery.nonce && !failpoint.IsEnabled("poll_without_nonce") {
		return
	}
	result := pollResult{pollAnswer: answer, receivedAt: r.manager.clock}
	if answer.IsProven {
		result.provenRunID = received.RunID
	}
	if r.phase != phaseActive {
		r.recovery.answers[received.From] = result
	}
	r.learnEvidence(answer.Evidence)
	r.completePollRound()
}

func (r *replica) receiveWitnessResponse(from topology.NodeID, response *witnessMessage) {
	if response.Nonce != r.recovery.witnessNonce && !failpoint.IsEnabled("witness_poll_without_nonce") {
		return
	}
	if !response.IsDeselected || !slices.Contains(r.witnesses.remote, from) {
		r.recovery.witnessHasRecord[from] = response.Evidence.Committed.Index > 0 && !response.HasNoRecord
	}
	previous := r.recovery.witnessRecords[from]
	r.recovery.witnessRecords[from] = response.Evidence.omitMembership()
	if response.Displaced != nil {
		r.learnEvidence(*response.Displaced)
	}
	if r.learnEvidence(response.Evidence); r.leadership != nil {
		r.supervisor.handleWitnessResponse(from, previous.getPoint(), response.Displaced)
	}
	r.completePollRound()
}

// listPendingMemberships returns the results of the unapplied changes in the log.
func (r *replica) listPendingMemberships() (pending []membership) {
	current := r.state.membership
	for _, logEntry := range r.log.getEntriesAfter(r.state.applied.Index) {
		if next, change := current.applyEntry(logEntry); change != nil {
			current = next
			pending = append(pending, next)
		}
	}
	return pending
}

// listPolledMemberships returns, in no order, the newest committed membership and every later one in this log or an
// answerer's. Earlier memberships are covered by newest.Position.
func (r *replica) listPolledMemberships() []membership {
	return r.listMembershipsKnownTo(r.hasAnswered)
}

func (r *replica) listMembershipsKnownTo(isCounted func(memberID) bool) []membership {
	pending := r.listPendingMemberships()
	for member, answer := range r.recovery.answers {
		if isCounted(member) {
			pending = append(pending, answer.Pending...)
		}
	}
	return append(slices.DeleteFunc(pending, func(later membership) bool {
		return later.Version <= r.newest.Version || failpoint.IsEnabled("pending_voters_not_polled")
	}), r.newest)
}

// listPolledVoters returns the voters of those memberships that are on other nodes.
func (r *replica) listPolledVoters() (voters []memberID) {
	for _, polled := range r.listPolledMemberships() {
		voters = uniteMembers(voters, polled.Voters, polled.Outgoing)
	}
	return slices.DeleteFunc(voters, func(id memberID) bool { return id.getNode() == r.id.getNode() })
}

func (r *replica) hasAnswered(id memberID) bool { return r.recovery.answers[id].pollAnswer != nil }

// hasProof reports whether id is this replica or has answered, with a proof that no later run has voided.
func (r *replica) hasProof(id memberID) bool {
	runID := r.recovery.answers[id].provenRunID
	return (id == r.id && r.isProven) || (runID != 0 && runID == r.runs.getID(id))
}

// hasLog reports whether id is this replica or has answered, with a log that is neither empty nor marked.
func (r *replica) hasLog(id memberID) bool { return !r.hasEmptyLog(id) && r.getMemberMark(id) == 0 }

func (r *replica) hasEmptyLog(id memberID) bool {
	return (id != r.id || r.log.getLast().Index == 0) && (!r.hasAnswered(id) || r.recovery.answers[id].Last.Index == 0)
}

// getMemberMark returns 0 for another member that has not answered.
func (r *replica) getMemberMark(id memberID) diskMark {
	switch {
	case id == r.id:
		return r.getMark()
	case r.hasAnswered(id):
		return r.recovery.answers[id].Mark
	}
	return 0
}

func (r *replica) isActiveResponder(id memberID) bool {
	return r.hasAnswered(id) && r.recovery.answers[id].IsActive
}

func (r *replica) isHaltedResponder(id memberID) bool {
	return r.hasAnswered(id) && r.recovery.answers[id].IsHalted
}

func (r *replica) hasWitnessResponded(id topology.NodeID) bool {
	_, hasResponded := r.recovery.witnessHasRecord[id]
	return hasResponded
}

func (r *replica) listSilentVoters() []memberID {
	return slices.DeleteFunc(r.listPolledVoters(), r.hasAnswered)
}

func (r *replica) listSilentWitnesses() []topology.NodeID {
	return slices.DeleteFunc(append(r.witnesses.listAll(), r.witnesses.substitutes...), r.hasWitnessResponded)
}

// hasPolledQuorum reports whether the voters that isCounted selects are a quorum of every polled membership.
func (r *replica) hasPolledQuorum(isCounted func(memberID) bool) bool {
	return !slices.ContainsFunc(r.listPolledMemberships(), func(polled membership) bool { return !polled.hasQuorum(isCounted) })
}

// findLongestLog returns the last position of the most recent log among the answering voters that isCounted selects.
func (r *replica) findLongestLog(isCounted func(memberID) bool) (longest position) {
	for member, answer := range r.recovery.answers { // Computes a maximum, so the order is irrelevant.
		// A non-voter's log can be the longest one, yet it cannot campaign to supply it.
		if answer.IsVoter && isCounted(member) && r.newest.hasVoter(member) && longest.isBefore(answer.Last) {
			longest = answer.Last
		}
	}
	return longest
}
