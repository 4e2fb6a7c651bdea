package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Reports that do not wait for reportInterval. They keep the witnesses level with the off-site copy, so that voters on
// restored disks halt, and refuse a vouch, if they lack what the copy has.

// urgentReport is a leader's last report for a remotely durable write.
type urgentReport struct {
	index uint64
	// repeatAt is a ReplicaManager.clock value.
	repeatAt time.Duration
}

// acceptedReport identifies the report that a witness has last saved.
type acceptedReport struct {
	nonce uint64
	point recovery.CommitPoint
	// receivedAt is a ReplicaManager.clock value.
	receivedAt time.Duration
}

// GetAppliedIndex returns the index of the last committed entry.
func (l *Leadership) GetAppliedIndex() uint64 { return l.replica.state.applied.Index }

func (l *Leadership) listRemoteWitnesses() []topology.NodeID {
	return slices.Concat(l.replica.recovery.Witnesses.Remote, l.replica.recovery.Witnesses.Late)
}

// GetWitnessedIndex returns the highest index that a witness in another site has synced.
func (l *Leadership) GetWitnessedIndex() (index uint64) {
	if l.hasEnded {
		return 0
	}
	for _, node := range l.listRemoteWitnesses() {
		index = max(index, l.replica.supervisor.reporter.savedIndexes[node])
	}
	return index
}

// RequireWitnessedIndex reports to the remote witnesses, unless one has index or a recent report covers it.
func (l *Leadership) RequireWitnessedIndex(index uint64) {
	r := l.replica
	if l.hasEnded || index <= l.urgentReport.index && r.manager.clock < l.urgentReport.repeatAt || index <= l.GetWitnessedIndex() {
		return
	}
	l.urgentReport = urgentReport{l.GetAppliedIndex(), r.manager.clock + timing.UrgentRetryInterval}
	for _, node := range l.listRemoteWitnesses() {
		r.supervisor.sendReport(node)
	}
}

// ReportToHolder precedes an update of the off-site copy. It does nothing unless holder is a witness.
func (l *Leadership) ReportToHolder(holder topology.NodeID) {
	if !l.hasEnded && l.urgentReport.index < l.GetAppliedIndex() && l.replica.supervisor.reporter.savedIndexes[holder] < l.GetAppliedIndex() &&
		slices.Contains(l.listRemoteWitnesses(), holder) {
		l.replica.supervisor.sendReport(holder)
	}
}

// continuesRecord reports whether request is a later report of the process that has just sent the record. That process
// has one history, so it need not have seen the response to its earlier report.
func (m *ReplicaManager) continuesRecord(shard topology.ShardID, record recovery.Evidence, request *witnessMessage) bool {
	last := m.witness.acceptedReports[shard]
	return last.nonce == request.Nonce && last.point == record.GetPoint() && m.clock-last.receivedAt < reportInterval &&
		request.Evidence.Committed.Term == record.Committed.Term && request.Evidence.Committed.Index > record.Committed.Index
}

func (m *ReplicaManager) recordAcceptedReport(shard topology.ShardID, request *witnessMessage) {
	if m.witness.acceptedReports == nil {
		m.witness.acceptedReports = map[topology.ShardID]acceptedReport{}
	}
	m.witness.acceptedReports[shard] = acceptedReport{request.Nonce, request.Evidence.GetPoint(), m.clock}
}
