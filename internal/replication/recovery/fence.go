package recovery

import (
	"slices"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// FindOfferedFence returns the fence of this member's previous run, if its holder can stand in for the fenced voter.
// It can once every arbiter has accepted the claim of its token: see rule 19.
func (s *State) FindOfferedFence() *Fence {
	// The former machine of a moved disk keeps a watermark that the fenced voter would accept.
	if s.IsProven || s.HasMoved || !s.HasLog(s.ID) || slices.ContainsFunc(s.listPolledMemberships(), func(polled group.Membership) bool {
		return polled.Version != s.Newest.Version
	}) {
		return nil
	}
	for _, holder := range s.ListPolledVoters() {
		if !s.isActiveResponder(holder) || s.Responses[holder].Fence == nil {
			continue
		}
		response := s.Responses[holder]
		// Before the fence, the previous run may have committed entries with the fenced voter.
		if fence := response.Fence; fence.MembershipVersion == s.Newest.Version && s.isOnlyVoterWithoutProof(fence.Fenced) &&
			response.Term >= fence.Term && !response.Last.IsBefore(fence.Last) && s.ReachesEvidence(response.Last) {
			return fence
		}
	}
	return nil
}

// isOnlyVoterWithoutProof reports whether fenced is unresponsive, and every other polled voter has proof. The incoming voter
// of a joint membership can lead the owner and the fenced voter, and so commit without the holder.
func (s *State) isOnlyVoterWithoutProof(fenced group.MemberID) bool {
	return !s.HasResponded(fenced) && !slices.ContainsFunc(s.ListPolledVoters(), func(id group.MemberID) bool { return id != fenced && !s.HasProof(id) })
}

func (s *State) hasClaimedFence() bool {
	fence := s.FindOfferedFence()
	return fence != nil && len(fence.Arbiters) > 0 && len(s.ListUnclaimedArbiters(fence)) == 0
}

// ListUnclaimedArbiters returns those of fence that are not in AcceptedClaims.
func (s *State) ListUnclaimedArbiters(fence *Fence) []Arbiter {
	return slices.DeleteFunc(slices.Clone(fence.Arbiters), func(arbiter Arbiter) bool { return slices.Contains(s.AcceptedClaims, arbiter) })
}
