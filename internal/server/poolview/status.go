package poolview

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// PoolStatus holds a pool's cluster-wide figures.
type PoolStatus struct {
	Name      string
	Parent    string
	Limit     int64
	Allocated int64
	// UnverifiedExcess is the allocated units that the shards reported beyond Allocated. They are oversold, or were counted
	// twice, or an unresponsive shard has freed them. An audit tells which.
	UnverifiedExcess int64
	Held             int64
	// Quarantined is the units that retired shards may have sold. It is 0 unless every shard responds.
	Quarantined int64
	// Available is Limit - Allocated, but at least 0, if Complete is set, and otherwise the rights of the shards that respond.
	Available int64
	// Complete is false if some shards' figures are missing or more than one second old, or may lack a completed release.
	Complete bool
	// IsClosed follows the latest call that a responding shard has: see saleReader. It includes the ancestors.
	IsClosed bool
	// ClosedAncestor is the nearest closed ancestor of a pool that is open itself, or "".
	ClosedAncestor string
	// OpensAtMillis is 0 once a call has opened or closed the pool.
	OpensAtMillis int64
	Sale          protocol.SaleStatus
	AttemptRate   float64
}

// GetOldestCompleteTime returns the time of the oldest reading that is complete for a call that starts now.
func GetOldestCompleteTime() time.Time { return time.Now().Add(-maxStaleness) }

// IsCompleteSince reports whether every shard has been read since notBefore.
func (table *Table) IsCompleteSince(notBefore time.Time) bool {
	table.markAsUsed()
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return !table.completeAt.Before(notBefore)
}

// hasEveryPoolOf reports whether the table has every pool that existed at instant.
func (table *Table) hasEveryPoolOf(instant time.Time) bool {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return !table.completeAt.Before(instant) && !table.coverage.hasFrozenShard
}

// GetPool returns a pool's status as the table has it now. It is complete only if every shard has been read since
// notBefore. The code is CodeOK, CodePoolNotFound for a deleted pool, or CodeHomeUnreachable for an unknown one.
func (table *Table) GetPool(pool string, notBefore time.Time) (distribution Distribution, code protocol.Code) {
	table.markAsUsed()
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	reader := table.makeRowReader(notBefore)
	code = reader.readRow(table.findFigures(pool), &distribution)
	distribution.hasUnconfirmedOpening = reader.sales.hasUnconfirmedOpening
	return distribution, code
}

// findFigures requires the mutex.
func (table *Table) findFigures(pool string) *protocol.PoolFigures {
	if index, isFound := table.rows.indexes.Get(pool); isFound {
		return &table.rows.getRow(index).figures
	}
	return &protocol.PoolFigures{Pool: pool}
}

// rowReader is valid while its table's mutex is held.
type rowReader struct {
	table          *Table
	notBefore, now time.Time
	isComplete     bool
	sales          saleReader
}

func (table *Table) makeRowReader(notBefore time.Time) rowReader {
	now := time.Now()
	return rowReader{table, notBefore, now, !table.completeAt.Before(notBefore), saleReader{table: table, readAtMillis: table.getLatestReadMillis(), nowMillis: now.UnixMilli()}}
}

// readRow returns the code of Table.GetPool. With CodeOK it fills distribution, and reuses the memory of its Sites.
func (reader *rowReader) readRow(figures *protocol.PoolFigures, distribution *Distribution) protocol.Code {
	if _, isDeleted := reader.table.deletedPools.Load(figures.Pool); isDeleted || figures.HasFlag(protocol.PoolIsDeleted) {
		return protocol.CodePoolNotFound
	}
	// A sum without the origin lacks the limit. The pool was created after the origin was read, or a frozen origin has lost it.
	sum, covered, hasOrigin := figures.GetCounters(), &reader.table.coverage, figures.HasFlag(protocol.PoolHasOrigin)
	if !figures.HasFlag(protocol.PoolHasRecord) || reader.isComplete && !hasOrigin && !covered.hasFrozenShard {
		return protocol.CodeHomeUnreachable
	}
	sum.HasRecentCredit = sum.HasRecentCredit || covered.hasRecentTerm
	sum.HasFrozenShard = covered.hasFrozenShard // Its lost commits may have changed any pool.
	var currentFree int64
	distribution.Sites = slices.Grow(distribution.Sites[:0], len(covered.sites))
	for siteIndex := range covered.sites {
		site := &covered.sites[siteIndex]
		share := SiteShare{Name: site.name}
		if siteIndex < len(figures.FreeBySite) {
			share.Free = figures.FreeBySite[siteIndex]
		}
		if sum.Placement != nil && siteIndex < len(sum.Placement.SiteWeights) {
			share.Weight = sum.Placement.SiteWeights[siteIndex]
		}
		if !site.readAt.Before(reader.notBefore) {
			currentFree, share.Complete = currentFree+share.Free, site.isComplete
		}
		distribution.Sites = append(distribution.Sites, share)
	}
	distribution.PoolStatus = makePoolStatus(sum, currentFree, reader.isComplete && hasOrigin, reader.now.Sub(reader.notBefore))
	reader.sales.setClosure(&distribution.PoolStatus)
	distribution.AwaitsSettlement = covered.hasFrozenShard
	distribution.limitSharesToAvailable()
	return protocol.CodeOK
}

// makePoolStatus keeps 0 <= held <= allocated <= limit, unless the pool is proven to be oversold. The raw sums can break
// that order: a shard's allocated count can be negative, and a unit that is released at one shard and granted at another
// between their reads is counted twice. That takes a credit during readDuration, which spans all the reads.
// currentFree is the part of sum.Free that is not stale.
func makePoolStatus(sum protocol.PoolCounters, currentFree int64, complete bool, readDuration time.Duration) PoolStatus {
	quarantined := getQuarantined(&sum, complete)
	complete = complete && !sum.HadDetachedHandoff && quarantined == 0 && !sum.HasFrozenShard
	limit, allocated := max(getLimit(&sum, complete), 0), max(sum.Allocated, 0)
	if isConsistent := complete && !sum.HasRecentCredit && readDuration < protocol.RecentCreditInterval; !isConsistent {
		allocated = min(allocated, limit)
	}
	available := max(limit-allocated, 0)
	if !complete {
		// The unresponsive shards may have sold all their rights, or have freed units that the others count as allocated.
		available = min(currentFree, limit)
		allocated = min(allocated, limit-available)
	}
	return PoolStatus{
		Name: sum.Pool, Parent: sum.Parent, Limit: limit, Allocated: allocated, Held: min(sum.Held, allocated), Available: available, Complete: complete,
		Quarantined: max(quarantined, 0), UnverifiedExcess: max(sum.Allocated-allocated, 0), AttemptRate: float64(sum.AttemptRate),
		Sale: sum.Sale, OpensAtMillis: sum.Sale.OpensAtMillis,
	}
}
