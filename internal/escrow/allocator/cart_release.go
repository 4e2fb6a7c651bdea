package allocator

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Returning a cart" in spec/carts.md.

// cartRelease is a release, cancel or expiry of a cart. Each item is a decrement of its own pool, and the last completes the call.
type cartRelease struct {
	record ledger.Record
	// units is what it returns in all, and pendingUnits the part whose decrements still wait.
	units, pendingUnits int64
	// waitingItems each hold a slot of their pool. One of those is the slot of the call.
	waitingItems []waitingItem
}

type waitingItem struct {
	pool *pool
	*decrement
}

// mayHaveEffect reports whether an item is returned or handed off.
func (cart *cartRelease) mayHaveEffect() bool {
	return cart.pendingUnits < cart.units || slices.ContainsFunc(cart.waitingItems, func(item waitingItem) bool { return item.handoff != nil })
}

// planItemDecrements returns the decrements that a call on a cart still needs, and their pools.
func (releaser *releaser) planItemDecrements(request *protocol.Request, record *ledger.Record, units int64) (pools []*pool, decrements []*decrement) {
	cart := &cartRelease{record: *record, units: units}
	for _, item := range record.Items {
		if item.Remaining > 0 && (request.Pool == "" || request.Pool == item.Pool) {
			planned := &decrement{units: cmp.Or(request.Quantity, item.Remaining), cart: cart}
			pools, decrements = append(pools, releaser.pools.touchPool(item.Pool)), append(decrements, planned)
			cart.pendingUnits += planned.units
		}
	}
	return pools, decrements
}

// releaseItems is releaseUnits for a cart. If an item has to wait, the intent commits with the first that does not.
func (releaser *releaser) releaseItems(current *call, record *ledger.Record, units int64) {
	request := &current.request
	pools, decrements := releaser.planItemDecrements(request, record, units)
	mustWait := func(index int) bool {
		return !pools[index].rights.Account.IsDeleted() && !releaser.fitsInSlack(pools[index], decrements[index].units, request.Operation)
	}
	var slotOwner *pool
	for index, pool := range pools {
		if !mustWait(index) {
			continue
		}
		if slotOwner = pool; !releaser.calls.canPark(pool, current) || releaser.calls.slots.overflow.GetCount(pool) > 0 {
			releaser.calls.rejectCall(pool, current)
			return
		}
	}
	owner := new(*current)
	if slotOwner != nil {
		owner = releaser.calls.parkWithoutLimit(slotOwner, current)
		if !failpoint.IsEnabled("cart_release_intent_not_saved") {
			releaser.ledger.BeginCartRelease(request.ID, &ledger.CartReleaseRow{
				Operation: request.Operation, ReleaseID: request.ReleaseID, Pool: request.Pool, Quantity: request.Quantity, Units: units,
			})
		}
	}
	for index, pool := range pools {
		switch decrements[index].call = owner; {
		case mustWait(index):
			releaser.addDecrement(pool, decrements[index])
		case pool.rights.Account.IsDeleted():
			releaser.applyToRecordOnly(pool, decrements[index])
		default:
			releaser.applyDecrement(pool, decrements[index], owner)
		}
	}
}

func (releaser *releaser) returnItem(pool *pool, decrement *decrement) {
	cart, owner := decrement.cart, decrement.call
	releaser.removeWaitingItem(pool, decrement)
	if cart.pendingUnits -= decrement.units; cart.pendingUnits > 0 {
		pool.rights.Account.ReleaseItem(owner.request.ID, &cart.record, ledger.ReturnEventTypes[owner.request.Operation], owner.request.ReleaseID)
		return
	}
	returnUnits(pool, &owner.request, &cart.record, decrement.units)
	if owner.isParked {
		releaser.ledger.EndCartRelease(owner.request.ID)
	}
	releaser.completeReturn(owner, &cart.record, cart.units)
}

func (releaser *releaser) addWaitingItem(pool *pool, added *decrement) {
	added.cart.waitingItems = append(added.cart.waitingItems, waitingItem{pool, added})
	if added.call.slotOwner != pool {
		releaser.calls.slots.selectTable(added.call).TakeSlot(pool)
	}
}

// removeWaitingItem frees the slot of pool at once, since the other items can wait for a whole outage. The last item's
// slot is freed with the call.
func (releaser *releaser) removeWaitingItem(pool *pool, removed *decrement) {
	cart := removed.cart
	if index := slices.Index(cart.waitingItems, waitingItem{pool, removed}); index >= 0 && len(cart.waitingItems) > 1 {
		cart.waitingItems = slices.Delete(cart.waitingItems, index, index+1)
		releaser.calls.slots.selectTable(removed.call).ReleaseSlot(pool)
		removed.call.slotOwner = cart.waitingItems[0].pool
	}
}

// moveToOverflow frees the slots of a cart's return, which cannot be rejected once it has an intent. No further return of a
// cart waits in those pools meanwhile, so each has at most the share in overflow that it once held.
func (releaser *releaser) moveToOverflow(current *decrement) {
	slots := &releaser.calls.slots
	for _, item := range current.cart.waitingItems {
		slots.selectTable(current.call).ReleaseSlot(item.pool)
		slots.overflow.TakeSlot(item.pool)
	}
	current.call.isInOverflow = true
}
