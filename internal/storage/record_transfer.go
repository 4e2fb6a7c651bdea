package storage

import (
	"errors"
	"fmt"
)

// ErrChunkMismatch reports that a chunk given to AppendRaw is damaged or does
// not continue this log. It does not imply damage to the local file.
var ErrChunkMismatch = errors.New("chunk does not continue the record log")

// GetChecksum returns the CRC-32C of the records in the first length bytes,
// where length is a past value of GetLength. Replicas compare it to verify that
// they share that prefix. It reads at most 4 bytes.
func (s *RecordStore) GetChecksum(length int64) (uint32, error) {
	if length == s.GetLength() {
		return s.lastChecksum, nil
	}
	if length < 0 || length > s.GetLength() {
		return 0, fmt.Errorf("file %q: offset=%d is outside [0, %d]", s.log.name, length, s.GetLength())
	}
	checksum := make([]byte, checksumSize)
	err := s.log.readAt(checksum, fileHeaderSize+length-checksumSize)
	return getLastChecksum(checksum), err
}

// ReadRaw returns a new slice of verified whole records starting at offset: as
// many as fit in maxSize, but at least one unless offset is GetLength. An offset
// inside a record is indistinguishable from ErrCorrupt, so check an offset that
// a peer supplies with GetChecksum first.
func (s *RecordStore) ReadRaw(offset int64, maxSize int) ([]byte, error) {
	previousChecksum, err := s.GetChecksum(offset)
	if err != nil || offset == s.GetLength() {
		return nil, err
	}
	first, err := s.readRecord(offset)
	if err != nil {
		return nil, err
	}
	chunk := make([]byte, min(int64(max(maxSize, len(first))), s.GetLength()-offset))
	if err := s.log.readAt(chunk, fileHeaderSize+offset); err != nil {
		return nil, err
	}
	size := scanRecords(chunk, previousChecksum, nil)
	if size == 0 {
		return nil, s.newRecordError(offset)
	}
	return chunk[:size], nil
}

// AppendRaw appends a chunk that another replica's ReadRaw returned for
// offset=GetLength. Checksums are chained, so success also verifies that the two
// logs have the same prefix. On ErrChunkMismatch the store is unchanged.
func (s *RecordStore) AppendRaw(chunk []byte) error {
	if err := s.checkWritable(len(chunk)); err != nil {
		return err
	}
	offset := s.GetLength()
	if size := scanRecords(chunk, s.lastChecksum, nil); size != len(chunk) {
		return fmt.Errorf("file %q: %w at offset=%d", s.log.name, ErrChunkMismatch, offset+int64(size))
	}
	s.log.pending = append(s.log.pending, chunk...)
	scanRecords(chunk, s.lastChecksum, func(start int, current record) {
		s.index.addEntry(s.hashRecordKey(current.getKey()), offset+int64(start))
		s.lastChecksum = getLastChecksum(current)
	})
	s.log.startWrite()
	return nil
}
