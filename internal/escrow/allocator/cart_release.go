package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Returning a cart" in spec/carts.md.

// cartRelease is a release, cancel or expiry of a cart, or the removals of an amendment. Each item is a decrement of its own pool, and the last completes the call.
type cartRelease struct {
	record ledger.Record
	// units is what the response reports, and pendingUnits the sum of the decrements that still wait.
	units, pendingUnits int64
	// hasEffect is set once an item is returned, or an amendment is saved.
	hasEffect bool
	// waitingItems each hold a slot of their pool. One of those is the slot of the call.
	waitingItems []waitingItem
}

type waitingItem struct {
	pool *pool
	*decrement
}

// mayHaveEffect reports whether an item is returned or handed off.
func (cart *cartRelease) mayHaveEffect() bool {
	return cart.hasEffect || slices.ContainsFunc(cart.waitingItems, func(item waitingItem) bool { return item.handoff != nil })
}

// planItemDecrements returns the decrements that a call on a cart still needs, and their pools.
func (releaser *releaser) planItemDecrements(request *protocol.Request, cart *cartRelease) (pools []*pool, decrements []*decrement) {
	cart.hasEffect = cart.hasEffect || request.Operation == protocol.OperationAmend
	for index, units := range cart.record.ListReturnedUnits(request) {
		if units > 0 {
			pools, decrements = append(pools, releaser.pools.touchPool(cart.record.Items[index].Pool)), append(decrements, &decrement{units: units, cart: cart})
			cart.pendingUnits += units
		}
	}
	return pools, decrements
}

func (releaser *releaser) mustItemWait(current *call, pool *pool, units int64) bool {
	return !pool.account.IsDeleted() && !releaser.fitsInSlack(pool, units, current.request.Operation)
}

// admitItemReturn rejects the call and returns false if units would have to wait in pool, and find no slot.
func (releaser *releaser) admitItemReturn(current *call, pool *pool, units int64) bool {
	isRejected := releaser.mustItemWait(current, pool, units) && (!releaser.calls.canPark(pool, current) || releaser.calls.slots.overflow.GetCount(pool) > 0)
	if isRejected {
		releaser.calls.rejectCall(pool, current)
	}
	return !isRejected
}

// releaseItems is releaseUnits for a cart.
func (releaser *releaser) releaseItems(current *call, record *ledger.Record, units int64) {
	for index, itemUnits := range record.ListReturnedUnits(&current.request) {
		if itemUnits > 0 && !releaser.admitItemReturn(current, releaser.pools.touchPool(record.Items[index].Pool), itemUnits) {
			return
		}
	}
	releaser.startItemReturns(new(*current), record, units)
}

// startItemReturns keeps owner. If an item has to wait, the intent commits with the first that does not.
func (releaser *releaser) startItemReturns(owner *call, record *ledger.Record, units int64) {
	cart := &cartRelease{record: *record, units: units}
	pools, decrements := releaser.planItemDecrements(&owner.request, cart)
	var slotOwner *pool
	for index, pool := range pools {
		if releaser.mustItemWait(owner, pool, decrements[index].units) {
			slotOwner = pool
		}
	}
	if slotOwner != nil {
		owner = releaser.calls.parkWithoutLimit(slotOwner, owner)
	}
	releaser.ledger.StartReturn(&owner.request, &cart.record, units, slotOwner != nil)
	for index, pool := range pools {
		switch decrements[index].call = owner; {
		case releaser.mustItemWait(owner, pool, decrements[index].units):
			releaser.addDecrement(pool, decrements[index])
		case pool.account.IsDeleted():
			releaser.applyToRecordOnly(pool, decrements[index])
		default:
			releaser.applyDecrement(pool, decrements[index], owner)
		}
	}
}

func (releaser *releaser) returnItem(pool *pool, decrement *decrement) {
	cart, owner := decrement.cart, decrement.call
	releaser.removeWaitingItem(pool, decrement)
	cart.hasEffect = true
	if cart.pendingUnits -= decrement.units; cart.pendingUnits > 0 {
		pool.account.ReleaseItem(owner.request.ID, &cart.record, ledger.ReturnEventTypes[owner.request.Operation], cart.record.GetChangeID(&owner.request))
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
