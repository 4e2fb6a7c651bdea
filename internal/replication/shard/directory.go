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
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

const (
	identityName = "identity"
	// segmentsPerCheckpoint sets the WAL's segment size from Tuning.CheckpointBytes.
	segmentsPerCheckpoint = 4
)

func getCheckpointName(shard topology.ShardID) string {
	return fmt.Sprintf("shard-%d.checkpoint", shard.GetIndex())
}

// getRecordsName returns the name of the record log of the shard's current incarnation.
func (m *ReplicaManager) getRecordsName(shard topology.ShardID) string {
	return formatRecordsName(shard, m.config.Cluster.GetRecoveryNumber(shard))
}

func formatRecordsName(shard topology.ShardID, recoveryNumber uint32) string {
	if recoveryNumber > 0 {
		return fmt.Sprintf("shard-%d.%d.records", shard.GetIndex(), recoveryNumber)
	}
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
	return formatIdentity(cluster, node, cluster.Sites[node.GetSiteIndex()].MapVersion)
}

// formatIdentity counts the added shards up to mapVersion, which must not exceed that of the node's site.
func formatIdentity(cluster *topology.Cluster, node topology.NodeID, mapVersion uint32) string {
	cluster = cluster.LimitToMapVersion(cluster.Sites[node.GetSiteIndex()].MapVersion)
	var sites []string
	for _, site := range cluster.Sites {
		if index := slices.IndexFunc(site.AddedShards, func(added topology.AddedShard) bool { return added.MapVersion > mapVersion }); index >= 0 {
			site.ShardCount, site.AddedShards = site.GetInitialShardCount()+index, site.AddedShards[:index]
		}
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
	if stored == m.identity {
		return nil
	}
	// The node's site may first have been added to a file that lacked later shards of other sites. Those change no id's home.
	cluster, node := m.config.Cluster, m.config.Node
	for mapVersion := range cluster.Sites[node.GetSiteIndex()].MapVersion {
		if stored == formatIdentity(cluster, node, mapVersion) {
			return nil
		}
	}
	return fmt.Errorf("the data directory belongs to [%s], but the configuration describes [%s]", stored, m.identity)
}

// isRepairable reports whether err is damage that peers can repair.
func (m *ReplicaManager) isRepairable(err error) bool {
	return m.isReplicated() && errors.Is(err, storage.ErrCorrupt)
}

// loadDirectory opens the replicas and replays the WAL. Damage leaves a replica with an older or empty
// state and a mark, which recovery handles like any restored disk.
func (m *ReplicaManager) loadDirectory() error {
	stored, identityErr := storage.ReadAtomicFile(m.config.FS, identityName)
	switch {
	case identityErr == nil:
		if err := m.checkIdentity(string(stored)); err != nil {
			return err
		}
	case errors.Is(identityErr, storage.ErrCorrupt):
		if err := storage.CheckReadable(m.config.FS); err != nil {
			return err
		}
		m.config.Logger.Error("the identity file is damaged; using the copies in the checkpoints", "error", identityErr)
	case !errors.Is(identityErr, os.ErrNotExist):
		return identityErr
	}
	if err := m.loadMarks(); err != nil {
		return err
	}
	names, err := m.config.FS.List()
	if err != nil {
		return err
	}
	shards, damages := listSiteShards(m.config.Cluster, m.config.Node), map[topology.ShardID]replicaDamage{}
	for _, shard := range shards {
		if err := recordlog.ResumeRename(m.config.FS, names, getRepairedName(shard), m.getRecordsName(shard)); err != nil {
			return m.wrapShardError(shard, err)
		}
	}
	if names, err = m.config.FS.List(); err != nil {
		return err
	}
	var finishLoads []func() error
	for _, shard := range shards {
		if slices.Contains(names, getCheckpointName(shard)) {
			finishLoads = append(finishLoads, m.startLoadingReplica(shard, damages))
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
	if err := m.replayLog(damages); err != nil {
		return err
	}
	if err := m.findMissingCheckpoints(shards, names, damages); err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(damages)), func(damage replicaDamage) bool { return damage.image == nil }) {
		if err := m.log.wal.CopyToQuarantine(); err != nil { // No merged checkpoint will hold that replica's records.
			return err
		}
	}
	for _, shard := range shards {
		if damage, isDamaged := damages[shard]; isDamaged {
			err = m.quarantineReplica(shard, damage)
		}
		if err == nil && m.findReplica(shard) == nil {
			err = m.createMissingReplica(shard, names)
		}
		if err == nil && (recordlog.ContainsStore(names, getRepairedName(shard)) || recordlog.ContainsDonor(names, m.getRecordsName(shard))) {
			err = m.restoreRepairedReplica(shard)
		}
		if err != nil {
			return m.wrapShardError(shard, err)
		}
	}
	return m.loadQuarantine(shards)
}

func (m *ReplicaManager) readCheckpoint(shard topology.ShardID, name string) (*checkpoint, error) {
	var saved checkpoint
	data, err := storage.ReadAtomicFile(m.config.FS, name)
	if err == nil {
		err = decodeFromDisk(data, &saved)
	}
	if err == nil {
		err = m.checkIdentity(saved.Identity)
	}
	if err == nil && saved.Shard != shard {
		err = fmt.Errorf("%w: file=%q belongs to shardIndex=%d", storage.ErrCorrupt, name, saved.Shard.GetIndex())
	}
	if err == nil {
		err = m.checkRecoveryIsListed(shard, saved.RecoveryNumber)
	}
	return &saved, err
}

// startLoadingReplica starts to open a replica from its checkpoint, so that several load in parallel. The result
// adds it to the ReplicaManager unless the checkpoint is damaged, and adds any damage to damages.
func (m *ReplicaManager) startLoadingReplica(shard topology.ShardID, damages map[topology.ShardID]replicaDamage) (finish func() error) {
	saved, err := m.readCheckpoint(shard, getCheckpointName(shard))
	if err != nil {
		return func() error {
			if m.isRepairable(err) {
				damages[shard], err = replicaDamage{cause: err}, nil
			}
			return m.wrapShardError(shard, err)
		}
	}
	r := newReplica(m, saved)
	waitForState := startLoadingState(m.config, r, saved, m.makeRecordOptions(saved))
	return func() error {
		err := waitForState()
		if m.isRepairable(err) {
			damages[shard], err = replicaDamage{cause: err, image: &saved.Image}, nil
		}
		if err == nil {
			err = m.insertLoadedReplica(r, saved)
		}
		return m.wrapShardError(shard, err)
	}
}

// findMissingCheckpoints follows replayLog. A replica's checkpoint is written before its record log, and that of a
// initial member before any WAL record.
func (m *ReplicaManager) findMissingCheckpoints(shards []topology.ShardID, names []string, damages map[topology.ShardID]replicaDamage) error {
	for _, shard := range shards {
		isExpected := recordlog.ContainsStore(names, m.getRecordsName(shard)) || (m.isCreatedWithDirectory(shard) && m.log.wal.GetSize() > 0)
		if isExpected && !slices.Contains(names, getCheckpointName(shard)) {
			err := fmt.Errorf("%w: file=%q is missing", storage.ErrCorrupt, getCheckpointName(shard))
			if !m.isReplicated() {
				return m.wrapShardError(shard, err)
			}
			damages[shard] = replicaDamage{cause: err}
		}
	}
	return nil
}

func (m *ReplicaManager) isInitial(shard topology.ShardID) bool {
	return slices.Contains(m.config.Cluster.GetFoundingReplicas(shard), m.config.Node)
}

// createMissingReplica creates the watermark's member, or else an initial one. If the membership has changed since,
// its poll tells it so. Any other member is created by the first message for it.
func (m *ReplicaManager) createMissingReplica(shard topology.ShardID, names []string) error {
	var member group.MemberID
	if !slices.Contains(names, identityName) { // A directory that is in use may be of another incarnation.
		member = m.loadWatermark(shard).Member
	}
	if member == 0 && !m.isInitial(shard) {
		return nil
	}
	return m.createReplica(m.newCheckpoint(shard, cmp.Or(member, group.MakeMemberID(0, m.config.Node))))
}

// createReplica blocks.
func (m *ReplicaManager) createReplica(saved *checkpoint) error {
	if err := storage.WriteAtomicFile(m.config.FS, getCheckpointName(saved.Shard), encodeForDisk(nil, saved)); err != nil {
		return err
	}
	return m.openReplica(saved)
}

// openReplica blocks.
func (m *ReplicaManager) openReplica(saved *checkpoint) error {
	r := newReplica(m, saved)
	if err := startLoadingState(m.config, r, saved, m.makeRecordOptions(saved))(); err != nil {
		return err
	}
	return m.insertLoadedReplica(r, saved)
}

func (m *ReplicaManager) makeRecordOptions(saved *checkpoint) recordlog.Options {
	return recordlog.Options{
		DurableLength: saved.Image.RecordLength, DurableChecksum: &saved.Image.RecordChecksum, SegmentSize: m.config.Tuning.RecordSegmentBytes,
		HashKey: [2]uint64{m.config.Random.Uint64(), m.config.Random.Uint64()},
	}
}

// startLoadingState starts to set the state of a new replica. It uses no ReplicaManager, so it can run off the event loop. If the
// result is ErrCorrupt, the state lacks only its record store.
func startLoadingState(config Config, r *replica, saved *checkpoint, options recordlog.Options) (wait func() error) {
	waitForRows := sync.OnceValues(func() (state, error) { return restoreState(&saved.Image, config.RankRow) })
	go func() { _, _ = waitForRows() }() // A pure function, so the result is deterministic.
	r.raft.InstallSnapshot(saved.Image.Applied)
	r.checkpointer.rowBytes = len(saved.Image.Rows)
	name := formatRecordsName(r.shard, r.recoveryNumber)
	if r.recovery.Newest.HasRemoved(r.id) {
		r.recovery.Phase = recovery.PhaseRemoved
		return func() (err error) {
			r.state, err = waitForRows()
			return errors.Join(err, recordlog.Remove(config.FS, name))
		}
	}
	waitForRecords := recordlog.StartOpening(config.FS, config.Executor, name, options)
	return func() (err error) {
		records, recordsErr := waitForRecords()
		r.state, err = waitForRows()
		if r.state.records = records; err != nil {
			return errors.Join(fmt.Errorf("decode the rows of file=%q: %w", getCheckpointName(r.shard), err), r.closeRecords())
		}
		return recordsErr
	}
}

func (m *ReplicaManager) insertLoadedReplica(r *replica, saved *checkpoint) error {
	m.insertReplica(r)
	if r.recovery.Phase == recovery.PhaseRemoved {
		return nil
	}
	return r.replayRecord(&saved.Log)
}
