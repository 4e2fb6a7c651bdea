package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	segmentNameFormat    = "wal-%016x.log"
	temporarySegmentName = "wal" + storage.TemporarySuffix
	initialSegmentSize   = 64 << 10
	minSegmentSize       = 4 * disk.BlockSize
	// firstFrameOffset leaves the file header a block that no flush writes.
	firstFrameOffset = disk.BlockSize
	// maxSpareSegmentCount bounds the disk space kept for recycling.
	maxSpareSegmentCount = 16
)

// zeroBlocks is never modified.
var zeroBlocks = disk.AllocateBlocks(storage.MaxBulkWriteSize)

// segment is one file of the WAL. Its blocks are written before its frames
// are, so that a flush changes no file metadata.
type segment struct {
	number uint64
	size   int64     // pre-written bytes; frames may extend the file beyond them
	length int64     // bytes in use, including the frame being written
	file   disk.File // nil once the log has moved on to a later segment
}

func formatSegmentName(number uint64) string { return fmt.Sprintf(segmentNameFormat, number) }

// listSegments returns the segment numbers on disk in ascending order.
func listSegments(fs disk.FS) ([]uint64, error) {
	names, err := fs.List()
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == formatSegmentName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// fillRange zero-fills the range [start, end) of the file, and opens it once it has its
// size. Until then it has a temporary name, so that a segment never exists without
// a valid header.
func (s *segment) fillRange(fs disk.FS, start, end int64) error {
	file, err := fs.OpenDirectFile(temporarySegmentName)
	if err != nil {
		return err
	}
	for offset := start; err == nil && offset < end; offset += storage.MaxBulkWriteSize {
		blocks := zeroBlocks[:min(storage.MaxBulkWriteSize, end-offset)]
		if offset == 0 {
			blocks = disk.AllocateBlocks(len(blocks))
			copy(blocks, storage.EncodeFileHeader(storage.WALMagic, storage.FormatVersion))
		}
		err = disk.WriteAndSync(file, blocks, offset)
	}
	if err = errors.Join(err, file.Close()); err != nil || end < s.size {
		return err
	}
	return s.openFrom(fs, temporarySegmentName)
}

// openFrom renames a pre-written file to this segment's name and opens it.
func (s *segment) openFrom(fs disk.FS, oldName string) (err error) {
	name := formatSegmentName(s.number)
	if err := storage.RenameDurably(fs, oldName, name); err != nil {
		return err
	}
	s.length = firstFrameOffset
	s.file, err = fs.OpenDirectFile(name)
	return err
}

func (s *segment) closeFile() error { return closeOnce(&s.file) }

// closeOnce closes *handle unless it is nil, and sets it to nil.
func closeOnce(handle *disk.File) error {
	file := *handle
	if file == nil {
		return nil
	}
	*handle = nil
	return file.Close()
}

// findSegment returns nil if the segment has not been prepared yet.
func (w *WAL) findSegment(number uint64) *segment {
	for _, candidate := range slices.Backward(w.segments) {
		if candidate.number == number {
			return candidate
		}
	}
	return nil
}

// maintainSegments starts the next background step, if any: it retires the
// oldest segment or prepares a new one. Steps run one at a time and each syncs
// the directory, so that a crash never leaves a gap in the log.
func (w *WAL) maintainSegments() {
	if w.isMaintaining || w.err != nil {
		return
	}
	oldest := w.segments[0]
	oldestName := formatSegmentName(oldest.number)
	last := w.segments[len(w.segments)-1]
	next := &segment{number: last.number + 1}
	spareLimit := w.appendSegment + maxSpareSegmentCount
	if w.isSpaceLow {
		spareLimit = w.appendSegment + 1
	}
	isObsolete := oldest.number < min(w.getRemovalLimit(), w.bounds.saved.firstSegment)
	switch {
	case last.number > spareLimit: // It has never had a frame, so its number may be used again.
		w.segments = w.segments[:len(w.segments)-1]
		w.startMaintenance(nil, nil, func() error {
			return errors.Join(last.closeFile(), storage.RemoveDurably(w.fs, formatSegmentName(last.number)))
		})
	case isObsolete && oldest.size >= w.segmentSize && next.number <= spareLimit:
		next.size = w.segmentSize
		w.startMaintenance(oldest, next, func() error { return next.openFrom(w.fs, oldestName) })
	case w.getFillTarget() > w.filling.filledSize:
		w.startFill(next)
	case isObsolete:
		w.startMaintenance(oldest, nil, func() error { return storage.RemoveDurably(w.fs, oldestName) })
	}
}

// segmentFill is the progress of the next new segment's file.
type segmentFill struct{ size, filledSize int64 }

// getFillTarget returns how much of the next segment should be zero-filled by now. It
// is complete once the current one is three quarters full. Filling it at once would
// saturate the disk, and delay flushes.
func (w *WAL) getFillTarget() int64 {
	last := w.segments[len(w.segments)-1]
	if last.number > w.appendSegment {
		return 0
	}
	size := w.getNextSegmentSize()
	if last.number < max(w.appendSegment, w.requestedSegment) {
		return size
	}
	proportionalSize := int64(float64(size) * float64(last.length) / float64(last.size) * 4 / 3)
	return min(size, (proportionalSize/storage.MaxBulkWriteSize+1)*storage.MaxBulkWriteSize)
}

// getNextSegmentSize follows the bytes written, which keeps an idle node small.
func (w *WAL) getNextSegmentSize() int64 {
	return cmp.Or(w.filling.size, min(w.segmentSize, cmp.Or(w.allocationLimit, w.segmentSize), max(initialSegmentSize, w.writtenSize)))
}

func (w *WAL) startFill(next *segment) {
	next.size = w.getNextSegmentSize()
	start, end, added := w.filling.filledSize, w.getFillTarget(), next
	if w.filling = (segmentFill{}); end < next.size {
		w.filling, added = segmentFill{size: next.size, filledSize: end}, nil
	}
	w.startMaintenance(nil, added, func() error { return next.fillRange(w.fs, start, end) })
}

// startMaintenance runs work, which removes the file of retired and opens the
// file of added. Either may be nil.
func (w *WAL) startMaintenance(retired, added *segment, work func() error) {
	w.isMaintaining = true
	if retired != nil {
		w.segments = w.segments[1:]
	}
	w.executor.Submit(work, func(err error) {
		w.isMaintaining = false
		w.recordError(err)
		if added != nil {
			if w.err == nil {
				w.segments = append(w.segments, added)
			} else {
				w.recordError(added.closeFile())
			}
		}
		w.startWrite()
		w.maintainSegments()
	})
}
