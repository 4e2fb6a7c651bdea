package storage

import (
	"hash/crc32"
	"math"
)

// A record is: key size (2 bytes), value size (2), key, value, checksum (4).
// Each checksum continues from the previous one, which the 4 bytes before the
// record hold. It therefore also identifies the whole log up to that record.
const (
	recordHeaderSize = 4
	maxFieldSize     = math.MaxUint16
	maxRecordSize    = RecordOverhead + 2*maxFieldSize

	// RecordOverhead is what RecordStore.Put adds to the length besides key and value.
	RecordOverhead = recordHeaderSize + checksumSize
)

// record is one complete encoded record.
type record []byte

func appendRecord(buffer []byte, previousChecksum uint32, key, value []byte) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(key)))
	buffer = byteOrder.AppendUint16(buffer, uint16(len(value)))
	buffer = append(append(buffer, key...), value...)
	return byteOrder.AppendUint32(buffer, crc32.Update(previousChecksum, castagnoliTable, buffer[start:]))
}

// getRecordSize returns the size of the record at the start of data. If the
// header is incomplete, it returns a lower bound that exceeds len(data).
func getRecordSize(data []byte) int {
	size := RecordOverhead
	if len(data) >= recordHeaderSize {
		size += int(byteOrder.Uint16(data)) + int(byteOrder.Uint16(data[2:]))
	}
	return size
}

// scanRecords calls visit, if not nil, for the intact records at the start of
// data, and returns their total size. It stops at an incomplete or damaged one.
func scanRecords(data []byte, previousChecksum uint32, visit func(start int, current record)) (size int) {
	for {
		end := size + getRecordSize(data[size:])
		if end > len(data) {
			return size
		}
		current := record(data[size:end])
		if !current.isIntact(previousChecksum) {
			return size
		}
		if visit != nil {
			visit(size, current)
		}
		size, previousChecksum = end, getLastChecksum(current)
	}
}

// getLastChecksum returns the checksum that ends a record or a file header.
func getLastChecksum(data []byte) uint32 { return byteOrder.Uint32(data[len(data)-checksumSize:]) }

func (r record) isIntact(previousChecksum uint32) bool {
	return crc32.Update(previousChecksum, castagnoliTable, r[:len(r)-checksumSize]) == getLastChecksum(r)
}

func (r record) getKey() []byte { return r[recordHeaderSize:][:byteOrder.Uint16(r)] }

func (r record) getValue() []byte {
	end := len(r) - checksumSize
	return r[recordHeaderSize+len(r.getKey()) : end : end]
}
