package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// WitnessTimeout is the time for which a poll waits for the witnesses that it does not require. Any of them may hold
// the only record of the latest commits.
const WitnessTimeout = time.Second

// Outcome is what the responses of a round allow.
type Outcome int

// The outcomes of Decide.
const (
	OutcomeWait Outcome = iota
	OutcomePollAgain
	OutcomeComplete
	OutcomeCheckForLoss
)

// Decide applies rules 1 and 12 to the responses so far.
func (s *State) Decide() Outcome {
	switch {
	case s.Phase > PhaseCatchingUp || s.IsComplete || !s.Newest.HasMember(s.ID):
	case len(s.ListUnresponsiveVoters()) == 0 && slices.ContainsFunc(s.ListPolledVoters(), s.hasNewRun):
		return OutcomePollAgain
	case s.IsInQuorumBehind(s.Committed.Position) && !s.IsInQuorumBehind(s.PriorCommit):
		return OutcomePollAgain // The commit may be later than the responses.
	case s.isPollComplete():
		return OutcomeComplete
	case len(s.ListUnresponsiveVoters()) == 0 || s.HasPolledQuorum(s.HasProof) || (!s.IsHalted() && slices.ContainsFunc(s.ListPolledVoters(), s.isHaltedResponder)):
		// One record proves a loss, so that needs no witness quorum. A halted voter has given up its proof.
		return OutcomeCheckForLoss
	}
	return OutcomeWait
}

func (s *State) isPollComplete() bool {
	haveAllResponded := len(s.ListUnresponsiveVoters()) == 0
	if failpoint.IsEnabled("poll_one_voter") {
		haveAllResponded = len(s.Responses) > 0
	}
	// Proven voters that are a quorum hold every committed change, so the membership is not a former one.
	if s.HasPolledQuorum(s.HasProof) {
		if s.completesWitnessQuorum() {
			s.beginWitnessTimeout() // It would otherwise begin only once that of the incoming voters has ended.
		}
		// A forgotten vote or acknowledgement may be known to just one voter. A learner has given none that counts.
		isVoter := slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool { return polled.HasVoter(s.ID) })
		return (haveAllResponded || s.IsProven || !isVoter) && (s.HasPolledQuorum(s.isActiveResponder) || (s.areProofsConfirmed() && s.awaitEvidence()))
	}
	if failpoint.IsEnabled("recovery_without_witnesses") {
		return haveAllResponded
	}
	if failpoint.IsEnabled("shard_created_without_bootstrap") && s.CanCreateShard() {
		return true
	}
	// An empty disk confirms nothing. If most are empty, the others may never have received what those committed.
	hasLogQuorum := s.HasPolledQuorum(s.HasLog)
	if failpoint.IsEnabled("empty_voter_counted") {
		hasLogQuorum = true
	}
	return haveAllResponded && hasLogQuorum && !s.HasRival && s.hasWitnessQuorum() && len(s.listMissingWitnesses()) == 0 && s.awaitEvidence()
}

// areProofsConfirmed reports whether somebody could have contradicted the watermarks, which are stale on machines that
// the whole quorum has left and returned to. A voter that is past its own poll has heard of every later run. Otherwise
// only a witness can tell. A single replica is exempt, since one restart during a cut must not stop it.
func (s *State) areProofsConfirmed() bool {
	hasPassedPoll := s.Phase != PhasePolling || slices.ContainsFunc(s.ListPolledVoters(), func(id group.MemberID) bool {
		return s.HasResponded(id) && s.Responses[id].HasPassedPoll
	})
	return hasPassedPoll || s.Replica.GetCluster().ReplicaCount == 1 || s.hasWitnessQuorum() || failpoint.IsEnabled("timeout_confirms_watermarks")
}

// awaitEvidence reports whether a quorum that has been down may resume. It waits until every witness has responded, or
// WitnessTimeout has passed since the round's first call.
//
// A node's replicas share a disk, so evidence against one applies to all. A shard that was idle since a backup could
// serve on it, but would then lose those writes when the latest directories return for a halted one.
func (s *State) awaitEvidence() (mayResume bool) {
	s.beginWitnessTimeout()
	if failpoint.IsEnabled("witnesses_not_awaited") {
		return true
	}
	isWaiting := func(other *State) bool {
		return (other != s && other.mayHalt()) || ((other == s || other.Phase == PhasePolling) && !other.haveAllWitnessesResponded())
	}
	return s.FindHaltedNeighbor() == nil && (s.Replica.GetClock() >= s.WitnessDeadline || !slices.ContainsFunc(s.Replica.ListNodeStates(), isWaiting))
}

func (s *State) beginWitnessTimeout() {
	s.WitnessDeadline = cmp.Or(s.WitnessDeadline, s.Replica.GetClock()+WitnessTimeout)
}

// completesWitnessQuorum reports whether this is an outgoing voter with which the incoming ones have a read quorum.
func (s *State) completesWitnessQuorum() bool {
	self := s.ID.GetNode()
	if !s.IsProven || !s.Newest.HasVoter(s.ID) || slices.Contains(s.Newest.Voters, s.ID) || s.isDrained(self) ||
		!slices.Contains(SelectLocalWitnesses(s.Replica.GetCluster(), s.Shard), self) {
		return false
	}
	witnesses := s.SelectIndependentWitnesses(s.Newest.Voters)
	witnesses.Local = append(witnesses.Local, self)
	return witnesses.HasReadQuorum(func(id topology.NodeID) bool { return id == self || s.WitnessHasRecord[id] },
		func(id topology.NodeID) bool { return id == self || s.HasWitnessResponded(id) })
}

// haveAllWitnessesResponded ignores the voters, so that one which is down does not delay the other two.
func (s *State) haveAllWitnessesResponded() bool {
	voters := group.ListNodes(s.ListPolledVoters())
	return !slices.ContainsFunc(s.ListUnresponsiveWitnesses(), func(id topology.NodeID) bool { return !slices.Contains(voters, id) })
}

// hasWitnessQuorum reports whether enough witnesses could have contradicted the voters. One without a record could
// not: it may be new or wiped.
func (s *State) hasWitnessQuorum() bool {
	return !slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool {
		witnesses := s.SelectIndependentWitnesses(polled.Voters)
		hasRecord := func(id topology.NodeID) bool { return s.WitnessHasRecord[id] }
		if !slices.ContainsFunc(witnesses.ListConfirming(), s.shouldHaveRecord) || failpoint.IsEnabled("empty_witness_counted") {
			hasRecord = s.HasWitnessResponded
		}
		return !s.excludeRetired(witnesses).HasReadQuorum(hasRecord, s.HasWitnessResponded) || s.mayHaveUnseenSuccessors(polled)
	})
}

// mayHaveUnseenSuccessors reports whether most of the voters are drained, and the nodes that would know of their
// replacement are unresponsive. A site that is cut off tells only its local witnesses of one.
func (s *State) mayHaveUnseenSuccessors(polled group.Membership) bool {
	local := s.excludeRetired(WitnessSet{Local: s.SelectIndependentWitnesses(polled.Voters).Local})
	return 2*group.CountMatches(group.ListNodes(polled.Voters), s.isDrained) > len(polled.Voters) &&
		!local.HasReadQuorum(s.HasWitnessResponded, s.HasWitnessResponded) && !failpoint.IsEnabled("drained_voters_skip_local_witnesses")
}

// shouldHaveRecord is false for a spare of the shard's site that is newer than this disk. The shard served without it.
// A disk of an earlier format has a lower count than any site has nodes, and so cannot show that.
func (s *State) shouldHaveRecord(id topology.NodeID) bool {
	nodeCount := s.WitnessedNodeCount
	isNew := nodeCount >= s.Replica.GetCluster().ReplicaCount && id.GetSiteIndex() == s.Shard.GetSiteIndex() && id.GetIndex() >= nodeCount
	return !s.IsUnwitnessed && !isNew
}

// SelectIndependentWitnesses omits the nodes of voters, and drained nodes, which may have been switched off.
func (s *State) SelectIndependentWitnesses(voters []group.MemberID) WitnessSet {
	return s.Witnesses.ExcludeVoters(voters).excludeLocal(s.isDrained)
}

// IsElectable reports whether this replica may help to elect a log that ends at last.
func (s *State) IsElectable(last group.Position) bool {
	return s.ReachesEvidence(last) && (s.Phase == PhaseActive || !last.IsBefore(s.Target))
}
