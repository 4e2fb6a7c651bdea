package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

const (
	// reportInterval bounds what a restored shard can lose without a witness knowing.
	reportInterval = time.Second
	// idleReportsPerInterval bounds the rate at which a leader repeats its report to remote witnesses, for those that
	// have lost their disks. With more witnesses each waits longer, but more must lose their disks to cause a stall.
	idleReportsPerInterval = 4
)

// reporter is the state of a leader's reports to its witnesses. Times are ReplicaManager.clock values.
type reporter struct {
	nextReport, nextRefresh time.Duration
	// savedIndexes holds the committed index that each witness has confirmed.
	savedIndexes map[topology.NodeID]uint64
}

// getWitnesses omits the voters, which know more than a report says. Incoming voters count as witnesses of their
// joint membership.
func (s *supervisor) getWitnesses() recovery.WitnessSet {
	return s.replica.recovery.Witnesses.ExcludeVoters(s.replica.state.membership.ListVoterSets()[0])
}

func (s *supervisor) reportToWitnesses() {
	r, reporter := s.replica, &s.reporter
	hasSaved := func(node topology.NodeID) bool { return reporter.savedIndexes[node] > 0 }
	nodeCount := len(r.manager.config.Cluster.Sites[r.shard.GetSiteIndex()].Nodes)
	if nodeCount > r.recovery.WitnessedNodeCount && r.recovery.SelectIndependentWitnesses(r.recovery.Newest.Voters).HasReadQuorum(hasSaved, hasSaved) {
		r.recordWitnessed(nodeCount)
	}
	if reporter.savedIndexes == nil {
		reporter.savedIndexes = map[topology.NodeID]uint64{}
	}
	if r.manager.clock < reporter.nextReport && !r.state.membership.IsJoint() && !r.manager.isShuttingDown {
		return
	}
	isRefresh := r.manager.clock >= reporter.nextRefresh
	if isRefresh {
		reporter.nextRefresh = r.manager.clock + reportInterval*time.Duration(max(1, len(r.recovery.Witnesses.Remote)/idleReportsPerInterval))
	}
	witnesses := s.getWitnesses()
	for _, node := range slices.Concat(witnesses.ListAll(), witnesses.Late, witnesses.Standby) {
		isBehind := reporter.savedIndexes[node] < r.state.applied.Index
		if isBehind {
			reporter.nextReport = r.manager.clock + reportInterval
		}
		if isBehind || isRefresh {
			s.sendReport(node)
		}
	}
}

// recordWitnessed ends the time in which a witness without a record counts, for the site's first nodeCount nodes and
// for all remote ones.
func (r *replica) recordWitnessed(nodeCount int) {
	if nodeCount > r.recovery.WitnessedNodeCount && r.recovery.Phase <= recovery.PhaseActive {
		r.recovery.IsUnwitnessed, r.recovery.WitnessedNodeCount, r.hasUnsavedMembers = false, nodeCount, true
		r.writeLogRecord(nil)
	}
}

func (s *supervisor) sendReport(to topology.NodeID) {
	r := s.replica
	report := witnessMessage{Evidence: r.getEvidence()}
	if record := r.recovery.WitnessRecords[to]; r.mayReplaceRecord(record) {
		report.Checked, report.CheckedRecords = record.Committed, record.Records
	}
	r.sendWitnessRequest(to, report)
}

func (r *replica) mayReplaceRecord(record recovery.Evidence) bool {
	if recovery.AreDifferentIncarnations(record.Incarnation, r.incarnation) {
		return r.hasServed && !record.HasServed
	}
	return r.compareHistory(record.GetPoint()) == relationCovered
}

// handleWitnessResponse repeats a report at once if the witness has refused it for a record that was not known yet, such
// as an earlier one after a restore or damage.
func (s *supervisor) handleWitnessResponse(from topology.NodeID, previous recovery.CommitPoint, displaced *recovery.Evidence) {
	r := s.replica
	if displaced != nil && r.mayReplaceRecord(*displaced) {
		r.sendWitnessRequest(from, witnessMessage{Displaced: displaced})
	}
	switch record := r.recovery.WitnessRecords[from]; {
	case s.reporter.savedIndexes == nil:
	case record.Committed.Term == r.raft.GetTerm() && record.Committed.Index <= r.state.applied.Index &&
		record.Committed.Index >= s.reporter.savedIndexes[from]:
		s.reporter.savedIndexes[from] = record.Committed.Index
	case record.GetPoint() != previous:
		delete(s.reporter.savedIndexes, from)
		s.sendReport(from)
	}
}

func (s *supervisor) haveWitnessesSavedMembership() bool {
	return s.replica.recovery.SelectIndependentWitnesses(s.replica.state.membership.Outgoing).HasWriteQuorum(func(node topology.NodeID) bool {
		return s.reporter.savedIndexes[node] >= s.replica.state.membership.Position.Index
	})
}
