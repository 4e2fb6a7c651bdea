package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A damaged replica starts again empty. Its files may hold the only copy of acknowledged writes, so they stay in the
// directory under other names until it has caught up.

func getFilePrefix(shard topology.ShardID) string { return fmt.Sprintf("shard-%d.", shard.GetIndex()) }

// getMergedName returns the name of a checkpoint that includes the replica's WAL records, and so needs only the record log.
func getMergedName(shard topology.ShardID) string {
	return getFilePrefix(shard) + "merged" + storage.QuarantineInfix
}

// getRepairedName returns the name under which an operator, or recordlog.Salvage, supplies that record log.
func getRepairedName(shard topology.ShardID) string { return formatRecordsName(shard, 0) + ".repaired" }

// replicaDamage is the reason why a replica cannot be loaded.
type replicaDamage struct {
	cause error
	// image is that of the checkpoint, if only the record log is damaged.
	image *image
}

// quarantine is the state of the removal of quarantined files.
type quarantine struct {
	shards     []topology.ShardID // Those that have such files.
	hasFiles   bool
	isRemoving bool
}

// quarantineReplica blocks. A crash after any of its steps leaves damage that the next start finds again.
func (m *ReplicaManager) quarantineReplica(shard topology.ShardID, damage replicaDamage) error {
	m.config.Logger.Error("replica is damaged; rebuilding it from its peers", "shard", m.config.Cluster.FormatShard(shard), "error", damage.cause)
	m.counters.Rebuilds++
	fs, r := m.config.FS, m.findReplica(shard)
	if damage.image != nil && r.recovery.GetMark()&^recovery.MarkCopied == 0 {
		merged := r.captureCheckpoint(*damage.image, slices.Collect(r.raft.RangeEntriesAfter(damage.image.Applied.Index)))
		if err := storage.WriteAtomicFile(fs, getMergedName(shard), encodeForDisk(nil, merged)); err != nil {
			return err
		}
	}
	if err := errors.Join(m.markDamaged(shard), r.closeRecords()); err != nil {
		return err
	}
	if err := storage.QuarantineFiles(fs, getCheckpointName(shard)); err != nil {
		return err
	}
	name := m.getRecordsName(shard)
	if r != nil {
		name = formatRecordsName(shard, r.recoveryNumber)
	}
	if err := recordlog.Quarantine(fs, name); err != nil || r == nil {
		return err
	}
	empty := m.newCheckpoint(shard, r.id)
	empty.Newest, empty.RecoveryNumber = r.recovery.Newest, r.recoveryNumber
	return m.createReplica(empty)
}

// closeRecords accepts a nil replica.
func (r *replica) closeRecords() error {
	if r == nil || r.state.records == nil {
		return nil
	}
	records := r.state.records
	r.state.records = nil
	return records.Close()
}

// restoreRepairedReplica undoes quarantineReplica with the operator's record log. The result is the disk as it was
// before the damage, which was at most a copy. It blocks, and the next start repeats it after a crash.
func (m *ReplicaManager) restoreRepairedReplica(shard topology.ShardID) error {
	fs := m.config.FS
	merged, err := m.checkRepairedRecords(shard)
	if err != nil {
		m.config.Logger.Error("ignoring a repaired record log", "file", getRepairedName(shard), "error", err)
		return nil
	}
	merged.Log.Epoch = m.config.Random.Uint64() // The WAL may still hold the records that it includes.
	if err := errors.Join(m.findReplica(shard).closeRecords(), storage.WriteAtomicFile(fs, getCheckpointName(shard), encodeForDisk(nil, merged))); err != nil {
		return err
	}
	m.marks.current[shard.GetIndex()] &= byte(recovery.MarkCopied)
	if err := m.saveMarks(); err != nil {
		return err
	}
	if err := recordlog.Rename(fs, getRepairedName(shard), m.getRecordsName(shard)); err != nil {
		return err
	}
	m.config.Logger.Info("restored the replica from a repaired record log", "shard", m.config.Cluster.FormatShard(shard))
	return m.openReplica(merged)
}

func (m *ReplicaManager) checkRepairedRecords(shard topology.ShardID) (merged *checkpoint, err error) {
	if r := m.findReplica(shard); r != nil && (r.raft.GetLast().Index > 0 || r.raft.GetTerm() > 0) {
		return nil, errors.New("the replica has joined its peers since the damage")
	}
	if merged, err = m.readCheckpoint(shard, getMergedName(shard)); err != nil {
		return nil, err
	}
	options := m.makeRecordOptions(merged)
	if err := recordlog.Salvage(m.config.FS, m.getRecordsName(shard), getRepairedName(shard), options); err != nil {
		return nil, err
	}
	records, err := recordlog.Open(m.config.FS, m.config.Executor, getRepairedName(shard), options)
	if err != nil {
		return nil, err
	}
	return merged, records.Close()
}

func (m *ReplicaManager) loadQuarantine(shards []topology.ShardID) error {
	names, err := m.config.FS.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, storage.QuarantineInfix) })
	m.quarantine.hasFiles = len(names) > 0
	for _, shard := range shards {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, getFilePrefix(shard)) }) {
			m.quarantine.shards = append(m.quarantine.shards, shard)
		}
	}
	return err
}

// advanceQuarantine deletes the files of each replica that has recovered, and those of the WAL once all have.
func (m *ReplicaManager) advanceQuarantine() {
	q := &m.quarantine
	if !q.hasFiles || q.isRemoving || m.err != nil {
		return
	}
	var prefix string
	if index := slices.IndexFunc(q.shards, m.hasRecovered); index >= 0 {
		prefix = getFilePrefix(q.shards[index])
		q.shards = slices.Delete(q.shards, index, index+1)
	} else if len(q.shards) > 0 || slices.ContainsFunc(m.replicas, func(r *replica) bool { return !m.hasRecovered(r.shard) }) {
		return
	}
	fs := m.config.FS
	q.isRemoving, q.hasFiles = true, prefix != ""
	m.config.Executor.Submit(func() error { return storage.RemoveQuarantinedFiles(fs, prefix) }, func(err error) {
		q.isRemoving = false
		m.setError(err)
	})
}

// hasRecovered reports whether this disk holds all that the node has promised to shard, or has nothing of it.
func (m *ReplicaManager) hasRecovered(shard topology.ShardID) bool {
	r := m.findReplica(shard)
	if r != nil && r.recovery.Phase == recovery.PhaseRemoved {
		// Its files stay, because a lost checkpoint may be that of a later member which no responding peer knows.
		return !slices.Contains(m.quarantine.shards, shard)
	}
	return r != nil && r.recovery.Phase == recovery.PhaseActive && r.watermark.Member != 0
}
