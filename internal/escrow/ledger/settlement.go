package ledger

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Settle" and "Activate" in spec/settlement.md.

// IsSettled reports whether the origin has applied settlement.
func (pool *Pool) IsSettled(settlement *protocol.Settlement) bool {
	return pool.row.RetiredUnits == settlement.RetiredUnits && pool.row.RetiredCount == settlement.RetiredCount
}

// Settle frees the surplus at the origin, and corrects the sum of all counts. It ignores a settlement that a later one has superseded.
func (pool *Pool) Settle(settlement *protocol.Settlement) {
	surplus := pool.row.RetiredUnits - settlement.RetiredUnits
	if surplus < 0 {
		return
	}
	if failpoint.IsEnabled("settlement_keeps_count") {
		pool.editRow().CountOffset += pool.row.RetiredCount - settlement.RetiredCount
	}
	pool.addFree(surplus)
	row := pool.editRow()
	row.RetiredUnits, row.RetiredCount = settlement.RetiredUnits, settlement.RetiredCount
}

// RebuildOrigin restores the required sites and the known limit of a new origin.
func (pool *Pool) RebuildOrigin(settlement *protocol.Settlement) {
	knownLimit := pool.row.Limit
	for _, link := range pool.links {
		knownLimit += link.row.CountedDecreases
	}
	if pool.row.OverdraftSites != pool.row.OverdraftSites|settlement.OverdraftSites {
		pool.editRow().OverdraftSites |= settlement.OverdraftSites
	}
	if settlement.LimitVersion > 0 || knownLimit != pool.GetKnownLimit() {
		pool.editRow().LimitVersion = max(pool.row.LimitVersion, settlement.LimitVersion)
		pool.addLimitVersion(knownLimit - pool.GetKnownLimit())
	}
}

// ActivateCount adds the inherited grants to the count of a new incarnation that is not the origin.
func (pool *Pool) ActivateCount() { pool.editRow().RetiredCount = max(pool.row.RetiredCount, 0) }

// HashSaleCallID returns the protocol.SaleCall.IDHash of a call that a settlement restores.
func HashSaleCallID(id string) [16]byte { return hashSaleCallID(id) }
