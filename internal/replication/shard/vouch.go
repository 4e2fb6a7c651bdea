package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxAnswerAge is the age of a voter's last answer at which a vouch no longer counts on it. Polls repeat several
// times in that period.
const maxAnswerAge = time.Second

// Vouch ends a recovering replica's wait for unresponsive voters or witnesses, on the operator's word that they know
// of nothing which the responding voters lack. If they do, those batches are lost. It returns an error, and changes
// nothing, if the responding voters could not elect a leader.
func (m *ReplicaManager) Vouch(shard topology.ShardID) error {
	r := m.findReplica(shard)
	if r == nil || r.phase > phaseDiverged {
		return fmt.Errorf("this node has no replica of shard=%s", m.config.Cluster.FormatShard(shard))
	}
	if err := r.checkVouch(); err != nil {
		return m.wrapShardError(shard, err)
	}
	r.logger.Warn("an operator vouched for this disk", "problem", r.describeProblem())
	r.adoptAnswers(r.findLongestLog(r.isResponding))
	return nil
}

// checkVouch says why vouching would have no effect, or returns nil.
func (r *replica) checkVouch() error {
	longest := r.findLongestLog(r.isResponding)
	if r.state.membership.hasVoter(r.id) && longest.isBefore(r.log.getLast()) {
		longest = r.log.getLast()
	}
	lacksQuorum := func(known membership) bool { return !known.hasQuorum(r.isResponding) }
	switch {
	case r.phase > phaseCatchingUp || r.leader != 0:
		return errors.New("the replica is not waiting for a vouch")
	case r.manager.isDiskStalled():
		return fmt.Errorf("the disk has completed no write for timeout=%v", stallTimeout)
	case !r.newest.hasMember(r.id) || slices.ContainsFunc(r.listMembershipsKnownTo(r.isResponding), lacksQuorum):
		unresponsive := slices.DeleteFunc(r.listPolledVoters(), r.isResponding)
		return fmt.Errorf("the responding voters are no quorum; start one of voters=%v", r.manager.listNames(listNodes(unresponsive)))
	case r.recovery.conflict != nil:
		return errors.New("another history of this shard has decided requests that this disk lacks")
	case longest.Index == 0:
		return errors.New("every responding voter has an empty disk")
	case !longest.reaches(r.getEvidence().Committed):
		return fmt.Errorf("the longest log of the responding voters ends at index=%d, but index=%d was committed", longest.Index, r.getEvidence().Committed.Index)
	case r.getMark().isKnownLoss() && !r.hasPolledQuorum(func(id memberID) bool { return r.isResponding(id) && r.hasLog(id) }):
		// Beside two unmarked disks it is safe, and its log may be the longest, which the others wait for.
		return fmt.Errorf("this node's disk %s, and has not caught up since", r.getMark().describeDisk())
	case slices.ContainsFunc(r.listMembershipsKnownTo(r.isResponding), func(known membership) bool { return !known.hasQuorum(r.mayBeVouchedFor) }):
		return fmt.Errorf("the other responding voters refuse a vouch: %s", r.describeMarks())
	case slices.ContainsFunc(r.listMembershipsKnownTo(r.isResponding), func(known membership) bool { return !known.hasQuorum(r.hasVouchableLog) }):
		return errors.New("most of the responding voters have empty disks; if their directories are lost, run `escrowd cluster recover`")
	}
	return nil
}

func (r *replica) isResponding(id memberID) bool {
	return id == r.id || (r.hasAnswered(id) && r.manager.clock-r.recovery.answers[id].receivedAt < maxAnswerAge)
}

func (r *replica) mayBeVouchedFor(id memberID) bool {
	return r.isResponding(id) && !r.getMemberMark(id).isKnownLoss()
}

// hasVouchableLog is false for an empty disk, beside which one log may lack the last commits.
func (r *replica) hasVouchableLog(id memberID) bool {
	return r.mayBeVouchedFor(id) && (!r.hasEmptyLog(id) && r.getMemberMark(id)&markRefilling == 0 || failpoint.IsEnabled("vouch_counts_empty_disk"))
}
