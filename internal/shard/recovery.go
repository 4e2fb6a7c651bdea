package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/escrowd/escrowd/internal/topology"
)

// recovery is the state of the restart rule. A replica cannot tell whether its disk is old, so every
// start polls the other voters for the terms and entries that it may have promised to keep.
// spec/recovery.md has the model, and journal/restart-rule.md the reasons.
type recovery struct {
	// nonce identifies the current round, so that only answers given after the restart count.
	nonce   uint64
	answers map[memberID]*pollAnswer
	// target is the log position that ends phaseCatchingUp.
	target position
	// lastSender is polled as well. It may be the only member that an empty replica knows of.
	lastSender memberID
}

func (r *replica) beginPollRound() {
	r.recovery.nonce = r.host.config.Random.Uint64()
	r.recovery.answers = map[memberID]*pollAnswer{}
}

// sendPolls also repeats the request to members that have answered, since they may know a newer
// membership by now.
func (r *replica) sendPolls() {
	recipients := r.listPolledVoters()
	if sender := r.recovery.lastSender; sender != 0 {
		recipients = insertMember(recipients, sender)
	}
	for _, member := range recipients {
		r.sendEnvelope(&envelope{To: member, PollRequest: &pollRequest{Nonce: r.recovery.nonce}})
	}
}

// answerPoll describes the log in memory, once that is durable. A leader thus reports, and keeps, every
// entry that the poller may have acknowledged before its restart.
func (r *replica) answerPoll(from memberID, request *pollRequest) {
	r.deferOutput(deferredOutput{envelope: &envelope{To: from, PollAnswer: &pollAnswer{
		Nonce:   request.Nonce,
		Term:    r.hardState.Term,
		Last:    r.log.getLast(),
		IsVoter: r.state.membership.hasVoter(r.id),
		Newest:  r.newest,
		Pending: r.listPendingMemberships(),
	}}})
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

func (r *replica) receivePollAnswer(from memberID, answer *pollAnswer) {
	if answer.Nonce != r.recovery.nonce || !answer.Newest.isValid() {
		return
	}
	isNewer := r.learnMembership(answer.Newest)
	if r.newest.hasRemoved(r.id) {
		r.replaceWithEmpty(r.id)
		return
	}
	if r.role != raft.StateFollower && !r.newest.hasVoter(r.id) {
		r.restartRaft() // Ends its campaign or its term as leader, in which it could commit nothing.
	}
	if r.phase == phaseActive {
		return
	}
	r.recovery.answers[from] = answer
	if isNewer {
		r.sendPolls()
	}
	r.completePollRound()
}

func (r *replica) learnMembership(committed membership) (isNewer bool) {
	if committed.Version <= r.newest.Version {
		return false
	}
	r.newest = committed
	return true
}

// listPolledVoters returns the other voters of the newest committed membership, and of every later one
// in this log or an answerer's. Earlier memberships are covered by newest.Position.
func (r *replica) listPolledVoters() []memberID {
	voters := slices.Clone(r.newest.Voters)
	candidates := r.listPendingMemberships()
	for _, answer := range r.recovery.answers { // The result is sorted, so the order is irrelevant.
		candidates = append(candidates, answer.Pending...)
	}
	for _, pending := range candidates {
		if pending.Version > r.newest.Version {
			voters = append(voters, pending.Voters...)
		}
	}
	slices.Sort(voters)
	return slices.DeleteFunc(slices.Compact(voters), func(id memberID) bool { return id.getNode() == r.id.getNode() })
}

func (r *replica) listSilentVoters() []memberID {
	return slices.DeleteFunc(r.listPolledVoters(), func(id memberID) bool { return r.recovery.answers[id] != nil })
}

// completePollRound acts on the answers once all have arrived. A later round replaces the target, which
// is unreachable if its only holder has lost an unacknowledged suffix since.
func (r *replica) completePollRound() {
	if r.phase <= phaseCatchingUp && r.newest.hasMember(r.id) && len(r.listSilentVoters()) == 0 {
		r.adoptAnswers()
	}
}

func (r *replica) adoptAnswers() {
	highestTerm, target := r.hardState.Term, r.newest.Position
	for member, answer := range r.recovery.answers { // Computes maxima, so the order is irrelevant.
		highestTerm = max(highestTerm, answer.Term)
		// A non-voter's log can be the longest one, yet it cannot campaign to supply it.
		if answer.IsVoter && r.newest.hasVoter(member) && target.isBefore(answer.Last) {
			target = answer.Last
		}
	}
	r.recovery.target = target
	r.beginPollRound()
	wasPolling := r.phase == phasePolling
	if wasPolling {
		// The vote is spent, since this member may have cast it before the restart.
		r.phase = phaseCatchingUp
		r.adoptTerm(hardState{Term: highestTerm, Vote: uint64(r.id)})
		r.resetElectionTimer()
	}
	r.checkCaughtUp()
	if wasPolling && r.canCampaign() && r.getRank() == 0 {
		r.election.deadline = r.host.clock // If there is a leader, its followers ignore the pre-vote.
	}
}

// adoptTerm sets the term and the vote of next. Until they are durable, the replica's acknowledgements
// and votes are deferred like any others.
func (r *replica) adoptTerm(next hardState) {
	r.hardState.Term, r.hardState.Vote = next.Term, next.Vote
	r.writeLogRecord(nil)
	r.restartRaft()
}

// checkCaughtUp may use the in-memory log, because no vote or vote request leaves before it is durable.
func (r *replica) checkCaughtUp() {
	if r.phase == phaseCatchingUp && !r.log.getLast().isBefore(r.recovery.target) {
		r.phase = phaseActive
		r.logger.Debug("replica has recovered", "term", r.hardState.Term, "last", r.log.getLast().Index)
	}
}

// Vouch ends the wait that GetStatus reports for a recovering replica, on the operator's word that this
// disk has not been restored or wiped. If it has, and only the silent members hold some acknowledged
// batches, those batches are lost.
func (h *Host) Vouch(shard topology.ShardID) error {
	r := h.findReplica(shard)
	switch {
	case r == nil || r.phase > phaseActive:
		return fmt.Errorf("this node has no replica of shard=%s", h.config.Cluster.FormatShard(shard))
	case r.phase == phaseActive:
		return fmt.Errorf("the replica of shard=%s is not recovering", h.config.Cluster.FormatShard(shard))
	}
	r.logger.Warn("an operator vouched for this disk", "problem", r.describeProblem())
	if r.phase == phasePolling {
		r.adoptAnswers() // What the other voters hold is still fetched first.
	} else {
		r.phase = phaseActive
	}
	return nil
}

// rebuildFromPeers discards a replica whose contents contradict its leader's.
func (r *replica) rebuildFromPeers(reason string) {
	r.logger.Error("replica has diverged; rebuilding it from its peers", "reason", reason)
	r.host.counters.Rebuilds++
	r.replaceWithEmpty(r.id)
}
