package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Outcome is what the responses of a round allow.
type Outcome int

const (
	// OutcomeWait allows nothing new.
	OutcomeWait Outcome = iota
	// OutcomePollAgain means that another round has begun, whose requests the caller must send.
	OutcomePollAgain
	// OutcomeCheckForLoss allows only CheckForLostLog. One record proves a loss, so that needs no quorum of witnesses.
	OutcomeCheckForLoss
	// OutcomeComplete also allows CompleteRound.
	OutcomeComplete
)

// Decision is the result of Decide, DecideCreation or DecideVouch.
type Decision struct {
	Outcome Outcome
	// longest is the last position of the most recent log among the voters that the decision counts.
	longest group.Position
}

// Decide applies rules 1, 12 and 13 to the responses so far.
func (s *State) Decide(now time.Duration) Decision {
	if s.Phase > PhaseCatchingUp || s.round.isComplete || !s.newest.HasMember(s.config.ID) {
		return Decision{}
	}
	switch isComplete, longest := s.hasEnoughResponses(now), s.findLongestLog(s.hasResponded); {
	case !isComplete && len(s.listUnresponsiveVoters()) > 0:
		return Decision{}
	case s.mayPredateEvidence(longest):
		previous := s.round
		s.beginRound()
		s.round.witnessHasRecord, s.round.witnessDeadline = previous.witnessHasRecord, previous.witnessDeadline
		return Decision{Outcome: OutcomePollAgain}
	case isComplete:
		return Decision{OutcomeComplete, longest}
	default:
		return Decision{OutcomeCheckForLoss, longest}
	}
}

// mayPredateEvidence reports whether the logs lack only evidence that has arrived during the round. The shard may have
// committed that after the voters responded.
func (s *State) mayPredateEvidence(longest group.Position) bool {
	known := s.round.knownCommit
	return s.conflict == nil && s.lacksCommittedLog(longest) && (longest.Reaches(known) || s.config.Replica.GetLast().Reaches(known))
}

// hasEnoughResponses is the table of rule 1.
func (s *State) hasEnoughResponses(now time.Duration) bool {
	haveAllResponded := len(s.listUnresponsiveVoters()) == 0
	if failpoint.IsEnabled("poll_one_voter") {
		haveAllResponded = len(s.round.responses) > 0
	}
	// Proven voters that are a quorum hold every committed change, so the membership is not a former one.
	if s.hasPolledQuorum(s.hasProof) {
		// A forgotten vote or acknowledgement may be known to just one voter. A learner has given none that counts.
		isVoter := slices.ContainsFunc(s.listPolledMemberships(s.hasResponded), func(polled group.Membership) bool { return polled.HasVoter(s.config.ID) })
		// Watermarks are stale on machines that the whole quorum has left and returned to, which only a witness can tell.
		return (haveAllResponded || s.isProven || !isVoter) && (s.hasPolledQuorum(s.isActiveResponder) || s.awaitEvidence(now))
	}
	if failpoint.IsEnabled("recovery_without_witnesses") {
		return haveAllResponded
	}
	if failpoint.IsEnabled("shard_created_without_bootstrap") {
		if s.DecideCreation(now).Outcome == OutcomeComplete {
			return true
		}
	}
	// An empty disk confirms nothing. If most are empty, the others may never have received what those committed.
	hasLogQuorum := s.hasPolledQuorum(s.hasLog)
	if failpoint.IsEnabled("empty_voter_counted") {
		hasLogQuorum = true
	}
	return haveAllResponded && hasLogQuorum && !s.hasConflictingIncarnation && s.hasWitnessQuorum() && s.awaitEvidence(now)
}

// hasWitnessQuorum reports whether enough witnesses could have contradicted the voters. One without a record could
// not: it may be new or wiped.
func (s *State) hasWitnessQuorum() bool {
	isCounted := func(id topology.NodeID) bool {
		if failpoint.IsEnabled("empty_witness_counted") {
			return s.hasWitnessResponded(id)
		}
		return s.round.witnessHasRecord[id] || (s.isUnwitnessed && s.hasWitnessResponded(id))
	}
	return !slices.ContainsFunc(s.listPolledMemberships(s.hasResponded), func(polled group.Membership) bool {
		return !s.SelectIndependentWitnesses(polled.Voters).hasReadQuorum(isCounted, s.hasWitnessResponded)
	})
}

// SelectIndependentWitnesses omits the nodes of voters, and drained nodes, which may have been switched off.
func (s *State) SelectIndependentWitnesses(voters []group.MemberID) WitnessSet {
	return s.witnesses.ExcludeVoters(voters).excludeLocal(func(id topology.NodeID) bool { return group.IsDrained(s.cluster, id) })
}

// awaitEvidence reports whether a quorum that has been down may resume (rule 12). It waits until every witness has
// responded, or Config.WitnessTimeout has passed since the round's first call.
//
// A node's replicas share a disk, so evidence against one applies to all. A shard that was idle since a backup could
// serve on it, but would then lose those writes when the latest directories return for a halted one.
func (s *State) awaitEvidence(now time.Duration) (mayResume bool) {
	s.round.witnessDeadline = cmp.Or(s.round.witnessDeadline, now+s.config.WitnessTimeout)
	if failpoint.IsEnabled("witnesses_not_awaited") {
		return true
	}
	mayHalt := func(neighbor *State) bool {
		return neighbor.Phase == PhasePolling &&
			(neighbor.lacksCommittedLog(neighbor.findLongestLog(neighbor.hasResponded)) || !neighbor.haveAllWitnessesResponded())
	}
	hasAllEvidence := s.haveAllWitnessesResponded() && !slices.ContainsFunc(s.config.Replica.ListNeighbors(), mayHalt)
	return s.findHaltedNeighbor() == nil && (hasAllEvidence || now >= s.round.witnessDeadline)
}

// findHaltedNeighbor returns a halted replica of another shard on this node, or nil. None counts for a replica
// that supersedes a fork, since the directories that ran later are the wrong ones for it.
func (s *State) findHaltedNeighbor() *State {
	if failpoint.IsEnabled("halted_neighbor_ignored") {
		return nil
	}
	for _, neighbor := range s.config.Replica.ListNeighbors() {
		if s.Phase == PhasePolling && s.forkTerm == 0 && neighbor.IsHalted() {
			return neighbor
		}
	}
	return nil
}

// haveAllWitnessesResponded ignores the voters, so that one which is down does not delay the other two.
func (s *State) haveAllWitnessesResponded() bool {
	voters := group.ListNodes(s.ListPolledVoters())
	return !slices.ContainsFunc(s.listUnresponsiveWitnesses(), func(id topology.NodeID) bool { return !slices.Contains(voters, id) })
}

// DecideCreation is Decide during an operator's bootstrap. It needs a response from every voter and witness, of which
// none knows of a commit (rule 15).
func (s *State) DecideCreation(now time.Duration) Decision {
	if s.Phase == PhasePolling && !s.KnowsOfCommit() && s.newest.HasMember(s.config.ID) && len(s.listNodesMissingForCreation()) == 0 && s.awaitEvidence(now) {
		return Decision{OutcomeComplete, s.findLongestLog(s.hasResponded)}
	}
	return Decision{}
}

func (s *State) listNodesMissingForCreation() []topology.NodeID {
	nodes := append(group.ListNodes(s.listUnresponsiveVoters()), slices.DeleteFunc(s.witnesses.ListAll(), s.hasWitnessResponded)...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// DecideVouch is Decide on an operator's word that the unresponsive nodes know of nothing which the responding voters
// lack. The error says why those voters could not elect a leader.
func (s *State) DecideVouch(now time.Duration) (Decision, error) {
	isResponding := func(id group.MemberID) bool {
		return id == s.config.ID || (s.hasResponded(id) && now-s.round.responses[id].receivedAt < s.config.MaxResponseAge)
	}
	replica, longest := s.config.Replica, s.findLongestLog(isResponding)
	if replica.GetApplied().Membership.HasVoter(s.config.ID) && longest.IsBefore(replica.GetLast()) {
		longest = replica.GetLast()
	}
	lacksQuorum := func(known group.Membership) bool { return !known.HasQuorum(isResponding) }
	switch committed := s.GetEvidence().Committed; {
	case !s.newest.HasMember(s.config.ID) || slices.ContainsFunc(s.listPolledMemberships(isResponding), lacksQuorum):
		unresponsive := slices.DeleteFunc(s.ListPolledVoters(), isResponding)
		return Decision{}, fmt.Errorf("the responding voters are no quorum; start one of voters=%v", s.listNames(group.ListNodes(unresponsive)))
	case s.conflict != nil:
		return Decision{}, errors.New("another history of this shard has decided requests that this disk lacks")
	case longest.Index == 0:
		return Decision{}, errors.New("every responding voter has an empty disk")
	case !longest.Reaches(committed):
		return Decision{}, fmt.Errorf("the longest log of the responding voters ends at index=%d, but index=%d was committed", longest.Index, committed.Index)
	}
	return Decision{OutcomeComplete, longest}, nil
}

// CompleteRound sets the target, and enters PhaseCatchingUp. A replica that was polling must adopt the returned term
// with its vote spent (rule 3).
func (s *State) CompleteRound(decision Decision) (highestTerm uint64) {
	s.target = slices.MaxFunc([]group.Position{decision.longest, s.newest.Position}, group.Position.Compare)
	s.round.isComplete, s.Phase = true, PhaseCatchingUp
	highestTerm = max(s.committed.Term, s.target.Term, s.forkTerm)
	for _, response := range s.round.responses { // Computes a maximum, so the order is irrelevant.
		highestTerm = max(highestTerm, response.Term)
	}
	return highestTerm
}

// lacksCommittedLog reports whether neither this log nor the longest of the other voters reaches the evidence.
func (s *State) lacksCommittedLog(longest group.Position) bool {
	return !s.ReachesEvidence(longest) && !s.ReachesEvidence(s.config.Replica.GetLast())
}

// CheckForLostLog reports whether the shard has just halted. The caller must then save GetEvidence (rule 13).
func (s *State) CheckForLostLog(decision Decision) (hasHalted bool) {
	wasHalted := s.IsHalted()
	s.isLogLost = !s.config.Replica.HasLeader() && s.lacksCommittedLog(decision.longest)
	return s.IsHalted() && !wasHalted
}

// IsHalted reports whether the shard cannot elect a leader before one of its nodes starts on another disk.
func (s *State) IsHalted() bool {
	return s.Phase <= PhaseCatchingUp && s.isLogLost && !s.config.Replica.HasLeader()
}

// IsElectable reports whether this replica may help to elect a log that ends at last (rules 4 and 13).
func (s *State) IsElectable(last group.Position) bool {
	return s.ReachesEvidence(last) && (s.Phase == PhaseActive || !last.IsBefore(s.target))
}

// CheckCaughtUp reports whether the replica has just entered PhaseActive (rule 4). It may use the log in memory, because no
// vote, poll response or watermark leaves before that is durable.
func (s *State) CheckCaughtUp() (hasCaughtUp bool) {
	if s.Phase != PhaseCatchingUp || !s.IsElectable(s.config.Replica.GetLast()) {
		return false
	}
	s.Phase, s.isProven = PhaseActive, true
	return true
}

// CanCampaign applies rules 4, 10 and 13 to this replica's own log.
func (s *State) CanCampaign() bool {
	hasRecovered := s.Phase == PhaseActive && s.ReachesEvidence(s.config.Replica.GetLast())
	if failpoint.IsEnabled("campaign_while_behind") {
		hasRecovered = s.Phase == PhaseActive || s.Phase == PhaseCatchingUp
	}
	// Raft would count the votes of the applied membership.
	return hasRecovered && s.newest.HasVoter(s.config.ID) && s.config.Replica.GetApplied().Membership.Version == s.newest.Version
}

// IsAbandoned reports whether this is an empty replica that its proven group does not list, as another incarnation leaves.
func (s *State) IsAbandoned() bool {
	return s.Phase == PhasePolling && s.config.Replica.GetLast().Index == 0 && !s.newest.HasMember(s.config.ID) && s.hasPolledQuorum(s.hasProof)
}
