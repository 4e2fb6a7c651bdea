package recordlog

import (
	"hash/crc32"
	"math"

	"github.com/escrowd/escrowd/internal/storage"
)

// A record is: key size (2 bytes), value size (2), key, value, checksum (4).
// Each checksum continues from the previous one, which the 4 bytes before the
// record hold. It therefore also identifies the whole log up to that record.
//
// A gap replaces consecutive records that compaction has dropped. It is: their
// total size with gapFlag (4), a checksum of the gap (4), the last one's checksum (4).
// Later records thereby keep their offsets and their checksums.
const (
	recordHeaderSize = 4
	gapFlag          = 1 << 15 // in the key size
	gapSize          = recordHeaderSize + 2*storage.ChecksumSize
	maxGapLength     = math.MaxInt32
	maxRecordSize    = RecordOverhead + MaxKeySize + MaxValueSize

	// MaxKeySize limits the key of a record.
	MaxKeySize = gapFlag - 1
	// MaxValueSize limits the value of a record.
	MaxValueSize = math.MaxUint16
	// RecordOverhead is what Store.Put adds to the length besides key and value.
	RecordOverhead = recordHeaderSize + storage.ChecksumSize
)

// DigestKey is the key of the records that exist only for their effect on the checksums. No lookup or scan returns
// them, and compaction keeps them, so GetChecksum is always known at the end of one.
const DigestKey = "\x00"

// record is one complete encoded record or gap.
type record []byte

func appendRecord(buffer []byte, previousChecksum uint32, key, value []byte) []byte {
	start := len(buffer)
	buffer = storage.ByteOrder.AppendUint16(buffer, uint16(len(key)))
	buffer = storage.ByteOrder.AppendUint16(buffer, uint16(len(value)))
	buffer = append(append(buffer, key...), value...)
	return storage.ByteOrder.AppendUint32(buffer, crc32.Update(previousChecksum, storage.CastagnoliTable, buffer[start:]))
}

func appendGap(buffer []byte, previousChecksum uint32, length int64, lastChecksum uint32) []byte {
	buffer = storage.ByteOrder.AppendUint16(buffer, gapFlag|uint16(length>>16))
	buffer = storage.ByteOrder.AppendUint16(buffer, uint16(length))
	buffer = storage.ByteOrder.AppendUint32(storage.ByteOrder.AppendUint32(buffer, 0), lastChecksum)
	gap := record(buffer[len(buffer)-gapSize:])
	storage.ByteOrder.PutUint32(gap[recordHeaderSize:], gap.computeGapChecksum(previousChecksum))
	return buffer
}

// getRecordSize returns the size of the record at the start of data. If the
// header is incomplete, it returns a lower bound that exceeds len(data).
func getRecordSize(data []byte) int {
	switch {
	case len(data) < recordHeaderSize:
		return RecordOverhead
	case record(data).isGap():
		return gapSize
	default:
		return RecordOverhead + int(storage.ByteOrder.Uint16(data)) + int(storage.ByteOrder.Uint16(data[2:]))
	}
}

// scanRecords visits the intact records at the start of data, until one is incomplete or
// damaged or visit returns false. It returns the total size of the visited records.
func scanRecords(data []byte, previousChecksum uint32, visit func(record) bool) (size int) {
	for {
		end := size + getRecordSize(data[size:])
		if end > len(data) {
			return size
		}
		current := record(data[size:end])
		if !current.isIntact(previousChecksum) {
			return size
		}
		if !visit(current) {
			return end
		}
		size, previousChecksum = end, getLastChecksum(current)
	}
}

// getLastChecksum returns the checksum that ends a record or a segment's header.
func getLastChecksum(data []byte) uint32 {
	return storage.ByteOrder.Uint32(data[len(data)-storage.ChecksumSize:])
}

func (r record) isGap() bool { return storage.ByteOrder.Uint16(r)&gapFlag != 0 }

// isData is false for a gap and a digest.
func (r record) isData() bool { return !r.isGap() && string(r.getKey()) != DigestKey }

// getLength returns what the record adds to the log's length.
func (r record) getLength() int64 {
	if r.isGap() {
		return int64(storage.ByteOrder.Uint16(r)&^gapFlag)<<16 | int64(storage.ByteOrder.Uint16(r[2:]))
	}
	return int64(len(r))
}

func (r record) computeGapChecksum(previousChecksum uint32) uint32 {
	return crc32.Update(crc32.Update(previousChecksum, storage.CastagnoliTable, r[:recordHeaderSize]), storage.CastagnoliTable, r[gapSize-storage.ChecksumSize:])
}

func (r record) isIntact(previousChecksum uint32) bool {
	if r.isGap() {
		return r.getLength() > 0 && r.computeGapChecksum(previousChecksum) == storage.ByteOrder.Uint32(r[recordHeaderSize:])
	}
	return crc32.Update(previousChecksum, storage.CastagnoliTable, r[:len(r)-storage.ChecksumSize]) == getLastChecksum(r)
}

func (r record) getKey() []byte { return r[recordHeaderSize:][:storage.ByteOrder.Uint16(r)] }

func (r record) getValue() []byte {
	end := len(r) - storage.ChecksumSize
	return r[recordHeaderSize+len(r.getKey()) : end : end]
}
