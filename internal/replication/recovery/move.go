package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// checkVouchAfterMove applies rule 18. The machine that this disk has left may still have the directory and its watermark.
// A vouch must not leave a quorum of such machines and of voters that have not heard of this run.
func (s *State) checkVouchAfterMove() error {
	if !s.HasMoved || s.IsProven || s.Phase != PhasePolling || failpoint.IsEnabled("vouch_ignores_move") {
		return nil
	}
	if skipped := slices.DeleteFunc(s.ListPolledVoters(), s.IsResponding); len(skipped) > 0 {
		return fmt.Errorf("this disk has moved from another machine, which could later resume with voters=%v; start them, on empty directories if theirs are lost",
			s.listNames(group.ListNodes(skipped)))
	}
	isCopy := func(id group.MemberID) bool { return s.getMemberMark(id)&MarkCopied != 0 }
	hasRecord := func(id topology.NodeID) bool { return s.WitnessHasRecord[id] }
	witnesses := s.SelectIndependentWitnesses(s.Newest.Voters)
	isWitnessed := len(witnesses.ListConfirming()) > 0 && witnesses.HasReadQuorum(hasRecord, s.HasWitnessResponded)
	// A cluster of one node has no other way to move.
	if s.Newest.HasQuorum(isCopy) && !isWitnessed && len(s.Replica.GetCluster().ListNodes()) > 1 {
		return errors.New("most voters run on copies from other machines, and too few witnesses respond with a record to stop those machines from resuming; " +
			"start the witnesses, or return to the original directories and move one node at a time, or run `escrowd cluster recover`")
	}
	return nil
}
