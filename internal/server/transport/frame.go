package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// MaxPayloadSize is the largest payload that Send accepts.
const MaxPayloadSize = 64 << 20

// A frame is little-endian:
//
//	checksum(4) payloadSize(4) flags(1) source(4) destination(4) timestamp(4) echo(4) payload
//
// The checksum is the CRC-32C of everything after it.
const (
	checksumSize = 4
	headerSize   = 25

	readBufferSize = 4 << 10
	// readChunkSize bounds how far an allocation runs ahead of the bytes that have arrived.
	readChunkSize       = 64 << 10
	maxPooledBufferSize = 1 << 20
)

type frameFlags uint8

const (
	// flagAck acknowledges the receiver's earlier frames, and needs no acknowledgement itself.
	flagAck frameFlags = 1 << iota
	// flagFreshEcho says that the sender has just heard the receiver, so both directions work.
	flagFreshEcho
	// flagLinkFailed asks the destination's site, or a destination in the source's site, to respond through a relay.
	flagLinkFailed
)

type frameHeader struct {
	flags frameFlags
	// source and destination are the two ends of the payload's path. A frame without one is not routed.
	source, destination topology.NodeID
	// timestamp is the sender's clock in microseconds. echo is the last timestamp that the sender
	// received plus the time since, so the receiver's clock minus echo is the round trip.
	timestamp, echo uint32
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Buffers are shared between connections, so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferSize {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

func appendFrame(output []byte, header frameHeader, payload []byte) []byte {
	start := len(output)
	output = binary.LittleEndian.AppendUint32(output, 0)
	output = binary.LittleEndian.AppendUint32(output, uint32(len(payload)))
	output = append(output, byte(header.flags))
	output = binary.LittleEndian.AppendUint32(output, uint32(header.source))
	output = binary.LittleEndian.AppendUint32(output, uint32(header.destination))
	output = binary.LittleEndian.AppendUint32(output, header.timestamp)
	output = binary.LittleEndian.AppendUint32(output, header.echo)
	output = append(output, payload...)
	binary.LittleEndian.PutUint32(output[start:], crc32.Checksum(output[start+checksumSize:], checksumTable))
	return output
}

// frameDecoder splits a stream into frames.
type frameDecoder struct {
	// handleFrame receives each frame. The payload is valid only during the call. hasNext reports that another
	// payload for the same destination has been read already.
	handleFrame func(header frameHeader, payload []byte, hasNext bool)
	// reportProgress is called between the chunks of a large frame.
	reportProgress func()
}

// decodeStream returns the error that ended the stream.
func (decoder frameDecoder) decodeStream(stream io.Reader) error {
	reader := bufio.NewReaderSize(stream, readBufferSize)
	for {
		if err := decoder.readFrame(reader); err != nil {
			return err
		}
	}
}

func (decoder frameDecoder) readFrame(reader *bufio.Reader) error {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return err
	}
	payloadSize := binary.LittleEndian.Uint32(header[checksumSize:])
	if payloadSize > MaxPayloadSize {
		return fmt.Errorf("frame payloadSize=%d exceeds the maximum of %d", payloadSize, MaxPayloadSize)
	}
	frameSize := headerSize + int(payloadSize)
	if frameSize > readBufferSize {
		return decoder.readLargeFrame(reader, frameSize)
	}
	frame, err := reader.Peek(frameSize)
	if err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	_, _ = reader.Discard(frameSize)
	return decoder.decodeFrame(frame, startsWithPayloadFor(buffered[frameSize:], getDestination(frame)))
}

func getDestination(frame []byte) topology.NodeID {
	return topology.NodeID(binary.LittleEndian.Uint32(frame[13:]))
}

// startsWithPayloadFor reports whether data starts with a whole frame that has a payload for destination.
func startsWithPayloadFor(data []byte, destination topology.NodeID) bool {
	if len(data) <= headerSize {
		return false
	}
	payloadSize := int64(binary.LittleEndian.Uint32(data[checksumSize:]))
	return payloadSize > 0 && payloadSize <= int64(len(data)-headerSize) && getDestination(data) == destination
}

func (decoder frameDecoder) readLargeFrame(reader io.Reader, frameSize int) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	for {
		offset := len(*buffer)
		chunkSize := min(frameSize-offset, readChunkSize)
		if cap(*buffer) < offset+chunkSize {
			*buffer = slices.Grow(*buffer, min(frameSize-offset, max(offset, readChunkSize)))
		}
		*buffer = (*buffer)[:offset+chunkSize]
		if _, err := io.ReadFull(reader, (*buffer)[offset:]); err != nil {
			return err
		}
		if len(*buffer) == frameSize {
			return decoder.decodeFrame(*buffer, false)
		}
		decoder.reportProgress()
	}
}

func (decoder frameDecoder) decodeFrame(frame []byte, hasNext bool) error {
	stored, computed := binary.LittleEndian.Uint32(frame), crc32.Checksum(frame[checksumSize:], checksumTable)
	if stored != computed {
		return fmt.Errorf("frame checksum=%08x differs from the computed checksum=%08x", stored, computed)
	}
	header := frameHeader{
		flags:       frameFlags(frame[8]),
		source:      topology.NodeID(binary.LittleEndian.Uint32(frame[9:])),
		destination: getDestination(frame),
		timestamp:   binary.LittleEndian.Uint32(frame[17:]),
		echo:        binary.LittleEndian.Uint32(frame[21:]),
	}
	decoder.handleFrame(header, frame[headerSize:], hasNext)
	return nil
}
