package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// witness is this node's durable record of other nodes' shards. It contradicts replicas that agree with each other on
// an old state: former members, or restored copies.
type witness struct {
	records []witnessRecord
	// writtenOffset is the sharedLog offset after the last write of a record.
	writtenOffset int
	responses     []deferredWitnessResponse
	watermarks    []deferredWitnessWatermark
	// hasOldDisk means that a replica was behind its watermark at the start, and has markOld for it.
	hasOldDisk bool

	// successors holds the nodes that have yet to confirm a record of this former witness.
	successors     map[topology.ShardID]topology.NodeID
	nextSuccession time.Duration // A Host.clock value.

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

func (w *witness) getEvidence(shard topology.ShardID) evidence { return w.getRecord(shard).Evidence }

func (w *witness) restoreRecords(records []witnessRecord) {
	for _, record := range records {
		w.records = append(slices.DeleteFunc(w.records, func(known witnessRecord) bool { return known.Shard == record.Shard }), record)
	}
}

func (h *Host) saveWitnessRecords(records []witnessRecord) {
	if len(records) > 0 {
		h.witness.writtenOffset = h.log.appendRecord(&logRecord{Witnessed: records})
	}
}

func (h *Host) receiveWitnessMessage(from topology.NodeID, shard topology.ShardID, message *witnessMessage) {
	switch r := h.findReplica(shard); {
	case !h.config.Cluster.HasShard(shard):
	case from.GetSiteIndex() == h.config.Node.GetSiteIndex() && shard.GetSiteIndex() != from.GetSiteIndex():
		h.receiveSuccessionMessage(from, shard, message)
	case message.IsResponse && r == nil:
		h.receiveDiscoveryResponse(from, shard, message.Evidence.Membership)
	case message.IsResponse && r.phase <= phaseActive:
		r.receiveWitnessResponse(from, message)
	case !message.IsResponse && shard.GetSiteIndex() == from.GetSiteIndex():
		h.serveWitnessRequest(from, shard, message)
	}
}

// saveEvidence replaces this node's record of shard.
func (h *Host) saveEvidence(shard topology.ShardID, known evidence) {
	// A leader that has not loaded the drain yet may report to a former witness, but will soon stop.
	h.updateWitnessRecord(shard, known, h.witness.getRecord(shard).IsOutdated && h.isDeselected(shard))
}

func (h *Host) updateWitnessRecord(shard topology.ShardID, known evidence, isOutdated bool) {
	record := h.witness.getRecord(shard)
	isChanged := known.getPoint() != record.Evidence.getPoint() || known.Incarnation != record.Evidence.Incarnation ||
		known.Membership.Version > record.Evidence.Membership.Version
	if isChanged || isOutdated != record.IsOutdated {
		record.Shard, record.Evidence, record.IsOutdated, record.savedAt = shard, known, isOutdated, h.clock
		record.Selection = h.selectSiteWitnesses(shard, record.Selection)
		h.replaceWitnessRecord(record)
	}
}

// markRecordsOutdated follows evidence that the WAL is damaged or a copy, so that the node may have had later ones.
func (h *Host) markRecordsOutdated() {
	for index := range h.witness.records {
		h.witness.records[index].IsOutdated = true
	}
	h.saveWitnessRecords(h.witness.records)
}

// isDeselected reports whether this node is in another site than shard, and is not one of its witnesses.
func (h *Host) isDeselected(shard topology.ShardID) bool {
	self := h.config.Node
	return self.GetSiteIndex() != shard.GetSiteIndex() && !slices.Contains(selectRemoteWitnesses(h.config.Cluster, shard, self.GetSiteIndex()), self)
}

func (h *Host) replaceWitnessRecord(record witnessRecord) {
	changed := []witnessRecord{record}
	h.witness.restoreRecords(changed)
	h.saveWitnessRecords(changed)
}

func (h *Host) serveWitnessRequest(from topology.NodeID, shard topology.ShardID, request *witnessMessage) {
	known, isReport := h.witness.getEvidence(shard), request.Evidence.Committed.Index > 0
	isChecked := known.Committed.Index == 0 || known.getPoint() == commitPoint{request.Checked, request.CheckedRecords}
	if failpoint.IsEnabled("unchecked_record_replaced") {
		isChecked = true
	}
	if isReport && isChecked {
		h.saveEvidence(shard, request.Evidence)
		h.deferWitnessWatermark(shard)
		known = request.Evidence
	}
	record := h.witness.getRecord(shard)
	if request.Displaced != nil && record.Displaced != nil && request.Displaced.getPoint() == record.Displaced.getPoint() {
		record.Displaced = nil
		h.replaceWitnessRecord(record)
	}
	hasRecord := known.Committed.Index > 0 && (!record.IsOutdated || failpoint.IsEnabled("outdated_record_counted"))
	if hasRecord && record.savedAt == 0 && shard.GetSiteIndex() == h.config.Node.GetSiteIndex() {
		hasRecord = !slices.ContainsFunc(h.replicas, (*replica).isHaltPending) // The record is as old as that replica.
	}
	if known.Committed.Index == 0 { // The directory may have been emptied since the last report.
		known = decodeWatermark(h.getWitnessWatermarkSlot(shard)).getEvidence()
	}
	if r := h.findReplica(shard); !isReport && r != nil && r.phase != phaseDiverged {
		hasRecord = hasRecord || r.hasLog(r.id)
		known = known.merge(r.getEvidence()) // Leaders do not report to their voters.
	}
	response := &envelope{Shard: shard, Witness: &witnessMessage{
		IsResponse: true, IsDeselected: h.isDeselected(shard), HasNoRecord: !hasRecord, Nonce: request.Nonce, Evidence: known, Displaced: record.Displaced,
	}}
	if h.witness.writtenOffset <= h.log.durableOffset || failpoint.IsEnabled("witness_responds_before_fsync") {
		h.storeDurableWitnessWatermarks()
		h.sendEnvelope(from, response)
	} else if !h.isDiskStalled() {
		h.witness.responses = append(h.witness.responses, deferredWitnessResponse{offset: h.witness.writtenOffset, to: from, envelope: response})
	}
}

func (h *Host) releaseWitnessResponses() {
	h.storeDurableWitnessWatermarks()
	h.witness.responses = slices.DeleteFunc(h.witness.responses, func(response deferredWitnessResponse) bool {
		isDurable := response.offset <= h.log.durableOffset
		if isDurable {
			h.sendEnvelope(response.to, response.envelope)
		}
		return isDurable
	})
}
