package transport

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// reencodeStream decodes stream and returns the frames that were accepted, encoded again.
func reencodeStream(stream []byte) (accepted []byte) {
	_ = frameDecoder{
		handleFrame:    func(header frameHeader, payload []byte, _ bool) { accepted = appendFrame(accepted, header, payload) },
		reportProgress: func() {},
	}.decodeStream(iotest.HalfReader(bytes.NewReader(stream)))
	return accepted
}

func TestDecoderStopsAtTheFirstDamagedFrame(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var stream []byte
		var frameEnds []int
		for range rapid.IntRange(1, 5).Draw(t, "frameCount") {
			size := rapid.SampledFrom([]int{2, readBufferSize - headerSize, readChunkSize - headerSize, 3 * readChunkSize}).Draw(t, "size")
			header := frameHeader{
				flags:       frameFlags(rapid.Byte().Draw(t, "flags")),
				source:      topology.NodeID(rapid.Uint32().Draw(t, "source")),
				destination: topology.NodeID(rapid.Uint32().Draw(t, "destination")),
				timestamp:   rapid.Uint32().Draw(t, "timestamp"),
				echo:        rapid.Uint32().Draw(t, "echo"),
			}
			stream = appendFrame(stream, header, bytes.Repeat([]byte{byte(len(stream))}, size+rapid.IntRange(-2, 2).Draw(t, "offset")))
			frameEnds = append(frameEnds, len(stream))
		}
		if !bytes.Equal(reencodeStream(stream), stream) {
			t.Fatal("the intact stream did not survive decoding")
		}

		damagedIndex, expectedSize := rapid.IntRange(0, len(stream)-1).Draw(t, "damagedIndex"), 0
		for _, end := range frameEnds {
			if end <= damagedIndex {
				expectedSize = end
			}
		}
		stream[damagedIndex] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if accepted := reencodeStream(stream); !bytes.Equal(accepted, stream[:expectedSize]) {
			t.Fatalf("accepted %d bytes, expected the %d before the damaged frame", len(accepted), expectedSize)
		}
	})
}

func TestDeclaredSizeAllocatesNothingAhead(t *testing.T) {
	stream := appendFrame(nil, frameHeader{}, []byte("short"))
	binary.LittleEndian.PutUint32(stream[checksumSize:], MaxPayloadSize)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reencodeStream(stream)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 1<<20 {
		t.Errorf("allocated %d bytes for a stream of %d", allocated, len(stream))
	}
}

func FuzzFrameDecoder(f *testing.F) {
	small := appendFrame(nil, frameHeader{flags: flagAck, source: 3, destination: 7}, []byte("payload"))
	f.Add(small)
	f.Add(appendFrame(small, frameHeader{}, make([]byte, readBufferSize)))
	f.Add(appendFrame(nil, frameHeader{}, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if accepted := reencodeStream(stream); !bytes.HasPrefix(stream, accepted) {
			t.Fatalf("accepted frames %x are not a prefix of the stream", accepted)
		}
	})
}
