package traffic

import (
	"slices"
	"strconv"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkoutScripts are lifecycles that use extensions, conditional cancels and the other calls of a checkout.
var checkoutScripts = []func(*order){
	(*order).raceExtensionsWithExpiry,
	(*order).extendAndConfirm,
	(*order).raceSweepWithConfirm,
	(*order).sweepGrant,
	(*order).releaseItem,
	(*order).exceedLimit,
}

// runCheckout makes every second order a cart, and draws its lifecycle from either set of scripts.
func (order *order) runCheckout(pools []*loadPool) {
	if order.random.IntN(2) == 0 {
		order.fillCart(pools)
	}
	order.grant.Reference = `<"é"> ` + strconv.Itoa(order.random.Int())
	order.runScript(slices.Concat(orderScripts, slices.Repeat(checkoutScripts, 3)))
}

func (order *order) fillCart(pools []*loadPool) {
	items := order.grant.GetItems().ListItems()
	for _, index := range order.random.Perm(len(pools))[:1+order.random.IntN(record.MaxItemCount-1)] {
		if pool := pools[index]; pool != order.pool {
			items = append(items, record.Item{Pool: pool.getName(), Quantity: 1 + order.random.Int64N(3)})
			order.isScarce = order.isScarce || pool.isScarce()
		}
	}
	order.grant.Pool, order.grant.Quantity, order.grant.Items = "", 0, record.SortItems(items)
}

func (order *order) raceExtensionsWithExpiry() {
	if !order.sendGrant(raceTTL) {
		return
	}
	for index := range 4 {
		order.sleepUpTo(3 * raceTTL / 2)
		if !order.sendRequest(order.makeExtension(strconv.Itoa(index), raceTTL)).IsSuccess() {
			break
		}
	}
	order.waitForExpiry()
	order.sendRequest(order.makeExtension("0", raceTTL))
}

// extendAndConfirm needs its extension to outlast a failover. It repeats the calls in each later state of the grant.
func (order *order) extendAndConfirm() {
	if !order.sendGrant(2 * raceTTL) {
		return
	}
	extension, confirm := order.makeExtension("long", 3*time.Second), order.makeRequest(record.Confirm)
	order.sendConcurrently(extension, extension, order.makeExtension("short", time.Millisecond))
	order.sleepUpTo(time.Second)
	order.sendConcurrently(confirm, order.makeExtension("late", time.Second))
	order.sendRequest(extension)
	order.finishGrant()
	order.sendConcurrently(confirm, extension)
}

func (order *order) raceSweepWithConfirm() {
	if order.sendGrant(longTTL) {
		order.sleepUpTo(raceTTL)
		order.sendConcurrently(order.makeRequest(record.Confirm), order.makeRequest(record.CancelIfHeld), order.makeExtension("payment", time.Second))
		order.sendRequest(order.makeRequest(record.CancelIfHeld))
		order.finishGrant()
	}
}

func (order *order) sweepGrant() {
	order.sendConcurrently(order.grant, order.makeRequest(record.CancelIfHeld))
	order.finishGrant()
}

func (order *order) releaseItem() {
	if order.sendGrant(time.Second) {
		release := order.makeRequest(record.Release)
		if !order.grant.Items.IsEmpty() {
			release.Pool = order.poolName
		}
		order.sendConcurrently(release, release, order.makeExtension("payment", time.Second), order.makeRequest(record.Confirm))
		order.finishGrant()
	}
}

// exceedLimit must get sold_out from an open pool, but not from a closed one.
func (order *order) exceedLimit() {
	order.grant.Pool, order.grant.Quantity, order.grant.Items = order.poolName, order.pool.limit+1, record.Items{}
	order.sendGrant(0)
}

func (order *order) makeExtension(id string, ttl time.Duration) record.Request {
	return record.Request{Operation: record.Extend, GrantID: order.grant.GrantID, ID: id, TTLMillis: ttl.Milliseconds()}
}
