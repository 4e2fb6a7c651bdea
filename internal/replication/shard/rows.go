package shard

import (
	"errors"
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// rowTable is a replica's applied rows.
type rowTable struct{ *rowtable.Table }

func newRowTable(rankRow rowtable.RankFunc) rowTable { return rowTable{rowtable.New(rankRow)} }

// encodePart overwrites buffer with a batch that puts the rows from startKey on. It ends with the row that reaches
// targetSize. The next part starts at nextKey.
func (t rowTable) encodePart(buffer []byte, startKey string, targetSize int) (data []byte, rowCount int, nextKey string) {
	data = buffer[:0]
	var lastKey string
	for key, value := range t.RangeRowViews(startKey) {
		data, lastKey = appendOperation(data, operationPutRow, key, value), key
		if rowCount++; len(data) >= targetSize {
			break
		}
	}
	return data, rowCount, lastKey + "\x00"
}

// getEncodedSize returns the total size of the parts. It must not run on the event loop.
func (t rowTable) getEncodedSize() (size int) {
	for key, value := range t.RangeRowViews("") {
		size += getOperationSize(len(key), len(value))
	}
	return size
}

// decodeRowTable returns the rows of batches that have no other operations.
func decodeRowTable(rankRow rowtable.RankFunc, batches ...[]byte) (decoded rowTable, err error) {
	decoded.Table = rowtable.Load(rankRow, func(put func(key, value []byte)) {
		for _, data := range batches {
			err = errors.Join(err, rangeOperations(data, func(kind operationKind, key, value []byte) error {
				if kind != operationPutRow {
					return fmt.Errorf("image has an operation of kind=%d", kind)
				}
				put(key, value)
				return nil
			}))
		}
	})
	return decoded, err
}

func (t rowTable) rangeSorted(visit func(key string, value []byte)) {
	for key, value := range t.RangeRows("") {
		visit(key, []byte(value))
	}
}

// CloneCommittedRows returns the applied rows of a replica that RangeAppliedIndexes visits, in constant time.
func (m *ReplicaManager) CloneCommittedRows(shard topology.ShardID) *rowtable.Table {
	return m.findReplica(shard).state.rows.Clone()
}

// GetCommittedRecord reads the record log of a replica that RangeAppliedIndexes visits. It can block on the disk.
func (m *ReplicaManager) GetCommittedRecord(shard topology.ShardID, key string) (value []byte, found bool, err error) {
	return m.findReplica(shard).state.records.Get(key)
}

// RangeChangedRowTables yields the committed rows of each replica that has applied anything since it was last yielded. The
// caller must neither modify nor keep them.
func (m *ReplicaManager) RangeChangedRowTables(yield func(topology.ShardID, *rowtable.Table) bool) {
	for _, r := range m.replicas {
		if r.recovery.Phase > recovery.PhaseActive || r.yieldedPosition == r.state.applied {
			continue
		}
		if r.yieldedPosition = r.state.applied; !yield(r.shard, r.state.rows.Table) {
			return
		}
	}
}
