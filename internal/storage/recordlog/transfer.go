package recordlog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/storage"
)

// A chunk is the offset of its first record (8 bytes), the checksum before it (4), and records.
const chunkHeaderSize = 8 + storage.ChecksumSize

func appendChunkHeader(buffer []byte, offset int64, previousChecksum uint32) []byte {
	return storage.ByteOrder.AppendUint32(storage.ByteOrder.AppendUint64(buffer, uint64(offset)), previousChecksum)
}

// ErrChunkMismatch reports that a chunk is damaged, or that the two logs have
// different prefixes. It does not imply damage to the local files.
var ErrChunkMismatch = errors.New("chunk does not continue the record log")

// GetChecksum returns the CRC-32C of the records in the first length bytes. Replicas compare it to verify that
// they share that prefix. It is not known if compaction has dropped the records on both sides of length.
func (s *Store) GetChecksum(length int64) (checksum uint32, isKnown bool, err error) {
	if length == s.GetLength() {
		return s.lastChecksum, true, nil
	}
	if err := s.checkOffset(length); err != nil {
		return 0, false, err
	}
	found, offset, previousChecksum, err := s.readEnclosingRecord(length)
	return previousChecksum, err == nil && (offset == length || !found.isGap()), err
}

// ReadRaw reads, off the event loop, the chunk that continues a log with the given length and checksum. It has as
// many verified records as fit in maxSize, but at least one. At the end of the log, done gets no chunk, at once.
func (s *Store) ReadRaw(length int64, checksum uint32, maxSize int, done func(chunk []byte, err error)) {
	if err := s.checkOffset(length); err != nil || length == s.GetLength() {
		if err == nil && checksum != s.lastChecksum {
			err = ErrChunkMismatch
		}
		done(nil, err)
		return
	}
	readers := s.openRanges(length, seekInterval+maxSize)
	var chunk []byte
	s.submitWork(func() (mismatchErr error) {
		err := scanRanges(readers, length, func(offset int64, previousChecksum uint32, current record) bool {
			switch {
			case chunk != nil && len(chunk)+len(current) > maxSize:
				return false
			case chunk != nil:
			case offset == length && previousChecksum == checksum, offset < length && current.isGap():
				chunk = appendChunkHeader(make([]byte, 0, maxSize), offset, previousChecksum)
			default:
				mismatchErr = ErrChunkMismatch
				return false
			}
			chunk = append(chunk, current...)
			return true
		})
		return cmp.Or(err, mismatchErr)
	}, func(err error) { done(chunk, err) }, readers...)
}

// AppendRaw appends a chunk that another replica's ReadRaw returned for this log's length. Checksums are chained, so
// success also verifies that this log starts with every record that the other still has. On ErrChunkMismatch the
// store is unchanged.
func (s *Store) AppendRaw(chunk []byte) error {
	if err := s.getWriteError(); err != nil || len(chunk) == 0 {
		return err
	}
	overlap, err := s.checkChunk(chunk)
	if err != nil {
		return err
	}
	for data := chunk[chunkHeaderSize:]; len(data) > 0; overlap = 0 {
		current, content := record(data[:getRecordSize(data)]), &s.active.content
		if data = data[len(current):]; overlap > 0 {
			failpoint.Count("catch_up_inside_gap")
			current = appendGap(nil, s.lastChecksum, current.getLength()-overlap, getLastChecksum(current))
		}
		content.pending = append(content.pending, current...)
		s.finishAppend(current)
	}
	s.active.content.startWrite()
	return nil
}

// checkChunk returns the length of the chunk's first gap that this log already has.
func (s *Store) checkChunk(chunk []byte) (overlap int64, err error) {
	mismatchErr := fmt.Errorf("file %q: %w at offset=%d", s.files.name, ErrChunkMismatch, s.GetLength())
	if len(chunk) <= chunkHeaderSize || storage.ByteOrder.Uint64(chunk) > uint64(s.GetLength()) {
		return 0, mismatchErr
	}
	offset, previousChecksum, data := int64(storage.ByteOrder.Uint64(chunk)), getLastChecksum(chunk[:chunkHeaderSize]), chunk[chunkHeaderSize:]
	endOffset := offset
	size := scanRecords(data, previousChecksum, func(current record) bool {
		endOffset += current.getLength()
		return true
	})
	if size != len(data) || endOffset > maxLogLength {
		return 0, mismatchErr
	}
	first := record(data[:getRecordSize(data)])
	if overlap = s.GetLength() - offset; overlap > 0 && (!first.isGap() || overlap >= first.getLength()) {
		return 0, mismatchErr
	}
	checksum, isKnown, err := s.GetChecksum(offset)
	if isKnown && checksum != previousChecksum {
		return 0, mismatchErr
	}
	return overlap, err
}
