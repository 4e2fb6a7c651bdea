package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// recordTimeout bounds a starting witness's wait for reports, so that a stopped or cut-off shard cannot keep it unready.
const recordTimeout = 5 * time.Second

// IsAwaitingRecords reports whether this starting node is a witness that lacks a durable record. If another witness
// lost its disk meanwhile, a power loss could stall that shard.
func (m *ReplicaManager) IsAwaitingRecords() bool {
	return m.clock < recordTimeout && (len(m.witness.awaitedShards) > 0 || m.log.durableOffset < m.witness.awaitedOffset)
}

func (m *ReplicaManager) findAwaitedShards() {
	m.witness.awaitedShards = slices.DeleteFunc(m.config.Cluster.ListShards(), func(shard topology.ShardID) bool {
		if shard.GetSiteIndex() == m.config.Node.GetSiteIndex() {
			return !slices.Contains(recovery.SelectLocalWitnesses(m.config.Cluster, shard), m.config.Node)
		}
		return m.isDeselected(shard)
	})
}

// updateAwaitedShards runs at each tick.
func (m *ReplicaManager) updateAwaitedShards() {
	w := &m.witness
	if len(w.awaitedShards) == 0 {
		return
	}
	w.awaitedOffset = w.writtenOffset
	w.awaitedShards = slices.DeleteFunc(w.awaitedShards, func(shard topology.ShardID) bool {
		record, r := w.getRecord(shard), m.findReplica(shard)
		isVoter := r != nil && r.recovery.Newest.HasVoter(r.id) // Leaders do not report to their voters.
		return isVoter || (record.Evidence.Committed.Index > 0 && !record.IsOutdated)
	})
}
