package wal

import (
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// boundsName is a file of two blocks, which are overwritten in turn so that a torn write leaves the other.
	boundsName       = "wal.bounds"
	boundsMagic      = "ESWB"
	boundsBlockCount = 2
	boundsSize       = storage.FileHeaderSize + 16 + storage.ChecksumSize
)

// walBounds is what a log must contain. The segments alone cannot show that: without its first ones a log looks
// checkpointed, and zeros over its last frames look unwritten.
type walBounds struct {
	firstSegment uint64
	lastSequence uint64
}

// boundsFile is the state of the file boundsName, which has one writer at a time. A WAL first writes it after its
// first frame, so that an earlier build, which would not maintain it, never runs beside it. That write replaces the
// file, because what an earlier process wrote to it may be readable without being durable.
type boundsFile struct {
	saved     walBounds // zero until the first write
	nextBlock int
	isWriting bool
	file      disk.File // stays open, so that no flush waits for a free descriptor
}

func (b *boundsFile) closeFile() error { return closeOnce(&b.file) }

func (bounds walBounds) encodeBlock() []byte {
	block := disk.AllocateBlocks(disk.BlockSize)
	copy(block, storage.AppendChecksum(storage.ByteOrder.AppendUint64(storage.ByteOrder.AppendUint64(
		storage.EncodeFileHeader(boundsMagic, storage.FormatVersion), bounds.firstSegment), bounds.lastSequence)))
	return block
}

func (bounds walBounds) replaceFile(fs disk.FS) error {
	return storage.ReplaceFile(fs, boundsName, boundsName+storage.TemporarySuffix, func(file disk.File) error {
		return disk.WriteAndSync(file, slices.Repeat(bounds.encodeBlock(), boundsBlockCount), 0)
	})
}

// readBounds returns the later of the intact blocks, or the zero value if the file does not exist.
func readBounds(fs disk.FS) (loaded walBounds, err error) {
	names, err := fs.List()
	if !slices.Contains(names, boundsName) {
		return walBounds{}, err
	}
	data, err := storage.ReadFile(fs, boundsName)
	if err != nil {
		return walBounds{}, err
	}
	for index := 0; index < boundsBlockCount && index*disk.BlockSize+boundsSize <= len(data); index++ {
		stored := data[index*disk.BlockSize:][:boundsSize]
		if _, err := storage.DecodeFileHeader(boundsName, boundsMagic, stored); errors.Is(err, storage.ErrUnsupportedVersion) {
			return walBounds{}, err
		} else if err != nil || !storage.HasValidChecksum(stored) {
			continue
		}
		bounds := walBounds{storage.ByteOrder.Uint64(stored[storage.FileHeaderSize:]), storage.ByteOrder.Uint64(stored[storage.FileHeaderSize+8:])}
		if bounds.firstSegment >= loaded.firstSegment && bounds.lastSequence >= loaded.lastSequence {
			loaded = bounds
		}
	}
	if loaded == (walBounds{}) {
		return loaded, storage.NewCorruptionError(boundsName, "no intact block")
	}
	return loaded, nil
}

// checkLog returns ErrCorrupt unless a log that starts in firstSegment and ends with lastSequence covers bounds.
func (bounds walBounds) checkLog(firstSegment, lastSequence uint64) error {
	switch {
	case bounds == walBounds{}:
	case firstSegment > bounds.firstSegment:
		return storage.NewCorruptionError(formatSegmentName(bounds.firstSegment), "the segment is missing")
	case lastSequence < bounds.lastSequence:
		return storage.NewCorruptionError(boundsName, "the write-ahead log ends at sequence=%d, but sequence=%d was durable", lastSequence, bounds.lastSequence)
	}
	return nil
}

// startBoundsWrite saves the current bounds, unless they are saved or a write is in progress.
func (w *WAL) startBoundsWrite() {
	if w.bounds.isWriting || w.err != nil || w.durableSequence == 0 {
		return
	}
	firstIndex := slices.IndexFunc(w.segments, func(retained *segment) bool { return retained.number >= w.getRemovalLimit() })
	next := walBounds{firstSegment: w.segments[firstIndex].number, lastSequence: w.durableSequence}
	if next == w.bounds.saved {
		return
	}
	w.bounds.isWriting = true
	if w.bounds.file != nil {
		offset := int64(w.bounds.nextBlock * disk.BlockSize)
		disk.SubmitWrite(w.executor, w.bounds.file, next.encodeBlock(), offset, func(err error) { w.finishBoundsWrite(next, err) })
		return
	}
	var file disk.File
	w.executor.Submit(func() (err error) {
		if err = next.replaceFile(w.fs); err == nil {
			file, err = w.fs.OpenDirectFile(boundsName)
		}
		return err
	}, func(err error) {
		if err == nil {
			w.bounds.file = file
		}
		w.finishBoundsWrite(next, err)
	})
}

func (w *WAL) finishBoundsWrite(written walBounds, err error) {
	w.bounds.isWriting = false
	if w.recordError(err); w.err == nil {
		w.bounds.saved, w.bounds.nextBlock = written, (w.bounds.nextBlock+1)%boundsBlockCount
		if w.unboundedBatch != nil {
			w.syncCount++
		}
	} else {
		w.recordError(w.bounds.closeFile()) // It may have been opened after Close.
	}
	w.startBoundsWrite()
	w.maintainSegments()
	w.completeBoundedBatch()
}
