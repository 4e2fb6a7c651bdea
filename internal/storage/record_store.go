package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dchest/siphash"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	defaultWriteSize = 128 << 10
	// backlogFactor times WriteSize is the buffered size at which IsBacklogged holds.
	backlogFactor = 64
	// typicalRecordSize is the size of the first read of a record.
	typicalRecordSize = 512
)

// RecordStoreOptions configures OpenRecordStore.
type RecordStoreOptions struct {
	// DurableLength is a value of GetLength that a completed Sync covered, or 0.
	// Anything beyond it is dropped.
	DurableLength int64
	// DurableChecksum, unless it is nil, is the value of GetChecksum at a DurableLength above 0. It tells this log
	// from another intact one.
	DurableChecksum *uint32
	// HashKey keys the index's hash. It must be unpredictable to whoever chooses
	// the record keys, and may differ on every open.
	HashKey [2]uint64
	// WriteSize is the buffered size that starts a background write. 0 means 128 KiB.
	WriteSize int
}

// RecordStore is a key-value store without deletion: an append-only log of
// records and an in-memory index of key hashes. The same sequence of puts
// yields the same log on every replica. Lengths and offsets count record bytes
// from 0. After a write error, every Put, AppendRaw and Sync fails.
type RecordStore struct {
	log          bufferedFile
	index        recordIndex
	hashKey      [2]uint64
	lastChecksum uint32
	boundaries   boundaryTable

	keyBuffer, readBuffer []byte
	offsetBuffer          []int64
}

// OpenRecordStore opens or creates the file name and its tail file, verifies every
// record and builds the index. It blocks. A damaged or short file is ErrCorrupt.
func OpenRecordStore(fs disk.FS, executor disk.Executor, name string, options RecordStoreOptions) (*RecordStore, error) {
	if options.DurableLength < 0 || options.DurableLength > maxLogLength {
		return nil, fmt.Errorf("file %q: DurableLength=%d is outside [0, %d]", name, options.DurableLength, int64(maxLogLength))
	}
	file, err := fs.OpenFile(name)
	if err != nil {
		return nil, err
	}
	s := &RecordStore{
		log: bufferedFile{
			fs: fs, executor: executor, name: name, file: file, tail: tailFile{fs: fs, name: name + tailSuffix},
			writeSize: cmp.Or(options.WriteSize, defaultWriteSize),
		},
		hashKey: options.HashKey,
	}
	if err := s.recoverLog(options.DurableLength, options.DurableChecksum); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// StartOpeningRecordStore is OpenRecordStore that loads a large log in the
// background, so that several load in parallel. The caller must call wait. A
// small log is loaded at once, which keeps simulations deterministic.
func StartOpeningRecordStore(fs disk.FS, executor disk.Executor, name string, options RecordStoreOptions) (wait func() (*RecordStore, error)) {
	wait = sync.OnceValues(func() (*RecordStore, error) { return OpenRecordStore(fs, executor, name, options) })
	if options.DurableLength > scanChunkSize {
		go func() { _, _ = wait() }()
	} else {
		_, _ = wait()
	}
	return wait
}

// Put copies a record into the write buffer. The latest Put of a key wins. Keys
// and values are limited to 65,535 bytes each.
func (s *RecordStore) Put(key, value []byte) error {
	if len(key) > maxFieldSize || len(value) > maxFieldSize {
		return fmt.Errorf("keySize=%d or valueSize=%d exceeds %d", len(key), len(value), maxFieldSize)
	}
	if err := s.checkWritable(maxRecordSize); err != nil {
		return err
	}
	offset, hash := s.GetLength(), s.hashRecordKey(key)
	s.log.pending = appendRecord(s.log.pending, s.lastChecksum, key, value)
	s.advanceChecksum(offset, getLastChecksum(s.log.pending))
	s.index.addEntry(hash, offset)
	s.log.startWrite()
	return nil
}

// Get returns the latest value of key, valid until the next call on the store.
// It reads the disk only if the key's 48-bit hash is in the index. A damaged
// record that might belong to key is ErrCorrupt.
func (s *RecordStore) Get(key string) (value []byte, found bool, err error) {
	if errors.Is(s.log.err, ErrClosed) {
		return nil, false, s.log.err
	}
	s.keyBuffer = append(s.keyBuffer[:0], key...)
	hash := s.hashRecordKey(s.keyBuffer)
	s.offsetBuffer = s.index.appendOffsets(s.offsetBuffer[:0], hash)
	for _, offset := range s.offsetBuffer {
		candidate, err := s.readRecord(offset)
		switch {
		case err != nil:
			return nil, false, err
		case string(candidate.getKey()) == key:
			return candidate.getValue(), true, nil
		case s.hashRecordKey(candidate.getKey()) != hash:
			return nil, false, s.newRecordError(offset) // A misdirected write replaced it.
		}
	}
	return nil, false, nil
}

// GetLength returns the size of all records, including the buffered ones.
func (s *RecordStore) GetLength() int64 { return s.log.getSize() - fileHeaderSize }

// Sync calls done once the current GetLength is durable, never from within Sync.
func (s *RecordStore) Sync(done func(error)) { s.log.sync(done) }

// IsBacklogged reports that the disk is behind. The caller bounds the write
// buffer by suspending Put and AppendRaw until a background write completes.
// It is false after a write error, which the next Put returns.
func (s *RecordStore) IsBacklogged() bool {
	return s.log.err == nil && s.log.getBufferedSize() >= backlogFactor*s.log.writeSize
}

// Close frees the index and closes the file without syncing. Outstanding syncs fail.
func (s *RecordStore) Close() error {
	s.release()
	s.log.tail.stopWrites()
	return s.log.file.Close()
}

// StartRemoval frees the index. The result blocks, so it must run off the event loop: it closes the store and
// unlinks its files. The removal is durable only after the next directory sync.
func (s *RecordStore) StartRemoval() (finish func() error) {
	s.release()
	return func() error {
		s.log.tail.stopWrites()
		return errors.Join(RemoveRecordStore(s.log.fs, s.log.name), s.log.file.Close())
	}
}

// RemoveRecordStore unlinks the files of a store that is not open. They need not exist.
func RemoveRecordStore(fs disk.FS, name string) error {
	return errors.Join(ignoreNotExist(fs.Remove(name+tailSuffix)), ignoreNotExist(fs.Remove(name)))
}

func (s *RecordStore) release() {
	s.log.err = nil
	s.log.recordError(ErrClosed)
	s.index.release()
}

func (s *RecordStore) checkWritable(size int) error {
	if length := s.GetLength(); length+int64(size) > maxLogLength {
		return fmt.Errorf("file %q: length=%d has reached the limit of %d bytes", s.log.name, length, int64(maxLogLength))
	}
	return s.log.err
}

func (s *RecordStore) hashRecordKey(key []byte) uint64 {
	return siphash.Hash(s.hashKey[0], s.hashKey[1], key) >> (64 - hashBitCount)
}

// readRecord returns the verified record at offset, in readBuffer.
func (s *RecordStore) readRecord(offset int64) (record, error) {
	available := s.GetLength() - offset
	for size := int(min(typicalRecordSize, available)); int64(size) <= available; {
		s.readBuffer = slices.Grow(s.readBuffer[:0], checksumSize+size)[:checksumSize+size]
		if err := s.log.readAt(s.readBuffer, fileHeaderSize+offset-checksumSize); err != nil {
			return nil, err
		}
		data := s.readBuffer[checksumSize:]
		if size = getRecordSize(data); size <= len(data) {
			if result := record(data[:size]); result.isIntact(byteOrder.Uint32(s.readBuffer)) {
				return result, nil
			}
			break
		}
	}
	return nil, s.newRecordError(offset)
}

// isSameKey is false if either record is unreadable. That keeps both in the
// index, so a Get that depends on the unreadable one reports the error.
func (s *RecordStore) isSameKey(firstOffset, secondOffset int64) bool {
	first, err := s.readRecord(firstOffset)
	if err != nil {
		return false
	}
	s.keyBuffer = append(s.keyBuffer[:0], first.getKey()...)
	second, err := s.readRecord(secondOffset)
	return err == nil && bytes.Equal(second.getKey(), s.keyBuffer)
}

func (s *RecordStore) newRecordError(offset int64) error {
	return newCorruptionError(s.log.name, "no intact record at fileOffset=%d", fileHeaderSize+offset)
}
