package shard

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Config.Watermarks has a slot for each shard that the site can have. A slot holds two copies of a watermark, so that a
// process which is killed during a store leaves one of them intact. A copy is a checksum and a MessagePack tuple.
const (
	watermarkChecksumSize = 4
	watermarkCopySize     = 64
	watermarkSlotSize     = 2 * watermarkCopySize
)

// GetWatermarkSize returns the size of a node's Config.Watermarks.
func GetWatermarkSize(cluster *topology.Cluster, node topology.NodeID) int {
	return (cluster.Sites[node.GetSiteIndex()].GetInitialShardCount() + topology.MaxAddedShardCount) * watermarkSlotSize
}

func (m *ReplicaManager) getWatermarkSlot(shard topology.ShardID) []byte {
	return m.config.Watermarks[shard.GetIndex()*watermarkSlotSize:][:watermarkSlotSize]
}

// loadWatermark returns the zero watermark if the slot holds none.
func (m *ReplicaManager) loadWatermark(shard topology.ShardID) recovery.Watermark {
	for stored := range slices.Chunk(m.getWatermarkSlot(shard), watermarkCopySize) {
		var loaded recovery.Watermark
		payload := stored[watermarkChecksumSize:]
		if _, err := loaded.UnmarshalMsg(payload); err == nil && binary.LittleEndian.Uint32(stored) == uint32(xxhash.Sum64(payload)) {
			return loaded
		}
	}
	return recovery.Watermark{}
}

// watermarkWriter keeps one replica's watermark current.
type watermarkWriter struct {
	replica *replica
	// stored is the last watermark of this run, or zero.
	stored recovery.Watermark
}

// deferStore stores a watermark of the writes so far once they are durable, and before any later output leaves.
func (w *watermarkWriter) deferStore() {
	r := w.replica
	isProven := r.recovery.IsProven()
	if failpoint.IsEnabled("watermark_before_catch_up") {
		isProven = true
	}
	if isProven {
		r.deferOutput(deferredOutput{runID: r.recovery.GetRunID(), sequence: r.sequence})
	}
}

// storeCommittedPosition precedes the responses to the batches that have just been applied.
func (w *watermarkWriter) storeCommittedPosition() {
	if w.stored.Member != 0 && w.replica.state.applied.Index > w.stored.Committed.Index {
		w.store(w.stored.RunID, w.stored.Sequence)
	}
}

func (w *watermarkWriter) store(runID, sequence uint64) {
	r := w.replica
	w.stored = r.recovery.ExtendWatermark(w.stored, recovery.Watermark{Member: r.id, RunID: runID, Sequence: sequence})
	w.writeSlot(&w.stored)
}

// reserveRun stores a watermark that matches no member. The next process then begins a later run, even if the disk lacks
// this one. Otherwise a peer that has heard of this run could supersede that one, and discard its proof.
func (w *watermarkWriter) reserveRun() {
	w.writeSlot(&recovery.Watermark{RunID: w.replica.recovery.GetRunID()})
}

func (w *watermarkWriter) writeSlot(watermark *recovery.Watermark) {
	r := w.replica
	slot := r.manager.getWatermarkSlot(r.shard)
	payload := slot[watermarkChecksumSize:watermarkCopySize]
	r.manager.log.buffer = appendEncoding(r.manager.log.buffer[:0], watermark)
	if len(r.manager.log.buffer) > len(payload) {
		watermark.Records = recovery.RecordPrefix{} // It may not fit beside counters above 2^32. The position then stands alone.
		r.manager.log.buffer = appendEncoding(r.manager.log.buffer[:0], watermark)
	}
	copy(payload, r.manager.log.buffer)
	binary.LittleEndian.PutUint32(slot, uint32(xxhash.Sum64(payload)))
	copy(slot[watermarkCopySize:], slot)
}
