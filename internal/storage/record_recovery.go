package storage

import (
	"errors"
	"sync"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// scanChunkSize is large enough for one read at a time to saturate a disk.
	scanChunkSize = 4 << 20
	// Chunks overlap by more than maxRecordSize, so each record is whole in one.
	scanStride = scanChunkSize - (maxRecordSize/disk.BlockSize+1)*disk.BlockSize
)

// encodeRecordLogHeader keeps the first version, because the header's checksum starts
// the chain of record checksums, which must be equal on replicas of any age.
func encodeRecordLogHeader() []byte { return encodeFileHeader(recordStoreMagic, firstFormatVersion) }

// recoverLog loads the first durableLength bytes of records and drops the rest.
// It changes no file unless they are intact.
func (s *RecordStore) recoverLog(durableLength int64, durableChecksum *uint32) (err error) {
	if err := s.checkVersion(); err != nil {
		return err
	}
	isTailSaved := true
	if durableLength == 0 {
		s.log.pending = encodeRecordLogHeader()
	} else if isTailSaved, err = s.log.loadTail(fileHeaderSize + durableLength); err != nil {
		return err
	}
	if err := s.loadRecords(); err != nil {
		return err
	}
	if durableLength > 0 && durableChecksum != nil && *durableChecksum != s.lastChecksum {
		return newCorruptionError(s.log.name, "checksum=%08x at length=%d, expected %08x: it is another log", s.lastChecksum, durableLength, *durableChecksum)
	}
	if !isTailSaved {
		if err := s.log.tail.writeBlock(s.log.pending, s.log.durableSize); err != nil {
			return err
		}
	}
	fileSize, err := s.log.file.GetSize()
	if err != nil {
		return err
	}
	// The incomplete block stays, so that a build of format version 1 reports the
	// directory's version instead of discarding a log that it finds too short.
	return s.log.file.Truncate(min(fileSize, s.log.durableSize+disk.BlockSize))
}

// checkVersion leaves other errors to loadRecords, because the tail file may hold the first block.
func (s *RecordStore) checkVersion() error {
	header := make([]byte, fileHeaderSize)
	count, _ := s.log.file.ReadAt(header, 0)
	if _, err := decodeFileHeader(s.log.name, recordStoreMagic, header[:count]); errors.Is(err, ErrUnsupportedVersion) {
		return err
	}
	return nil
}

// loadRecords verifies the durable part of the log and builds its index.
func (s *RecordStore) loadRecords() error {
	size, err := s.log.file.GetSize()
	if err != nil {
		return err
	}
	header := make([]byte, fileHeaderSize)
	if err := s.log.readAt(header, 0); err != nil {
		return err
	}
	if _, err := decodeFileHeader(s.log.name, recordStoreMagic, header); err != nil {
		return err
	}
	if size < s.log.durableSize {
		return newCorruptionError(s.log.name, "no data at fileOffset=%d, expected size=%d", size, s.log.durableSize)
	}
	s.lastChecksum = getLastChecksum(header)
	s.boundaries = boundaryTable{{checksum: s.lastChecksum}}
	loader := newIndexLoader(s.GetLength())
	defer loader.release()
	if err := s.scanLog(loader); err != nil {
		return err
	}
	s.index = loader.buildIndex(s.isSameKey)
	return nil
}

// scanLog reads each chunk while it verifies the previous one.
func (s *RecordStore) scanLog(loader *indexLoader) error {
	directFile, err := s.log.fs.OpenDirectFile(s.log.name)
	if err != nil {
		return err
	}
	defer directFile.Close()
	chunk, err := s.readChunk(directFile, nil, 0)
	var nextChunk []byte
	for start, position := int64(0), int64(fileHeaderSize); err == nil && position < s.log.getSize(); start += scanStride {
		var reader sync.WaitGroup
		requiredPosition := s.log.getSize()
		if start+scanChunkSize < s.log.getSize() {
			requiredPosition = start + scanStride
			reader.Go(func() { nextChunk, err = s.readChunk(directFile, nextChunk, start+scanStride) })
		}
		offset := position - fileHeaderSize
		position += int64(scanRecords(chunk[position-start:], s.lastChecksum, func(recordStart int, current record) {
			loader.addEntry(s.hashRecordKey(current.getKey()), offset+int64(recordStart))
			s.advanceChecksum(offset+int64(recordStart), getLastChecksum(current))
		}))
		reader.Wait()
		if position < requiredPosition {
			return s.newRecordError(position - fileHeaderSize)
		}
		chunk, nextChunk = nextChunk, chunk
	}
	return err
}

// readChunk uses the page cache only for a chunk that is in it, and for the last
// one: filling the cache costs more than the reads, and would evict pages in use.
func (s *RecordStore) readChunk(directFile disk.File, buffer []byte, start int64) ([]byte, error) {
	size := int(min(s.log.getSize()-start, scanChunkSize))
	if len(buffer) < size {
		buffer = disk.AllocateBlocks(size)
	}
	if start+scanChunkSize > s.log.durableSize || disk.IsCached(s.log.file, start+scanChunkSize-1) {
		return buffer[:size], s.log.readAt(buffer[:size], start)
	}
	_, err := readFileAt(directFile, buffer, start)
	return buffer, err
}
