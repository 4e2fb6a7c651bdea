package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// witness is this node's durable record of other nodes' shards. It contradicts replicas that agree with each other on
// an old state: former members, or restored copies.
type witness struct {
	records []witnessRecord
	// writtenOffset is the sharedLog offset after the last write of a record.
	writtenOffset int
	responses     []deferredWitnessResponse
}

type deferredWitnessResponse struct {
	offset   int
	to       topology.NodeID
	envelope *envelope
}

func (w *witness) getEvidence(shard topology.ShardID) recovery.Evidence {
	for _, record := range w.records {
		if record.Shard == shard {
			return record.Evidence
		}
	}
	return recovery.Evidence{}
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
	case message.IsResponse && r != nil && r.recovery.Phase <= recovery.PhaseActive:
		r.poller.receiveWitnessResponse(from, message)
	case message.IsResponse || !m.config.Cluster.HasShard(shard) || shard.GetSiteIndex() != from.GetSiteIndex():
	default:
		m.serveWitnessRequest(from, shard, message)
	}
}

// saveEvidence replaces this node's record of shard.
func (m *ReplicaManager) saveEvidence(shard topology.ShardID, known recovery.Evidence) {
	saved := m.witness.getEvidence(shard)
	if known.GetPoint() != saved.GetPoint() || known.Incarnation != saved.Incarnation {
		changed := []witnessRecord{{Shard: shard, Evidence: known, savedAt: m.clock}}
		m.witness.restoreRecords(changed)
		m.saveWitnessRecords(changed)
	}
}

func (m *ReplicaManager) serveWitnessRequest(from topology.NodeID, shard topology.ShardID, request *witnessMessage) {
	known, isReport := m.witness.getEvidence(shard), request.Evidence.Committed.Index > 0
	isChecked := known.Committed.Index == 0 || known.GetPoint() == recovery.CommitPoint{Position: request.Checked, Records: request.CheckedRecords}
	if failpoint.IsEnabled("unchecked_record_replaced") {
		isChecked = true
	}
	if isReport && isChecked {
		known = request.Evidence
		m.saveEvidence(shard, known)
	}
	if r := m.findReplica(shard); !isReport && r != nil && r.recovery.Phase != recovery.PhaseDiverged {
		known = known.Merge(r.recovery.GetEvidence()) // Leaders do not report to their voters.
	}
	response := &envelope{Shard: shard, Witness: &witnessMessage{IsResponse: true, Nonce: request.Nonce, Evidence: known}}
	response.Witness.IsDeselected = recovery.IsDeselected(m.config.Cluster, shard, m.config.Node)
	isDurable := m.witness.writtenOffset <= m.log.durableOffset
	if failpoint.IsEnabled("witness_responds_before_fsync") {
		isDurable = true
	}
	if isDurable {
		m.sendEnvelope(from, response)
	} else if !m.isDiskStalled() {
		m.witness.responses = append(m.witness.responses, deferredWitnessResponse{offset: m.witness.writtenOffset, to: from, envelope: response})
	}
}

func (m *ReplicaManager) releaseWitnessResponses() {
	m.witness.responses = slices.DeleteFunc(m.witness.responses, func(response deferredWitnessResponse) bool {
		isDurable := response.offset <= m.log.durableOffset
		if isDurable {
			m.sendEnvelope(response.to, response.envelope)
		}
		return isDurable
	})
}
