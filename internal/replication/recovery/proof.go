package recovery

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// A node that has run on a second machine can return to the first one's disk, which still matches that machine's
// watermark, or resume there from a pause. Its peers then know a later run id than its own (rule 7).
//
// A run id has a counter in its high 32 bits. The low bits are random, since a lost disk can repeat a counter.

// GetEvidence returns what the watermark shows to be committed.
func (w Watermark) GetEvidence() Evidence {
	return Evidence{Incarnation: w.Incarnation, HasServed: w.HasServed, Committed: w.Committed, Records: w.Records}
}

// IsProven reports whether the disk is known to hold all that the member has acknowledged.
func (s *State) IsProven() bool { return s.isProven }

// GetRunID returns the run that this process has continued or begun.
func (s *State) GetRunID() uint64 { return s.runID }

// Start begins the first round. The replica is proven if its disk, whose last write has diskSequence, holds every write
// that stored covers (rule 6).
func (s *State) Start(stored Watermark, diskSequence uint64) {
	if failpoint.IsEnabled("watermark_matches_old_disk") {
		diskSequence = stored.Sequence
	}
	diskRunID := s.runs.GetID(s.config.ID)
	s.isUnwitnessed = len(s.runs) == 0
	if stored.Member != s.config.ID || stored.RunID != diskRunID || diskSequence < stored.Sequence {
		s.beginRun(max(stored.RunID, diskRunID))
		return
	}
	failpoint.Count("watermark_matched")
	s.isProven, s.runID = true, stored.RunID
	s.beginRound()
}

// beginRun discards the proof, if there is one, and starts a run that is later than previousID.
func (s *State) beginRun(previousID uint64) {
	s.isProven, s.runID = false, (previousID>>32+1)<<32|uint64(s.config.Random.Uint32())
	s.MergeRuns(group.Run{Member: s.config.ID, ID: s.runID})
	s.beginRound()
}

// MergeRuns keeps the latest run of each member.
func (s *State) MergeRuns(runs ...group.Run) (hasChanged bool) {
	for _, reported := range runs {
		if reported.ID > s.runs.GetID(reported.Member) && !s.newest.HasRemoved(reported.Member) {
			isObsolete := func(known group.Run) bool {
				return known.Member == reported.Member || s.newest.HasRemoved(known.Member)
			}
			s.runs = append(slices.DeleteFunc(slices.Clone(s.runs), isObsolete), reported)
			s.hasUnsavedMembers, hasChanged = true, true
		}
	}
	return hasChanged
}

// IsSuperseded reports whether the sender's member has a later run. A tombstone has no run id.
func (s *State) IsSuperseded(sender group.Run) bool {
	if failpoint.IsEnabled("superseded_run_admitted") {
		return false
	}
	return sender.ID != 0 && sender.ID < s.runs.GetID(sender.Member)
}

// RestartSupersededRun returns to PhasePolling without proof if the replica has heard of a later run than its own.
func (s *State) RestartSupersededRun() (hasRestarted bool) {
	if failpoint.IsEnabled("later_run_ignored") {
		return false
	}
	latestID := s.runs.GetID(s.config.ID)
	if s.Phase > PhaseActive || latestID <= s.runID {
		return false
	}
	failpoint.Count("run_superseded")
	s.Phase = PhasePolling
	s.beginRun(latestID)
	return true
}
