package shard

import (
	"errors"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// These read committed records off the event loop, as the methods of recordlog.Store do. A callback can run
// after the Leadership has ended. A disk error also stops the ReplicaManager.

// IsRecordCached reports whether GetRecord can return without waiting for the disk.
func (l *Leadership) IsRecordCached(key string) bool { return l.records.IsCached(key) }

// ReadRecordVersions is recordlog.Store.ReadVersions.
func (l *Leadership) ReadRecordVersions(keys []string, done func(map[string][]recordlog.Record, error)) {
	l.records.ReadVersions(keys, func(versions map[string][]recordlog.Record, err error) { done(versions, l.replica.checkRead(err)) })
}

// ScanRecords is recordlog.Store.Scan.
func (l *Leadership) ScanRecords(offset int64, size int, visit func(recordlog.Record) bool, done func(endOffset int64, err error)) {
	l.records.Scan(offset, size, visit, func(endOffset int64, err error) { done(endOffset, l.replica.checkRead(err)) })
}

// GetRecordLength returns the offset at which the committed records end.
func (l *Leadership) GetRecordLength() int64 { return l.records.GetLength() }

// GetRecordChecksum is recordlog.Store.GetChecksum.
func (l *Leadership) GetRecordChecksum(length int64) (checksum uint32, isKnown bool, err error) {
	checksum, isKnown, err = l.records.GetChecksum(length)
	return checksum, isKnown, l.replica.checkRead(err)
}

// ReadRecordChunk is recordlog.Store.ReadRaw.
func (l *Leadership) ReadRecordChunk(length int64, checksum uint32, maxSize int, done func(chunk []byte, err error)) {
	l.records.ReadRaw(length, checksum, maxSize, func(chunk []byte, err error) { done(chunk, l.replica.checkRead(err)) })
}

// checkRead returns err. It stops the ReplicaManager unless the reader asked for something that the store does not have.
func (r *replica) checkRead(err error) error {
	if !errors.Is(err, storage.ErrClosed) && !errors.Is(err, recordlog.ErrInvalidOffset) && !errors.Is(err, recordlog.ErrChunkMismatch) {
		r.manager.setError(r.manager.wrapShardError(r.shard, err))
	}
	return err
}
