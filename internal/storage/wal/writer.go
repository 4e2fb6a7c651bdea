package wal

import "github.com/escrowd/escrowd/internal/storage/disk"

// maxRetainedBufferSize keeps one large record from pinning its memory.
const maxRetainedBufferSize = 4 << 20

// frameWriter numbers frames and pads them to whole blocks, so that a torn write
// cannot damage an earlier frame.
type frameWriter struct {
	nextSequence uint64
	buffer       []byte
}

// buildBlocks returns the next frame, which is valid until the next call.
func (w *frameWriter) buildBlocks(segment uint64, payload []byte) []byte {
	frameSize := frameHeaderSize + len(payload)
	if frameSize > len(w.buffer) {
		w.buffer = disk.AllocateBlocks(max(frameSize, 2*len(w.buffer)))
	}
	blocks := w.buffer[:disk.RoundUpToBlock(frameSize)]
	encodeFrame(blocks, segment, w.nextSequence, payload)
	clear(blocks[frameSize:])
	w.nextSequence++
	if len(w.buffer) > maxRetainedBufferSize {
		w.buffer = nil
	}
	return blocks
}
