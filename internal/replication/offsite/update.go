// Package offsite copies a shard's committed record log to a node of another site, or to a backup. It is deterministic:
// all methods and callbacks run on the caller's event loop. spec/off-site-copy.md has the rules.
package offsite

import (
	"errors"
	"math"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

const (
	// maxFreedPoolCount bounds the names in one update.
	maxFreedPoolCount = 4096
	// skipFreedPools is a generation that no shard exceeds.
	skipFreedPools = math.MaxUint64
)

// Log is the committed state of a shard at its leader. shard.Leadership implements it.
type Log interface {
	GetRows() *rowtable.Table
	GetRecordLength() int64
	GetRecordChecksum(length int64) (checksum uint32, isKnown bool, err error)
	ReadRecordChunk(length int64, checksum uint32, maxSize int, done func(chunk []byte, err error))
}

// Retention lets a copy, which has no rows, drop the records that the replicas drop. ledger.Retention implements it.
type Retention interface {
	GetGeneration(rows *rowtable.Table) uint64
	ListFreedPools(rows *rowtable.Table, fromGeneration, toGeneration uint64) []string
	NewPoolFilter(freedPools []string) recordlog.Filter
}

// Reader reads updates from a Log.
type Reader struct {
	Log       Log
	Retention Retention
	Executor  disk.Executor
}

// IsMismatch reports whether a read has failed because its start is no prefix of the log.
func IsMismatch(err error) bool {
	return errors.Is(err, recordlog.ErrChunkMismatch) || errors.Is(err, recordlog.ErrInvalidOffset)
}

func normalizePosition(position protocol.LogPosition) protocol.LogPosition {
	if position.Length == 0 {
		position.Checksum = recordlog.GetEmptyChecksum()
	}
	return position
}

// ReadUpdate reads about maxSize bytes for a copy that ends at start. It may call done at once.
func (r Reader) ReadUpdate(start protocol.LogPosition, compactedGeneration uint64, maxSize int, done func(*protocol.LogUpdate, error)) {
	start = normalizePosition(start)
	update := &protocol.LogUpdate{Start: start, End: start, CommittedLength: r.Log.GetRecordLength()}
	var rows *rowtable.Table
	if compactedGeneration != skipFreedPools && r.Retention.GetGeneration(r.Log.GetRows()) > compactedGeneration {
		rows = r.Log.GetRows().Clone()
	}
	size := min(int64(maxSize), update.CommittedLength-start.Length+recordlog.ChunkOverhead)
	r.Log.ReadRecordChunk(start.Length, start.Checksum, int(size), func(chunk []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if len(chunk) > 0 {
			prefix, digested := recordlog.TrimChunk(chunk, update.CommittedLength)
			if update.EndsBatch = prefix.Length == update.CommittedLength; !update.EndsBatch && digested.Chunk != nil {
				prefix, update.EndsBatch = digested, true
			}
			update.Chunk, update.End = prefix.Chunk, protocol.LogPosition{Length: prefix.Length, Checksum: prefix.Checksum}
		}
		if rows == nil || update.End.Length < update.CommittedLength {
			done(update, nil)
			return
		}
		r.Executor.Submit(func() error {
			generation := min(r.Retention.GetGeneration(rows), compactedGeneration+maxFreedPoolCount)
			names := r.Retention.ListFreedPools(rows, compactedGeneration, generation)
			update.Freed = &protocol.FreedPools{FromGeneration: compactedGeneration, ToGeneration: generation, Names: names}
			return nil
		}, func(error) { done(update, nil) })
	})
}
