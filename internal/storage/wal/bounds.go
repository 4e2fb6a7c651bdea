package wal

import (
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// boundsName is a file of two slots, which are overwritten in turn so that a torn write leaves the other. A slot
	// holds walBounds, and may continue with a copy of the frame after their lastSequence.
	boundsName  = "wal.bounds"
	boundsMagic = "ESWB"
	boundsSize  = storage.FileHeaderSize + 16 + storage.ChecksumSize
	slotCount   = 2
	// slotSize is about the size at which a second copy of a frame takes as long as a second, consecutive write.
	slotSize           = 64 << 10
	maxCopiedFrameSize = slotSize - boundsSize
)

// walBounds is what a log must contain. The segments alone cannot show that: without its first ones a log looks
// checkpointed, and zeros over its last frames look unwritten.
type walBounds struct {
	firstSegment uint64
	lastSequence uint64
}

// encodeSlot returns the whole blocks of buffer that it has overwritten. nextFrame may be nil.
func (bounds walBounds) encodeSlot(buffer, nextFrame []byte) []byte {
	buffer = append(buffer[:0], storage.EncodeFileHeader(boundsMagic, storage.FormatVersion)...)
	buffer = storage.ByteOrder.AppendUint64(storage.ByteOrder.AppendUint64(buffer, bounds.firstSegment), bounds.lastSequence)
	return padToBlock(append(storage.AppendChecksum(buffer), nextFrame...))
}

func padToBlock(data []byte) []byte {
	return append(data, zeroBlocks[:disk.RoundUpToBlock(len(data))-len(data)]...)
}

// encodeFile returns the content of a file with bounds in each slot.
func (bounds walBounds) encodeFile() []byte {
	content := make([]byte, slotCount*slotSize)
	for slot := range slices.Chunk(content, slotSize) {
		bounds.encodeSlot(slot, nil)
	}
	return content
}

func replaceBoundsFile(fs disk.FS, content []byte) error {
	return storage.ReplaceFile(fs, boundsName, boundsName+storage.TemporarySuffix, func(file disk.File) error {
		return disk.WriteAndSync(file, content, 0)
	})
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

// loadedBounds is the decoded file boundsName. Its lastSequence covers the copied frame.
type loadedBounds struct {
	walBounds
	content []byte
	// copiedFrame is the latest intact copy, or nil.
	copiedFrame  []byte
	copiedHeader frameHeader
}

// readBounds returns the zero value if the file does not exist.
func readBounds(fs disk.FS) (loaded loadedBounds, err error) {
	names, err := fs.List()
	if !slices.Contains(names, boundsName) {
		return loadedBounds{}, err
	}
	if loaded.content, err = storage.ReadFile(fs, boundsName); err != nil {
		return loadedBounds{}, err
	}
	storedSlotSize := slotSize
	if len(loaded.content) <= slotCount*disk.BlockSize {
		storedSlotSize = disk.BlockSize // Disk format 5.
	}
	for slot := range slices.Chunk(loaded.content, storedSlotSize) {
		if err := loaded.mergeSlot(slot); errors.Is(err, storage.ErrUnsupportedVersion) {
			return loadedBounds{}, err
		}
	}
	if loaded.walBounds == (walBounds{}) {
		return loadedBounds{}, storage.NewCorruptionError(boundsName, "no intact slot")
	}
	return loaded, nil
}

// mergeSlot adds the intact parts of slot, and returns the error of its file header. Both bounds only ever rise.
func (loaded *loadedBounds) mergeSlot(slot []byte) error {
	_, err := storage.DecodeFileHeader(boundsName, boundsMagic, slot)
	if err != nil || len(slot) < boundsSize || !storage.HasValidChecksum(slot[:boundsSize]) {
		return err
	}
	lastSequence := storage.ByteOrder.Uint64(slot[storage.FileHeaderSize+8:])
	if frame := slot[boundsSize:]; len(frame) >= frameHeaderSize {
		header, payload, isIntact := decodeFrame(frame, storage.ByteOrder.Uint64(frame))
		if isIntact && header.sequence == lastSequence+1 && header.sequence > loaded.copiedHeader.sequence {
			loaded.copiedHeader, loaded.copiedFrame, lastSequence = header, frame[:frameHeaderSize+len(payload)], header.sequence
		}
	}
	loaded.firstSegment = max(loaded.firstSegment, storage.ByteOrder.Uint64(slot[storage.FileHeaderSize:]))
	loaded.lastSequence = max(loaded.lastSequence, lastSequence)
	return nil
}
