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
	"github.com/escrowd/escrowd/internal/storage"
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
// their shard counts route ids, and the founding placement names the initial voters.
func describeIdentity(cluster *topology.Cluster, node topology.NodeID) string {
	var sites []string
	for _, site := range cluster.Sites {
		sites = append(sites, fmt.Sprintf("%s:%d", site.Name, site.ShardCount))
		if site.GetBrokerCount() < site.ShardCount { // It selects each pool's origin.
			sites[len(sites)-1] += fmt.Sprintf(" brokers=%d", site.BrokerCount)
		}
	}
	placement := crc32.NewIEEE()
	for _, shard := range listSiteShards(cluster, node) {
		fmt.Fprint(placement, cluster.GetFoundingReplicas(shard))
	}
	return fmt.Sprintf("cluster=%q node=%q node_id=%d replicas=%d shards=%q founding_placement=%08x",
		cluster.ID, cluster.GetNode(node).Name, node, cluster.ReplicaCount, strings.Join(sites, ","), placement.Sum32())
}

func (h *Host) checkIdentity(stored string) error {
	if stored != h.identity {
		return fmt.Errorf("the data directory belongs to [%s], but the configuration describes [%s]", stored, h.identity)
	}
	return nil
}

// isRepairable reports whether err is damage that peers can repair.
func (h *Host) isRepairable(err error) bool {
	return h.isReplicated() && errors.Is(err, storage.ErrCorrupt)
}

// loadDirectory opens the replicas and replays the WAL. Damage leaves a replica with an older or empty
// state, which recovery handles like any restored disk.
func (h *Host) loadDirectory() error {
	stored, identityErr := storage.ReadAtomicFile(h.config.FS, identityName)
	switch {
	case identityErr == nil:
		if err := h.checkIdentity(string(stored)); err != nil {
			return err
		}
	case errors.Is(identityErr, storage.ErrCorrupt):
		h.config.Logger.Error("the identity file is damaged; using the copies in the checkpoints", "error", identityErr)
	case !errors.Is(identityErr, os.ErrNotExist):
		return identityErr
	}
	if err := h.loadMarks(); err != nil {
		return err
	}
	names, err := h.config.FS.List()
	if err != nil {
		return err
	}
	shards := listSiteShards(h.config.Cluster, h.config.Node)
	var finishLoads []func() error
	for _, shard := range shards {
		if slices.Contains(names, getCheckpointName(shard)) {
			finishLoads = append(finishLoads, h.startLoadingReplica(shard))
		}
	}
	for _, finishLoad := range finishLoads {
		err = errors.Join(err, finishLoad())
	}
	if err != nil {
		return err
	}
	if identityErr != nil {
		if err := storage.WriteAtomicFile(h.config.FS, identityName, []byte(h.identity)); err != nil {
			return err
		}
	}
	if err := h.replayLog(); err != nil {
		return err
	}
	for _, shard := range shards {
		if h.findReplica(shard) == nil {
			if err := h.createMissingReplica(shard, names); err != nil {
				return h.wrapShardError(shard, err)
			}
		}
	}
	return nil
}

// startLoadingReplica starts to open a replica from its checkpoint. The result adds the replica, or
// deletes the checkpoint of a damaged one.
func (h *Host) startLoadingReplica(shard topology.ShardID) (finish func() error) {
	var saved checkpoint
	data, err := storage.ReadAtomicFile(h.config.FS, getCheckpointName(shard))
	if err == nil {
		err = decodeFromDisk(data, &saved)
	}
	if err == nil {
		err = h.checkIdentity(saved.Identity)
	}
	var finishOpening func() (*replica, error)
	if err == nil {
		finishOpening = h.startOpeningReplica(&saved)
	}
	return func() error {
		var r *replica
		if err == nil {
			r, err = finishOpening()
		}
		if h.isRepairable(err) {
			h.config.Logger.Error("replica is damaged; rebuilding it from its peers", "shard", h.config.Cluster.FormatShard(shard), "error", err)
			h.counters.Rebuilds++
			if err = h.markDamaged(shard); err == nil {
				err = h.config.FS.Remove(getCheckpointName(shard))
			}
		} else if err == nil {
			h.insertReplica(r)
		}
		return h.wrapShardError(shard, err)
	}
}

// createMissingReplica creates the watermark's member, or else a founding one. If the membership has changed since,
// its poll tells it so. Any other member is created by the first message for it.
func (h *Host) createMissingReplica(shard topology.ShardID, names []string) error {
	if slices.Contains(names, getRecordsName(shard)) {
		if !h.isReplicated() {
			return fmt.Errorf("%w: file=%q is missing", storage.ErrCorrupt, getCheckpointName(shard))
		}
		if err := storage.RemoveRecordStore(h.config.FS, getRecordsName(shard)); err != nil {
			return err
		}
	}
	var member memberID
	if !slices.Contains(names, identityName) { // A directory that is in use may be of another incarnation.
		member = h.loadWatermark(shard).Member
	}
	if member == 0 && !slices.Contains(h.config.Cluster.GetFoundingReplicas(shard), h.config.Node) {
		return nil
	}
	empty := h.newCheckpoint(shard, cmp.Or(member, makeMemberID(0, h.config.Node)))
	if err := storage.WriteAtomicFile(h.config.FS, getCheckpointName(shard), encodeForDisk(nil, empty)); err != nil {
		return err
	}
	r, err := h.openReplica(empty)
	if err == nil {
		h.insertReplica(r)
	}
	return err
}

func (h *Host) openReplica(saved *checkpoint) (*replica, error) {
	return h.startOpeningReplica(saved)()
}

// startOpeningReplica lets the rows and the record stores of several replicas load in parallel.
func (h *Host) startOpeningReplica(saved *checkpoint) (finish func() (*replica, error)) {
	r := newReplica(h, saved)
	rankRow := h.config.RankRow
	waitForState := sync.OnceValues(func() (state, error) {
		restored, err := restoreState(&saved.Image, rankRow)
		if err != nil {
			err = fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
		return restored, err
	})
	go func() { _, _ = waitForState() }() // A pure function, so the result is deterministic.
	r.log.compacted, r.checkpointer.rowBytes = saved.Image.Applied, len(saved.Image.Rows)
	if r.newest.hasRemoved(r.id) {
		r.phase = phaseRemoved
		var err error
		if r.state, err = waitForState(); err == nil {
			err = storage.RemoveRecordStore(h.config.FS, getRecordsName(r.shard))
		}
		return func() (*replica, error) { return r, err }
	}
	waitForRecords := storage.StartOpeningRecordStore(h.config.FS, h.config.Executor, getRecordsName(r.shard), storage.RecordStoreOptions{
		DurableLength: saved.Image.RecordLength,
		HashKey:       [2]uint64{h.config.Random.Uint64(), h.config.Random.Uint64()},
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

func (h *Host) replayLog() error {
	options := storage.WALOptions{
		SegmentSize: h.config.Tuning.CheckpointBytes / segmentsPerCheckpoint, KeepValidPrefix: h.isReplicated(),
		MustExist: !h.isReplicated() && len(h.replicas) > 0, // The WAL is created before the first checkpoint.

		BeforeDroppingDamage: func() error { return h.markDamaged(h.listReplicaShards()...) },
	}
	wal, report, err := storage.OpenWAL(h.config.FS, h.config.Executor, options, func(_ uint64, data []byte) error {
		h.log.checkpointOffset -= len(data) // Replayed records count toward the next checkpoint.
		var record logRecord
		if err := decodeFromDisk(data, &record); err != nil {
			return err
		}
		if len(record.Witnessed) > 0 {
			h.witness.restoreRecords(record.Witnessed)
			return nil
		}
		index := slices.IndexFunc(h.replicas, func(r *replica) bool { return r.epoch == record.Epoch && r.phase != phaseRemoved })
		switch {
		case index >= 0 && h.replicas[index].isContinuedBy(&record):
			return h.wrapShardError(h.replicas[index].shard, h.replicas[index].replayRecord(&record))
		case h.isReplicated() || (index >= 0 && record.Sequence <= h.replicas[index].sequence):
			return nil // The record is superseded, or follows a gap that peers will fill.
		}
		return fmt.Errorf("%w: the predecessor of WAL record epoch=%d sequence=%d is missing", storage.ErrCorrupt, record.Epoch, record.Sequence)
	})
	if err != nil {
		return err
	}
	h.log.wal = wal
	if report.Corruption != nil {
		failpoint.Count("corrupt_wal_suffix_dropped")
		h.config.Logger.Error("the WAL is damaged; fetching its suffix from peers", "error", report.Corruption)
		h.counters.Rebuilds++
	} else if report.TornTail {
		h.config.Logger.Warn("dropped an incomplete last write from the WAL")
	}
	return nil
}

// isContinuedBy also compares indexes, because the checkpoint of a snapshot extends the log without a record.
func (r *replica) isContinuedBy(record *logRecord) bool {
	requiredIndex := record.HardState.Commit
	if len(record.Entries) > 0 {
		requiredIndex = record.Entries[0].Position.Index - 1
	}
	return record.Sequence == r.sequence+1 && requiredIndex <= r.log.getLast().Index
}

func (r *replica) replayRecord(record *logRecord) error {
	r.sequence = record.Sequence
	if record.Newest != nil {
		r.adoptIncarnation(record.Newest.Incarnation)
		r.learnMembership(*record.Newest)
	}
	if len(record.Runs) > 0 {
		r.runs = record.Runs
	}
	r.log.appendEntries(decodeEntries(record.Entries))
	// A record that was written during a snapshot install has an older commit index than the snapshot.
	commit := max(r.hardState.Commit, record.HardState.Commit)
	r.hardState = record.HardState
	r.hardState.Commit = commit
	for _, logEntry := range r.log.getEntriesAfter(r.state.applied.Index)[:commit-r.state.applied.Index] {
		if err := r.applyEntry(logEntry); err != nil {
			return err
		}
	}
	r.compactLog()
	return nil
}
