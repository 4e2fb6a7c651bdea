package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// witness is this node's durable record of other nodes' shards. It contradicts replicas that agree with each other on
// an old state: former members, or restored copies.
type witness struct {
	records []witnessRecord
	// writtenOffset is the sharedLog offset after the last write of a record, and outdatedOffset after markRecordsOutdated.
	writtenOffset, outdatedOffset int

	acceptedReports map[topology.ShardID]acceptedReport

	responses  []deferredWitnessResponse
	watermarks []deferredWitnessWatermark

	// successors holds the nodes that have yet to confirm a record of this former witness.
	successors     map[topology.ShardID]topology.NodeID
	nextSuccession time.Duration // A ReplicaManager.clock value.

	// awaitedShards holds the shards whose first report since the start readiness waits for. awaitedOffset is
	// writtenOffset when the last of those had arrived.
	awaitedShards []topology.ShardID
	awaitedOffset int
}

type deferredWitnessResponse struct {
	offset   int
	to       topology.NodeID
	envelope *envelope
}

func (w *witness) getRecord(shard topology.ShardID) witnessRecord {
	for _, record := range w.records {
		if record.Shard == shard {
			return record
		}
	}
	return witnessRecord{}
}

func (w *witness) getEvidence(shard topology.ShardID) recovery.Evidence {
	return w.getRecord(shard).Evidence
}

func (w *witness) restoreRecords(records []witnessRecord) {
	for _, record := range records {
		w.records = append(slices.DeleteFunc(w.records, func(known witnessRecord) bool { return known.Shard == record.Shard }), record)
	}
}

func (m *ReplicaManager) saveWitnessRecords(records []witnessRecord) {
	if len(records) > 0 {
		m.witness.writtenOffset = m.log.appendRecord(&logRecord{Witnessed: records})
	}
}

func (m *ReplicaManager) receiveWitnessMessage(from topology.NodeID, shard topology.ShardID, message *witnessMessage) {
	switch r := m.findReplica(shard); {
	case !m.config.Cluster.HasShard(shard):
	case from.GetSiteIndex() == m.config.Node.GetSiteIndex() && shard.GetSiteIndex() != from.GetSiteIndex():
		m.receiveSuccessionMessage(from, shard, message)
	case message.IsResponse && r == nil:
		m.receiveDiscoveryResponse(from, shard, message.Evidence.Membership)
	case message.IsResponse && r.recovery.Phase <= recovery.PhaseActive:
		r.receiveWitnessResponse(from, message)
	case !message.IsResponse && shard.GetSiteIndex() == from.GetSiteIndex():
		m.serveWitnessRequest(from, shard, message)
	}
}

// saveEvidence replaces this node's record of shard.
func (m *ReplicaManager) saveEvidence(shard topology.ShardID, known recovery.Evidence) {
	// A leader that has not loaded the drain yet may report to a former witness, but will soon stop.
	m.updateWitnessRecord(shard, known, m.witness.getRecord(shard).IsOutdated && m.isDeselected(shard))
}

func (m *ReplicaManager) updateWitnessRecord(shard topology.ShardID, known recovery.Evidence, isOutdated bool) {
	record := m.witness.getRecord(shard)
	isChanged := known.GetPoint() != record.Evidence.GetPoint() || known.Incarnation != record.Evidence.Incarnation ||
		known.Membership.Version > record.Evidence.Membership.Version
	if isChanged || isOutdated != record.IsOutdated {
		record.Shard, record.Evidence, record.IsOutdated, record.savedAt = shard, known, isOutdated, m.clock
		record.Selection = m.selectSiteWitnesses(shard, record.Selection)
		m.replaceWitnessRecord(record)
	}
}

// markRecordsOutdated follows evidence that the disk is damaged, a copy or old, so that the node may have had later
// records than those which it has loaded.
func (m *ReplicaManager) markRecordsOutdated() {
	var changed []witnessRecord
	for index := range m.witness.records {
		if record := &m.witness.records[index]; record.savedAt == 0 && !record.IsOutdated {
			record.IsOutdated = true
			changed = append(changed, *record)
			delete(m.witness.successors, record.Shard) // The successor would confirm with it.
		}
	}
	m.saveWitnessRecords(changed)
	m.witness.outdatedOffset = m.witness.writtenOffset
}

// isDeselected reports whether this node is in another site than shard, and is not one of its witnesses.
func (m *ReplicaManager) isDeselected(shard topology.ShardID) bool {
	self := m.config.Node
	return self.GetSiteIndex() != shard.GetSiteIndex() && !slices.Contains(recovery.SelectRemoteWitnesses(m.config.Cluster, shard, self.GetSiteIndex()), self)
}

func (m *ReplicaManager) replaceWitnessRecord(record witnessRecord) {
	record.RecoveryNumber = m.config.Cluster.GetRecoveryNumber(record.Shard)
	changed := []witnessRecord{record}
	m.witness.restoreRecords(changed)
	m.saveWitnessRecords(changed)
}

func (m *ReplicaManager) serveWitnessRequest(from topology.NodeID, shard topology.ShardID, request *witnessMessage) {
	known, isReport := m.witness.getEvidence(shard), request.Evidence.Committed.Index > 0
	isChecked := known.Committed.Index == 0 || known.GetPoint() == recovery.CommitPoint{Position: request.Checked, Records: request.CheckedRecords}
	if failpoint.IsEnabled("unchecked_record_replaced") {
		isChecked = true
	}
	if isReport && (isChecked || m.continuesRecord(shard, known, request)) {
		m.recordAcceptedReport(shard, request)
		m.saveEvidence(shard, request.Evidence)
		m.deferWitnessWatermark(shard)
		known = request.Evidence
	}
	record := m.witness.getRecord(shard)
	if request.Displaced != nil && record.Displaced != nil && request.Displaced.GetPoint() == record.Displaced.GetPoint() {
		record.Displaced = nil
		m.replaceWitnessRecord(record)
	}
	if merged, hasChanged := record.VouchedRuns.Merge(request.VouchedRuns, &record.Evidence.Membership); hasChanged {
		record.Shard, record.VouchedRuns = shard, merged
		m.replaceWitnessRecord(record)
	}
	hasRecord := known.Committed.Index > 0 && (!record.IsOutdated || failpoint.IsEnabled("outdated_record_counted"))
	if hasRecord && record.savedAt == 0 { // The record is as old as the node's replicas.
		hasRecord = !slices.ContainsFunc(m.replicas, func(r *replica) bool {
			return shard.GetSiteIndex() == r.shard.GetSiteIndex() && r.recovery.IsHaltPending()
		})
	}
	if !isReport && !failpoint.IsEnabled("watermark_needs_record") { // An emptied or restored directory may have no record to extend.
		known = known.Merge(m.loadWatermarkEvidence(shard))
	}
	if r := m.findReplica(shard); !isReport && r != nil && r.recovery.Phase != recovery.PhaseDiverged {
		hasRecord = hasRecord || (r.recovery.HasLog(r.id) && r.raft.GetLast().Index > 0)
		known = known.Merge(r.getEvidence()) // Leaders do not report to their voters.
	}
	response := &envelope{Shard: shard, Witness: &witnessMessage{
		IsResponse: true, IsDeselected: m.isDeselected(shard), HasNoRecord: !hasRecord, Nonce: request.Nonce, Evidence: known, Displaced: record.Displaced,
		VouchedRuns: record.VouchedRuns,
	}}
	if m.witness.writtenOffset <= m.log.durableOffset || failpoint.IsEnabled("witness_responds_before_fsync") {
		m.storeDurableWitnessWatermarks()
		m.sendEnvelope(from, response)
	} else if !m.isDiskStalled() {
		m.witness.responses = append(m.witness.responses, deferredWitnessResponse{offset: m.witness.writtenOffset, to: from, envelope: response})
	}
}

func (m *ReplicaManager) releaseWitnessResponses() {
	m.storeDurableWitnessWatermarks()
	m.witness.responses = slices.DeleteFunc(m.witness.responses, func(response deferredWitnessResponse) bool {
		isDurable := response.offset <= m.log.durableOffset
		if isDurable {
			m.sendEnvelope(response.to, response.envelope)
		}
		return isDurable
	})
}
