package poolview

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// rowsPerLock bounds the time for which a list delays an update, and with it the readers behind that.
	rowsPerLock = 2000
	// maxLongListCount bounds the lists in progress that continue beyond rowsPerLock, and thus have no bound on their memory.
	maxLongListCount = 4
)

// PoolFilter selects the first Limit pools that meet all its conditions. Its zero value selects every pool.
type PoolFilter struct {
	Prefix string
	// Names may repeat a name, and may name pools that do not exist.
	Names []string
	// Cursor is the lowest name of the page.
	Cursor string
	Limit  int
	// SelectsDeleted selects the deleted pools instead, without their figures. Names must then be empty.
	SelectsDeleted bool
}

// PoolPage holds pools, sorted by name.
type PoolPage struct {
	// Pools is set only by View.ListPools.
	Pools []PoolStatus
	// Complete is false if a shard did not respond, so that figures or pools may be missing.
	Complete bool
	// ReadAt is a time since which every shard has been read, or the zero time.
	ReadAt time.Time
	// NextCursor is "" on the last page.
	NextCursor string
	// IsOverloaded is set, alone, if too many lists were in progress.
	IsOverloaded bool

	poolCount int
	// mayLackPools is set while a shard may have lost a creation.
	mayLackPools bool
}

// VisitPools passes the selected pools to visit, which must neither block nor keep its parameter. Its cost depends on
// their number, and not on that of all pools. The page is complete only if every shard has been read since notBefore.
func (table *Table) VisitPools(filter PoolFilter, notBefore time.Time, visit func(*Distribution)) PoolPage {
	table.markAsUsed()
	page := PoolPage{Complete: true, ReadAt: time.Now()}
	filter.Names = slices.Compact(slices.Sorted(slices.Values(filter.Names)))
	if filter.Cursor = table.addRows(&page, &filter, notBefore, visit); filter.Cursor == "" {
		return page
	}
	if !table.longListLimit.admitRead(MaxAuditPageSize) {
		return PoolPage{IsOverloaded: true}
	}
	defer table.longListLimit.finishRead(MaxAuditPageSize)
	for filter.Cursor != "" {
		filter.Cursor = table.addRows(&page, &filter, notBefore, visit)
	}
	return page
}

// addRows looks at up to rowsPerLock rows. It returns the name of the next one, or "" if the page is finished.
func (table *Table) addRows(page *PoolPage, filter *PoolFilter, notBefore time.Time, visit func(*Distribution)) (nextName string) {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	if table.completeAt.Before(page.ReadAt) {
		page.ReadAt = table.completeAt
	}
	reader, rowCount := table.makeRowReader(notBefore), 0
	page.Complete = page.Complete && reader.isComplete
	page.mayLackPools = page.mayLackPools || table.coverage.hasFrozenShard
	var status Distribution
	table.visitRows(filter, func(name string, listed *row) bool {
		if rowCount++; rowCount > rowsPerLock {
			nextName = name
			return false
		}
		code := reader.readRow(&listed.figures, &status)
		if filter.SelectsDeleted && code == protocol.CodePoolNotFound {
			status = Distribution{PoolStatus: PoolStatus{Name: name, Complete: reader.isComplete, IsClosed: true}}
		} else if filter.SelectsDeleted || code != protocol.CodeOK {
			return true
		}
		if filter.Limit > 0 && page.poolCount == filter.Limit {
			page.NextCursor = name
			return false
		}
		visit(&status)
		page.poolCount, page.Complete = page.poolCount+1, page.Complete && (status.Complete || len(filter.Names) == 0)
		return true
	})
	if nextName == "" && page.mayLackPools && (len(filter.Names) == 0 || page.poolCount < len(filter.Names)) {
		page.Complete = false
	}
	return nextName
}

// visitRows requires the mutex, and sorted filter.Names. It visits the rows with matching names until visit returns false.
func (table *Table) visitRows(filter *PoolFilter, visit func(name string, visited *row) bool) {
	if len(filter.Names) == 0 {
		table.rows.indexes.Ascend(max(filter.Cursor, filter.Prefix), func(name string, index int32) bool {
			return strings.HasPrefix(name, filter.Prefix) && visit(name, table.rows.getRow(index))
		})
	}
	for _, name := range filter.Names {
		if index, isFound := table.rows.indexes.Get(name); isFound && name >= filter.Cursor && strings.HasPrefix(name, filter.Prefix) && !visit(name, table.rows.getRow(index)) {
			return
		}
	}
}
