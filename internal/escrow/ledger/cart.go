package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The steps of spec/carts.md.

// RangeItems yields the items of a cart, or the only item of any other record.
func (record *Record) RangeItems(yield func(Item) bool) {
	if !record.IsCart() {
		yield(record.GetFirstItem())
	}
	for _, item := range record.Items {
		if !yield(item) {
			return
		}
	}
}

// GetFirstItem returns the first value of RangeItems.
func (record *Record) GetFirstItem() Item {
	if record.IsCart() {
		return record.Items[0]
	}
	return Item{record.Pool, record.Quantity, record.Remaining, record.ConfirmedUnits, record.PreviousGrantID}
}

// IsCart reports whether the record has a list of items.
func (record *Record) IsCart() bool { return len(record.Items) > 0 }

// FindItem returns the record's part of a pool.
func (record *Record) FindItem(pool string) (item Item, found bool) {
	for item := range record.RangeItems {
		if item.Pool == pool {
			return item, true
		}
	}
	return Item{}, false
}

func (record *Record) findItemIndex(pool string) int {
	return slices.IndexFunc(record.Items, func(item Item) bool { return item.Pool == pool })
}

// GrantCart is Pool.Grant for all the items of any record, and for their ancestors.
func (ledger *Ledger) GrantCart(id string, record *Record) {
	record.addAncestors(ledger.GetAncestors)
	ledger.grantItems(id, record)
}

// grantItems must follow addAncestors.
func (ledger *Ledger) grantItems(id string, record *Record) {
	if !record.IsCart() {
		ledger.GetPool(record.Pool).Grant(id, record)
		return
	}
	for index := range record.Items {
		item := &record.Items[index]
		item.PreviousGrantID = ledger.GetPool(item.Pool).allocateUnits(id, item.Remaining, record.ExpiresAtMillis != 0)
	}
	ledger.saveGrant(id, record)
}

// ListReturnedUnits returns what each of RangeItems has yet to return for a valid release, cancel, expiry or amendment.
func (record *Record) ListReturnedUnits(request *protocol.Request) []int64 {
	if partial := record.getOrder().Return; partial != nil {
		return slices.Clone(partial.ItemUnits)
	}
	if !record.IsCart() {
		return []int64{cmp.Or(request.Quantity, record.Remaining)}
	}
	itemUnits := make([]int64, len(record.Items))
	if index := record.findReleasedIndex(request); index >= 0 {
		record.addToLineage(itemUnits, index, cmp.Or(request.Quantity, record.getOwnRemaining(index)))
		return itemUnits
	}
	for index, item := range record.Items {
		itemUnits[index] = item.Remaining
	}
	return itemUnits
}

// MakeIntent returns that of a request that returns units, as clients count them.
func MakeIntent(request *protocol.Request, units int64) CartReleaseRow {
	return CartReleaseRow{Operation: request.Operation, ReleaseID: request.ReleaseID, Pool: request.Pool, Quantity: request.Quantity, Units: units}
}

// GetRequest is the inverse of MakeIntent.
func (row *CartReleaseRow) GetRequest(grantID string) protocol.Request {
	return protocol.Request{Operation: row.Operation, ID: grantID, ReleaseID: row.ReleaseID, Pool: row.Pool, Quantity: row.Quantity}
}

// StartReturn must precede the first item of a release, cancel or expiry of a cart. If isSplit is set, its items may be
// returned in several batches.
func (ledger *Ledger) StartReturn(request *protocol.Request, record *Record, units int64, isSplit bool) {
	if index := record.findReleasedIndex(request); index >= 0 && record.getParentIndex(index) >= 0 {
		record.Order.Return = &PartialReturn{Intent: MakeIntent(request, units), ItemUnits: record.ListReturnedUnits(request)}
		if isSplit {
			ledger.PutRecord(request.ID, record)
		}
	}
	if isSplit && !failpoint.IsEnabled("cart_release_intent_not_saved") {
		ledger.BeginCartRelease(request.ID, new(MakeIntent(request, units)))
	}
}

// GetCartReleases returns the unfinished releases of carts by grant id. The caller must not modify them.
func (ledger *Ledger) GetCartReleases() map[string]*CartReleaseRow { return ledger.cartReleases }

// BeginCartRelease saves the intent of a release whose items may be returned in several batches. It keeps row.
func (ledger *Ledger) BeginCartRelease(grantID string, row *CartReleaseRow) {
	ledger.cartReleases[grantID] = row
	ledger.editCartRelease(grantID)
}

// editCartRelease returns an intent that the next Flush saves, or nil if grantID has none.
func (ledger *Ledger) editCartRelease(grantID string) *CartReleaseRow {
	row := ledger.cartReleases[grantID]
	if row != nil && !row.isDirty {
		row.isDirty, ledger.dirtyCartIDs = true, append(ledger.dirtyCartIDs, grantID)
	}
	return row
}

func (ledger *Ledger) flushCartReleases() {
	for _, grantID := range ledger.dirtyCartIDs {
		if row := ledger.cartReleases[grantID]; row != nil {
			ledger.store.PutRow(cartReleaseRowPrefix+grantID, ledger.encode(row))
			row.isDirty = false
		}
	}
	ledger.dirtyCartIDs = nil
}

// ReleaseItem is Release for an item that is not the last of its release. It saves only an event and the progress,
// since a record for each item would be quadratic in the size of the cart. Without an intent, Release must follow in this batch.
func (pool *Pool) ReleaseItem(id string, record *Record, eventType protocol.EventType, releaseID string) {
	ledger, index := pool.ledger, record.findItemIndex(pool.Name)
	units := record.takeReturnedUnits(index)
	pool.returnUnits(id, record, units)
	ledger.putItemEvent(id, record, makeReturnChange(eventType, releaseID, pool.Name, units))
	if row := ledger.editCartRelease(id); row != nil {
		row.ReturnedItems |= 1 << index
	}
}

// takeReturnedUnits returns an item's part of the return in progress, and removes it from any PartialReturn.
func (record *Record) takeReturnedUnits(index int) (units int64) {
	partial := record.getOrder().Return
	if partial == nil {
		return record.Items[index].Remaining
	}
	units, partial.ItemUnits[index] = partial.ItemUnits[index], 0
	return units
}

func (ledger *Ledger) subtractReturnedItems(id string, record *Record) {
	row := ledger.cartReleases[id]
	for index, item := range record.Items {
		if row != nil && row.ReturnedItems>>index&1 == 1 {
			units := record.takeReturnedUnits(index)
			record.Remaining, record.Items[index].Remaining = record.Remaining-units, item.Remaining-units
		}
	}
}

// EndCartRelease forgets an intent. It must be in the batch that returns the last item.
func (ledger *Ledger) EndCartRelease(grantID string) {
	delete(ledger.cartReleases, grantID)
	ledger.store.DeleteRow(cartReleaseRowPrefix + grantID)
}
