package shard

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const witnessWatermarkSize = 16

// witnessWatermark describes the last record of a shard that this machine has synced. It is 0 after a reboot. The replicas'
// watermarks cannot replace it, because they advance independently of reports. spec/witness.pml is the model.
type witnessWatermark struct {
	recordLength uint64
	// membershipCount is the membership's version plus 1.
	membershipCount uint64
}

type deferredWitnessWatermark struct {
	offset    int
	shard     topology.ShardID
	watermark witnessWatermark
}

func (record witnessRecord) getWatermark() witnessWatermark {
	if record.IsOutdated { // A successor gets the reports, so every copy of the record is behind.
		return witnessWatermark{math.MaxUint64, math.MaxUint64}
	}
	return witnessWatermark{uint64(record.Evidence.Records.Length), uint64(record.Evidence.Membership.Version) + 1}
}

func (mark witnessWatermark) isBefore(other witnessWatermark) bool {
	return cmp.Or(cmp.Compare(mark.recordLength, other.recordLength), cmp.Compare(mark.membershipCount, other.membershipCount)) < 0
}

func (h *Host) getWitnessWatermarkSlot(shard topology.ShardID) []byte {
	sites, index := h.config.Cluster.Sites, shard.GetIndex()
	for siteIndex := range shard.GetSiteIndex() {
		index += sites[siteIndex].ShardCount
	}
	return h.config.Watermarks[sites[h.config.Node.GetSiteIndex()].ShardCount*watermarkSlotSize+index*witnessWatermarkSize:][:witnessWatermarkSize]
}

func (h *Host) loadWitnessWatermark(shard topology.ShardID) witnessWatermark {
	slot := h.getWitnessWatermarkSlot(shard)
	// The file of an earlier version has its birth time in place of the first recordLength.
	if membershipCount := binary.LittleEndian.Uint64(slot[8:]); membershipCount != 0 {
		return witnessWatermark{binary.LittleEndian.Uint64(slot), membershipCount}
	}
	return witnessWatermark{}
}

func (h *Host) storeWitnessWatermark(shard topology.ShardID, next witnessWatermark) {
	slot := h.getWitnessWatermarkSlot(shard)
	binary.LittleEndian.PutUint64(slot, next.recordLength)
	binary.LittleEndian.PutUint64(slot[8:], next.membershipCount)
}

// deferWitnessWatermark follows a report or a succession. The evidence that a halt saves gets none, because the latest
// directory would be behind it.
func (h *Host) deferWitnessWatermark(shard topology.ShardID) {
	h.witness.watermarks = append(h.witness.watermarks, deferredWitnessWatermark{h.witness.writtenOffset, shard, h.witness.getRecord(shard).getWatermark()})
}

// storeDurableWitnessWatermarks must precede the responses to the reports that they cover.
func (h *Host) storeDurableWitnessWatermarks() {
	for w := &h.witness; len(w.watermarks) > 0 && w.watermarks[0].offset <= h.log.durableOffset; w.watermarks = w.watermarks[1:] {
		h.storeWitnessWatermark(w.watermarks[0].shard, w.watermarks[0].watermark)
	}
}

// checkWitnessWatermarks runs at the start, after every other check of the disk. It marks the records that are behind
// their watermarks as outdated, and on an old disk also those of other sites that no watermark proves.
func (h *Host) checkWitnessWatermarks() {
	var changed []witnessRecord
	for index := range h.witness.records {
		record := &h.witness.records[index]
		if record.IsOutdated || !h.config.Cluster.HasShard(record.Shard) {
			continue
		}
		current, loaded := record.getWatermark(), h.loadWitnessWatermark(record.Shard)
		isRemote := record.Shard.GetSiteIndex() != h.config.Node.GetSiteIndex()
		// The only record of a shard of this site can be on the last directory that the remedy for a halt returns.
		needsProof := h.witness.hasOldDisk && isRemote
		if (current.isBefore(loaded) && !failpoint.IsEnabled("witness_watermark_ignored")) || (needsProof && current != loaded) {
			record.IsOutdated = true
			changed = append(changed, *record)
		} else if isRemote { // A record of this site may be a halt's evidence.
			h.storeWitnessWatermark(record.Shard, current)
		}
	}
	h.saveWitnessRecords(changed)
}
