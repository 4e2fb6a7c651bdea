package disaster

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/offsite"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// backupFileName is an atomic file that holds the cluster's id.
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
	switch storedID, err := storage.ReadAtomicFile(fs, backupFileName); {
	case errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("it has no file=%q, so `escrowd cluster backup` has not written it", backupFileName)
	case err != nil:
		return nil, err
	case string(storedID) != clusterID:
		return nil, fmt.Errorf("it is a backup of cluster=%q, but the configuration describes cluster=%q", storedID, clusterID)
	}
	return &Backup{fs: fs, copies: map[protocol.CopyID]*offsite.Copy{}}, nil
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
		offsite.Storage{FS: b.fs, Executor: &b.executor, Retention: ledger.Retention{}}.OpenCopy(id, func(opened *offsite.Copy, openErr error) {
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

// ListSources verifies the logs of shards, and returns them for RecoverOptions.
func (b *Backup) ListSources(cluster *topology.Cluster, shards []topology.ShardID) (sources []Source, err error) {
	ids, err := offsite.ListCopyIDs(b.fs)
	for _, id := range ids {
		if !cluster.HasShard(id.Shard) || id.RecoveryNumber > cluster.GetRecoveryNumber(id.Shard) {
			return nil, errors.New("it has a shard or a recovery that the configuration lacks; use the newest configuration, of which the backup has a copy")
		}
		if !slices.Contains(shards, id.Shard) {
			continue
		}
		opened, err := b.openCopy(id)
		if err != nil {
			return nil, err
		}
		sources = append(sources, Source{Log: opened.GetState().DescribeLog(), ReadChunk: func(length int64, checksum uint32) (chunk []byte, err error) {
			opened.ReadChunk(protocol.LogPosition{Length: length, Checksum: checksum}, backupChunkBytes, func(read []byte, readErr error) { chunk, err = read, readErr })
			b.executor.Drain()
			return chunk, err
		}})
	}
	return sources, err
}
