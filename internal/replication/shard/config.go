package shard

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// Config holds a ReplicaManager's dependencies.
type Config struct {
	Cluster  *topology.Cluster
	Node     topology.NodeID
	FS       disk.FS
	Executor disk.Executor
	// OpenWatermarks returns the file's memory, and is called again for an open file. The memory must keep every store across
	// restarts of the process, and must be zeroed whenever it may have missed one. It is no part of FS, and no copy of it
	// is ever restored. If OpenWatermarks is nil, every start counts as one after a reboot.
	OpenWatermarks func(WatermarkFile) ([]byte, error)
	// AreWatermarksRestorable says that a snapshot may cover that memory after all. It then only reveals an old disk, and proves none.
	AreWatermarksRestorable bool
	// CreationRecords may be nil.
	CreationRecords CreationRecords
	// MachineID is constant across the reboots of a machine, and differs between machines. It is empty if it is unknown.
	MachineID string
	// RankRow defines the indexes of the rows. Followers keep them too, so that any of them can lead at once.
	RankRow rowtable.RankFunc
	// ReadIncarnation returns the random number that a shard's rows have held since its creation, or 0, and
	// whether the shard may have executed requests since.
	ReadIncarnation func(getRow func(key string) (string, bool)) (incarnation uint64, hasServed bool)
	// Retention selects the records that compaction drops. If it is nil, all are kept.
	Retention Retention
	// Random must not repeat its sequence after a restart: it supplies the recovery nonces.
	Random *rand.Rand
	Logger *slog.Logger
	// Send transmits message, which is valid only during the call. Messages may be lost, duplicated
	// or reordered.
	Send   func(to topology.NodeID, message []byte)
	Tuning Tuning
}

// CreationRecords is a machine's evidence that shards exist. It outlives a reboot and the loss of FS. Its methods block.
type CreationRecords interface {
	// FindRecord returns the path of a record of shard, or "".
	FindRecord(shard topology.ShardID) string
	SaveRecord(shard topology.ShardID)
}

// MemoryCreationRecords implements CreationRecords for simulations.
type MemoryCreationRecords map[topology.ShardID]string

// FindRecord implements CreationRecords.
func (records MemoryCreationRecords) FindRecord(shard topology.ShardID) string { return records[shard] }

// SaveRecord implements CreationRecords.
func (records MemoryCreationRecords) SaveRecord(shard topology.ShardID) {
	records[shard] = fmt.Sprint("memory/", shard)
}

// Retention derives from a shard's rows which of its records are obsolete. A record never ceases to be so.
type Retention interface {
	// GetGeneration returns a number that rises whenever records become obsolete.
	GetGeneration(rows *rowtable.Table) uint64
	// NewFilter may keep rows, which do not change.
	NewFilter(rows *rowtable.Table) recordlog.Filter
}

const defaultChunkBytes = 1 << 20

// Tuning holds the thresholds that simulations lower in order to reach rare paths. A zero field
// selects its default.
type Tuning struct {
	// CheckpointBytes is the WAL growth that triggers a checkpoint at once. The default is 32 MiB.
	CheckpointBytes int
	// LogCacheBytes is the size of the applied entries that a replica keeps in memory. A leader keeps
	// more for a follower that is behind: see getRetainedIndex. The default is 2 MiB.
	LogCacheBytes int
	// ChunkBytes is the size of one snapshot message, unless commits wait for it. The default is 1 MiB.
	ChunkBytes int
	// RecordSegmentBytes is the size of one file of a record log. The default is 64 MiB.
	RecordSegmentBytes int64
	// ReplacementTimeout is the time without progress after which a member is replaced, and without a response after
	// which a witness is retired. The default is 15 s.
	ReplacementTimeout time.Duration
}

func (tuning Tuning) applyDefaults() Tuning {
	return Tuning{
		CheckpointBytes:    cmp.Or(tuning.CheckpointBytes, 32<<20),
		LogCacheBytes:      cmp.Or(tuning.LogCacheBytes, 2<<20),
		ChunkBytes:         cmp.Or(tuning.ChunkBytes, defaultChunkBytes),
		RecordSegmentBytes: tuning.RecordSegmentBytes,
		ReplacementTimeout: cmp.Or(tuning.ReplacementTimeout, 15*time.Second),
	}
}
