package recordlog

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/escrowd/escrowd/internal/storage"
)

// maxSpaceReserve covers the growth of the WAL between two checkpoints.
const maxSpaceReserve = 256 << 20

// segmentWriter builds a compacted segment. Its methods block.
type segmentWriter struct {
	segment *recordSegment
	// lastChecksum ends the content so far. The gap after it is appended once its end is known.
	lastChecksum, gapChecksum uint32
	gapLength                 int64
}

func (w *segmentWriter) getSize() int64 { return w.segment.content.getSize() }

func (w *segmentWriter) addRecord(previousChecksum uint32, current record, isDropped bool) {
	if content := &w.segment.content; w.getSize() == 0 {
		content.pending, w.lastChecksum = content.files.encodeSegmentHeader(content.name, previousChecksum), previousChecksum
	}
	if !isDropped || w.gapLength+current.getLength() > maxGapLength {
		w.endGap()
	}
	if isDropped {
		w.gapLength, w.gapChecksum = w.gapLength+current.getLength(), getLastChecksum(current)
	} else {
		w.appendContent(current)
	}
}

func (w *segmentWriter) endGap() {
	if w.gapLength > 0 {
		w.appendContent(appendGap(make([]byte, 0, gapSize), w.lastChecksum, w.gapLength, w.gapChecksum))
		w.gapLength = 0
	}
}

func (w *segmentWriter) appendContent(current record) {
	w.segment.addRecord(w.getSize(), current.getLength())
	w.segment.content.pending, w.lastChecksum = append(w.segment.content.pending, current...), getLastChecksum(current)
}

// checkSpace keeps the output from filling the disk, on which the next append would stop the node. A small output
// needs a small reserve, so that a deletion can still free a nearly full disk.
func (w *segmentWriter) checkSpace() error {
	content := &w.segment.content
	_, availableBytes, err := content.files.fs.MeasureSpace()
	if requiredBytes := uint64(len(content.pending)) + uint64(min(w.getSize(), maxSpaceReserve)); err == nil && availableBytes < requiredBytes {
		return fmt.Errorf("file %q: availableBytes=%d is below requiredBytes=%d at size=%d: %w", content.name, availableBytes, requiredBytes, w.getSize(), syscall.ENOSPC)
	}
	return err
}

// flush writes and syncs the largest multiple of unitSize that is buffered.
func (w *segmentWriter) flush(unitSize int) (err error) {
	if err := w.checkSpace(); err != nil {
		return err
	}
	content := &w.segment.content
	if content.file == nil {
		if content.file, err = content.files.createFile(content.name); err != nil {
			return err
		}
	}
	size := len(content.pending) / unitSize * unitSize
	err = storage.WriteBulk(content.file, content.pending[:size], content.durableSize)
	content.durableSize, content.pending = content.durableSize+int64(size), slices.Delete(content.pending, 0, size)
	return err
}

// commit durably gives the file its final name, and only then removes the files that it replaces.
func (w *segmentWriter) commit(replacedNames []string) error {
	content, files := &w.segment.content, w.segment.content.files
	name := files.getCompactedName(w.segment.startOffset, w.segment.endOffset)
	return files.changeNames(func() error {
		if err := storage.RenameDurably(files.fs, content.name, name); err != nil {
			return err
		}
		content.name, content.pending, w.segment.isSealed = name, nil, true
		// The next start removes a file that is left.
		_ = files.removeFiles(slices.DeleteFunc(replacedNames, func(replaced string) bool { return replaced == name }))
		return nil
	})
}

// discard closes the file, and removes it unless it has its final name.
func (w *segmentWriter) discard() error {
	content := &w.segment.content
	if content.file == nil {
		return nil
	}
	files := content.files
	return errors.Join(files.changeNames(func() error { return files.fs.Remove(files.name + outputSuffix) }), content.file.Close())
}
