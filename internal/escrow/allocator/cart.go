package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Gathering" in spec/carts.md.

const (
	// epochMillis covers an invalidation, the transfers of its units, and the floors that follow their grants.
	epochMillis = 750
	// contentionTime exceeds the wait of a cart that fetches its units without competition.
	contentionTime = 200 * time.Millisecond
)

// cart is a parked grant over several pools. It has a waiter in each of them, and takes no unit until it can take all.
type cart struct {
	items []cartItem
}

type cartItem struct {
	pool  *pool
	units int64
	// wasCovered ends the demand for an item while the cart is not obtainable.
	wasCovered bool
	// isObtainable is unset while the pool may not exist, the units may be unreachable, or an oversized quantity waits for a bound.
	isObtainable bool
}

func newCartRecord(request *protocol.Request) ledger.Record {
	record := ledger.Record{TTLMillis: request.TTLMillis, Items: make([]ledger.Item, len(request.Cart.Items))}
	for index, item := range request.Cart.Items {
		record.Items[index] = ledger.Item{Pool: item.Pool, Quantity: item.Quantity}
		record.Quantity += item.Quantity
	}
	return record
}

func (item cartItem) isShort() bool { return item.units > item.pool.rights.Account.GetFree() }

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

// getRank orders claims by the epoch of their arrival, and then by site, so that the last units of all pools meet in one
// site. Each epoch has another first site.
func (leader *leader) getRank(age time.Duration) int64 {
	const siteBitCount = 16
	epoch := (leader.now.WallMillis - age.Milliseconds()) / epochMillis
	return epoch<<siteBitCount + (epoch+int64(leader.shard.GetSiteIndex()))%int64(len(leader.Cluster.Sites))
}

// acquireCart decides a new cart, or makes it wait.
func (decider *decider) acquireCart(current *call) {
	now, items := decider.now.Monotonic, make([]cartItem, 0, protocol.MaxCartItems)
	for _, item := range current.request.Cart.Items {
		pool := decider.pools.touchPool(item.Pool)
		if decider.isAbsent(pool) {
			decider.calls.failForPool(current, pool, protocol.CodePoolNotFound)
			return
		}
		if current.request.TTLMillis > 0 && !decider.hasRoomForHold(pool) {
			decider.calls.completeWithCode(current, protocol.CodeOverloaded)
			return
		}
		items = append(items, cartItem{pool: pool, units: item.Quantity, isObtainable: pool.rights.Account != nil})
	}
	closedIndex := slices.IndexFunc(items, func(item cartItem) bool { return decider.isClosed(item.pool) })
	for _, item := range items {
		if closedIndex < 0 && item.isShort() && decider.refuseIfSoldOut(item.pool, current, item.units) {
			// The cart is no demand for its other pools, whose units would be fetched in vain.
			item.pool.rights.RecordAttempt(now, item.units)
			return
		}
	}
	for _, item := range items {
		item.pool.rights.RecordAttempt(now, item.units)
	}
	switch shortIndex := slices.IndexFunc(items, cartItem.isShort); {
	case closedIndex >= 0:
		decider.rejectAsClosed(items[closedIndex].pool, current)
	case shortIndex < 0:
		decider.grantUnits(nil, current)
	default:
		decider.parkCart(items[shortIndex].pool, current, items)
	}
}

func (decider *decider) parkCart(slotOwner *pool, current *call, items []cartItem) {
	parked := decider.calls.parkCall(slotOwner, current)
	if parked == nil {
		return
	}
	parked.cart = &cart{items: append([]cartItem(nil), items...)} // slices.Clone would move the items of every cart to the heap.
	for index, item := range items {
		decider.pools.getProof(item.pool)
		item.pool.waiters = append(item.pool.waiters, &waiter{call: parked, itemIndex: index, rank: decider.getRank(0)})
	}
}

// gatherItem claims the units of a cart's item, and takes them from unclaimedUnits if those cover it. It reports whether
// they should instead be demanded from other shards.
func (decider *decider) gatherItem(waiter *waiter, need *broker.Need, unclaimedUnits *int64, needsBound bool) (isDemanded bool) {
	cart := waiter.cart
	item := &cart.items[waiter.itemIndex]
	if !item.isShort() {
		waiter.shortageSince = 0
	}
	isObtainable := (item.pool.rights.Account != nil || item.pool.isKnownToExist) && waiter.shortageSince == 0 && !needsBound
	if isObtainable != item.isObtainable {
		item.isObtainable = isObtainable
		decider.pools.touchCart(cart)
	}
	isCovered := item.units <= *unclaimedUnits
	if item.wasCovered = item.wasCovered || isCovered; !cart.isObtainable() {
		return !item.wasCovered
	}
	need.AddClaim(protocol.UnitClaim{Rank: waiter.rank, Home: decider.shard, Units: item.units})
	if isCovered {
		*unclaimedUnits -= item.units
	}
	return !isCovered
}

// claimIfStarved makes a grant of one pool compete like a cart once it has waited for an epoch. Overlapping carts that
// are each refused for another pool could otherwise retain its units for ever.
func (decider *decider) claimIfStarved(waiter *waiter, need *broker.Need, age time.Duration) {
	if age >= epochMillis*time.Millisecond && waiter.cart == nil && waiter.request.Operation == protocol.OperationGrant {
		waiter.rank = cmp.Or(waiter.rank, decider.getRank(age))
		need.AddClaim(protocol.UnitClaim{Rank: waiter.rank, Home: decider.shard, Units: waiter.getUnits()})
	}
}

// hasOtherItems reports whether the free units that claimedUnits leaves cover all the items but that of matchedPool.
func (cart *cart) hasOtherItems(matchedPool *pool, claimedUnits map[*pool]int64) bool {
	return !slices.ContainsFunc(cart.items, func(item cartItem) bool {
		return item.pool != matchedPool && item.units > item.pool.rights.Account.GetFree()-claimedUnits[item.pool]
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
