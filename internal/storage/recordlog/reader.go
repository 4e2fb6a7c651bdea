package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
)

// maxSeekPointsPerRead ends the doubling of a scan's reads.
const maxSeekPointsPerRead = 64

// ErrInvalidOffset reports an offset that is inside a record, or outside the log.
var ErrInvalidOffset = errors.New("no record starts at the offset")

// Record is one Put, which took the log from Offset to EndOffset.
type Record struct {
	Offset, EndOffset int64
	Key, Value        []byte
}

// rangeReader reads a fixed part of a segment. Its methods block, and may run off the event loop.
type rangeReader struct {
	segment *recordSegment
	content bufferedFile
	points  []seekPoint
}

// openRange returns a reader for about size bytes that include offset, which must be less than GetLength. It must
// be passed to submitWork.
func (s *Store) openRange(offset int64, size int) *rangeReader {
	segment := s.findSegment(offset)
	segment.referenceCount++
	points, endPosition := segment.findRange(offset, size)
	return &rangeReader{segment, segment.content.captureRange(points[0].position-storage.ChecksumSize, endPosition), points}
}

// openRanges is like openRange, but continues into the following segments.
func (s *Store) openRanges(offset int64, size int) (readers []*rangeReader) {
	for size > 0 && offset < s.GetLength() {
		reader := s.openRange(offset, size)
		readers = append(readers, reader)
		// A range is shorter than size only if it ends with its segment.
		offset, size = reader.segment.endOffset, size-int(reader.content.getSize()-reader.points[0].position)
	}
	return readers
}

// submitWork keeps the files of readers open until read has run off the event loop. It calls done on the loop,
// with storage.ErrClosed if the store has been closed.
func (s *Store) submitWork(read func() error, done func(error), readers ...*rangeReader) {
	s.executor.Submit(read, func(err error) {
		for _, reader := range readers {
			s.releaseSegment(reader.segment)
		}
		if s.isClosed {
			err = s.err
		}
		done(err)
	})
}

// scan visits the verified records and gaps that end after startOffset, until visit returns false.
func (r *rangeReader) scan(startOffset int64, visit func(offset int64, previousChecksum uint32, current record) bool) error {
	var buffer []byte
	offset, isActive := r.points[0].offset, true
	for first, count := 0, 1; isActive && first < len(r.points); first, count = first+count, min(2*count, maxSeekPointsPerRead) {
		start, end := r.points[first].position-storage.ChecksumSize, r.content.getSize()
		if first+count < len(r.points) {
			end = r.points[first+count].position
		}
		buffer = slices.Grow(buffer[:0], int(end-start))[:end-start]
		if err := r.content.readAt(buffer, start); err != nil {
			return err
		}
		checksum, data := storage.ByteOrder.Uint32(buffer), buffer[storage.ChecksumSize:]
		size := scanRecords(data, checksum, func(current record) bool {
			endOffset := offset + current.getLength()
			isActive = endOffset <= startOffset || visit(offset, checksum, current)
			offset, checksum = endOffset, getLastChecksum(current)
			return isActive
		})
		if isActive && size < len(data) {
			return newRecordError(r.content.name, start+int64(storage.ChecksumSize+size))
		}
	}
	return nil
}

// scanRanges is scan for consecutive ranges.
func scanRanges(readers []*rangeReader, startOffset int64, visit func(offset int64, previousChecksum uint32, current record) bool) (err error) {
	for isActive := true; isActive && err == nil && len(readers) > 0; readers = readers[1:] {
		err = readers[0].scan(startOffset, func(offset int64, previousChecksum uint32, current record) bool {
			isActive = visit(offset, previousChecksum, current)
			return isActive
		})
	}
	return err
}

// Scan visits the records of about size bytes from offset on, until visit returns false. It calls visit off the event
// loop, with bytes that are valid during the call. It then calls done with the end of the last record or gap that it
// passed, at once if there is nothing to read. Compaction does not invalidate an offset.
func (s *Store) Scan(offset int64, size int, visit func(Record) bool, done func(endOffset int64, err error)) {
	if err := s.checkOffset(offset); err != nil || offset == s.GetLength() {
		done(offset, err)
		return
	}
	reader, endOffset := s.openRange(offset, size), offset
	s.submitWork(func() (offsetErr error) {
		err := reader.scan(offset, func(start int64, _ uint32, current record) bool {
			if start < offset && !current.isGap() {
				offsetErr = s.newOffsetError(offset)
				return false
			}
			endOffset = start + current.getLength()
			return !current.isData() || visit(Record{start, endOffset, current.getKey(), current.getValue()})
		})
		return errors.Join(err, offsetErr)
	}, func(err error) { done(endOffset, err) }, reader)
}

// ReadVersions reads records off the event loop, which also brings them into the page cache. The result has the
// latest records of each key, newest first: all of them, or at least three.
func (s *Store) ReadVersions(keys []string, done func(versions map[string][]Record, err error)) {
	if s.isClosed {
		done(nil, s.err)
		return
	}
	var offsets []int64
	for _, key := range keys {
		offsets = append(offsets, s.findOffsets(key)...)
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	readers := make([]*rangeReader, len(offsets))
	for index, offset := range offsets {
		readers[index] = s.openRange(offset, 0)
	}
	versions := map[string][]Record{}
	s.submitWork(func() (err error) {
		for index, reader := range slices.Backward(readers) {
			err = errors.Join(err, reader.scan(offsets[index], func(offset int64, _ uint32, current record) bool {
				if current = bytes.Clone(current); !current.isGap() {
					key := current.getKey()
					versions[string(key)] = append(versions[string(key)], Record{offset, offset + current.getLength(), key, current.getValue()})
				}
				return false
			}))
		}
		return err
	}, func(err error) { done(versions, err) }, readers...)
}

func (s *Store) checkOffset(offset int64) error {
	if s.isClosed {
		return s.err
	}
	if offset < 0 || offset > s.GetLength() {
		return s.newOffsetError(offset)
	}
	return nil
}

func (s *Store) newOffsetError(offset int64) error {
	return fmt.Errorf("file %q: offset=%d: %w", s.files.name, offset, ErrInvalidOffset)
}

func newRecordError(name string, position int64) error {
	return storage.NewCorruptionError(name, "no intact record at fileOffset=%d", position)
}
