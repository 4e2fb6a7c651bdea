package storage

import (
	"cmp"
	"slices"
)

// boundaryInterval is the least distance between two entries of a boundaryTable. It bounds what GetChecksum reads.
const boundaryInterval = 16 << 10

// recordBoundary is the offset of a record, and the checksum of the log before it.
type recordBoundary struct {
	offset   int64
	checksum uint32
}

// boundaryTable holds some of a log's record boundaries, in ascending order. It is in memory, so that stored bytes
// can be verified at an offset that a peer supplies, which need not be a boundary.
type boundaryTable []recordBoundary

// findRange returns the last boundary below length, and the offset of the one after it, or else logLength.
func (table boundaryTable) findRange(length, logLength int64) (start recordBoundary, end int64) {
	index, _ := slices.BinarySearchFunc(table, length, func(boundary recordBoundary, length int64) int {
		return cmp.Compare(boundary.offset, length)
	})
	if index < len(table) {
		return table[index-1], table[index].offset
	}
	return table[index-1], logLength
}

// advanceChecksum follows the addition of an intact record at offset.
func (s *RecordStore) advanceChecksum(offset int64, checksum uint32) {
	if offset >= s.boundaries[len(s.boundaries)-1].offset+boundaryInterval {
		s.boundaries = append(s.boundaries, recordBoundary{offset, s.lastChecksum})
	}
	s.lastChecksum = checksum
}
