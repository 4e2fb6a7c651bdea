package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Pool is one shard's part of a pool.
type Pool struct {
	Name string
	// CreditedAt is the monotonic time at which rights last arrived in this term, or 0. The leader sets it, and it is not stored.
	CreditedAt time.Duration
	// SettledAt is like CreditedAt, for the last SettleHandoff.
	SettledAt time.Duration

	ledger *Ledger
	row    PoolRow
	// free is row.Limit - row.Allocated - row.RetiredUnits + the links' balances. It is derived, never stored.
	free  int64
	links []*Link
	// reportedCount is the sum of the links' ReportedCount.
	reportedCount int64
	saleRow       saleRow

	rowKey string
	// isDirty is set while Ledger.dirtyPools has the pool, for its row or for its links.
	isDirty, isRowDirty bool
	dirtyLinks          []*Link
	// hasOnlyTombstone is set by MarkAsUnused.
	hasOnlyTombstone bool
	// handoffTotals is nil until it has been loaded.
	handoffTotals []peerHandoffs
}

// GetRow returns the durable counters. The caller must not modify them.
func (pool *Pool) GetRow() *PoolRow { return &pool.row }

// GetFree returns the units that this shard may grant or send. A nil or deleted pool has none.
func (pool *Pool) GetFree() int64 {
	if pool == nil || pool.row.IsDeleted {
		return 0
	}
	return pool.free
}

// GetCount returns the number that floors bound from below: see spec/sold-out.md.
func (pool *Pool) GetCount() int64 {
	if pool == nil {
		return 0
	}
	return pool.row.Allocated - pool.row.Limit + pool.reportedCount + pool.row.CountOffset + pool.row.RetiredCount
}

// GetOwnCount returns the count of spec/streams.md. A nil pool has 0.
func (pool *Pool) GetOwnCount() int64 {
	if pool == nil {
		return 0
	}
	return pool.row.Allocated - pool.row.Limit
}

// GetCreatedLimit returns the limit that the pool was created with, or 0 for a nil pool.
func (pool *Pool) GetCreatedLimit() int64 {
	if pool == nil {
		return 0
	}
	return pool.row.CreatedLimit
}

// IsDeleted reports whether the shard holds the pool's tombstone.
func (pool *Pool) IsDeleted() bool { return pool != nil && pool.row.IsDeleted }

// GetCounters returns the shard's part of the pool for status and audit.
func (pool *Pool) GetCounters(includeLinks bool) protocol.PoolCounters {
	counters := protocol.PoolCounters{
		Pool: pool.Name, Limit: pool.row.Limit, Allocated: pool.row.Allocated, Held: pool.row.Held, Quarantined: pool.row.RetiredUnits,
		Free: pool.free, ReportedCount: pool.reportedCount + pool.row.CountOffset + pool.row.RetiredCount, Deleted: pool.row.IsDeleted, Sale: pool.GetSale().GetStatus(),
		HasOverdraft: pool.row.OverdraftSites != 0, HasDetachedHandoff: pool.row.DetachedCount > pool.row.SettledCount, Placement: pool.GetSale().FindPlacement(),
		Parent: protocol.GetParent(pool.GetAncestors()),
	}
	if failpoint.IsEnabled("held_counted_twice") {
		counters.Held *= 2
	}
	pool.addLimitCounters(&counters)
	if includeLinks {
		for _, link := range pool.links {
			counters.Links = append(counters.Links,
				protocol.LinkCounters{Peer: link.Peer, Sent: link.row.Sent, Received: link.row.Received})
		}
	}
	return counters
}

// AdjustLimit adds free units if delta is positive, and removes them if it is negative. It tells no other shard.
func (pool *Pool) AdjustLimit(delta int64) {
	pool.addFree(delta)
	pool.editRow().Limit += delta
}

// SetLeased saves the flag and the holder list of spec/sold-out.md. It keeps holders.
func (pool *Pool) SetLeased(isLeased bool, holders []LeaseHolder) {
	row := pool.editRow()
	row.IsLeased, row.LeaseHolders = isLeased, holders
}

// HasOverdraft reports whether PoolRow.OverdraftSites holds a site. A nil pool has none.
func (pool *Pool) HasOverdraft(siteIndex int) bool {
	return pool != nil && pool.row.OverdraftSites&protocol.MakeSiteSet(siteIndex) != 0
}

// AddOverdraft adds a site to PoolRow.OverdraftSites, permanently.
func (pool *Pool) AddOverdraft(siteIndex int) {
	row := pool.editRow()
	row.OverdraftSites, row.NeedsOverdraft = row.OverdraftSites|protocol.MakeSiteSet(siteIndex), false
}

// SaveOverdraftNeed sets PoolRow.NeedsOverdraft.
func (pool *Pool) SaveOverdraftNeed() {
	if !pool.row.NeedsOverdraft && !pool.row.IsDeleted {
		pool.editRow().NeedsOverdraft = true
	}
}

// SetRestoreUnits saves PoolRow.RestoreUnits if it differs.
func (pool *Pool) SetRestoreUnits(units int64) {
	if pool.row.RestoreUnits != units && !pool.row.IsDeleted {
		pool.editRow().RestoreUnits = units
	}
}

// SetCallRounds saves PoolRow.HasCallRounds if it differs.
func (pool *Pool) SetCallRounds(hasCallRounds bool) {
	if pool.row.HasCallRounds != hasCallRounds && !pool.row.IsDeleted {
		pool.editRow().HasCallRounds = hasCallRounds
	}
}

// SetCreationWeights saves a copy of weights as PoolRow.CreationWeights.
func (pool *Pool) SetCreationWeights(weights []int64) {
	pool.editRow().CreationWeights = slices.Clone(weights)
}

// addFree is the only guard that conservation needs at run time.
func (pool *Pool) addFree(units int64) {
	if pool.free+units < 0 {
		panic(fmt.Sprintf("pool=%q: debit of units=%d exceeds free=%d", pool.Name, -units, pool.free))
	}
	pool.free += units
}

// CountUnflushedPools returns the number of pools that Flush would write.
func (ledger *Ledger) CountUnflushedPools() int { return len(ledger.dirtyPools) }

func (pool *Pool) editRow() *PoolRow {
	pool.markDirty()
	pool.isRowDirty = true
	return &pool.row
}

func (pool *Pool) markDirty() {
	if !pool.isDirty {
		pool.isDirty = true
		pool.ledger.dirtyPools = append(pool.ledger.dirtyPools, pool)
	}
}
