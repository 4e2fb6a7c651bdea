package recovery

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Round collects the responses to one nonce, so that only those given after the round began count.
type Round struct {
	Nonce uint64
	// WitnessNonce differs from nonce once the voters have been polled again.
	WitnessNonce uint64
	Responses    map[group.MemberID]PollResult
	// WitnessHasRecord has a key for each witness that has responded.
	WitnessHasRecord map[topology.NodeID]bool
	// WitnessDeadline is a Replica.GetClock value, or 0 until the round has the responses that it requires.
	WitnessDeadline time.Duration
	IsComplete      bool
	// PriorCommit is the evidence when the round began. Only that is certain to be older than the responses.
	PriorCommit group.Position
	// PriorRuns holds the runs that were known when the round began.
	PriorRuns group.RunTable
}

// PollResult is a member's response in the current round.
type PollResult struct {
	*PollResponse
	// ProvenRunID is the sender's run id, or 0 if it has no proof.
	ProvenRunID uint64
	ReceivedAt  time.Duration // A Replica.GetClock value.
}

// HasEmptyDisk is false for an initial voter that has yet to receive an entry.
func (response *PollResponse) HasEmptyDisk() bool {
	return response.Last.Index == 0 && !response.HasJoinedCreation
}

// hasNewRun reports whether the latest run of id may have begun after the round did. Its disk may then have
// lost a write that another voter acknowledged after its own response. A later RecoveredID can mark a disk that has responded.
func (s *State) hasNewRun(id group.MemberID) bool {
	return s.Runs.GetRun(id) != s.PriorRuns.GetRun(id) && !failpoint.IsEnabled("round_spans_a_restart")
}

// listPolledMemberships returns, in no order, the newest committed membership and every later one in this log or an
// responder's. Earlier memberships are covered by newest.Position.
func (s *State) listPolledMemberships() []group.Membership {
	return s.listMembershipsKnownTo(s.HasResponded)
}

func (s *State) listMembershipsKnownTo(isCounted func(group.MemberID) bool) []group.Membership {
	pending := s.Replica.ListPendingMemberships()
	for member, response := range s.Responses {
		if isCounted(member) {
			pending = append(pending, response.Pending...)
		}
	}
	return append(slices.DeleteFunc(pending, func(later group.Membership) bool {
		return later.Version <= s.Newest.Version || failpoint.IsEnabled("pending_voters_not_polled")
	}), s.Newest)
}

// ListPolledVoters returns the voters of those memberships that are on other nodes.
func (s *State) ListPolledVoters() (voters []group.MemberID) {
	for _, polled := range s.listPolledMemberships() {
		voters = group.UniteMembers(voters, polled.Voters, polled.Outgoing)
	}
	return slices.DeleteFunc(voters, func(id group.MemberID) bool { return id.GetNode() == s.ID.GetNode() })
}

// HasResponded considers only the current round.
func (s *State) HasResponded(id group.MemberID) bool {
	return s.Responses[id].PollResponse != nil
}

// HasProof reports whether id is this replica or has responded, with a proof that no later run has voided.
func (s *State) HasProof(id group.MemberID) bool {
	runID := s.Responses[id].ProvenRunID
	return (id == s.ID && s.IsProven) || (runID != 0 && runID == s.Runs.GetID(id))
}

// HasLog reports whether id is this replica or has responded, with a disk that is neither empty nor marked.
func (s *State) HasLog(id group.MemberID) bool {
	return !s.HasEmptyDisk(id) && s.getMemberMark(id) == 0
}

// HasEmptyDisk also holds for another member that has not responded.
func (s *State) HasEmptyDisk(id group.MemberID) bool {
	if id == s.ID {
		return s.Replica.GetLast().Index == 0 && !s.HasJoinedCreation
	}
	return !s.HasResponded(id) || s.Responses[id].HasEmptyDisk()
}

// getMemberMark returns 0 for another member that has not responded.
func (s *State) getMemberMark(id group.MemberID) Mark {
	switch {
	case id == s.ID:
		return s.GetMark()
	case s.HasResponded(id):
		return s.Responses[id].Mark
	}
	return 0
}

func (s *State) isActiveResponder(id group.MemberID) bool {
	return s.HasResponded(id) && s.Responses[id].IsActive
}

func (s *State) isHaltedResponder(id group.MemberID) bool {
	return s.HasResponded(id) && s.Responses[id].IsHalted
}

// HasWitnessResponded considers only the current round.
func (s *State) HasWitnessResponded(id topology.NodeID) bool {
	_, HasResponded := s.WitnessHasRecord[id]
	return HasResponded
}

// ListUnresponsiveVoters returns the polled voters without a response in this round.
func (s *State) ListUnresponsiveVoters() []group.MemberID {
	return slices.DeleteFunc(s.ListPolledVoters(), s.HasResponded)
}

// ListUnresponsiveWitnesses includes the substitutes.
func (s *State) ListUnresponsiveWitnesses() []topology.NodeID {
	return slices.DeleteFunc(append(s.Witnesses.ListAll(), s.Witnesses.Substitutes...), s.HasWitnessResponded)
}

// HasPolledQuorum reports whether the voters that isCounted selects are a quorum of every polled membership.
func (s *State) HasPolledQuorum(isCounted func(group.MemberID) bool) bool {
	return !slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool { return !polled.HasQuorum(isCounted) })
}

// FindLongestLog returns the last position of the most recent log among the responding voters that isCounted selects.
func (s *State) FindLongestLog(isCounted func(group.MemberID) bool) (longest group.Position) {
	for member, response := range s.Responses { // Computes a maximum, so the order is irrelevant.
		// A non-voter's log can be the longest one, yet it cannot campaign to supply it.
		if response.IsVoter && isCounted(member) && s.Newest.HasVoter(member) && longest.IsBefore(response.Last) {
			longest = response.Last
		}
	}
	return longest
}
