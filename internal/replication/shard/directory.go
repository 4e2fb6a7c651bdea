package shard

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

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
// state and a mark, which recovery handles like any restored disk.
func (h *Host) loadDirectory() error {
	stored, identityErr := storage.ReadAtomicFile(h.config.FS, identityName)
	switch {
	case identityErr == nil:
		if err := h.checkIdentity(string(stored)); err != nil {
			return err
		}
	case errors.Is(identityErr, storage.ErrCorrupt):
		if err := storage.CheckReadable(h.config.FS); err != nil {
			return err
		}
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
	shards, damages := listSiteShards(h.config.Cluster, h.config.Node), map[topology.ShardID]replicaDamage{}
	var finishLoads []func() error
	for _, shard := range shards {
		if slices.Contains(names, getCheckpointName(shard)) {
			finishLoads = append(finishLoads, h.startLoadingReplica(shard, damages))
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
	if err := h.replayLog(damages); err != nil {
		return err
	}
	if err := h.findMissingCheckpoints(shards, names, damages); err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(damages)), func(damage replicaDamage) bool { return damage.image == nil }) {
		if err := h.log.wal.CopyToQuarantine(); err != nil { // No merged checkpoint will hold that replica's records.
			return err
		}
	}
	for _, shard := range shards {
		if damage, isDamaged := damages[shard]; isDamaged {
			err = h.quarantineReplica(shard, damage)
		}
		if err == nil && h.findReplica(shard) == nil {
			err = h.createMissingReplica(shard, names)
		}
		if err == nil && slices.Contains(names, getRepairedName(shard)) {
			err = h.restoreRepairedReplica(shard)
		}
		if err != nil {
			return h.wrapShardError(shard, err)
		}
	}
	return h.loadQuarantine(shards)
}

func (h *Host) readCheckpoint(shard topology.ShardID, name string) (*checkpoint, error) {
	var saved checkpoint
	data, err := storage.ReadAtomicFile(h.config.FS, name)
	if err == nil {
		err = decodeFromDisk(data, &saved)
	}
	if err == nil {
		err = h.checkIdentity(saved.Identity)
	}
	if err == nil && saved.Shard != shard {
		err = fmt.Errorf("%w: file=%q belongs to shardIndex=%d", storage.ErrCorrupt, name, saved.Shard.GetIndex())
	}
	return &saved, err
}

// startLoadingReplica starts to open a replica from its checkpoint, so that several load in parallel. The result
// adds it to the Host unless the checkpoint is damaged, and adds any damage to damages.
func (h *Host) startLoadingReplica(shard topology.ShardID, damages map[topology.ShardID]replicaDamage) (finish func() error) {
	saved, err := h.readCheckpoint(shard, getCheckpointName(shard))
	if err != nil {
		return func() error {
			if h.isRepairable(err) {
				damages[shard], err = replicaDamage{cause: err}, nil
			}
			return h.wrapShardError(shard, err)
		}
	}
	r := newReplica(h, saved)
	waitForState := startLoadingState(h.config, r, saved, h.makeRecordOptions(saved))
	return func() error {
		err := waitForState()
		if h.isRepairable(err) {
			damages[shard], err = replicaDamage{cause: err, image: &saved.Image}, nil
		}
		if err == nil {
			err = h.insertLoadedReplica(r, saved)
		}
		return h.wrapShardError(shard, err)
	}
}

// findMissingCheckpoints follows replayLog. A replica's checkpoint is written before its record log, and that of a
// founding member before any WAL record.
func (h *Host) findMissingCheckpoints(shards []topology.ShardID, names []string, damages map[topology.ShardID]replicaDamage) error {
	for _, shard := range shards {
		isExpected := slices.Contains(names, getRecordsName(shard)) || (h.isFounder(shard) && h.log.wal.GetSize() > 0)
		if isExpected && !slices.Contains(names, getCheckpointName(shard)) {
			err := fmt.Errorf("%w: file=%q is missing", storage.ErrCorrupt, getCheckpointName(shard))
			if !h.isReplicated() {
				return h.wrapShardError(shard, err)
			}
			damages[shard] = replicaDamage{cause: err}
		}
	}
	return nil
}

func (h *Host) isFounder(shard topology.ShardID) bool {
	return slices.Contains(h.config.Cluster.GetFoundingReplicas(shard), h.config.Node)
}

// createMissingReplica creates the watermark's member, or else a founding one. If the membership has changed since,
// its poll tells it so. Any other member is created by the first message for it.
func (h *Host) createMissingReplica(shard topology.ShardID, names []string) error {
	var member memberID
	if !slices.Contains(names, identityName) { // A directory that is in use may be of another incarnation.
		member = h.loadWatermark(shard).Member
	}
	if member == 0 && !h.isFounder(shard) {
		return nil
	}
	return h.createReplica(h.newCheckpoint(shard, cmp.Or(member, makeMemberID(0, h.config.Node))))
}

// createReplica blocks.
func (h *Host) createReplica(saved *checkpoint) error {
	if err := storage.WriteAtomicFile(h.config.FS, getCheckpointName(saved.Shard), encodeForDisk(nil, saved)); err != nil {
		return err
	}
	return h.openReplica(saved)
}

// openReplica blocks.
func (h *Host) openReplica(saved *checkpoint) error {
	r := newReplica(h, saved)
	if err := startLoadingState(h.config, r, saved, h.makeRecordOptions(saved))(); err != nil {
		return err
	}
	return h.insertLoadedReplica(r, saved)
}

func (h *Host) makeRecordOptions(saved *checkpoint) storage.RecordStoreOptions {
	return storage.RecordStoreOptions{
		DurableLength: saved.Image.RecordLength, DurableChecksum: &saved.Image.RecordChecksum,
		HashKey: [2]uint64{h.config.Random.Uint64(), h.config.Random.Uint64()},
	}
}

// startLoadingState starts to set the state of a new replica. It uses no Host, so it can run off the event loop. If the
// result is ErrCorrupt, the state lacks only its record store.
func startLoadingState(config Config, r *replica, saved *checkpoint, options storage.RecordStoreOptions) (wait func() error) {
	waitForRows := sync.OnceValues(func() (state, error) { return restoreState(&saved.Image, config.RankRow) })
	go func() { _, _ = waitForRows() }() // A pure function, so the result is deterministic.
	r.log.compacted, r.checkpointer.rowBytes = saved.Image.Applied, len(saved.Image.Rows)
	name := getRecordsName(r.shard)
	if r.newest.hasRemoved(r.id) {
		r.phase = phaseRemoved
		return func() (err error) {
			r.state, err = waitForRows()
			return errors.Join(err, storage.RemoveRecordStore(config.FS, name))
		}
	}
	waitForRecords := storage.StartOpeningRecordStore(config.FS, config.Executor, name, options)
	return func() (err error) {
		records, recordsErr := waitForRecords()
		r.state, err = waitForRows()
		if r.state.records = records; err != nil {
			return errors.Join(fmt.Errorf("decode the rows of file=%q: %w", getCheckpointName(r.shard), err), r.closeRecords())
		}
		return recordsErr
	}
}

func (h *Host) insertLoadedReplica(r *replica, saved *checkpoint) error {
	h.insertReplica(r)
	if r.phase == phaseRemoved {
		return nil
	}
	return r.replayRecord(&saved.Log)
}
