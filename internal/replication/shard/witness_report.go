package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// reportInterval bounds what a restored shard can lose without a witness knowing.
	reportInterval = time.Second
	// reportRefreshInterval is the period at which even an idle shard reports, for witnesses that have lost their disks.
	reportRefreshInterval = 30 * time.Second
)

// reporter is the state of a leader's reports to its witnesses. Times are Host.clock values.
type reporter struct {
	nextReport, nextRefresh time.Duration
	// savedIndexes holds the committed index that each witness has confirmed.
	savedIndexes map[topology.NodeID]uint64
}

// getWitnesses omits the voters, which know more than a report says. Incoming voters count as witnesses of their
// joint membership.
func (s *supervisor) getWitnesses() witnessSet {
	return s.replica.witnesses.excludeVoters(s.replica.state.membership.listVoterSets()[0])
}

func (s *supervisor) reportToWitnesses() {
	r, reporter := s.replica, &s.reporter
	hasSaved := func(node topology.NodeID) bool { return reporter.savedIndexes[node] > 0 }
	nodeCount := len(r.host.config.Cluster.Sites[r.shard.GetSiteIndex()].Nodes)
	if nodeCount > r.recovery.witnessedNodeCount && r.selectIndependentWitnesses(r.newest.Voters).hasReadQuorum(hasSaved, hasSaved) {
		r.recordWitnessed(nodeCount)
	}
	if r.host.clock >= reporter.nextRefresh {
		reporter.nextRefresh, reporter.savedIndexes = r.host.clock+reportRefreshInterval, map[topology.NodeID]uint64{}
	}
	if r.host.clock < reporter.nextReport && !r.state.membership.isJoint() && !r.host.isShuttingDown {
		return
	}
	for _, node := range s.getWitnesses().listAll() {
		if reporter.savedIndexes[node] < r.state.applied.Index {
			reporter.nextReport = r.host.clock + reportInterval
			s.sendReport(node)
		}
	}
}

// recordWitnessed ends the time in which a witness without a record counts, for the site's first nodeCount nodes and
// for all remote ones.
func (r *replica) recordWitnessed(nodeCount int) {
	if nodeCount > r.recovery.witnessedNodeCount && r.phase <= phaseActive {
		r.recovery.isUnwitnessed, r.recovery.witnessedNodeCount, r.hasUnsavedMembers = false, nodeCount, true
		r.writeLogRecord(nil)
	}
}

func (s *supervisor) sendReport(to topology.NodeID) {
	r := s.replica
	report := witnessMessage{Evidence: r.getEvidence()}
	if record := r.recovery.witnessRecords[to]; r.mayReplaceRecord(record) {
		report.Checked, report.CheckedRecords = record.Committed, record.Records
	}
	r.sendWitnessRequest(to, report)
}

func (r *replica) mayReplaceRecord(record evidence) bool {
	if areDifferentIncarnations(record.Incarnation, r.incarnation) {
		return r.hasServed && !record.HasServed
	}
	return r.compareHistory(record.getPoint()) == relationCovered
}

// handleWitnessResponse repeats a report at once if the witness has refused it for a record that was not known yet.
func (s *supervisor) handleWitnessResponse(from topology.NodeID, previous commitPoint) {
	r := s.replica
	switch record := r.recovery.witnessRecords[from]; {
	case s.reporter.savedIndexes == nil:
	case record.Committed.Term == r.hardState.Term && record.Committed.Index <= r.state.applied.Index:
		s.reporter.savedIndexes[from] = max(s.reporter.savedIndexes[from], record.Committed.Index)
	case record.getPoint() != previous:
		s.sendReport(from)
	}
}

func (s *supervisor) haveWitnessesSavedMembership() bool {
	return s.replica.selectIndependentWitnesses(s.replica.state.membership.Outgoing).hasWriteQuorum(func(node topology.NodeID) bool {
		return s.reporter.savedIndexes[node] >= s.replica.state.membership.Position.Index
	})
}
