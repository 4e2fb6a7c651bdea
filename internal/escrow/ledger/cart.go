package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The steps of spec/carts.md.

// RangeItems yields the items of a cart, or the only item of any other record.
func (record *Record) RangeItems(yield func(Item) bool) {
	if !record.IsCart() {
		yield(Item{record.Pool, record.Quantity, record.Remaining, record.ConfirmedUnits, record.PreviousGrantID})
	}
	for _, item := range record.Items {
		if !yield(item) {
			return
		}
	}
}

// IsCart reports whether the id was requested with a list of items.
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

// GrantCart is Pool.Grant for all the items of a cart.
func (ledger *Ledger) GrantCart(id string, record *Record) {
	for index := range record.Items {
		item := &record.Items[index]
		item.Remaining, item.PreviousGrantID = item.Quantity, ledger.GetPool(item.Pool).allocateUnits(id, item.Quantity, record.ExpiresAtMillis != 0)
	}
	ledger.saveGrant(id, record)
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

// ReleaseItem is Release for a whole item that is not the last of its release. It saves only an event and the progress,
// since a record for each item would be quadratic in the size of the cart. Without an intent, Release must follow in this batch.
func (pool *Pool) ReleaseItem(id string, record *Record, eventType protocol.EventType, releaseID string) {
	ledger, index := pool.ledger, record.findItemIndex(pool.Name)
	units := record.Items[index].Remaining
	pool.returnUnits(id, record, units)
	ledger.putItemEvent(id, record, change{eventType, releaseID, pool.Name, units})
	if row := ledger.editCartRelease(id); row != nil {
		row.ReturnedItems |= 1 << index
	}
}

func (ledger *Ledger) subtractReturnedItems(id string, record *Record) {
	row := ledger.cartReleases[id]
	for index, item := range record.Items {
		if row != nil && row.ReturnedItems>>index&1 == 1 {
			record.Remaining, record.Items[index].Remaining = record.Remaining-item.Remaining, 0
		}
	}
}

// EndCartRelease forgets an intent. It must be in the batch that returns the last item.
func (ledger *Ledger) EndCartRelease(grantID string) {
	delete(ledger.cartReleases, grantID)
	ledger.store.DeleteRow(cartReleaseRowPrefix + grantID)
}
