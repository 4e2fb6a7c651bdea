package core

import (
	"math/bits"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// A request waits in all its pools at once, with one rank. Each pool reserves its units in the order of the ranks, and gives
// reserved units to a peer's demand of a lower rank, or to a starving request. The first request thus completes, and no wait is circular.

type itemState uint8

const (
	itemAbsent    itemState = iota
	itemWatching            // It needs only the pool's bound.
	itemSuspended           // It also waits until its units are known to be reachable.
	itemWaiting
	itemReserved
)

// queue holds a pool's items in the order of their ranks.
type queue struct {
	// items also has absent ones, until compact. Those before start are all absent.
	items []*Item
	start int

	count, waitingCount, suspendedCount, lateCount int32
	// protectedUnits is the part of reservedUnits that starving requests have.
	reservedUnits, protectedUnits int64
	waitingUnits                  wideSum
	// These may be too low and too high. The scans that they cause correct them.
	minWaitingUnits, maxUnits int64
	// hasNewUnits is set from the arrival of units to the next advance, so that they go to the requests that wait for them.
	hasNewUnits bool
	// isGathering is set while a starving request keeps the available units.
	isGathering bool
}

// wideSum does not overflow with many quantities near protocol.MaxUnits.
type wideSum struct{ high, low uint64 }

func (sum *wideSum) add(units int64) {
	var carry uint64
	sum.low, carry = bits.Add64(sum.low, uint64(units), 0)
	sum.high += carry + uint64(units>>63)
}

func (sum *wideSum) get() int64 {
	if sum.high > 0 {
		return protocol.MaxUnits
	}
	return int64(min(sum.low, protocol.MaxUnits))
}

// getAvailableUnits returns the free units that no request has reserved.
func (pool *Pool) getAvailableUnits() int64 {
	return max(0, pool.account.GetFree()-pool.queue.reservedUnits)
}

// getSpareUnits returns the free units that a request may take without waiting its turn.
func (pool *Pool) getSpareUnits() int64 {
	if pool.queue.hasNewUnits || pool.queue.isGathering {
		return 0
	}
	return pool.getAvailableUnits()
}

// addNewUnits follows each rise of the available units.
func (pool *Pool) addNewUnits() {
	if pool.queue.waitingCount > 0 || pool.interest.urgency == protocol.UrgencyStarving {
		pool.queue.hasNewUnits = true
	}
	if pool.queue.count > 0 || pool.proof.maxQueryUnits > 0 {
		pool.touch()
	}
}

// ListRequests returns the requests that have an item of the pool.
func (pool *Pool) ListRequests() (requests []*Request) {
	for _, item := range pool.queue.items[pool.queue.start:] {
		if item.state != itemAbsent && (len(requests) == 0 || requests[len(requests)-1] != item.request) {
			requests = append(requests, item.request)
		}
	}
	return requests
}

// HasRequests reports whether ListRequests has a result.
func (pool *Pool) HasRequests() bool { return pool.queue.count > 0 }

func (queue *queue) addItem(item *Item) {
	if queue.count++; queue.count == 1 {
		queue.maxUnits = 0
	}
	item.state, queue.items, queue.maxUnits = itemWatching, append(queue.items, item), max(queue.maxUnits, item.Units)
}

func (item *Item) leaveQueue() {
	queue := &item.Pool.queue
	item.setState(itemAbsent)
	if queue.count--; item.request.isLate {
		queue.lateCount--
	}
	if item.Units > rebalance.SmallQuantity {
		item.Pool.proof.invalidate() // The scan that follows corrects maxUnits, and so ends the large query.
	}
}

func (item *Item) setState(state itemState) {
	if state == item.state {
		return
	}
	item.countUnits(-1)
	if queue := &item.Pool.queue; state == itemWaiting && (queue.waitingCount == 0 || item.neededUnits < queue.minWaitingUnits) {
		queue.minWaitingUnits = item.neededUnits
	}
	item.state = state
	item.countUnits(1)
	item.Pool.touch()
}

func (item *Item) countUnits(sign int32) {
	switch queue := &item.Pool.queue; item.state {
	case itemWaiting:
		queue.waitingCount += sign
		queue.waitingUnits.add(int64(sign) * item.neededUnits)
	case itemReserved:
		if queue.reservedUnits += int64(sign) * item.neededUnits; item.request.isStarving {
			queue.protectedUnits += int64(sign) * item.neededUnits
		}
	case itemSuspended:
		queue.suspendedCount += sign
	default:
	}
}

func (queue *queue) skipAbsent() {
	for queue.start < len(queue.items) && queue.items[queue.start].state == itemAbsent {
		queue.items[queue.start] = nil
		queue.start++
	}
}

func (queue *queue) compact() {
	if queue.skipAbsent(); len(queue.items) > 2*int(queue.count) {
		queue.items, queue.start = slices.DeleteFunc(queue.items, func(item *Item) bool { return item == nil || item.state == itemAbsent }), 0
	}
	if queue.count == 0 && cap(queue.items) > rebalance.MaxMatchCount {
		queue.items = nil
	}
}

// findFirstWaiting returns nil if no item waits for units.
func (queue *queue) findFirstWaiting() *Item {
	for index := queue.start; queue.waitingCount > 0; index++ {
		if queue.items[index].state == itemWaiting {
			return queue.items[index]
		}
	}
	return nil
}

// serveWaiters reserves the available units in order. A smaller request may overtake one that is not starving.
func (pool *Pool) serveWaiters(view *view) {
	queue := &pool.queue
	if queue.isGathering = false; queue.suspendedCount > 0 {
		pool.resumeRequests(view)
	}
	minUnits, skippedCount := int64(protocol.MaxUnits), int32(0)
	for index := queue.start; queue.waitingCount > 0 && index < len(queue.items); index++ {
		item := queue.items[index]
		if item.state != itemWaiting {
			continue
		}
		if item.request.isStarving {
			pool.preemptReservations(item.request.rank, item.neededUnits)
		}
		switch {
		case item.neededUnits <= pool.getAvailableUnits():
			item.setState(itemReserved)
			item.request.continueAfterReservation()
		case item.neededUnits <= pool.account.GetFree() && item.request.takeReservedUnits():
			item.request.grant()
		case item.request.isStarving && item.neededUnits <= pool.getTally(view, protocol.ScopePool).knownUnits:
			queue.isGathering = true
			return
		case pool.account.GetFree() < queue.minWaitingUnits:
			return
		default:
			minUnits, skippedCount = min(minUnits, item.neededUnits), skippedCount+1
		}
	}
	if skippedCount == queue.waitingCount { // Otherwise a preemption has added an item behind the scan.
		queue.minWaitingUnits = minUnits
	}
}

// takeReservedUnits reports whether the shard has all of the request's units, if it takes those that other requests have reserved
// while they wait for more. It then frees those. Otherwise requests that lack different pools would all wait.
func (request *Request) takeReservedUnits() bool {
	for index := range request.selected {
		item := &request.selected[index]
		if pool := item.Pool; item.state != itemReserved && (pool.queue.isGathering || item.neededUnits > pool.account.GetFree()-pool.queue.protectedUnits) {
			return false
		}
	}
	for index := range request.selected {
		item := &request.selected[index]
		queue := &item.Pool.queue
		for index := len(queue.items) - 1; item.state != itemReserved && item.neededUnits > item.Pool.getAvailableUnits(); index-- {
			if other := queue.items[index]; other.state == itemReserved && !other.request.isStarving {
				other.setState(itemWaiting)
			}
		}
	}
	return true
}

// preemptReservations frees the units of the latest requests after rank, until units are available.
func (pool *Pool) preemptReservations(rank, units int64) {
	queue := &pool.queue
	for index := len(queue.items) - 1; index >= queue.start && queue.reservedUnits > 0 && pool.getAvailableUnits() < units; index-- {
		if item := queue.items[index]; item.request.rank <= rank {
			return
		} else if item.state == itemReserved {
			item.setState(itemWaiting)
		}
	}
}

// refuseWaiters shows a lower bound to the items. It reports whether that has changed a request.
func (pool *Pool) refuseWaiters(view *view) (hasChanged bool) {
	queue, previous := &pool.queue, pool.proof.bound
	bound := view.floors.GetBound()
	if pool.proof.bound = bound; queue.count == 0 || (bound >= previous || bound >= queue.maxUnits) && (previous != protocol.NoBound || queue.maxUnits <= rebalance.SmallQuantity) {
		return false
	}
	queue.maxUnits = 0
	for index := queue.start; index < len(queue.items); index++ {
		item := queue.items[index]
		if item.state != itemAbsent && !item.IsUnknown && bound < min(item.bound, item.Units) {
			item.bound, hasChanged = bound, true
			pool.core.reviewRequest(item.request)
		}
		if item.state != itemAbsent {
			queue.maxUnits = max(queue.maxUnits, item.Units)
		}
	}
	return hasChanged
}
