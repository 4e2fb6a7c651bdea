package ledger

import (
	"iter"
	"strings"
)

// A pool is decoded at its first use in a term. Until then this leader has not written its rows, so the
// committed ones are current.

// GetPool returns the shard's part of a pool, or nil if it has never had one.
func (ledger *Ledger) GetPool(name string) *Pool {
	if pool := ledger.pools[name]; pool != nil {
		return pool
	}
	rowKey := poolRowPrefix + name
	value, found := ledger.rows.Get(rowKey)
	if !found {
		return nil
	}
	pool := ledger.decodePool(rowKey, value)
	if !pool.row.isFinal() {
		ledger.pools[pool.Name] = pool
	}
	return pool
}

// AddPool starts the shard's part of a pool with no units.
func (ledger *Ledger) AddPool(name string, createdLimit int64) *Pool {
	pool := ledger.GetPool(name)
	if pool == nil {
		pool = ledger.newPool(poolRowPrefix + name)
		ledger.pools[pool.Name] = pool
	}
	pool.editRow().CreatedLimit = createdLimit
	return pool
}

// RangePools yields, by name from startName on, the pools whose addition has committed. The caller must not
// modify them.
func (ledger *Ledger) RangePools(startName string) iter.Seq[*Pool] {
	return func(yield func(*Pool) bool) {
		for rowKey, value := range ledger.rows.RangeRows(poolRowPrefix + startName) {
			name, isPoolRow := strings.CutPrefix(rowKey, poolRowPrefix)
			if !isPoolRow {
				return
			}
			pool := ledger.pools[name]
			if pool == nil {
				pool = ledger.decodePool(rowKey, value)
			}
			if !yield(pool) {
				return
			}
		}
	}
}

// PopUnfinishedPool returns a pool that had a lease, a deletion, an overdraft request or an announcement in progress
// when the ledger was loaded. It returns a pool once for each such row.
func (ledger *Ledger) PopUnfinishedPool() (name string, found bool) {
	entry, found := ledger.unfinishedRows.PopFirst()
	if !found {
		return "", false
	}
	return getPoolName(entry.Key), true
}

func (ledger *Ledger) newPool(rowKey string) *Pool {
	return &Pool{Name: getPoolName(rowKey), rowKey: rowKey, ledger: ledger}
}

// decodePool cannot fail, because Load rejects a store that has an invalid row.
func (ledger *Ledger) decodePool(rowKey, value string) *Pool {
	pool := ledger.newPool(rowKey)
	pool.row, _ = decodePoolRow(value)
	if saleValue, found := ledger.rows.Get(saleRowPrefix + pool.Name); found {
		pool.saleRow, _ = decodeSaleRow(saleValue)
	}
	for linkKey := range ledger.rows.GetIndexOfPrefix(linkIndex, linkRowPrefix[0]).RangeKeys(hashPoolName(pool.Name)) {
		if getPoolName(linkKey) == pool.Name {
			linkValue, _ := ledger.rows.Get(linkKey)
			link := pool.addLink(decodePeer(linkKey[len(linkRowPrefix):]))
			link.row, _ = decodeLinkRow(linkValue)
		}
	}
	pool.deriveCounters()
	return pool
}

func (pool *Pool) deriveCounters() {
	pool.free, pool.reportedCount = pool.row.Limit-pool.row.Allocated-pool.row.RetiredUnits, 0
	for _, link := range pool.links {
		pool.free += link.row.getBalance()
		pool.reportedCount += link.row.ReportedCount
	}
}
