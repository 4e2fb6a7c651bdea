package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// The carts' part of spec/priority.md.

// contentionTime exceeds the wait of a cart that fetches its units without competition.
const contentionTime = 200 * time.Millisecond

// cart is a parked grant over several pools. It has a waiter in each of them, and takes no unit until it can take all.
type cart struct {
	items []cartItem
	// waiterCount is the cart's part of maxCartWaiters. It includes the observers of a choice.
	waiterCount int
	// optionCount is the number of options that a review of a choice evaluates.
	optionCount int
}

type cartItem struct {
	pool  *pool
	units int64
	// waiter is nil until the cart is parked.
	waiter *waiter
	// wasCovered ends the demand for an item while the cart is not obtainable.
	wasCovered bool
	// isObtainable is unset while the pool may not exist, the units may be unreachable, or an oversized quantity waits for a bound.
	isObtainable bool
}

func (item cartItem) isShort() bool { return item.units > item.pool.getAvailableUnits(item.waiter) }

// getItems accepts a nil cart.
func (cart *cart) getItems() []cartItem {
	if cart == nil {
		return nil
	}
	return cart.items
}

func (cart *cart) isCovered() bool { return !slices.ContainsFunc(cart.items, cartItem.isShort) }

func (cart *cart) isObtainable() bool {
	return !slices.ContainsFunc(cart.items, func(item cartItem) bool { return !item.isObtainable })
}

// isContended reports whether the cart has been waiting for several pools that are nearly sold out.
func (cart *cart) isContended(now, age time.Duration) bool {
	scarceCount := 0
	for _, item := range cart.items {
		if age >= contentionTime && item.isShort() && item.pool.proof.IsExhausted(now) {
			scarceCount++
		}
	}
	return scarceCount > 1
}

// acquireCart decides a call that needs the units of several pools, or makes it wait.
func (decider *decider) acquireCart(current *call, needed []protocol.Item) {
	items := make([]cartItem, 0, protocol.MaxCartItems)
	for _, item := range needed {
		pool := decider.pools.touchPool(item.Pool)
		if decider.isAbsent(pool) {
			decider.calls.failForPool(current, pool, protocol.CodePoolNotFound)
			return
		}
		if current.request.TTLMillis > 0 && !decider.hasRoomForHold(pool) {
			decider.calls.completeWithCode(current, protocol.CodeOverloaded)
			return
		}
		items = append(items, cartItem{pool: pool, units: item.Quantity})
	}
	for _, item := range items {
		decider.recordAttempt(item.pool)
	}
	if index := slices.IndexFunc(items, func(item cartItem) bool { return decider.isClosed(item.pool, current.getChannel()) }); index >= 0 {
		decider.rejectAsClosed(items[index].pool, current)
		return
	}
	for _, item := range items {
		if item.isShort() && decider.refuseIfSoldOut(item.pool, current, item.units, items) {
			return
		}
	}
	if index := slices.IndexFunc(items, cartItem.isShort); index >= 0 {
		decider.parkCart(items[index].pool, current, items)
	} else {
		decider.grantUnits(nil, current)
	}
}

// recordCartDemand counts a cart once it is granted.
func (decider *decider) recordCartDemand(record *ledger.Record) {
	if usesStreams {
		return
	}
	for item := range record.RangeItems {
		decider.pools.touchPool(item.Pool).rights.RecordDemand(decider.now.Monotonic, item.Remaining)
	}
}

func (decider *decider) recordAmendmentDemand(amended *amendment) {
	if usesStreams {
		return
	}
	for _, addition := range amended.ListAdditions() {
		decider.pools.touchPool(addition.Pool).rights.RecordDemand(decider.now.Monotonic, addition.Quantity)
	}
}

// parkCart returns nil if it has queued or rejected the call.
func (decider *decider) parkCart(slotOwner *pool, current *call, items []cartItem) (parked *call) {
	isAdmitted := current.choice != nil && current.choice.isAdmitted // A choice restarts for each option that it excludes.
	if !isAdmitted && !decider.calls.slots.cartWaiters.admitsCall(decider.now.Monotonic, slotOwner) {
		decider.queueCart(slotOwner, current, items)
		return nil
	}
	if parked = decider.calls.parkCall(slotOwner, current); parked == nil {
		return nil
	}
	parked.cart = &cart{items: append([]cartItem(nil), items...)} // slices.Clone would move the items of every cart to the heap.
	for index, item := range items {
		decider.pools.getProof(item.pool)
		parked.cart.items[index].isObtainable = item.pool.account != nil && !item.pool.rights.IsOversized(item.units)
		parked.cart.items[index].waiter = decider.addWaiter(item.pool, parked, index)
	}
	return parked
}

func (decider *decider) setObtainable(waiter *waiter, isObtainable bool) {
	if item := &waiter.cart.items[waiter.itemIndex]; isObtainable != item.isObtainable {
		item.isObtainable = isObtainable
		decider.pools.touchCart(waiter.cart)
	}
}

// gatherItem adds an item to need.CoveredUnits if the remaining free units cover it. It reports whether its units should
// instead be demanded from other shards.
func (cart *cart) gatherItem(itemIndex int, need *broker.Need) (isDemanded bool) {
	item := &cart.items[itemIndex]
	isCovered := item.units <= item.pool.account.GetFree()-need.CoveredUnits && !item.isShort()
	if item.wasCovered = item.wasCovered || isCovered; !cart.isObtainable() {
		return !item.wasCovered && !item.pool.rights.IsOversized(item.units)
	}
	if isCovered {
		need.CoveredUnits += item.units
	}
	return !isCovered
}

// hasOtherItems reports whether the free units that claimedUnits leaves cover all the items but that of matchedPool.
func (cart *cart) hasOtherItems(matchedPool *pool, claimedUnits map[*pool]int64) bool {
	return !slices.ContainsFunc(cart.items, func(item cartItem) bool {
		return item.pool != matchedPool && item.units > item.pool.getAvailableUnits(item.waiter)-claimedUnits[item.pool]
	})
}

// claimOtherItems is hasOtherItems, and adds the items to claimedUnits if they are covered.
func (cart *cart) claimOtherItems(matchedPool *pool, claimedUnits map[*pool]int64) bool {
	if !cart.hasOtherItems(matchedPool, claimedUnits) {
		return false
	}
	for _, item := range cart.items {
		if item.pool != matchedPool {
			claimedUnits[item.pool] += item.units
		}
	}
	return true
}
