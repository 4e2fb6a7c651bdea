package storage

import "encoding/binary"

const frameHeaderSize = 32

// frameHeader precedes the records of one flush.
type frameHeader struct {
	segment         uint64 // tells the frame from stale ones in a recycled file
	sequence        uint64 // consecutive across segments and restarts, from 1
	payloadSize     uint64
	payloadChecksum uint32
}

// encodeFrame writes a frame to the start of buffer, which must be large enough.
func encodeFrame(buffer []byte, segment, sequence uint64, payload []byte) {
	header := ByteOrder.AppendUint64(buffer[:0], segment)
	header = ByteOrder.AppendUint64(header, sequence)
	header = ByteOrder.AppendUint64(header, uint64(len(payload)))
	header = ByteOrder.AppendUint32(header, ComputeChecksum(payload))
	copy(buffer[len(AppendChecksum(header)):], payload)
}

// decodeFrameHeader reports whether data starts with a frame header of segment.
func decodeFrameHeader(data []byte, segment uint64) (frameHeader, bool) {
	if len(data) < frameHeaderSize || ByteOrder.Uint64(data) != segment || !HasValidChecksum(data[:frameHeaderSize]) {
		return frameHeader{}, false
	}
	return frameHeader{segment, ByteOrder.Uint64(data[8:]), ByteOrder.Uint64(data[16:]), ByteOrder.Uint32(data[24:])}, true
}

// getPayload reports whether data, which starts with h, holds the intact payload.
func (h frameHeader) getPayload(data []byte) ([]byte, bool) {
	data = data[frameHeaderSize:]
	if h.payloadSize > uint64(len(data)) {
		return nil, false
	}
	payload := data[:h.payloadSize]
	return payload, ComputeChecksum(payload) == h.payloadChecksum
}

func appendWALRecord(payload, record []byte) []byte {
	return append(binary.AppendUvarint(payload, uint64(len(record))), record...)
}

// cutWALRecord splits the first record from a frame's payload.
func cutWALRecord(payload []byte) (record, rest []byte, isValid bool) {
	size, start := binary.Uvarint(payload)
	if start <= 0 || size > uint64(len(payload)-start) {
		return nil, nil, false
	}
	end := start + int(size)
	return payload[start:end:end], payload[end:], true
}
