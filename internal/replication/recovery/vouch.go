package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// MaxResponseAge is the age of a voter's last response at which a vouch no longer counts on it. Polls repeat several
// times in that period.
const MaxResponseAge = time.Second

// IsWaiting reports whether the replica is recovering without a leader.
func (s *State) IsWaiting() bool { return s.Phase <= PhaseCatchingUp && s.Replica.GetLeader() == 0 }

// CheckVouch says why vouching would have no effect, or returns nil.
func (s *State) CheckVouch() error {
	longest := s.FindLongestLog(s.IsResponding)
	if s.Replica.GetAppliedMembership().HasVoter(s.ID) && longest.IsBefore(s.Replica.GetLast()) {
		longest = s.Replica.GetLast()
	}
	lacksQuorum := func(known group.Membership) bool { return !known.HasQuorum(s.IsResponding) }
	switch {
	case !s.IsWaiting():
		return errors.New("the replica is not waiting for a vouch")
	case !s.Newest.HasMember(s.ID) || slices.ContainsFunc(s.listMembershipsKnownTo(s.IsResponding), lacksQuorum):
		unresponsive := slices.DeleteFunc(s.ListPolledVoters(), s.IsResponding)
		return fmt.Errorf("the responding voters are no quorum; start one of voters=%v", s.listNames(group.ListNodes(unresponsive)))
	case s.Conflict != nil:
		return errors.New("another history of this shard has decided requests that this disk lacks")
	case longest.Index == 0:
		return errors.New("every responding voter has an empty disk")
	case !longest.Reaches(s.Replica.GetEvidence().Committed):
		return fmt.Errorf("the longest log of the responding voters ends at index=%d, but index=%d was committed", longest.Index, s.Replica.GetEvidence().Committed.Index)
	case s.GetMark().isKnownLoss() && !s.HasPolledQuorum(func(id group.MemberID) bool { return s.IsResponding(id) && s.HasLog(id) }):
		// Beside two unmarked disks it is safe, and its log may be the longest, which the others wait for.
		return fmt.Errorf("this node's disk %s, and has not caught up since", s.GetMark().describeDisk())
	case slices.ContainsFunc(s.listMembershipsKnownTo(s.IsResponding), func(known group.Membership) bool { return !known.HasQuorum(s.mayBeVouchedFor) }):
		return fmt.Errorf("the other responding voters refuse a vouch: %s", s.describeMarks())
	case slices.ContainsFunc(s.listMembershipsKnownTo(s.IsResponding), func(known group.Membership) bool { return !known.HasQuorum(s.hasVouchableLog) }):
		return errors.New("most of the responding voters have empty disks; if their directories are lost, run `escrowd cluster recover`")
	}
	return s.checkVouchAfterMove()
}

// IsRunUnannounced reports whether this run is new, and a voter may not have heard of it.
func (s *State) IsRunUnannounced() bool {
	return s.Phase == PhasePolling && !s.IsProven && len(s.ListUnresponsiveVoters()) > 0 && !failpoint.IsEnabled("vouched_run_not_witnessed")
}

// IsVouchDue reports whether every witness has responded since a pending vouch, or VouchDeadline has passed.
func (s *State) IsVouchDue() bool {
	return s.VouchDeadline != 0 && (s.haveAllWitnessesResponded() || s.Replica.GetClock() >= s.VouchDeadline)
}

// IsResponding reports whether id is this replica, or has responded within MaxResponseAge.
func (s *State) IsResponding(id group.MemberID) bool {
	return id == s.ID || (s.HasResponded(id) && s.Replica.GetClock()-s.Responses[id].ReceivedAt < MaxResponseAge)
}

func (s *State) mayBeVouchedFor(id group.MemberID) bool {
	return s.IsResponding(id) && !s.getMemberMark(id).isKnownLoss()
}

// hasVouchableLog is false for an empty disk, beside which one log may lack the last commits.
func (s *State) hasVouchableLog(id group.MemberID) bool {
	return s.mayBeVouchedFor(id) && (!s.HasEmptyDisk(id) && s.getMemberMark(id)&MarkRefilling == 0 || failpoint.IsEnabled("vouch_counts_empty_disk"))
}
