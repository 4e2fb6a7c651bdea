package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// recordTimeout bounds a starting witness's wait for reports, so that a stopped or cut-off shard cannot keep it unready.
const recordTimeout = 5 * time.Second

// IsAwaitingRecords reports whether this starting node is a witness that lacks a durable record. If another witness
// lost its disk meanwhile, a power loss could stall that shard.
func (h *Host) IsAwaitingRecords() bool {
	return h.clock < recordTimeout && (len(h.witness.awaitedShards) > 0 || h.log.durableOffset < h.witness.awaitedOffset)
}

func (h *Host) findAwaitedShards() {
	h.witness.awaitedShards = slices.DeleteFunc(h.config.Cluster.ListShards(), func(shard topology.ShardID) bool {
		if shard.GetSiteIndex() == h.config.Node.GetSiteIndex() {
			return !slices.Contains(selectLocalWitnesses(h.config.Cluster, shard), h.config.Node)
		}
		return h.isDeselected(shard)
	})
}

// updateAwaitedShards runs at each tick.
func (h *Host) updateAwaitedShards() {
	w := &h.witness
	if len(w.awaitedShards) == 0 {
		return
	}
	w.awaitedOffset = w.writtenOffset
	w.awaitedShards = slices.DeleteFunc(w.awaitedShards, func(shard topology.ShardID) bool {
		record, r := w.getRecord(shard), h.findReplica(shard)
		isVoter := r != nil && r.newest.hasVoter(r.id) // Leaders do not report to their voters.
		return isVoter || (record.Evidence.Committed.Index > 0 && !record.IsOutdated)
	})
}
