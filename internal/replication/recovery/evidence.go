package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

func areDifferentIncarnations(left, right uint64) bool {
	if failpoint.IsEnabled("incarnation_ignored") {
		return false
	}
	return left != right && left != 0 && right != 0
}

// Validate rejects a peer's evidence that would make the rules or the Raft library fail.
func (e Evidence) Validate() error {
	if max(e.Committed.Term, e.Membership.Position.Term) > group.MaxCounter || e.Records.Length < 0 || (e.Membership.Version > 0 && !e.Membership.IsValid()) {
		return fmt.Errorf("evidence has an invalid committed=%v, records=%+v or membership=%+v", e.Committed, e.Records, e.Membership)
	}
	return nil
}

// Merge returns what e and other show together. Of two incarnations, the first that has served prevails.
func (e Evidence) Merge(other Evidence) Evidence {
	if areDifferentIncarnations(e.Incarnation, other.Incarnation) {
		if other.HasServed && !e.HasServed {
			return other
		}
		return e
	}
	point := e.GetPoint().ExtendTo(other.GetPoint())
	e.Incarnation, e.HasServed = cmp.Or(e.Incarnation, other.Incarnation), e.HasServed || other.HasServed
	e.Committed, e.Records = point.Position, point.Records
	if other.Membership.Version > e.Membership.Version {
		e.Membership = other.Membership
	}
	return e
}

// GetPoint returns the committed position with its records.
func (e Evidence) GetPoint() CommitPoint { return CommitPoint{e.Committed, e.Records} }

// OmitMembership returns e without its membership.
func (e Evidence) OmitMembership() Evidence {
	e.Membership = group.Membership{}
	return e
}

// GetEvidence returns all that this replica knows to be committed.
func (s *State) GetEvidence() Evidence {
	point := s.committed.ExtendTo(s.getAppliedPoint()).ExtendTo(CommitPoint{Position: s.newest.Position})
	if s.conflict != nil {
		point = *s.conflict
	}
	return Evidence{Incarnation: s.incarnation, HasServed: s.hasServed, Membership: s.newest, Committed: point.Position, Records: point.Records}
}

// KnowsOfCommit reports whether the shard is known to exist.
func (s *State) KnowsOfCommit() bool { return s.GetEvidence().Committed.Index > 0 }

// GetRowIncarnation returns the last values of SetRowIncarnation.
func (s *State) GetRowIncarnation() uint64 { return s.rowIncarnation }

// HasServed reports whether the applied rows show that the shard may have executed requests.
func (s *State) HasServed() bool { return s.hasServed }

// SetRowIncarnation records what the applied rows say.
func (s *State) SetRowIncarnation(incarnation uint64, hasServed bool) {
	s.rowIncarnation, s.hasServed = incarnation, hasServed
	s.AdoptIncarnation(incarnation)
}

// IsForeign reports whether a sender's rows are of another incarnation than this replica's (rule 11).
func (s *State) IsForeign(incarnation uint64) bool {
	return areDifferentIncarnations(incarnation, s.rowIncarnation)
}

// AdoptIncarnation drops the evidence of any other incarnation, which a watermark or a witness can outlast.
func (s *State) AdoptIncarnation(incarnation uint64) {
	if areDifferentIncarnations(incarnation, s.incarnation) {
		s.newest, s.committed = s.config.Replica.GetApplied().Membership, CommitPoint{}
		s.beginRound()
	}
	s.incarnation = cmp.Or(incarnation, s.incarnation)
	s.newest.Incarnation = s.incarnation
}

// ReachesEvidence reports whether a log that ends at last can hold every entry that is known to be committed (rule 13).
// Raft implies that for every leader, unless two disks have lost writes.
func (s *State) ReachesEvidence(last group.Position) bool {
	if failpoint.IsEnabled("evidence_ignored") {
		return true
	}
	return s.conflict == nil && last.Reaches(s.committed.Position)
}

// LearnEvidence records what a member, a witness or the watermark knows. It is relevant unless it is of another incarnation.
func (s *State) LearnEvidence(learned Evidence) (isRelevant, hasNewerMembership bool) {
	learned.Incarnation = cmp.Or(learned.Incarnation, learned.Membership.Incarnation)
	if areDifferentIncarnations(learned.Incarnation, s.incarnation) {
		s.hasConflictingIncarnation = s.hasConflictingIncarnation || (s.rowIncarnation != 0 && learned.HasServed)
		return false, false
	}
	s.incarnation = cmp.Or(s.incarnation, learned.Incarnation)
	// A change that the applied entries should include, but do not, belongs to another history.
	isOfThisHistory := s.learnCommitPoint(learned.GetPoint()) && learned.Membership.Position.Reaches(s.config.Replica.GetApplied().Position)
	return true, isOfThisHistory && s.LearnMembership(learned.Membership)
}

// learnCommitPoint reports whether point may be of this replica's history.
func (s *State) learnCommitPoint(point CommitPoint) (isCompatible bool) {
	switch relation := s.compareHistory(point); {
	case relation == relationAhead:
		s.committed = s.committed.ExtendTo(point)
	case relation == relationConflicting:
		s.conflict = new(point)
		return false
	case !s.config.Replica.GetApplied().Reaches(point.Position):
		s.forkTerm = max(s.forkTerm, point.Term)
		return false
	}
	return true
}

// RecheckEvidence compares the evidence with the entries that have been applied since it arrived. It reads each
// witness's record again, and ownRecord, because s.committed is the point of only one history.
func (s *State) RecheckEvidence(ownRecord Evidence) {
	records := []Evidence{{Committed: s.committed.Position, Records: s.committed.Records}, ownRecord}
	for _, node := range slices.Sorted(maps.Keys(s.witnessRecords)) {
		records = append(records, s.witnessRecords[node])
	}
	s.committed = CommitPoint{}
	for _, record := range records {
		if !areDifferentIncarnations(record.Incarnation, s.incarnation) {
			s.learnCommitPoint(record.GetPoint())
		}
	}
}

// GetWitnessRecord returns the last response of a witness, without its membership.
func (s *State) GetWitnessRecord(witness topology.NodeID) Evidence { return s.witnessRecords[witness] }

// MayReplaceRecord reports whether this replica's history covers a witness's record (rule 14).
func (s *State) MayReplaceRecord(record Evidence) bool {
	if areDifferentIncarnations(record.Incarnation, s.incarnation) {
		return s.hasServed && !record.HasServed
	}
	return s.compareHistory(record.GetPoint()) == relationCovered
}
