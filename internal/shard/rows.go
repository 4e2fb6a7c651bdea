package shard

import (
	"github.com/escrowd/escrowd/internal/ledger"
	"github.com/escrowd/escrowd/internal/rowtable"
	"github.com/escrowd/escrowd/internal/topology"
)

// rowTable is a replica's applied rows. A follower keeps the ledger's indexes too, so it can lead at once.
type rowTable struct{ *rowtable.Table }

func newRowTable() rowTable { return rowTable{rowtable.New(ledger.RankRow)} }

// encode returns a batch that puts every row. It must not run on the event loop.
func (t rowTable) encode() []byte {
	size := 0
	for key, value := range t.RangeRows("") {
		size += getOperationSize(len(key), len(value))
	}
	data := make([]byte, 0, size)
	for key, value := range t.RangeRows("") {
		data = appendOperation(data, operationPutRow, key, []byte(value))
	}
	return data
}

func (t rowTable) rangeSorted(visit func(key string, value []byte)) {
	for key, value := range t.RangeRows("") {
		visit(key, []byte(value))
	}
}

// CloneCommittedRows returns the applied rows of a replica that RangeAppliedIndexes visits, in constant time.
func (h *Host) CloneCommittedRows(shard topology.ShardID) *rowtable.Table {
	return h.findReplica(shard).state.rows.Clone()
}
