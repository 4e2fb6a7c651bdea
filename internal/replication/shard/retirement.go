package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
)

// "Retire" in spec/settlement.md. A new incarnation is a new Raft group, with its own files, watermarks and witness records.

func (r *replica) isRetired() bool {
	return r.recoveryNumber < r.manager.config.Cluster.GetRecoveryNumber(r.shard)
}

// isOfCurrentIncarnation reports whether this node may handle a message about a shard.
func (m *ReplicaManager) isOfCurrentIncarnation(received *envelope) bool {
	if received.RecoveryNumber != m.config.Cluster.GetRecoveryNumber(received.Shard) {
		return false
	}
	return received.RecoveryNumber == 0 || !slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.shard == received.Shard && r.isRetired() })
}

// forgetRetiredIncarnations follows a change of the layout. It returns the shards that have a new incarnation and no replica here.
func (m *ReplicaManager) forgetRetiredIncarnations(previous *topology.Cluster) (vacantShards []topology.ShardID) {
	for _, shard := range previous.ListShards() {
		if previous.GetRecoveryNumber(shard) == m.config.Cluster.GetRecoveryNumber(shard) {
			continue
		}
		w := &m.witness
		w.responses = slices.DeleteFunc(w.responses, func(response deferredWitnessResponse) bool { return response.envelope.Shard == shard })
		w.watermarks = slices.DeleteFunc(w.watermarks, func(deferred deferredWitnessWatermark) bool { return deferred.shard == shard })
		delete(m.creationStates, shard)
		if r := m.findReplica(shard); r != nil {
			r.beginRetirement()
		} else {
			vacantShards = append(vacantShards, shard)
		}
	}
	m.setError(m.dropRetiredWitnessRecords())
	return vacantShards
}

func (m *ReplicaManager) dropRetiredWitnessRecords() error {
	cluster := m.config.Cluster
	m.witness.records = slices.DeleteFunc(m.witness.records, func(record witnessRecord) bool {
		return record.RecoveryNumber < cluster.GetRecoveryNumber(record.Shard)
	})
	for _, record := range m.witness.records {
		if err := m.checkRecoveryIsListed(record.Shard, record.RecoveryNumber); err != nil {
			return err
		}
	}
	return nil
}

func (m *ReplicaManager) checkRecoveryIsListed(shard topology.ShardID, recoveryNumber uint32) error {
	if recoveryNumber > m.config.Cluster.GetRecoveryNumber(shard) {
		return fmt.Errorf("the data directory is of recovery=%d, which the configuration does not list; copy the current configuration to this host", recoveryNumber)
	}
	return nil
}

// StopRetiredReplicas stops the replicas that a peer's configuration has retired, although this node's has not.
func (m *ReplicaManager) StopRetiredReplicas(retirements []protocol.Retirement) {
	for _, retirement := range retirements {
		if r := m.findReplica(retirement.Shard); r != nil && r.recovery.Phase <= recovery.PhaseActive && r.recoveryNumber < retirement.RecoveryNumber {
			r.recovery.IsSuperseded = true
			r.stopAsDiverged(fmt.Sprintf("recovery=%d has retired this replica; copy the current configuration to this host, or stop the node if it was replaced", retirement.RecoveryNumber))
		}
	}
}

func (r *replica) beginRetirement() {
	r.raft.Stop()
	r.recovery.Phase, r.watermark, r.deferred, r.download = recovery.PhaseRetiring, watermark{}, nil, nil
	r.clearMark()
}

// finishRetirement keeps the applied records for a successor, and replaces the checkpoint by their description. The next start
// repeats it after a crash.
func (r *replica) finishRetirement() {
	m, retired := r.manager, protocol.StoredLog{Shard: r.shard, RecoveryNumber: r.recoveryNumber, Length: r.state.recordLength}
	retired.EndsWithoutDigest, r.checkpointer.isWriting = r.state.undigestedLength == retired.Length, true
	replaceCheckpoint := func(err error) {
		if m.setError(m.wrapShardError(r.shard, errors.Join(err, r.closeRecords()))) {
			return
		}
		fs := m.config.FS
		m.config.Executor.Submit(func() error {
			if retired.Length > 0 {
				if err := storage.WriteAtomicFile(fs, getRetiredLogName(retired), appendEncoding(nil, &retired)); err != nil {
					return err
				}
			}
			return errors.Join(storage.IgnoreNotExist(fs.Remove(getCheckpointName(retired.Shard))), fs.SyncDirectory())
		}, func(err error) {
			if m.setError(m.wrapShardError(r.shard, err)) {
				return
			}
			r.logger.Warn("retired the replica", "record_length", retired.Length)
			m.addRetiredLog(retired, r.getCompleteTime())
			m.replicas = slices.DeleteFunc(m.replicas, func(other *replica) bool { return other == r })
			m.createAddedReplicas([]topology.ShardID{r.shard})
		})
	}
	if retired.Length == 0 {
		replaceCheckpoint(nil)
		return
	}
	var err error
	if retired.Checksum, _, err = r.state.records.GetChecksum(retired.Length); !m.setError(m.wrapShardError(r.shard, err)) {
		r.state.records.Sync(replaceCheckpoint)
	}
}

// CreateRecoveredShards is Bootstrap for this node's replicas of the last recovery alone.
func (m *ReplicaManager) CreateRecoveredShards() {
	for _, r := range m.replicas {
		if r.recoveryNumber > 0 && r.recoveryNumber == m.config.Cluster.CountRecoveries() {
			r.createShard()
		}
	}
}
