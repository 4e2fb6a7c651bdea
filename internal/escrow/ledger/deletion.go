package ledger

import (
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// The steps of "Deletion" in spec/adjustments.md.

// SetDeleted leaves the permanent tombstone. The pool's records read as absent from now on.
func (pool *Pool) SetDeleted(isDeleting bool) {
	if !pool.row.IsDeleted || pool.row.IsDeleting != isDeleting {
		row := pool.editRow()
		row.IsDeleted, row.IsDeleting, row.NeedsOverdraft = true, isDeleting, false
		pool.deleteSaleRow()
	}
}

// Purge reduces a deleted pool to its tombstone, and starts the retention of its events. The shard must
// handle no further transfer, lease or handoff of the pool.
func (pool *Pool) Purge() {
	if pool.row.IsPurged {
		return
	}
	ledger := pool.ledger
	if ledger.deletions.Generation++; pool.row.Held > 0 {
		ledger.deletions.HasStaleHolds, ledger.sweep = true, holdSweep{generation: ledger.deletions.Generation}
	}
	ledger.putDeletionRow()
	for _, link := range pool.links {
		ledger.store.DeleteRow(link.getRowKey())
	}
	pool.takeHandoffTotals(func(topology.ShardID) bool { return true })
	*pool.editRow() = PoolRow{IsDeleted: true, IsDeleting: pool.row.IsDeleting, IsPurged: true, PurgeGeneration: ledger.deletions.Generation}
	pool.retainEvents()
	pool.free, pool.reportedCount, pool.links, pool.dirtyLinks = 0, 0, nil, nil
}

// isFinal reports whether the row is a tombstone that will never change.
func (row *PoolRow) isFinal() bool { return row.IsPurged && !row.IsDeleting }

// Evict drops the working copy of a deleted pool, and reports false until its last change has committed.
func (pool *Pool) Evict() bool {
	value, _ := pool.ledger.rows.Get(pool.rowKey)
	committed, _ := decodePoolRow(value)
	if committed.isFinal() {
		delete(pool.ledger.pools, pool.Name)
	}
	return committed.isFinal()
}

func (ledger *Ledger) putDeletionRow() {
	ledger.store.PutRow(deletionRowPrefix, ledger.encode(&ledger.deletions))
}

func readDeletionRow(rows *rowtable.Table) (row DeletionRow) {
	if value, found := rows.Get(deletionRowPrefix); found {
		_, _ = row.UnmarshalMsg([]byte(value)) // A leader reports a malformed row when it loads the ledger.
	}
	return row
}

// holdSweep is a pass over the committed hold rows. It waits for generation to commit, and with it all earlier holds.
type holdSweep struct {
	generation uint64
	nextSuffix string
}

// HasStaleHolds reports whether SweepHolds has work left.
func (ledger *Ledger) HasStaleHolds() bool { return ledger.deletions.HasStaleHolds }

// SweepHolds looks at the next rowCount holds, and removes those whose pools are all deleted. It reads the record
// of a hold whose first pool is deleted, or whose row is from before format 6 and names none.
func (ledger *Ledger) SweepHolds(rowCount int) error {
	if readDeletionRow(ledger.rows).Generation < ledger.sweep.generation {
		return nil
	}
	for key, value := range ledger.rows.RangeRows(holdRowPrefix + ledger.sweep.nextSuffix) {
		suffix, isHold := strings.CutPrefix(key, holdRowPrefix)
		if !isHold {
			break
		}
		if rowCount--; rowCount < 0 {
			ledger.sweep.nextSuffix = suffix
			return nil
		}
		expiryMillis, pool, _ := decodeHoldRow(key, value)
		if len(pool) > 0 && !ledger.isPoolDeleted(pool) {
			continue
		}
		// The open batch may have given the id to a hold of another pool.
		id := getHoldID(suffix)
		if record, _, err := ledger.GetRecord(id); err != nil {
			return err
		} else if record.State != protocol.StateHeld {
			ledger.removeHoldRow(rowtable.Entry{Rank: expiryMillis, Key: key})
			ledger.removePoppedHold(id)
		}
	}
	ledger.deletions.HasStaleHolds = false
	ledger.putDeletionRow()
	return nil
}

// isPoolDeleted does not load the pool.
func (ledger *Ledger) isPoolDeleted(name []byte) bool {
	if pool := ledger.pools[string(name)]; pool != nil {
		return pool.row.IsDeleted
	}
	return readPoolRow(ledger.rows, string(name)).IsDeleted
}

func readPoolRow(rows *rowtable.Table, name string) (row PoolRow) {
	if value, found := rows.Get(poolRowPrefix + name); found {
		row, _ = decodePoolRow(value) // A leader reports a malformed row when it loads the ledger.
	}
	return row
}
