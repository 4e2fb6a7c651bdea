package wal

import (
	"encoding/binary"

	"github.com/escrowd/escrowd/internal/storage"
)

const frameHeaderSize = 32

// frameHeader precedes the records of one flush.
type frameHeader struct {
	segment         uint64 // tells the frame from stale ones in a recycled file
	sequence        uint64 // consecutive across segments and restarts, from 1
	payloadSize     uint64
	payloadChecksum uint32
}

// encodeFrameHeader overwrites the first frameHeaderSize bytes of buffer.
func encodeFrameHeader(buffer []byte, segment, sequence uint64, payload []byte) {
	header := storage.ByteOrder.AppendUint64(buffer[:0], segment)
	header = storage.ByteOrder.AppendUint64(header, sequence)
	header = storage.ByteOrder.AppendUint64(header, uint64(len(payload)))
	header = storage.ByteOrder.AppendUint32(header, storage.ComputeChecksum(payload))
	storage.AppendChecksum(header)
}

// decodeFrameHeader reports whether data starts with a frame header of segment.
func decodeFrameHeader(data []byte, segment uint64) (frameHeader, bool) {
	if len(data) < frameHeaderSize || storage.ByteOrder.Uint64(data) != segment || !storage.HasValidChecksum(data[:frameHeaderSize]) {
		return frameHeader{}, false
	}
	return frameHeader{segment, storage.ByteOrder.Uint64(data[8:]), storage.ByteOrder.Uint64(data[16:]), storage.ByteOrder.Uint32(data[24:])}, true
}

// decodeFrame reports whether data starts with an intact frame of segment.
func decodeFrame(data []byte, segment uint64) (header frameHeader, payload []byte, isIntact bool) {
	header, isIntact = decodeFrameHeader(data, segment)
	if !isIntact || header.payloadSize > uint64(len(data)-frameHeaderSize) {
		return frameHeader{}, nil, false
	}
	payload = data[frameHeaderSize:][:header.payloadSize]
	return header, payload, storage.ComputeChecksum(payload) == header.payloadChecksum
}

func appendRecord(payload, record []byte) []byte {
	return append(binary.AppendUvarint(payload, uint64(len(record))), record...)
}

// cutRecord splits the first record from a frame's payload.
func cutRecord(payload []byte) (record, rest []byte, isValid bool) {
	size, start := binary.Uvarint(payload)
	if start <= 0 || size > uint64(len(payload)-start) {
		return nil, nil, false
	}
	end := start + int(size)
	return payload[start:end:end], payload[end:], true
}
