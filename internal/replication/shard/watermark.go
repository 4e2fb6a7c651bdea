package shard

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// A WatermarkFile has a slot for each of its shards. A slot holds two copies of a watermark, so that a process
// which is killed during a store leaves one of them intact. A copy is a checksum and a MessagePack tuple.
const (
	watermarkChecksumSize = 4
	watermarkCopySize     = 64
	watermarkSlotSize     = 2 * watermarkCopySize
)

func (m *ReplicaManager) loadWatermark(shard topology.ShardID) watermark {
	return decodeWatermark(m.getWatermarkSlot(shard))
}

// decodeWatermark returns the zero watermark if slot holds none.
func decodeWatermark(slot []byte) watermark {
	for stored := range slices.Chunk(slot, watermarkCopySize) {
		var loaded watermark
		payload := stored[watermarkChecksumSize:]
		if _, err := loaded.UnmarshalMsg(payload); err == nil && binary.LittleEndian.Uint32(stored) == uint32(xxhash.Sum64(payload)) {
			return loaded
		}
	}
	return watermark{}
}

// matchesWatermark reports whether loaded proves that the replayed disk holds every write of the previous process.
func (r *replica) matchesWatermark(loaded watermark) bool {
	return !r.manager.config.AreWatermarksRestorable && loaded.Member == r.id && loaded.RunID == r.recovery.Runs.GetID(r.id) &&
		(r.sequence >= loaded.Sequence || failpoint.IsEnabled("watermark_matches_old_disk"))
}

// isBehindWatermark reports whether the disk may lack entries of the one that loaded describes. A disk with a later run has
// been on another machine since, and one with more records supersedes a fork that has decided nothing.
func (r *replica) isBehindWatermark(loaded watermark) bool {
	switch runID := r.recovery.Runs.GetID(r.id); {
	case loaded.Member != r.id || recovery.AreDifferentIncarnations(loaded.Incarnation, r.incarnation) || loaded.RunID < runID:
		return false
	case loaded.EndsAtCommit && r.raft.GetLast().Reaches(loaded.Committed):
		return false // It lacks no entry. An idle shard's copy has written only runs and votes, which the poll supplies.
	case loaded.RunID == runID:
		return r.sequence < loaded.Sequence
	}
	return !loaded.Records.IsKnown() || loaded.Records.Length >= r.state.recordLength
}

// deferWatermark stores a watermark of the writes so far once they are durable, and before any later output leaves.
func (r *replica) deferWatermark() {
	if r.recovery.IsProven || failpoint.IsEnabled("watermark_before_catch_up") {
		r.deferOutput(deferredOutput{watermark: watermark{Member: r.id, RunID: r.recovery.RunID, Sequence: r.sequence}})
	}
}

// storeCommittedPosition precedes the responses to the batches that have just been applied.
func (r *replica) storeCommittedPosition() {
	if r.watermark.Member != 0 && r.state.applied.Index > r.watermark.Committed.Index {
		r.storeWatermark(r.watermark)
	}
}

func (r *replica) storeWatermark(next watermark) {
	point := recovery.CommitPoint{Position: r.watermark.Committed, Records: r.watermark.Records}.ExtendTo(r.getAppliedPoint())
	next.Incarnation, next.HasServed, next.Committed, next.Records = r.incarnation, r.hasServed, point.Position, point.Records
	next.EndsAtCommit = r.raft.GetLast().Index <= point.Index
	r.watermark = next
	r.manager.writeWatermark(r.shard, &r.watermark)
}

func (m *ReplicaManager) writeWatermark(shard topology.ShardID, next *watermark) {
	m.encodeWatermark(m.getWatermarkSlot(shard), next)
}

func (m *ReplicaManager) encodeWatermark(slot []byte, next *watermark) {
	payload := slot[watermarkChecksumSize:watermarkCopySize]
	m.log.buffer = appendEncoding(m.log.buffer[:0], next)
	if len(m.log.buffer) > len(payload) {
		next.Records = recovery.RecordPrefix{} // It may not fit beside counters above 2^32. The position then stands alone.
		m.log.buffer = appendEncoding(m.log.buffer[:0], next)
	}
	if len(m.log.buffer) > len(payload) {
		next.EndsAtCommit = false
		m.log.buffer[0]-- // Shortens the tuple by that last field, which does not fit if every counter is above 2^32.
	}
	copy(payload, m.log.buffer)
	binary.LittleEndian.PutUint32(slot, uint32(xxhash.Sum64(payload)))
	copy(slot[watermarkCopySize:], slot)
}
