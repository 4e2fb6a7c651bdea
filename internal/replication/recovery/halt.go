package recovery

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// ReachesEvidence reports whether a log that ends at last can hold every entry that is known to be committed. Raft
// implies that for every leader, unless two disks have lost writes.
func (s *State) ReachesEvidence(last group.Position) bool {
	if failpoint.IsEnabled("evidence_ignored") {
		return true
	}
	return s.Conflict == nil && last.Reaches(s.Committed.Position)
}

// LacksCommittedLog reports whether neither this log nor the longest of the other voters reaches the evidence.
func (s *State) LacksCommittedLog(longest group.Position) bool {
	return !s.ReachesEvidence(longest) && !s.ReachesEvidence(s.Replica.GetLast())
}

// IsHalted reports whether no voter's log reaches the evidence.
func (s *State) IsHalted() bool {
	return s.Phase <= PhaseCatchingUp && s.IsLogLost && s.Replica.GetLeader() == 0
}

// NeedsAnotherDisk reports whether the shard cannot elect a leader before one of its nodes starts on another disk.
func (s *State) NeedsAnotherDisk() bool {
	return s.IsHalted() || (s.Phase == PhasePolling && !s.Newest.HasQuorum(func(id group.MemberID) bool { return !s.getMemberMark(id).isKnownLoss() }))
}

// mayHalt reports whether a further response can halt the shard. An unresponsive voter may be the only one to know that a write
// which an old disk lacks was committed.
func (s *State) mayHalt() bool {
	isEvidencePending := s.IsMarkedOld() && len(s.ListUnresponsiveVoters()) > 0
	return s.Phase <= PhaseCatchingUp && s.Replica.GetLeader() == 0 && (isEvidencePending || s.LacksCommittedLog(s.FindLongestLog(s.HasResponded)))
}

// FindHaltedNeighbor returns a halted replica of another shard on this node, or nil. None counts for a replica
// that supersedes a fork, since the directories that ran later are the wrong ones for it. A damaged one does not
// count, because its damage explains the halt. Nor does any for a shard that a recovery is creating, which is newer than the directory.
func (s *State) FindHaltedNeighbor() *State {
	if failpoint.IsEnabled("halted_neighbor_ignored") || (s.RecoveryNumber > 0 && !s.KnowsOfCommit()) {
		return nil
	}
	// If another voter has resumed, a halt that is only possible must not deny it a quorum.
	isStopped := !slices.ContainsFunc(s.ListPolledVoters(), s.isActiveResponder)
	for _, other := range s.Replica.ListNodeStates() {
		isBlocking := other.IsHalted() || (isStopped && other.IsHaltPending())
		if other != s && s.Phase == PhasePolling && s.ForkTerm == 0 && isBlocking && other.GetMark()&MarkDamaged == 0 {
			return other
		}
	}
	return nil
}

// IsHaltPending reports whether the disk is known to be old, and only an unresponsive voter can hold what it lacks.
func (s *State) IsHaltPending() bool {
	return s.Phase == PhasePolling && s.IsMarkedOld() && s.LacksCommittedLog(s.FindLongestLog(s.HasResponded))
}

// IsInQuorumBehind reports whether this unproven log and those of other recovering voters are an unmarked quorum that lacks
// committed. If that is older than their responses, one of their disks has lost it.
func (s *State) IsInQuorumBehind(committed group.Position) bool {
	isBehind := func(id group.MemberID) bool {
		if id == s.ID {
			return s.HasLog(id) && !s.Replica.GetLast().Reaches(committed)
		}
		return s.HasLog(id) && !s.isActiveResponder(id) && !s.Responses[id].Last.Reaches(committed)
	}
	return s.Phase == PhasePolling && !s.IsProven && isBehind(s.ID) && s.HasPolledQuorum(isBehind) && !failpoint.IsEnabled("quorum_behind_commit_confirms")
}
