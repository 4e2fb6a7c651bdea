package storage

import (
	"errors"
	"fmt"
	"slices"
)

// ErrChunkMismatch reports that a chunk given to AppendRaw is damaged or does
// not continue this log. It does not imply damage to the local file.
var ErrChunkMismatch = errors.New("chunk does not continue the record log")

// GetChecksum returns the CRC-32C of the records in the first length bytes,
// where length is a past value of GetLength. Replicas compare it to verify that
// they share that prefix, so it verifies the records around length, and returns
// ErrCorrupt if they are damaged.
func (s *RecordStore) GetChecksum(length int64) (uint32, error) {
	if length == s.GetLength() {
		return s.lastChecksum, nil
	}
	if length < 0 || length > s.GetLength() {
		return 0, fmt.Errorf("file %q: offset=%d is outside [0, %d]", s.log.name, length, s.GetLength())
	}
	if length == 0 {
		return s.boundaries[0].checksum, nil
	}
	start, end := s.boundaries.findRange(length, s.GetLength())
	s.readBuffer = byteOrder.AppendUint32(s.readBuffer[:0], start.checksum)
	s.readBuffer = slices.Grow(s.readBuffer, int(end-start.offset))[:checksumSize+end-start.offset]
	records := s.readBuffer[checksumSize:]
	if err := s.log.readAt(records, fileHeaderSize+start.offset); err != nil {
		return 0, err
	}
	if size := scanRecords(records, start.checksum, nil); size < len(records) {
		return 0, s.newRecordError(start.offset + int64(size))
	}
	return getLastChecksum(s.readBuffer[:checksumSize+length-start.offset]), nil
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
		s.advanceChecksum(offset+int64(start), getLastChecksum(current))
	})
	s.log.startWrite()
	return nil
}
