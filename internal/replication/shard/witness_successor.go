package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// A witness of another site that is drained while the shard is down has the record that its successor needs, and no
// leader reports meanwhile. So it passes the record on, once: a later copy would be outdated, and must confirm no disk.

// selectSiteWitnesses returns the shard's witnesses in this node's site, or previous unless this node is one of them.
func (m *ReplicaManager) selectSiteWitnesses(shard topology.ShardID, previous []topology.NodeID) []topology.NodeID {
	if siteIndex := m.config.Node.GetSiteIndex(); siteIndex != shard.GetSiteIndex() {
		if selected := recovery.SelectRemoteWitnesses(m.config.Cluster, shard, siteIndex); slices.Contains(selected, m.config.Node) {
			return selected
		}
	}
	return previous
}

// planSuccessions follows each change of the layout. It pairs each former witness with one new witness, so that no
// record counts twice in a quorum. It returns the records that have changed.
func (m *ReplicaManager) planSuccessions() (changed []witnessRecord) {
	m.witness.successors = map[topology.ShardID]topology.NodeID{}
	for index := range m.witness.records {
		record := &m.witness.records[index]
		if !m.config.Cluster.HasShard(record.Shard) { // The configuration is older than the record.
			continue
		}
		if selection := m.selectSiteWitnesses(record.Shard, record.Selection); !slices.Equal(selection, record.Selection) {
			record.Selection = selection
			changed = append(changed, *record)
		}
		if len(record.Selection) == 0 || record.IsOutdated || record.Evidence.Committed.Index == 0 {
			continue
		}
		current := recovery.SelectRemoteWitnesses(m.config.Cluster, record.Shard, m.config.Node.GetSiteIndex())
		leaving, joining := subtractNodes(record.Selection, current), subtractNodes(current, record.Selection)
		if rank := slices.Index(leaving, m.config.Node); rank >= 0 && rank < len(joining) && !failpoint.IsEnabled("witness_record_not_passed_on") {
			m.witness.successors[record.Shard] = joining[rank]
		}
	}
	return changed
}

func subtractNodes(nodes, excluded []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return slices.Contains(excluded, id) })
}

// sendSuccessions runs at each tick. Its reports name no checked record, so only acceptPassedRecord lets one replace another.
func (m *ReplicaManager) sendSuccessions() {
	if len(m.witness.successors) == 0 || m.clock < m.witness.nextSuccession {
		return
	}
	m.witness.nextSuccession = m.clock + reportInterval/2
	for _, record := range m.witness.records {
		if successor, found := m.witness.successors[record.Shard]; found {
			m.sendEnvelope(successor, &envelope{Shard: record.Shard, Witness: &witnessMessage{Evidence: record.Evidence, VouchedRuns: record.VouchedRuns}})
		}
	}
}

func (m *ReplicaManager) receiveSuccessionMessage(from topology.NodeID, shard topology.ShardID, message *witnessMessage) {
	if !message.IsResponse {
		m.acceptPassedRecord(shard, message.Evidence)
		m.serveWitnessRequest(from, shard, message)
	} else if successor, found := m.witness.successors[shard]; found && successor == from {
		delete(m.witness.successors, shard)
		record := m.witness.getRecord(shard)
		record.Selection, record.IsOutdated = nil, true
		m.replaceWitnessRecord(record)
		m.deferWitnessWatermark(shard)
	}
}

// acceptPassedRecord updates a successor that has been a witness before, as after an undrain. Only a leader can tell
// whether its own record is of the same history, so it keeps that too.
func (m *ReplicaManager) acceptPassedRecord(shard topology.ShardID, passed recovery.Evidence) {
	record := m.witness.getRecord(shard)
	own := record.Evidence
	if own.Committed.Index == 0 || recovery.AreDifferentIncarnations(own.Incarnation, passed.Incarnation) {
		return
	}
	m.extendWitnessRecord(record, passed, false)
	m.deferWitnessWatermark(shard)
}

func (m *ReplicaManager) extendWitnessRecord(record witnessRecord, passed recovery.Evidence, isOutdated bool) {
	own, latest := record.Evidence, record.Evidence
	if own.GetPoint().ExtendTo(passed.GetPoint()) != own.GetPoint() {
		latest, record.Displaced = passed, cmp.Or(record.Displaced, new(own.OmitMembership()))
		m.witness.restoreRecords([]witnessRecord{record})
	}
	m.updateWitnessRecord(record.Shard, latest, isOutdated)
}
