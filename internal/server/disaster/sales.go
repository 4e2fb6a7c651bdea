package disaster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Sales" in spec/settlement.md.

// lostCallMillis stamps a lost call below every other.
const lostCallMillis = 1

// makeSaleCallID names a call that a settlement puts in force. A merge would give a repeated id its earlier stamp.
func makeSaleCallID(timeMillis int64) string { return fmt.Sprint("settlement-", timeMillis) }

// restoreSales gives each pool without a survivor the sale of its line, or else closes it. A survivor has every finished call.
func (s *settlement) restoreSales() {
	s.result.ClosedPoolCount = 0
	if slices.ContainsFunc(s.Cluster.LimitToMapVersion(0).ListShards(), func(shard topology.ShardID) bool { return !s.isFrozen(shard) }) {
		return
	}
	for _, pool := range s.pools { // Each pool is independent, so the order is irrelevant.
		// An added shard can have started its part after the loss, unless it has exchanged units with a retired one.
		if pool.isKnown && !pool.IsDeleted && !pool.hasSurvivingUnits {
			if pool.restoreSale(s.startedAtMillis); pool.listedSale == nil {
				s.result.ClosedPoolCount++
			}
		}
	}
}

// restoreSale takes the earliest time from which a new incarnation has stamped closes.
func (pool *poolSum) restoreSale(startedAtMillis int64) {
	var status protocol.SaleStatus
	isKnown, isListed, hasLaterClose := map[[16]byte]bool{}, map[[16]byte]bool{}, false
	for _, id := range pool.listedSaleCallIDs {
		isListed[ledger.HashSaleCallID(id)] = true
	}
	for index := range pool.Sales {
		status = status.Merge(pool.Sales[index].GetStatus())
		for _, call := range pool.Sales[index].Calls {
			isKnown[call.IDHash] = true
			// The line cannot be newer than a close since the recovery whose id it lacks.
			hasLaterClose = hasLaterClose ||
				call.IsClose() && call.TimeMillis >= startedAtMillis && !isListed[call.IDHash] && call.IDHash != ledger.HashSaleCallID(makeSaleCallID(call.TimeMillis))
		}
	}
	var restored protocol.Sale
	for _, id := range pool.listedSaleCallIDs {
		if hash := ledger.HashSaleCallID(id); !isKnown[hash] {
			isKnown[hash], restored.Calls = true, append(restored.Calls, protocol.SaleCall{IDHash: hash, TimeMillis: lostCallMillis, IsApplied: true})
		}
	}
	listed, inForce := *cmp.Or(pool.listedSale, &protocol.SaleCall{}), status.LastCall
	isCurrent := listed.IsOpen && status.OpensAtMillis == 0 && len(restored.Calls) == 0
	if inForce != nil {
		isCurrent = hasLaterClose || listed.HasSameParameters(*inForce) && inForce.TimeMillis > lostCallMillis
		listed.TimeMillis = inForce.TimeMillis
	}
	if !isCurrent {
		listed.TimeMillis, listed.IsApplied = max(listed.TimeMillis, lostCallMillis)+1, true
		listed.ID = makeSaleCallID(listed.TimeMillis)
		listed.IDHash = ledger.HashSaleCallID(listed.ID)
		restored.Calls = append(restored.Calls, listed)
	}
	if len(restored.Calls) > 0 {
		slices.SortFunc(restored.Calls, protocol.CompareSaleCalls)
		pool.Sales = append(pool.Sales, restored)
	}
	pool.originLacksSale = len(restored.Calls) > 0 || !pool.originSale.GetStatus().HasSameCause(status)
}
