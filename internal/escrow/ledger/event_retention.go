package ledger

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// A deleted pool's records read as absent at once, but they stay in the feed and reserve their ids until the pool is freed.
// Pools are freed in the order of their purges, so one counter says which are.

// retainEvents follows the purge of a pool. Only a reader that reaches its record after the pool was freed gets that event.
func (pool *Pool) retainEvents() {
	ledger := pool.ledger
	ledger.store.PutRow(getRetentionRowKey(pool.row.PurgeGeneration), msgp.AppendInt64(nil, ledger.clock.Time.Milliseconds()))
	ledger.SaveClock()
	if !pool.hasOnlyTombstone {
		ledger.putDependentRecord(purgeRecordPrefix+pool.Name, &Record{Pool: pool.Name}, change{eventType: protocol.EventPurged}, nil)
	}
}

// MarkAsUnused says that the shard first heard of the pool by its tombstone, so no reader can miss an event here.
func (pool *Pool) MarkAsUnused() { pool.hasOnlyTombstone = true }

// GetOldestPurgeTime returns the shard time, in milliseconds, of the first committed purge whose pool has not been freed.
func (ledger *Ledger) GetOldestPurgeTime() (timeMillis int64, found bool) {
	if ledger.oldestPurge == "" && ledger.deletions.FreedGeneration < ledger.deletions.Generation {
		ledger.oldestPurge, _ = ledger.rows.Get(getRetentionRowKey(ledger.deletions.FreedGeneration + 1))
	}
	if ledger.oldestPurge == "" {
		return 0, false
	}
	timeMillis, _, _ = msgp.ReadInt64Bytes([]byte(ledger.oldestPurge)) // Load rejects a malformed row.
	return timeMillis, true
}

// FreeOldestPool ends the retention that GetOldestPurgeTime has found, and makes the replicas compact their records.
func (ledger *Ledger) FreeOldestPool() {
	ledger.deletions.FreedGeneration, ledger.oldestPurge = ledger.deletions.FreedGeneration+1, ""
	ledger.store.DeleteRow(getRetentionRowKey(ledger.deletions.FreedGeneration))
	ledger.putDeletionRow()
}

// isFreed takes a DeletionRow.FreedGeneration.
func (row *PoolRow) isFreed(freedGeneration uint64) bool {
	return row.IsPurged && row.PurgeGeneration <= freedGeneration
}

// isPoolFreed may read the committed row, since only a committed purge is freed.
func (ledger *Ledger) isPoolFreed(name []byte) bool {
	row := readPoolRow(ledger.rows, string(name))
	return row.isFreed(ledger.deletions.FreedGeneration) || failpoint.IsEnabled("deletion_frees_ids")
}

func getRetentionRowKey(generation uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(retentionRowPrefix), generation))
}

// freedPools finds the freed pools in rows that do not change.
type freedPools struct {
	isPoolFreed func(name string) bool
	byName      map[string]knownPool
}

type knownPool struct {
	name    string
	isFreed bool
}

func newFreedPools(rows *rowtable.Table) *freedPools {
	generation := readDeletionRow(rows).FreedGeneration
	return &freedPools{byName: map[string]knownPool{}, isPoolFreed: func(name string) bool {
		row := readPoolRow(rows, name)
		return row.isFreed(generation)
	}}
}

func (pools *freedPools) findPool(name []byte) knownPool {
	pool, found := pools.byName[string(name)]
	if !found {
		pool.name = string(name)
		pool.isFreed = pools.isPoolFreed(pool.name)
		pools.byName[pool.name] = pool
	}
	return pool
}
