package recordlog

import (
	"cmp"
	"slices"
	"sort"

	"github.com/escrowd/escrowd/internal/storage"
)

// seekInterval is the least distance in a file between two seek points. A lookup reads from one to the next.
const seekInterval = 4 << 10

// recordSegment is the file that holds the log from startOffset to endOffset. An offset counts every record
// that was ever appended to the log, and is the same on all replicas. A position counts the bytes of one file.
type recordSegment struct {
	content                bufferedFile
	startOffset, endOffset int64
	// seekPoints starts at the first record, and is only appended to.
	seekPoints []seekPoint
	// isSealed is set once the content is complete and durable.
	isSealed bool
	// summary is that of a Filter for all the records. Only the current Compaction accesses it.
	summary    []byte
	hasSummary bool
	// referenceCount counts the store and the background reads.
	referenceCount int
}

// seekPoint is the start of a record.
type seekPoint struct{ offset, position int64 }

// encodeRecordLogHeader keeps the first version, because the header's checksum starts
// the chain of record checksums, which must be equal on replicas of any age.
func encodeRecordLogHeader() []byte {
	return storage.EncodeFileHeader(storage.RecordStoreMagic, storage.FirstFormatVersion)
}

// encodeSegmentHeader returns a header that ends with previousChecksum.
func (f *recordFiles) encodeSegmentHeader(name string, previousChecksum uint32) []byte {
	if name == f.name {
		return encodeRecordLogHeader()
	}
	return storage.ByteOrder.AppendUint32(storage.EncodeFileHeader(storage.RecordStoreMagic, storage.FormatVersion), previousChecksum)
}

func (s *Store) newSegment(name string, startOffset int64) *recordSegment {
	return &recordSegment{
		content:     bufferedFile{files: s.files, executor: s.executor, name: name, writeSize: s.options.WriteSize},
		startOffset: startOffset, endOffset: startOffset, referenceCount: 1,
	}
}

// addRecord extends the segment by a record that the file has at position.
func (segment *recordSegment) addRecord(position, length int64) {
	if count := len(segment.seekPoints); count == 0 || position-segment.seekPoints[count-1].position >= seekInterval {
		segment.seekPoints = append(segment.seekPoints, seekPoint{segment.endOffset, position})
	}
	segment.endOffset += length
}

// findRange returns the seek points from the last one at or before offset on, for about size bytes,
// and the position at which their records end.
func (segment *recordSegment) findRange(offset int64, size int) (points []seekPoint, endPosition int64) {
	points = segment.seekPoints
	points = points[sort.Search(len(points), func(index int) bool { return points[index].offset > offset })-1:]
	count := 1
	for count < len(points) && points[count].position-points[0].position < int64(size) {
		count++
	}
	if count == len(points) {
		return points, segment.content.getSize()
	}
	return points[:count], points[count].position
}

func (segment *recordSegment) listFileNames() []string {
	return []string{segment.content.name, segment.content.name + tailSuffix}
}

// findSegment requires offset to be less than GetLength.
func (s *Store) findSegment(offset int64) *recordSegment {
	return s.segments[sort.Search(len(s.segments), func(index int) bool { return s.segments[index].endOffset > offset })]
}

// startSegment adds an empty segment. Its first write creates the file.
func (s *Store) startSegment(startOffset int64) {
	s.active = s.newSegment(s.files.getSegmentName(startOffset), startOffset)
	s.active.content.pending = s.files.encodeSegmentHeader(s.active.content.name, s.lastChecksum)
	s.segments = append(s.segments, s.active)
}

// SealSegment makes GetLength the end of a segment, so that a compaction can include every record so far.
func (s *Store) SealSegment() {
	segment := s.active
	if segment.endOffset == segment.startOffset {
		return
	}
	s.startSegment(segment.endOffset)
	s.sealing = append(s.sealing, segment)
	segment.content.sync(func(err error) {
		if s.err = cmp.Or(s.err, err); err == nil {
			segment.isSealed = true
			s.sealing = slices.DeleteFunc(s.sealing, func(other *recordSegment) bool { return other == segment })
			segment.content.writing, segment.content.pending = nil, slices.Clone(segment.content.pending)
		}
	})
}

func (s *Store) releaseSegment(segment *recordSegment) {
	if segment.referenceCount--; segment.referenceCount == 0 && segment.content.file != nil {
		// Closing the last handle of a removed file frees its blocks, which takes long.
		s.executor.Submit(segment.content.file.Close, func(error) {})
	}
}
