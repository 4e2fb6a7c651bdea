package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

func (r *replica) getEvidence() recovery.Evidence {
	known := recovery.Evidence{Incarnation: r.incarnation, HasServed: r.hasServed, Membership: r.recovery.Newest}
	if r.recovery.Conflict != nil {
		return known.WithPoint(*r.recovery.Conflict)
	}
	return known.WithPoint(r.recovery.Committed.ExtendTo(r.getAppliedPoint()).ExtendTo(recovery.CommitPoint{Position: r.recovery.Newest.Position}))
}

func (r *replica) readIncarnation() {
	r.rowIncarnation, r.hasServed = r.manager.config.ReadIncarnation(r.state.rows.Get)
	r.adoptIncarnation(r.rowIncarnation)
}

// adoptIncarnation drops the evidence of any other incarnation, which a watermark or a witness can outlast.
func (r *replica) adoptIncarnation(incarnation uint64) {
	if recovery.AreDifferentIncarnations(incarnation, r.incarnation) {
		r.recovery.Newest, r.recovery.Committed = r.state.membership, recovery.CommitPoint{}
		r.beginPollRound()
	}
	r.incarnation = cmp.Or(incarnation, r.incarnation)
	r.recovery.Newest.Incarnation = r.incarnation
}

// learnCommitPoint reports whether point may be of this replica's history.
func (r *replica) learnCommitPoint(point recovery.CommitPoint) (isCompatible bool) {
	switch relation := r.compareHistory(point); {
	case relation == relationAhead:
		r.recovery.Committed = r.recovery.Committed.ExtendTo(point)
	case relation == relationConflicting:
		r.recovery.Conflict = new(point)
		return false
	case !r.state.applied.Reaches(point.Position):
		r.recovery.ForkTerm = max(r.recovery.ForkTerm, point.Term)
		return false
	}
	return true
}

// recheckEvidence compares the evidence with the entries that have been applied since it arrived. It reads each
// witness's record again, because r.committed is the point of only one history.
func (r *replica) recheckEvidence() {
	records := []recovery.Evidence{recovery.Evidence{}.WithPoint(r.recovery.Committed), r.manager.witness.getEvidence(r.shard)}
	for _, node := range slices.Sorted(maps.Keys(r.recovery.WitnessRecords)) {
		records = append(records, r.recovery.WitnessRecords[node])
	}
	r.recovery.Committed = recovery.CommitPoint{}
	for _, record := range records {
		if !recovery.AreDifferentIncarnations(record.Incarnation, r.incarnation) {
			r.learnCommitPoint(record.GetPoint())
		}
	}
}

// saveMissingCommit syncs the latest commit that a waiting poller lacks, because the only disk with it may be lost
// before the poll ends. As a displaced record, it can contradict a disk but not confirm one.
func (r *replica) saveMissingCommit() {
	last, record := r.raft.GetLast(), r.manager.witness.getRecord(r.shard)
	if last.Index == 0 || r.recovery.Conflict != nil || r.recovery.ReachesEvidence(last) || failpoint.IsEnabled("missing_commit_not_saved") {
		return
	}
	if known := r.getEvidence().OmitMembership(); record.Displaced == nil || record.Displaced.Committed.IsBefore(known.Committed) {
		record.Shard, record.Displaced = r.shard, &known
		r.manager.replaceWitnessRecord(record)
	}
}

// learnEvidence acts on what a member, a witness or the watermark knows. It may retire the replica.
func (r *replica) learnEvidence(learned recovery.Evidence) {
	learned.Incarnation = cmp.Or(learned.Incarnation, learned.Membership.Incarnation)
	if recovery.AreDifferentIncarnations(learned.Incarnation, r.incarnation) {
		r.recovery.HasRival = r.recovery.HasRival || (r.rowIncarnation != 0 && learned.HasServed)
		return
	}
	r.incarnation = cmp.Or(r.incarnation, learned.Incarnation)
	// A change that the applied entries should include, but do not, belongs to another history.
	isNewer := r.learnCommitPoint(learned.GetPoint()) && learned.Membership.Position.Reaches(r.state.applied) && r.learnMembership(learned.Membership)
	changed := r.recovery.Newest.Position
	switch {
	case r.recovery.Newest.HasRemoved(r.id):
		r.replaceWithEmpty(r.id)
		return
	case r.raft.GetRole() != raftnode.Follower && (!r.recovery.Newest.HasVoter(r.id) || !r.recovery.ReachesEvidence(r.raft.GetLast())):
		r.raft.StepDown() // Ends its campaign or its term as leader, in which it must commit nothing.
	case r.raft.IsRunning() && r.raft.GetRole() != raftnode.Leader && changed.Index > r.raft.GetCommit() && r.raft.HasPosition(changed) &&
		!failpoint.IsEnabled("committed_membership_not_applied"):
		// Otherwise an election would need a quorum of the previous membership, which may never exist again.
		failpoint.Count("membership_committed_by_evidence")
		r.raft.CommitThrough(changed.Index)
	}
	if isNewer && r.recovery.Phase != recovery.PhaseActive {
		r.sendPolls()
	}
}

func (r *replica) learnMembership(committed group.Membership) (isNewer bool) {
	if committed.Version <= r.recovery.Newest.Version {
		return false
	}
	r.incarnation = cmp.Or(r.incarnation, committed.Incarnation)
	r.recovery.Newest, r.hasUnsavedMembers = committed, true
	r.recovery.Newest.Incarnation = r.incarnation
	r.mergeRuns(committed.Runs...)
	r.recovery.IsLogLost = false // The new voters may hold the log.
	r.beginPollRound()           // Earlier responders may still follow a voter that this membership drops.
	return true
}
