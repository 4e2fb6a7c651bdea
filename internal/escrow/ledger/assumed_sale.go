package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Assumed sales" in spec/settlement.md.

// getAssumedSale returns the zero value if no incarnation was settled in that way. The store commits nothing after a read error.
func (ledger *Ledger) getAssumedSale() AssumedSaleRecord {
	if ledger.identity.RecoveryCount == 0 {
		return AssumedSaleRecord{}
	}
	if ledger.assumedSale == nil {
		ledger.assumedSale = &AssumedSaleRecord{}
		if body, found, _ := ledger.getRecordBody(assumedSaleRecordKey); found {
			_, _ = ledger.assumedSale.UnmarshalMsg(body) // The record's checksum is valid, and only saveAssumedSale writes it.
		}
	}
	return *ledger.assumedSale
}

func (current *importer) saveAssumedSale() {
	cluster, shard := current.placement.Cluster, current.placement.Shard
	current.assumedSale = &AssumedSaleRecord{cluster.GetRecoveryNumber(shard), cluster.FormatIDPrefix(shard)}
	current.store.PutRecord(assumedSaleRecordKey, current.encode(current.assumedSale))
}

// markAsLaterGrant must precede the first write of a new grant's record.
func (ledger *Ledger) markAsLaterGrant(record *Record) {
	if number := ledger.getAssumedSale().RecoveryNumber; number > 0 {
		record.editOrder().AssumedSaleNumber = number
	}
}

// MayBeResold reports whether a lost commit may have returned a grant's units, and given them to an order that no record has.
func (ledger *Ledger) MayBeResold(id string, record *Record) bool {
	sale := ledger.getAssumedSale()
	return record.getOrder().AssumedSaleNumber < sale.RecoveryNumber && !strings.HasPrefix(id, sale.IDPrefix)
}

// ReturnToOperator applies a release, a cancel, an expiry or the removals of an amendment to a grant that MayBeResold. No
// pool's free units or count change, so it needs no slack.
func (ledger *Ledger) ReturnToOperator(request *protocol.Request, record *Record) {
	if request.Operation == protocol.OperationCancel {
		record.HasCancelResult, record.IsCancelled = true, true
	}
	ledger.returnEachItem(request, record, record.ListReturnedUnits(request), nil, func(_ Item, change func()) { change() })
}

// returnEachItem makes each item's change through apply. The units of a grant that MayBeResold go to new grants of the
// operator, unless listedItems has them.
func (ledger *Ledger) returnEachItem(
	request *protocol.Request, record *Record, itemUnits []int64, listedItems []protocol.Item, apply func(item Item, change func()),
) (operatorGrants []protocol.OperatorGrant) {
	items, changeID, mayBeResold := slices.Collect(record.RangeItems), record.GetChangeID(request), ledger.MayBeResold(request.ID, record)
	version := record.Version
	for index, units := range itemUnits {
		if units <= 0 {
			continue
		}
		apply(items[index], func() {
			pool := ledger.GetPool(items[index].Pool)
			record.Version = version // All items are one change.
			pool.Release(request.ID, record, units, ReturnEventTypes[request.Operation], changeID)
			if units := takeUnlistedUnits(listedItems, pool.Name, units); mayBeResold && units > 0 && !pool.IsDeleted() {
				operatorGrants = append(operatorGrants, pool.grantToOperator(request, changeID, units))
			}
		})
	}
	return operatorGrants
}

// takeUnlistedUnits subtracts up to units of pool from listedItems, and returns the rest.
func takeUnlistedUnits(listedItems []protocol.Item, pool string, units int64) int64 {
	for index, item := range listedItems {
		if item.Pool == pool {
			listedItems[index].Quantity, units = max(item.Quantity-units, 0), max(units-item.Quantity, 0)
		}
	}
	return units
}

// grantToOperator derives an unused id from the request that has freed the units. The grant's reference is that request's id.
func (pool *Pool) grantToOperator(request *protocol.Request, changeID string, units int64) protocol.OperatorGrant {
	ledger, record := pool.ledger, Record{Pool: pool.Name, Quantity: units, Reference: request.ID}
	cause := fmt.Sprintf("%q %q %d %q %d", pool.Name, request.ID, request.Operation, changeID, units)
	if pool.HasParent() { // Each ancestor gets its own.
		record.editOrder().OmitsParents = true
	}
	for hash := sha256.Sum256([]byte(cause)); ; hash = sha256.Sum256(hash[:]) {
		id := fmt.Sprintf("%s%s%x", ledger.getAssumedSale().IDPrefix, protocol.OperatorIDLabel, hash[:12])
		if _, found, _ := ledger.store.GetRecord(id); !found {
			pool.Grant(id, &record)
			return protocol.OperatorGrant{ID: id, Pool: pool.Name, Quantity: units}
		}
	}
}
