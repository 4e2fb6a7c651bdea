package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Each witness record has a watermark with its commit point. Those of the replicas cannot replace it, because they
// advance independently of reports. spec/witness.pml is the model.

// passedOnWatermark means that a successor gets the reports, so that every copy of the record is outdated.
var passedOnWatermark = watermark{Sequence: 1}

type deferredWitnessWatermark struct {
	offset    int
	shard     topology.ShardID
	watermark watermark
}

func (record witnessRecord) getWatermark() watermark {
	if record.IsOutdated {
		return passedOnWatermark
	}
	known := record.Evidence
	return watermark{Incarnation: known.Incarnation, HasServed: known.HasServed, Committed: known.Committed, Records: known.Records}
}

func (stored watermark) getEvidence() recovery.Evidence {
	return recovery.Evidence{Incarnation: stored.Incarnation, HasServed: stored.HasServed, Committed: stored.Committed, Records: stored.Records}
}

// deferWitnessWatermark follows a report or a succession. The evidence that a halt saves gets none: it belongs to the
// directory that halted.
func (m *ReplicaManager) deferWitnessWatermark(shard topology.ShardID) {
	m.witness.watermarks = append(m.witness.watermarks, deferredWitnessWatermark{m.witness.writtenOffset, shard, m.witness.getRecord(shard).getWatermark()})
}

// storeDurableWitnessWatermarks must precede the responses to the reports that they cover.
func (m *ReplicaManager) storeDurableWitnessWatermarks() {
	for w := &m.witness; len(w.watermarks) > 0 && w.watermarks[0].offset <= m.log.durableOffset; w.watermarks = w.watermarks[1:] {
		m.encodeWatermark(m.getWitnessWatermarkSlot(w.watermarks[0].shard), &w.watermarks[0].watermark)
	}
}

// loadWatermarkEvidence returns the commit point in the watermarks of shard's witness record and of a former replica.
func (m *ReplicaManager) loadWatermarkEvidence(shard topology.ShardID) recovery.Evidence {
	if failpoint.IsEnabled("witness_watermark_ignored") {
		return recovery.Evidence{}
	}
	reported := decodeWatermark(m.getWitnessWatermarkSlot(shard)).getEvidence()
	if r := m.findReplica(shard); shard.GetSiteIndex() == m.config.Node.GetSiteIndex() && (r == nil || r.recovery.Phase > recovery.PhaseDiverged) {
		// The node may have been a voter since its last report. If that report is later, a vouch may have given the replica up.
		if former := m.loadWatermark(shard); !former.Committed.IsBefore(reported.Committed) {
			return reported.Merge(former.getEvidence())
		}
	}
	return reported
}

// checkWitnessWatermarks runs at the start, after every other check of the disk, and for the shards that a new layout adds.
func (m *ReplicaManager) checkWitnessWatermarks(shards []topology.ShardID) {
	for _, record := range slices.Clone(m.witness.records) {
		if slices.Contains(shards, record.Shard) && record.Evidence.Committed.Index > 0 {
			m.checkWitnessWatermark(record)
		}
	}
}

func (m *ReplicaManager) checkWitnessWatermark(record witnessRecord) {
	slot, own := m.getWitnessWatermarkSlot(record.Shard), record.Evidence
	loaded, isRemote := decodeWatermark(slot), record.Shard.GetSiteIndex() != m.config.Node.GetSiteIndex()
	synced := m.loadWatermarkEvidence(record.Shard)
	latest := own.Merge(synced)
	// The only record of a shard of this site can be on the last directory that the remedy for a halt returns.
	lacksProof := isRemote && latest.GetPoint() != synced.GetPoint() && slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.recovery.IsMarkedOld() })
	switch {
	case lacksProof || loaded == passedOnWatermark || recovery.AreDifferentIncarnations(synced.Incarnation, own.Incarnation):
		if !record.IsOutdated {
			record.IsOutdated = true
			m.replaceWitnessRecord(record)
		}
	case latest.GetPoint() != own.GetPoint():
		// The membership stays old until the next report, but a log that reaches the commit point has every change before it.
		m.extendWitnessRecord(record, latest, record.IsOutdated)
	case isRemote && !record.IsOutdated: // A record of this site may be a halt's evidence.
		m.encodeWatermark(slot, new(record.getWatermark()))
	}
}
