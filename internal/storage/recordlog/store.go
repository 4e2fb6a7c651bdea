// Package recordlog stores a replica's outcomes in an indexed log, and compacts it. Methods of Store and
// their callbacks run on the caller's event loop. Its goroutines only build the index, and no result
// depends on their timing.
package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	defaultWriteSize         = 128 << 10
	defaultRecordSegmentSize = 64 << 20
	// backlogFactor times WriteSize is the buffered size at which IsBacklogged holds.
	backlogFactor = 64
)

// Options configures Open.
type Options struct {
	// DurableLength is a value of GetLength that a completed Sync covered, or 0.
	// Anything beyond it is dropped.
	DurableLength int64
	// DurableChecksum, unless it is nil, is the value of GetChecksum at a DurableLength above 0. It tells this log
	// from another intact one, and is ignored if DurableLength is inside a gap.
	DurableChecksum *uint32
	// HashKey keys the index's hash. It must be unpredictable to whoever chooses
	// the record keys, and may differ on every open.
	HashKey [2]uint64
	// WriteSize is the buffered size that starts a background write. 0 means 128 KiB.
	WriteSize int
	// SegmentSize is the file size that starts a new segment. 0 means 64 MiB.
	SegmentSize int64
	// IsUnindexed saves the index's memory and time. No lookup by key then finds a record.
	IsUnindexed bool
}

// Store is a key-value store: an append-only log of records, in segments, and an
// in-memory index of key hashes. The same sequence of puts yields the same offsets and
// checksums on every replica, whichever records each has compacted. Lengths and offsets
// count record bytes from 0. After a write error, every Put, AppendRaw and Sync fails.
type Store struct {
	files    *recordFiles
	executor disk.Executor
	options  Options
	// segments are adjacent, and end with active. Only that one can be empty.
	segments []*recordSegment
	active   *recordSegment
	// sealing holds the segments before active that are not sealed yet.
	sealing      []*recordSegment
	index        recordIndex
	lastChecksum uint32
	// err is storage.ErrClosed, or the write error of an earlier segment.
	err                 error
	isClosed            bool
	compactedGeneration uint64

	ranges rangeCache
	lookup lookup
}

// Usage is the size of a Store.
type Usage struct{ RecordCount, DiskBytes, IndexBytes int64 }

// MaxLength bounds the total size of the records that a store ever gets.
const MaxLength int64 = maxLogLength

// Open opens or creates the files of the store name, verifies every
// record and builds the index. It blocks. A damaged or short file is storage.ErrCorrupt.
func Open(fs disk.FS, executor disk.Executor, name string, options Options) (*Store, error) {
	if options.DurableLength < 0 || options.DurableLength > maxLogLength {
		return nil, fmt.Errorf("file %q: DurableLength=%d is outside [0, %d]", name, options.DurableLength, int64(maxLogLength))
	}
	options.WriteSize, options.SegmentSize = cmp.Or(options.WriteSize, defaultWriteSize), cmp.Or(options.SegmentSize, defaultRecordSegmentSize)
	s := &Store{files: &recordFiles{fs: fs, name: name}, executor: executor, options: options, lastChecksum: getLastChecksum(encodeRecordLogHeader())}
	if err := s.recoverLog(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// StartOpening is Open that loads a large log in the
// background, so that several load in parallel. The caller must call wait. A
// small log is loaded at once, which keeps simulations deterministic.
func StartOpening(fs disk.FS, executor disk.Executor, name string, options Options) (wait func() (*Store, error)) {
	wait = sync.OnceValues(func() (*Store, error) { return Open(fs, executor, name, options) })
	if options.DurableLength > scanChunkSize {
		go func() { _, _ = wait() }()
	} else {
		_, _ = wait()
	}
	return wait
}

// Put copies a record into the write buffer. The latest Put of a key wins.
func (s *Store) Put(key, value []byte) error {
	if len(key) > MaxKeySize || len(value) > MaxValueSize {
		return fmt.Errorf("keySize=%d exceeds %d, or valueSize=%d exceeds %d", len(key), MaxKeySize, len(value), MaxValueSize)
	}
	if s.GetLength()+maxRecordSize > maxLogLength {
		return fmt.Errorf("file %q: length=%d has reached the limit of %d bytes", s.files.name, s.GetLength(), int64(maxLogLength))
	}
	if err := s.getWriteError(); err != nil {
		return err
	}
	content := &s.active.content
	start := len(content.pending)
	content.pending = appendRecord(content.pending, s.lastChecksum, key, value)
	s.finishAppend(content.pending[start:])
	content.startWrite()
	return nil
}

// finishAppend indexes the record that ends the active segment's content.
func (s *Store) finishAppend(current record) {
	size := s.active.content.getSize()
	offset := s.GetLength()
	s.active.addRecord(size-int64(len(current)), current.getLength())
	if s.lastChecksum = getLastChecksum(current); current.isData() && !s.options.IsUnindexed {
		s.index.addEntry(s.hashRecordKey(current.getKey()), offset)
	}
	if size >= s.options.SegmentSize {
		s.SealSegment()
	}
}

// GetLength returns the size of all records, including the buffered and the compacted ones.
func (s *Store) GetLength() int64 { return s.active.endOffset }

// MeasureUsage counts buffered records as on disk.
func (s *Store) MeasureUsage() (usage Usage) {
	usage.RecordCount, usage.IndexBytes = s.index.measureUsage()
	for _, segment := range s.segments {
		usage.DiskBytes += segment.content.getSize()
	}
	return usage
}

// Sync calls done once the current GetLength is durable, never from within Sync.
func (s *Store) Sync(done func(error)) {
	segments := append(slices.Clone(s.sealing), s.active)
	pendingCount := len(segments)
	var firstErr error
	for _, segment := range segments {
		segment.content.sync(func(err error) {
			firstErr = cmp.Or(firstErr, err)
			if pendingCount--; pendingCount == 0 {
				done(firstErr)
			}
		})
	}
}

// IsBacklogged reports that the disk is behind. The caller bounds the write
// buffer by suspending Put and AppendRaw until a background write completes.
// It is false after a write error, which the next Put returns.
func (s *Store) IsBacklogged() bool {
	return s.GetBufferedSize() >= backlogFactor*s.options.WriteSize && s.getWriteError() == nil
}

// GetBufferedSize returns the bytes that have yet to be written.
func (s *Store) GetBufferedSize() int {
	size := s.active.content.getBufferedSize()
	for _, segment := range s.sealing {
		size += segment.content.getBufferedSize()
	}
	return size
}

// Close frees the index and closes the files without syncing. Outstanding syncs fail.
func (s *Store) Close() (err error) {
	s.release()
	s.files.stopChanges()
	for _, segment := range s.segments {
		if segment.content.file != nil {
			err = errors.Join(err, segment.content.file.Close())
		}
	}
	return err
}

// StartRemoval closes the store without blocking. The result blocks, so it must run off the event loop: it unlinks the
// files. The removal is durable only after the next directory sync.
func (s *Store) StartRemoval() (finish func() error) {
	s.release()
	for _, segment := range s.segments {
		s.releaseSegment(segment)
	}
	files := s.files
	return func() error {
		files.stopChanges()
		return Remove(files.fs, files.name)
	}
}

func (s *Store) release() {
	s.isClosed = true
	s.err = fmt.Errorf("file %q: %w", s.files.name, storage.ErrClosed)
	for _, segment := range s.segments {
		segment.content.err = s.err
	}
	s.index.release()
}

func (s *Store) getWriteError() error {
	if s.err != nil {
		return s.err
	}
	return s.active.content.err
}
