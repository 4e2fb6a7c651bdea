package wal

import (
	"encoding/binary"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// maxRetainedBufferSize keeps one large record from pinning its memory.
const maxRetainedBufferSize = 4 << 20

// batch is one future frame. Its records are copied once, into the aligned buffer that is then written.
type batch struct {
	segment uint64
	// payload follows the room for the frame's header in blocks.
	blocks, payload []byte
	callbacks       []func(error)
}

func (b *batch) hasFrame() bool { return len(b.payload) > 0 }

func (b *batch) addRecord(record []byte) {
	if size := frameHeaderSize + len(b.payload) + binary.MaxVarintLen64 + len(record); size > len(b.blocks) {
		b.blocks = disk.AllocateBlocks(max(size, 2*len(b.blocks)))
		b.payload = append(b.blocks[frameHeaderSize:frameHeaderSize], b.payload...)
	}
	b.payload = appendRecord(b.payload, record)
}

// sealFrame pads the frame to whole blocks, so that a torn write cannot damage an earlier frame.
func (b *batch) sealFrame(sequence uint64) []byte {
	frameSize := frameHeaderSize + len(b.payload)
	blocks := b.blocks[:disk.RoundUpToBlock(frameSize)]
	encodeFrameHeader(blocks, b.segment, sequence, b.payload)
	clear(blocks[frameSize:])
	return blocks
}
