package poolview

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// saleReader calls a pool open only if it was open at the latest reading of a site too. A close is acknowledged once every
// site has it, so that reading has each earlier one. By the clock alone, the opens_at of a pool that was closed since would apply.
// It is valid while its table's mutex is held.
type saleReader struct {
	table                   *Table
	readAtMillis, nowMillis int64
	// closedAncestor is that of the children of parent. Siblings are usually adjacent in a list.
	parent, closedAncestor string
	// hasUnconfirmedOpening is set once a pool was open by the clock alone.
	hasUnconfirmedOpening bool
}

// getLatestReadMillis requires the mutex.
func (table *Table) getLatestReadMillis() (readAtMillis int64) {
	for _, site := range table.coverage.sites {
		readAtMillis = max(readAtMillis, site.readAt.UnixMilli())
	}
	return readAtMillis
}

// waitForAnyReading lets few callers wait, since a pool gets most reads at its opening.
func (table *Table) waitForAnyReading(notBefore time.Time) {
	defer table.waiterCount.Add(-1)
	if table.waiterCount.Add(1) <= maxWaiterCount {
		table.waitUntil(notBefore.Add(statusTimeout), func() bool { return table.getLatestReadMillis() >= notBefore.UnixMilli() })
	}
}

// setClosure completes a status that was read from a shard after readAt.
func (table *Table) setClosure(status *PoolStatus, readAt time.Time) {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	reader := saleReader{table: table, readAtMillis: readAt.UnixMilli(), nowMillis: time.Now().UnixMilli()}
	reader.setClosure(status)
}

// setClosure sets IsClosed and ClosedAncestor.
func (reader *saleReader) setClosure(status *PoolStatus) {
	if status.IsClosed = reader.isClosed(status.Sale); status.IsClosed {
		return
	}
	if status.Parent != reader.parent {
		reader.parent, reader.closedAncestor = status.Parent, reader.findClosedPool(status.Parent)
	}
	status.IsClosed, status.ClosedAncestor = reader.closedAncestor != "", reader.closedAncestor
}

// findClosedPool returns the first closed one of name and its ancestors, or "".
func (reader *saleReader) findClosedPool(name string) string {
	for level := 1; name != "" && level < protocol.MaxPoolLevels; level++ {
		counters := reader.table.findFigures(name).GetCounters()
		if reader.isClosed(counters.Sale) {
			return name
		}
		name = counters.Parent
	}
	return ""
}

func (reader *saleReader) isClosed(sale protocol.SaleStatus) bool {
	if !sale.IsOpen("", reader.nowMillis) {
		return true
	}
	wasClosed := !sale.IsOpen("", reader.readAtMillis)
	reader.hasUnconfirmedOpening = reader.hasUnconfirmedOpening || wasClosed
	return wasClosed
}
