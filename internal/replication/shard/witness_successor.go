package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A witness of another site that is drained while the shard is down has the record that its successor needs, and no
// leader reports meanwhile. So it passes the record on, once: a later copy would be outdated, and must confirm no disk.

// selectSiteWitnesses returns the shard's witnesses in this node's site, or previous unless this node is one of them.
func (h *Host) selectSiteWitnesses(shard topology.ShardID, previous []topology.NodeID) []topology.NodeID {
	if siteIndex := h.config.Node.GetSiteIndex(); siteIndex != shard.GetSiteIndex() {
		if selected := selectRemoteWitnesses(h.config.Cluster, shard, siteIndex); slices.Contains(selected, h.config.Node) {
			return selected
		}
	}
	return previous
}

// planSuccessions follows each change of the layout. It pairs each former witness with one new witness, so that no
// record counts twice in a quorum. It returns the records that have changed.
func (h *Host) planSuccessions() (changed []witnessRecord) {
	h.witness.successors = map[topology.ShardID]topology.NodeID{}
	for index := range h.witness.records {
		record := &h.witness.records[index]
		if selection := h.selectSiteWitnesses(record.Shard, record.Selection); !slices.Equal(selection, record.Selection) {
			record.Selection = selection
			changed = append(changed, *record)
		}
		if len(record.Selection) == 0 || record.IsOutdated {
			continue
		}
		current := selectRemoteWitnesses(h.config.Cluster, record.Shard, h.config.Node.GetSiteIndex())
		leaving, joining := subtractNodes(record.Selection, current), subtractNodes(current, record.Selection)
		if rank := slices.Index(leaving, h.config.Node); rank >= 0 && rank < len(joining) && !failpoint.IsEnabled("witness_record_not_passed_on") {
			h.witness.successors[record.Shard] = joining[rank]
		}
	}
	return changed
}

func subtractNodes(nodes, excluded []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return slices.Contains(excluded, id) })
}

// sendSuccessions runs at each tick. Its reports name no checked record, so only acceptPassedRecord lets one replace another.
func (h *Host) sendSuccessions() {
	if len(h.witness.successors) == 0 || h.clock < h.witness.nextSuccession {
		return
	}
	h.witness.nextSuccession = h.clock + reportInterval/2
	for _, record := range h.witness.records {
		if successor, found := h.witness.successors[record.Shard]; found {
			h.sendEnvelope(successor, &envelope{Shard: record.Shard, Witness: &witnessMessage{Evidence: record.Evidence}})
		}
	}
}

func (h *Host) receiveSuccessionMessage(from topology.NodeID, shard topology.ShardID, message *witnessMessage) {
	if !message.IsResponse {
		h.acceptPassedRecord(shard, message.Evidence)
		h.serveWitnessRequest(from, shard, message)
	} else if successor, found := h.witness.successors[shard]; found && successor == from {
		delete(h.witness.successors, shard)
		record := h.witness.getRecord(shard)
		record.Selection, record.IsOutdated = nil, true
		h.replaceWitnessRecord(record)
		h.deferWitnessWatermark(shard)
	}
}

// acceptPassedRecord updates a successor that has been a witness before, as after an undrain. Only a leader can tell
// whether its own record is of the same history, so it keeps that too.
func (h *Host) acceptPassedRecord(shard topology.ShardID, passed evidence) {
	record := h.witness.getRecord(shard)
	own := record.Evidence
	if own.Committed.Index == 0 || areDifferentIncarnations(own.Incarnation, passed.Incarnation) {
		return
	}
	h.extendWitnessRecord(record, passed, false)
	h.deferWitnessWatermark(shard)
}

func (h *Host) extendWitnessRecord(record witnessRecord, passed evidence, isOutdated bool) {
	own, latest := record.Evidence, record.Evidence
	if own.getPoint().extendTo(passed.getPoint()) != own.getPoint() {
		latest, record.Displaced = passed, cmp.Or(record.Displaced, new(own.omitMembership()))
		h.witness.restoreRecords([]witnessRecord{record})
	}
	h.updateWitnessRecord(record.Shard, latest, isOutdated)
}
