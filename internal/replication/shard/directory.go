package shard

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/wal"
)

const (
	identityName = "identity"
	// segmentsPerCheckpoint sets the WAL's segment size from Tuning.CheckpointBytes.
	segmentsPerCheckpoint = 4
)

func getCheckpointName(shard topology.ShardID) string {
	return fmt.Sprintf("shard-%d.checkpoint", shard.GetIndex())
}

func getRecordsName(shard topology.ShardID) string {
	return fmt.Sprintf("shard-%d.records", shard.GetIndex())
}

func listSiteShards(cluster *topology.Cluster, node topology.NodeID) []topology.ShardID {
	return slices.DeleteFunc(cluster.ListShards(), func(shard topology.ShardID) bool {
		return shard.GetSiteIndex() != node.GetSiteIndex()
	})
}

// describeIdentity names everything that must stay fixed for the life of a data directory. The sites and
// their shard counts route ids, and the initial placement names the initial voters.
func describeIdentity(cluster *topology.Cluster, node topology.NodeID) string {
	cluster = cluster.LimitToMapVersion(cluster.Sites[node.GetSiteIndex()].MapVersion)
	var sites []string
	for _, site := range cluster.Sites {
		sites = append(sites, fmt.Sprintf("%s:%d", site.Name, site.ShardCount))
		if site.GetBrokerCount() < site.ShardCount { // It selects each pool's origin.
			sites[len(sites)-1] += fmt.Sprintf(" brokers=%d", site.BrokerCount)
		}
	}
	placement := crc32.NewIEEE()
	for _, shard := range listSiteShards(cluster, node) {
		fmt.Fprint(placement, cluster.GetInitialReplicas(shard))
	}
	return fmt.Sprintf("cluster=%q node=%q node_id=%d replicas=%d shards=%q founding_placement=%08x",
		cluster.ID, cluster.GetNode(node).Name, node, cluster.ReplicaCount, strings.Join(sites, ","), placement.Sum32())
}

func (m *ReplicaManager) checkIdentity(stored string) error {
	if stored != m.identity {
		return fmt.Errorf("the data directory belongs to [%s], but the configuration describes [%s]", stored, m.identity)
	}
	return nil
}

// isRepairable reports whether err is damage that peers can repair.
func (m *ReplicaManager) isRepairable(err error) bool {
	return m.isReplicated() && errors.Is(err, storage.ErrCorrupt)
}

// loadDirectory opens the replicas and replays the WAL. Damage leaves a replica with an older or empty
// state, which recovery handles like any restored disk.
func (m *ReplicaManager) loadDirectory() error {
	stored, identityErr := storage.ReadAtomicFile(m.config.FS, identityName)
	switch {
	case identityErr == nil:
		if err := m.checkIdentity(string(stored)); err != nil {
			return err
		}
	case errors.Is(identityErr, storage.ErrCorrupt):
		m.config.Logger.Error("the identity file is damaged; using the copies in the checkpoints", "error", identityErr)
	case !errors.Is(identityErr, os.ErrNotExist):
		return identityErr
	}
	names, err := m.config.FS.List()
	if err != nil {
		return err
	}
	shards := listSiteShards(m.config.Cluster, m.config.Node)
	var finishLoads []func() error
	for _, shard := range shards {
		if slices.Contains(names, getCheckpointName(shard)) {
			finishLoads = append(finishLoads, m.startLoadingReplica(shard))
		}
	}
	for _, finishLoad := range finishLoads {
		err = errors.Join(err, finishLoad())
	}
	if err := cmp.Or(err, checkShardsAreListed(names, len(shards))); err != nil {
		return err
	}
	if identityErr != nil {
		if err := storage.WriteAtomicFile(m.config.FS, identityName, []byte(m.identity)); err != nil {
			return err
		}
	}
	if err := m.replayLog(); err != nil {
		return err
	}
	for _, shard := range shards {
		if m.findReplica(shard) == nil {
			if err := m.createMissingReplica(shard, names); err != nil {
				return m.wrapShardError(shard, err)
			}
		}
	}
	return nil
}

// startLoadingReplica starts to open a replica from its checkpoint. The result adds the replica, or
// deletes the checkpoint of a damaged one.
func (m *ReplicaManager) startLoadingReplica(shard topology.ShardID) (finish func() error) {
	var saved checkpoint
	data, err := storage.ReadAtomicFile(m.config.FS, getCheckpointName(shard))
	if err == nil {
		err = decodeFromDisk(data, &saved)
	}
	if err == nil {
		err = m.checkIdentity(saved.Identity)
	}
	var finishOpening func() (*replica, error)
	if err == nil {
		finishOpening = m.startOpeningReplica(&saved)
	}
	return func() error {
		var r *replica
		if err == nil {
			r, err = finishOpening()
		}
		if m.isRepairable(err) {
			m.config.Logger.Error("replica is damaged; rebuilding it from its peers", "shard", m.config.Cluster.FormatShard(shard), "error", err)
			m.counters.Rebuilds++
			err = m.config.FS.Remove(getCheckpointName(shard))
		} else if err == nil {
			m.insertReplica(r)
		}
		return m.wrapShardError(shard, err)
	}
}

// createMissingReplica creates the watermark's member, or else an initial one. If the membership has changed since,
// its poll tells it so. Any other member is created by the first message for it.
func (m *ReplicaManager) createMissingReplica(shard topology.ShardID, names []string) error {
	if slices.ContainsFunc(names, func(name string) bool { return recordlog.IsStoreFile(getRecordsName(shard), name) }) {
		if !m.isReplicated() {
			return fmt.Errorf("%w: file=%q is missing", storage.ErrCorrupt, getCheckpointName(shard))
		}
		if err := recordlog.Remove(m.config.FS, getRecordsName(shard)); err != nil {
			return err
		}
	}
	var member group.MemberID
	if !slices.Contains(names, identityName) { // A directory that is in use may be of another incarnation.
		member = m.loadWatermark(shard).Member
	}
	if member == 0 && !slices.Contains(m.config.Cluster.GetInitialReplicas(shard), m.config.Node) {
		return nil
	}
	empty := m.newCheckpoint(shard, cmp.Or(member, group.MakeMemberID(0, m.config.Node)))
	if err := storage.WriteAtomicFile(m.config.FS, getCheckpointName(shard), encodeForDisk(nil, empty)); err != nil {
		return err
	}
	r, err := m.openReplica(empty)
	if err == nil {
		m.insertReplica(r)
	}
	return err
}

func (m *ReplicaManager) openReplica(saved *checkpoint) (*replica, error) {
	return m.startOpeningReplica(saved)()
}

// startOpeningReplica lets the rows and the record stores of several replicas load in parallel.
func (m *ReplicaManager) startOpeningReplica(saved *checkpoint) (finish func() (*replica, error)) {
	r := newReplica(m, saved)
	rankRow := m.config.RankRow
	waitForState := sync.OnceValues(func() (state, error) {
		restored, err := restoreState(&saved.Image, rankRow)
		if err != nil {
			err = fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
		return restored, err
	})
	go func() { _, _ = waitForState() }() // A pure function, so the result is deterministic.
	r.checkpointer.rowBytes = len(saved.Image.Rows)
	if r.recovery.GetNewest().HasRemoved(r.id) {
		r.recovery.Phase = recovery.PhaseRemoved
		var err error
		if r.state, err = waitForState(); err == nil {
			err = recordlog.Remove(m.config.FS, getRecordsName(r.shard))
		}
		return func() (*replica, error) { return r, err }
	}
	waitForRecords := recordlog.StartOpening(m.config.FS, m.config.Executor, getRecordsName(r.shard), recordlog.Options{
		SegmentSize:   m.config.Tuning.RecordSegmentBytes,
		DurableLength: saved.Image.RecordLength,
		HashKey:       [2]uint64{m.config.Random.Uint64(), m.config.Random.Uint64()},
	})
	return func() (*replica, error) {
		records, err := waitForRecords()
		if err != nil {
			return nil, err
		}
		if r.state, err = waitForState(); err != nil {
			return nil, errors.Join(err, records.Close())
		}
		r.state.records = records
		return r, r.replayRecord(&saved.Log)
	}
}

func (m *ReplicaManager) replayLog() error {
	options := wal.Options{
		SegmentSize: m.config.Tuning.CheckpointBytes / segmentsPerCheckpoint, KeepValidPrefix: m.isReplicated(),
		MustExist: !m.isReplicated() && len(m.replicas) > 0, // The WAL is created before the first checkpoint.
	}
	opened, report, err := wal.Open(m.config.FS, m.config.Executor, options, func(_ uint64, data []byte) error {
		m.log.checkpointOffset -= len(data) // Replayed records count toward the next checkpoint.
		var record logRecord
		if err := decodeFromDisk(data, &record); err != nil {
			return err
		}
		if len(record.Witnessed) > 0 {
			m.witness.restoreRecords(record.Witnessed)
			return nil
		}
		index := slices.IndexFunc(m.replicas, func(r *replica) bool { return r.epoch == record.Epoch && r.recovery.Phase != recovery.PhaseRemoved })
		switch {
		case index >= 0 && m.replicas[index].isContinuedBy(&record):
			return m.wrapShardError(m.replicas[index].shard, m.replicas[index].replayRecord(&record))
		case m.isReplicated() || (index >= 0 && record.Sequence <= m.replicas[index].sequence):
			return nil // The record is superseded, or follows a gap that peers will fill.
		}
		return fmt.Errorf("%w: the predecessor of WAL record epoch=%d sequence=%d is missing", storage.ErrCorrupt, record.Epoch, record.Sequence)
	})
	if err != nil {
		return err
	}
	m.log.wal = opened
	if report.Corruption != nil {
		failpoint.Count("corrupt_wal_suffix_dropped")
		m.config.Logger.Error("the WAL is damaged; fetching its suffix from peers", "error", report.Corruption)
		m.counters.Rebuilds++
	} else if report.TornTail {
		m.config.Logger.Warn("dropped an incomplete last write from the WAL")
	}
	return nil
}

// isContinuedBy also compares indexes, because the checkpoint of a snapshot extends the log without a record.
func (r *replica) isContinuedBy(record *logRecord) bool {
	requiredIndex := record.HardState.Commit
	if len(record.Entries) > 0 {
		requiredIndex = record.Entries[0].Position.Index - 1
	}
	return record.Sequence == r.sequence+1 && requiredIndex <= r.raft.GetLast().Index
}

func (r *replica) replayRecord(record *logRecord) error {
	r.sequence = record.Sequence
	r.recovery.ReplayMembers(record.Newest, record.Runs)
	r.raft.Replay(record.HardState, record.Entries)
	for index := r.state.applied.Index + 1; index <= r.raft.GetCommit(); index++ {
		if err := r.applyEntry(r.raft.GetEntry(index)); err != nil {
			return err
		}
	}
	r.compactLog()
	return nil
}
