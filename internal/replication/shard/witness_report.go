package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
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
	return s.replica.recovery.GetWitnesses().ExcludeVoters(s.replica.state.membership.ListVoterSets()[0])
}

func (s *supervisor) reportToWitnesses() {
	r, reporter := s.replica, &s.reporter
	if r.manager.clock >= reporter.nextRefresh {
		reporter.nextRefresh, reporter.savedIndexes = r.manager.clock+timeouts.reportRefresh, map[topology.NodeID]uint64{}
	}
	dueAt := reporter.nextReport
	if s.idle.isIdle {
		dueAt -= timeouts.idleTick - timeouts.tick // The next tick would be too late.
	}
	if r.manager.clock < dueAt && !r.state.membership.IsJoint() && !r.manager.isShuttingDown {
		return
	}
	for _, node := range s.getWitnesses().ListAll() {
		if reporter.savedIndexes[node] < r.state.applied.Index {
			reporter.nextReport = r.manager.clock + timeouts.report
			s.sendReport(node)
		}
	}
}

func (s *supervisor) sendReport(to topology.NodeID) {
	r := s.replica
	report := witnessMessage{Evidence: r.recovery.GetEvidence()}
	if record := r.recovery.GetWitnessRecord(to); r.recovery.MayReplaceRecord(record) {
		report.Checked, report.CheckedRecords = record.Committed, record.Records
	}
	r.poller.sendWitnessRequest(to, report)
}

// handleWitnessResponse repeats a report at once if the witness has refused it for a record that was not known yet.
func (s *supervisor) handleWitnessResponse(from topology.NodeID, previous recovery.CommitPoint) {
	r := s.replica
	switch record := r.recovery.GetWitnessRecord(from); {
	case s.reporter.savedIndexes == nil:
	case record.Committed.Term == r.raft.GetTerm() && record.Committed.Index <= r.state.applied.Index:
		s.reporter.savedIndexes[from] = max(s.reporter.savedIndexes[from], record.Committed.Index)
	case record.GetPoint() != previous:
		s.sendReport(from)
	}
}

func (s *supervisor) haveWitnessesSavedMembership() bool {
	if failpoint.IsEnabled("membership_not_witnessed") {
		return true
	}
	return s.replica.recovery.SelectIndependentWitnesses(s.replica.state.membership.Outgoing).HasWriteQuorum(func(node topology.NodeID) bool {
		return s.reporter.savedIndexes[node] >= s.replica.state.membership.Position.Index
	})
}
