package disaster

import (
	"cmp"
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/offsite"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// backupFileName is an atomic file that holds a backupIdentity.
	backupFileName = "backup"
	// nodeIdentityFileName exists in every data directory.
	nodeIdentityFileName = "identity"
	backupChunkBytes     = 512 << 10
	// backupSyncBytes bounds what an interrupted backup of one shard must fetch again.
	backupSyncBytes = 32 << 20
)

// Backup is a directory with a copy of each shard's record log. Its methods block.
type Backup struct {
	fs       disk.FS
	identity *backupIdentity
	executor disk.QueueExecutor
	copies   map[protocol.CopyID]*offsite.Copy
}

// CreateBackup is OpenBackup for a directory that need not hold a backup yet.
func CreateBackup(fs disk.FS, clusterID string) (*Backup, error) {
	switch names, err := fs.List(); {
	case err != nil:
		return nil, err
	case slices.Contains(names, nodeIdentityFileName):
		return nil, errors.New("it is the data directory of a node")
	case !slices.Contains(names, backupFileName):
		if err := storage.WriteAtomicFile(fs, backupFileName, []byte(clusterID)); err != nil {
			return nil, err
		}
	}
	return OpenBackup(fs, clusterID)
}

// OpenBackup fails unless fs holds a backup of the cluster.
func OpenBackup(fs disk.FS, clusterID string) (*Backup, error) {
	identity := &backupIdentity{fs: fs, clusterID: clusterID}
	if err := identity.loadFile(); err != nil {
		return nil, err
	}
	return (&Backup{identity: identity}).UseFS(fs), nil
}

// Close leaves the directory open.
func (b *Backup) Close() (err error) {
	for _, opened := range b.copies {
		err = errors.Join(err, opened.Close())
	}
	return err
}

func (b *Backup) openCopy(id protocol.CopyID) (_ *offsite.Copy, err error) {
	if b.copies[id] == nil {
		offsite.Storage{FS: b.fs, Executor: &b.executor, Retention: ledger.Retention{}, IsBackup: true}.OpenCopy(id, func(opened *offsite.Copy, openErr error) {
			if err = openErr; err == nil {
				b.copies[id] = opened
			}
		})
		b.executor.Drain()
	}
	return b.copies[id], err
}

// syncCopy also finishes a compaction.
func (b *Backup) syncCopy(target *offsite.Copy) (err error) {
	for b.executor.Drain(); target.HasCompactionStep(); b.executor.Drain() {
		target.RunCompactionStep()
	}
	target.Sync(func(syncErr error) { err = syncErr })
	b.executor.Drain()
	return err
}

// UseFS returns a view of the backup that accesses its copies through fs.
func (b *Backup) UseFS(fs disk.FS) *Backup {
	return &Backup{fs: fs, identity: b.identity, copies: map[protocol.CopyID]*offsite.Copy{}}
}

// CheckConfiguration fails if cluster is too old to restore the backup.
func (b *Backup) CheckConfiguration(cluster *topology.Cluster) error {
	ids, err := offsite.ListCopyIDs(b.fs)
	for _, id := range ids {
		if hasIncarnation(cluster, id) {
			continue
		}
		// An empty copy may stem from a configuration that the cluster never had.
		if isEmpty, err := offsite.IsEmpty(b.fs, id); !isEmpty {
			return cmp.Or(err, errors.New("it has a shard or a recovery that the configuration lacks; use the newest configuration, of which the backup has a copy"))
		}
	}
	return err
}

func hasIncarnation(cluster *topology.Cluster, id protocol.CopyID) bool {
	return cluster.HasShard(id.Shard) && id.RecoveryNumber <= cluster.GetRecoveryNumber(id.Shard)
}

func (b *Backup) requireStateFiles(cluster *topology.Cluster, shards []topology.ShardID) error {
	names, err := b.fs.List()
	for _, shard := range shards {
		for number := range cluster.GetRecoveryNumber(shard) + 1 {
			err = cmp.Or(err, offsite.RequireStateFile(names, protocol.CopyID{Shard: shard, RecoveryNumber: number}))
		}
	}
	return err
}

// ListSources verifies the logs of shards, and returns them for RecoverOptions.
func (b *Backup) ListSources(cluster *topology.Cluster, shards []topology.ShardID) (sources []Source, err error) {
	if err := cmp.Or(b.CheckConfiguration(cluster), b.requireStateFiles(cluster, shards)); err != nil {
		return nil, err
	}
	ids, err := offsite.ListCopyIDs(b.fs)
	for _, id := range ids {
		if !slices.Contains(shards, id.Shard) || !hasIncarnation(cluster, id) {
			continue
		}
		opened, err := b.openCopy(id)
		if err != nil {
			return nil, err
		}
		sources = append(sources, Source{Log: opened.GetState().DescribeLog(), ClusterVersion: b.GetClusterVersion(), completeAtMillis: opened.GetCompleteTime(), lastFrameErr: opened.GetLastFrameError(), ReadChunk: func(length int64, checksum uint32) (chunk []byte, err error) {
			opened.ReadChunk(protocol.LogPosition{Length: length, Checksum: checksum}, backupChunkBytes, func(read []byte, readErr error) { chunk, err = read, readErr })
			b.executor.Drain()
			return chunk, err
		}})
	}
	return sources, err
}
