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

func (current *importer) saveAssumedSale() error {
	if placement := current.placement; current.imported.AssumesSold {
		current.assumedSale = &AssumedSaleRecord{placement.Cluster.GetRecoveryNumber(placement.Shard), placement.Cluster.FormatIDPrefix(placement.Shard)}
		current.store.PutRecord(assumedSaleRecordKey, current.encode(current.assumedSale))
	}
	return nil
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
	ledger.returnEachItem(request, record, func(_ Item, change func()) { change() })
}

// returnEachItem makes each item's change through apply. The units of a grant that MayBeResold go to new grants of the operator.
func (ledger *Ledger) returnEachItem(request *protocol.Request, record *Record, apply func(item Item, change func())) (operatorGrants []protocol.OperatorGrant) {
	items, changeID, mayBeResold := slices.Collect(record.RangeItems), record.GetChangeID(request), ledger.MayBeResold(request.ID, record)
	version := record.Version
	for index, units := range record.ListReturnedUnits(request) {
		if units <= 0 {
			continue
		}
		apply(items[index], func() {
			pool := ledger.GetPool(items[index].Pool)
			record.Version = version // All items are one change.
			if pool.Release(request.ID, record, units, ReturnEventTypes[request.Operation], changeID); mayBeResold && !pool.IsDeleted() {
				cause := fmt.Sprintf("%q %q %d %q", pool.Name, request.ID, request.Operation, changeID)
				operatorGrants = append(operatorGrants, pool.grantToOperator(cause, request.ID, units))
			}
		})
	}
	return operatorGrants
}

// grantToOperator derives an unused id from cause. The grant's reference names the one that has returned the units.
func (pool *Pool) grantToOperator(cause, formerID string, units int64) protocol.OperatorGrant {
	ledger, record := pool.ledger, Record{Pool: pool.Name, Quantity: units, Reference: formerID}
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
