package recovery

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// round collects the responses to one nonce, so that only those given after the round began count (rule 1).
type round struct {
	nonce     uint64
	responses map[group.MemberID]voterResponse
	// knownCommit is the evidence from before the round began.
	knownCommit group.Position
	// witnessHasRecord has a key for each witness that has responded.
	witnessHasRecord map[topology.NodeID]bool
	// witnessDeadline is 0 until the round has the responses that it requires.
	witnessDeadline time.Duration
	isComplete      bool
}

type voterResponse struct {
	*PollResponse
	// provenRunID is the sender's run id, or 0 if it has no proof.
	provenRunID uint64
	receivedAt  time.Duration
}

func (s *State) beginRound() {
	s.round = round{
		nonce: s.config.Random.Uint64(), knownCommit: s.committed.Position,
		responses: map[group.MemberID]voterResponse{}, witnessHasRecord: map[topology.NodeID]bool{},
	}
}

// GetNonce returns the value that this round's requests carry.
func (s *State) GetNonce() uint64 { return s.round.nonce }

// RepeatRound runs at each election timeout. A new round replaces the target, which is unreachable if its only holder has
// lost an unacknowledged suffix since (rule 4).
func (s *State) RepeatRound() {
	if s.Phase == PhaseActive && !s.ReachesEvidence(s.config.Replica.GetLast()) {
		s.Phase = PhaseCatchingUp // So that the status says whether any voter reaches the evidence.
	}
	if s.round.isComplete {
		witnessDeadline := s.round.witnessDeadline // A stopped witness delays only the first round that waits for it.
		s.beginRound()
		s.round.witnessDeadline = witnessDeadline
	}
}

// DescribeReplica returns the response to a poll. It must not leave before the log that it describes is durable (rule 2).
func (s *State) DescribeReplica(nonce, term uint64) *PollResponse {
	replica := s.config.Replica
	return &PollResponse{
		Nonce: nonce, Term: term, Last: replica.GetLast(), IsVoter: replica.GetApplied().Membership.HasVoter(s.config.ID),
		IsProven: s.isProven, IsActive: s.Phase == PhaseActive, Evidence: s.GetEvidence(), Pending: replica.ListPendingMemberships(),
	}
}

// RecordResponse reports whether a member's response is of this round. Its evidence then goes to LearnEvidence.
func (s *State) RecordResponse(now time.Duration, sender group.Run, response *PollResponse) (isCurrent bool) {
	if failpoint.IsEnabled("poll_without_nonce") {
		response.Nonce = s.round.nonce
	}
	if response.Nonce != s.round.nonce {
		return false
	}
	recorded := voterResponse{PollResponse: response, receivedAt: now}
	if response.IsProven {
		recorded.provenRunID = sender.ID
	}
	if s.Phase != PhaseActive {
		s.round.responses[sender.Member] = recorded
	}
	return true
}

// RecordWitnessResponse is RecordResponse for a witness. A remote node that is no witness in its own configuration is
// deselected. Its record may be frozen, so it can contradict a disk, but not confirm one.
func (s *State) RecordWitnessResponse(from topology.NodeID, nonce uint64, record Evidence, isDeselected bool) (isCurrent bool) {
	if failpoint.IsEnabled("witness_poll_without_nonce") {
		nonce = s.round.nonce
	}
	if nonce != s.round.nonce {
		return false
	}
	if !isDeselected || !slices.Contains(s.witnesses.remote, from) {
		s.round.witnessHasRecord[from] = record.Committed.Index > 0
	}
	s.witnessRecords[from] = record.OmitMembership()
	return true
}

// ListPolledVoters returns the voters of the polled memberships that are on other nodes.
func (s *State) ListPolledVoters() (voters []group.MemberID) {
	for _, polled := range s.listPolledMemberships(s.hasResponded) {
		voters = group.UniteMembers(voters, polled.Voters, polled.Outgoing)
	}
	return slices.DeleteFunc(voters, func(id group.MemberID) bool { return id.GetNode() == s.config.ID.GetNode() })
}

// ListWitnessesToAsk returns the nodes whose response this round still needs.
func (s *State) ListWitnessesToAsk() []topology.NodeID {
	if s.Phase == PhaseActive {
		return nil
	}
	witnesses := s.listUnresponsiveWitnesses()
	for _, node := range s.witnesses.listConfirming() {
		// One that had no record may have got its disk back. A cluster that awaits its bootstrap has none to find.
		if s.hasWitnessResponded(node) && !s.round.witnessHasRecord[node] && s.KnowsOfCommit() {
			witnesses = append(witnesses, node)
		}
	}
	return witnesses
}

// listPolledMemberships returns, in no order, the newest committed membership and every later one in this log or in that
// of a responder that isCounted selects. Earlier memberships are covered by newest.Position.
func (s *State) listPolledMemberships(isCounted func(group.MemberID) bool) []group.Membership {
	if failpoint.IsEnabled("pending_voters_not_polled") {
		return []group.Membership{s.newest}
	}
	pending := s.config.Replica.ListPendingMemberships()
	for member, response := range s.round.responses {
		if isCounted(member) {
			pending = append(pending, response.Pending...)
		}
	}
	return append(slices.DeleteFunc(pending, func(later group.Membership) bool { return later.Version <= s.newest.Version }), s.newest)
}

// hasPolledQuorum reports whether the voters that isCounted selects are a quorum of every polled membership.
func (s *State) hasPolledQuorum(isCounted func(group.MemberID) bool) bool {
	return !slices.ContainsFunc(s.listPolledMemberships(s.hasResponded), func(polled group.Membership) bool { return !polled.HasQuorum(isCounted) })
}

func (s *State) hasResponded(id group.MemberID) bool {
	return s.round.responses[id].PollResponse != nil
}

// hasProof reports whether id is this replica or has responded, with a proof that no later run has voided.
func (s *State) hasProof(id group.MemberID) bool {
	runID := s.round.responses[id].provenRunID
	return (id == s.config.ID && s.isProven) || (runID != 0 && runID == s.runs.GetID(id))
}

// hasLog reports whether id is this replica or has responded, with a log that is not empty.
func (s *State) hasLog(id group.MemberID) bool {
	return (id == s.config.ID && s.config.Replica.GetLast().Index > 0) || (s.hasResponded(id) && s.round.responses[id].Last.Index > 0)
}

func (s *State) isActiveResponder(id group.MemberID) bool {
	return s.hasResponded(id) && s.round.responses[id].IsActive
}

func (s *State) hasWitnessResponded(id topology.NodeID) bool {
	_, hasResponded := s.round.witnessHasRecord[id]
	return hasResponded
}

func (s *State) listUnresponsiveVoters() []group.MemberID {
	return slices.DeleteFunc(s.ListPolledVoters(), s.hasResponded)
}

func (s *State) listUnresponsiveWitnesses() []topology.NodeID {
	return slices.DeleteFunc(append(s.witnesses.ListAll(), s.witnesses.former...), s.hasWitnessResponded)
}

// findLongestLog returns the last position of the most recent log among the responding voters that isCounted selects.
func (s *State) findLongestLog(isCounted func(group.MemberID) bool) (longest group.Position) {
	for member, response := range s.round.responses { // Computes a maximum, so the order is irrelevant.
		// A non-voter's log can be the longest one, yet it cannot campaign to supply it.
		if response.IsVoter && isCounted(member) && s.newest.HasVoter(member) && longest.IsBefore(response.Last) {
			longest = response.Last
		}
	}
	return longest
}
