package recordlog

import "github.com/escrowd/escrowd/internal/storage"

// ChunkOverhead is the size of a chunk without its records.
const ChunkOverhead = chunkHeaderSize

// ChunkPrefix is a chunk, and the length and checksum of a log that ends with it.
type ChunkPrefix struct {
	Chunk    []byte
	Length   int64
	Checksum uint32
}

// TrimChunk takes a chunk from ReadRaw. It returns its records that start before maxLength, and those of them up to the
// last digest. A result without records is zero.
func TrimChunk(chunk []byte, maxLength int64) (all, digested ChunkPrefix) {
	size, length := chunkHeaderSize, int64(storage.ByteOrder.Uint64(chunk))
	scanRecords(chunk[size:], getLastChecksum(chunk[:size]), func(current record) bool {
		if length >= maxLength {
			return false
		}
		size, length = size+len(current), length+current.getLength()
		if all = (ChunkPrefix{chunk[:size], length, getLastChecksum(current)}); !current.isGap() && !current.isData() {
			digested = all
		}
		return true
	})
	return all, digested
}

// GetEmptyChecksum returns the checksum of every log at length 0.
func GetEmptyChecksum() uint32 { return getLastChecksum(encodeRecordLogHeader()) }
