package shard

import (
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// checkpointPartBytes is the size of the rows that are encoded at a time.
const checkpointPartBytes = 64 << 10

// writeCheckpointFile saves a checkpoint that has no Image.Rows as if it had rows, and returns their size. It blocks.
func writeCheckpointFile(fs disk.FS, saved *checkpoint, rows rowTable) (rowBytes int, err error) {
	prefix, suffix := encodeAroundRows(*saved)
	rowBytes = rows.getEncodedSize()
	if int64(rowBytes) > math.MaxUint32 {
		// The length would wrap, and replace a valid checkpoint with an unreadable one.
		return 0, fmt.Errorf("rowBytes=%d exceeds the limit of %d", rowBytes, uint32(math.MaxUint32))
	}
	return rowBytes, storage.StreamAtomicFile(fs, getCheckpointName(saved.Shard), func(yield func([]byte) bool) {
		isOpen := yield(msgp.AppendBytesHeader(prefix, uint32(rowBytes)))
		var part []byte
		var rowCount int
		var startKey string
		for rowOffset := 0; isOpen && rowOffset < rows.CountRows(); rowOffset += rowCount {
			part, rowCount, startKey = rows.encodePart(part, startKey, checkpointPartBytes)
			isOpen = yield(part)
		}
		if isOpen {
			yield(suffix)
		}
	})
}

// encodeAroundRows returns the bytes that precede and follow the field Image.Rows on disk.
func encodeAroundRows(saved checkpoint) (prefix, suffix []byte) {
	empty := encodeForDisk(nil, &saved)
	saved.Image.Rows = []byte{0}
	nonEmpty := encodeForDisk(nil, &saved)
	// In both, the field starts with one byte for its type and one for its size, which is the first to differ.
	sizeOffset := 0
	for empty[sizeOffset] == nonEmpty[sizeOffset] {
		sizeOffset++
	}
	return nonEmpty[:sizeOffset-1], empty[sizeOffset+1:]
}
