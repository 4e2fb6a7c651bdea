package shard

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

func areDifferentIncarnations(left, right uint64) bool {
	return left != right && left != 0 && right != 0 && !failpoint.IsEnabled("incarnation_ignored")
}

// merge returns what e and other show together. Of two incarnations, the first that has served prevails.
func (e evidence) merge(other evidence) evidence {
	if areDifferentIncarnations(e.Incarnation, other.Incarnation) {
		if other.HasServed && !e.HasServed {
			return other
		}
		return e
	}
	e.Incarnation, e.HasServed = cmp.Or(e.Incarnation, other.Incarnation), e.HasServed || other.HasServed
	e = e.withPoint(e.getPoint().extendTo(other.getPoint()))
	if other.Membership.Version > e.Membership.Version {
		e.Membership = other.Membership
	}
	return e
}

func (e evidence) getPoint() commitPoint { return commitPoint{e.Committed, e.Records} }

func (e evidence) withPoint(point commitPoint) evidence {
	e.Committed, e.Records = point.position, point.records
	return e
}

func (e evidence) omitMembership() evidence {
	e.Membership = membership{}
	return e
}

func (r *replica) getEvidence() evidence {
	known := evidence{Incarnation: r.incarnation, HasServed: r.hasServed, Membership: r.newest}
	if r.recovery.conflict != nil {
		return known.withPoint(*r.recovery.conflict)
	}
	return known.withPoint(r.committed.extendTo(r.getAppliedPoint()).extendTo(commitPoint{position: r.newest.Position}))
}

func (r *replica) readIncarnation() {
	r.rowIncarnation, r.hasServed = r.manager.config.ReadIncarnation(r.state.rows.Get)
	r.adoptIncarnation(r.rowIncarnation)
}

// adoptIncarnation drops the evidence of any other incarnation, which a watermark or a witness can outlast.
func (r *replica) adoptIncarnation(incarnation uint64) {
	if areDifferentIncarnations(incarnation, r.incarnation) {
		r.newest, r.committed = r.state.membership, commitPoint{}
		r.beginPollRound()
	}
	r.incarnation = cmp.Or(incarnation, r.incarnation)
	r.newest.Incarnation = r.incarnation
}

// reachesEvidence reports whether a log that ends at last can hold every entry that is known to be committed. Raft
// implies that for every leader, unless two disks have lost writes.
func (r *replica) reachesEvidence(last position) bool {
	if failpoint.IsEnabled("evidence_ignored") {
		return true
	}
	return r.recovery.conflict == nil && last.reaches(r.committed.position)
}

// learnCommitPoint reports whether point may be of this replica's history.
func (r *replica) learnCommitPoint(point commitPoint) (isCompatible bool) {
	switch relation := r.compareHistory(point); {
	case relation == relationAhead:
		r.committed = r.committed.extendTo(point)
	case relation == relationConflicting:
		r.recovery.conflict = new(point)
		return false
	case !r.state.applied.reaches(point.position):
		r.recovery.forkTerm = max(r.recovery.forkTerm, point.Term)
		return false
	}
	return true
}

// recheckEvidence compares the evidence with the entries that have been applied since it arrived. It reads each
// witness's record again, because r.committed is the point of only one history.
func (r *replica) recheckEvidence() {
	records := []evidence{evidence{}.withPoint(r.committed), r.manager.witness.getEvidence(r.shard)}
	for _, node := range slices.Sorted(maps.Keys(r.recovery.witnessRecords)) {
		records = append(records, r.recovery.witnessRecords[node])
	}
	r.committed = commitPoint{}
	for _, record := range records {
		if !areDifferentIncarnations(record.Incarnation, r.incarnation) {
			r.learnCommitPoint(record.getPoint())
		}
	}
}

// learnEvidence acts on what a member, a witness or the watermark knows. It may retire the replica.
func (r *replica) learnEvidence(learned evidence) {
	learned.Incarnation = cmp.Or(learned.Incarnation, learned.Membership.Incarnation)
	if areDifferentIncarnations(learned.Incarnation, r.incarnation) {
		r.recovery.hasRival = r.recovery.hasRival || (r.rowIncarnation != 0 && learned.HasServed)
		return
	}
	r.incarnation = cmp.Or(r.incarnation, learned.Incarnation)
	// A change that the applied entries should include, but do not, belongs to another history.
	isNewer := r.learnCommitPoint(learned.getPoint()) && learned.Membership.Position.reaches(r.state.applied) && r.learnMembership(learned.Membership)
	changed := r.newest.Position
	switch {
	case r.newest.hasRemoved(r.id):
		r.replaceWithEmpty(r.id)
		return
	case r.role != raft.StateFollower && (!r.newest.hasVoter(r.id) || !r.reachesEvidence(r.log.getLast())):
		r.restartRaft() // Ends its campaign or its term as leader, in which it must commit nothing.
	case r.raft != nil && r.role != raft.StateLeader && changed.Index > r.hardState.Commit && r.hasPosition(changed) &&
		!failpoint.IsEnabled("committed_membership_not_applied"):
		// Otherwise an election would need a quorum of the previous membership, which may never exist again.
		failpoint.Count("membership_committed_by_evidence")
		r.hardState.Commit = changed.Index
		r.restartRaft()
	}
	if isNewer && r.phase != phaseActive {
		r.sendPolls()
	}
}

func (r *replica) learnMembership(committed membership) (isNewer bool) {
	if committed.Version <= r.newest.Version {
		return false
	}
	r.incarnation = cmp.Or(r.incarnation, committed.Incarnation)
	r.newest, r.hasUnsavedMembers = committed, true
	r.newest.Incarnation = r.incarnation
	r.mergeRuns(committed.Runs...)
	r.recovery.isLogLost = false // The new voters may hold the log.
	r.beginPollRound()           // Earlier answerers may still follow a voter that this membership drops.
	return true
}
