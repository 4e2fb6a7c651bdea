package shard

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// state is the result of applying a replica's committed entries.
type state struct {
	applied    group.Position
	membership group.Membership
	rows       rowTable
	records    *recordlog.Store
	// recordLength is the length of the record log as of applied. The store is longer if a snapshot
	// transfer has fetched later records.
	recordLength int64
	// undigestedLength is at least the recordLength after each batch that has records and no digest. Disk formats 1 to 5
	// have such batches.
	undigestedLength int64
}

func (s *state) applyBatch(data []byte) error {
	lacksDigest := false
	err := rangeOperations(data, func(kind operationKind, key, value []byte) error {
		switch kind {
		case operationPutRow:
			s.rows.Put(key, value)
		case operationDeleteRow:
			s.rows.Delete(msgp.UnsafeString(key))
		case operationAppendChunk:
			return s.applyChunk(value)
		case operationPutRecord:
			lacksDigest = string(key) != recordlog.DigestKey
			s.recordLength += int64(len(key) + len(value) + recordlog.RecordOverhead)
			if s.recordLength > s.records.GetLength() {
				return s.records.Put(key, value)
			}
		}
		return nil
	})
	if lacksDigest {
		s.undigestedLength = s.recordLength
	}
	return err
}

// captureImage returns an image without Rows, and a clone of the rows for the caller to encode off the event loop.
func (s *state) captureImage() (image, rowTable, error) {
	// The checksum is unknown only at a follower that has fetched a gap around recordLength, and is then never compared.
	checksum, _, err := s.records.GetChecksum(s.recordLength)
	return image{
		Applied:        s.applied,
		Membership:     s.membership,
		RecordLength:   s.recordLength,
		RecordChecksum: checksum,
		DigestedBytes:  s.recordLength - s.undigestedLength,
	}, rowTable{s.rows.Clone()}, err
}

// restoreState returns the state that source describes, with the rows of laterParts too, and without its record store. It
// reads every row, so the event loop must not call it for an image that has any.
func restoreState(source *image, rankRow rowtable.RankFunc, laterParts ...*image) (restored state, err error) {
	restored = state{applied: source.Applied, membership: source.Membership, recordLength: source.RecordLength}
	restored.undigestedLength = source.RecordLength - source.DigestedBytes
	batches := [][]byte{source.Rows}
	for _, part := range laterParts {
		batches = append(batches, part.Rows)
	}
	restored.rows, err = decodeRowTable(rankRow, batches...)
	return restored, err
}
