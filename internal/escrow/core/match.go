package core

import (
	"math/bits"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// A match applies deferred returns and grants in one batch, so that no count that a shard relies on falls.

// maxMatchAttempts bounds the deferred returns whose pools one advance looks for among the requests, and the searches for each.
const maxMatchAttempts = 4

// match is some returns and requests of one pool. Only the first rebalance.MaxMatchCount of each are candidates.
type match struct {
	returns  []*Return
	requests []*Request
}

func (pool *Pool) matchReturns() {
	for index := 0; index < min(len(pool.returns.deferred), maxMatchAttempts) && pool.queue.waitingCount > 0; index++ {
		deferred := pool.returns.deferred
		if first := deferred[index]; first.IsMatchable && (index == 0 || !hasSameBlockers(first, deferred[index-1])) && pool.matchLike(first) {
			index = -1
		}
	}
}

func (deferred *Return) findUnits(pool *Pool) int64 {
	for _, item := range deferred.Items {
		if item.Pool == pool {
			return item.Units
		}
	}
	return 0
}

func (request *Request) findItem(pool *Pool) *Item {
	for index := range request.selected {
		if request.selected[index].Pool == pool {
			return &request.selected[index]
		}
	}
	return nil
}

// hasSameBlockers reports whether two returns would break the floors of the same pools.
func hasSameBlockers(left, right *Return) bool {
	lacksBlocker := func(from, in *Return) bool {
		return slices.ContainsFunc(from.Items, func(item ReturnItem) bool { return item.isBlocking() && in.findUnits(item.Pool) == 0 })
	}
	return !lacksBlocker(left, right) && !lacksBlocker(right, left)
}

// canTake reports whether the request needs every pool that blocks deferred, and has the units of its other pools.
func (request *Request) canTake(deferred *Return) bool {
	for index := range request.selected {
		if item := &request.selected[index]; item.getUsableUnits() < item.neededUnits && deferred.findUnits(item.Pool) == 0 {
			return false
		}
	}
	return request.IsSale && !slices.ContainsFunc(deferred.Items, func(item ReturnItem) bool { return item.isBlocking() && request.findItem(item.Pool) == nil })
}

// matchLike reports whether it has applied a match of returns with the same blockers as first.
func (pool *Pool) matchLike(first *Return) bool {
	var returnUnits rebalance.Quantities
	var returnBuffer [2][rebalance.MaxMatchCount]*Return
	var requestBuffer [2][rebalance.MaxMatchCount]*Request
	candidates := match{returnBuffer[0][:0], requestBuffer[0][:0]}
	for _, deferred := range pool.returns.deferred[:min(len(pool.returns.deferred), rebalance.MaxMatchCount)] {
		if deferred.IsMatchable && hasSameBlockers(first, deferred) {
			returnUnits.Add(deferred.findUnits(pool))
			candidates.returns = append(candidates.returns, deferred)
		}
	}
	pool.queue.skipAbsent()
	items := pool.queue.items[pool.queue.start:]
	for _, item := range items[:min(len(items), 4*rebalance.MaxMatchCount)] {
		if item.state == itemWaiting && len(candidates.requests) < rebalance.MaxMatchCount && item.request.canTake(first) {
			candidates.requests = append(candidates.requests, item.request)
		}
	}
	spareUnits := pool.getAvailableUnits()
	if pool.queue.isGathering {
		spareUnits = 0
	}
	for range maxMatchAttempts {
		var requestUnits rebalance.Quantities
		for _, request := range candidates.requests {
			requestUnits.Add(request.findItem(pool).neededUnits)
		}
		returnIndexes, requestIndexes := rebalance.FindMatch(&returnUnits, &requestUnits, spareUnits)
		if returnIndexes == 0 {
			break
		}
		found := match{appendSelected(returnBuffer[1][:0], candidates.returns, returnIndexes), appendSelected(requestBuffer[1][:0], candidates.requests, requestIndexes)}
		if found.isSafe() {
			pool.returns.deferred = slices.DeleteFunc(pool.returns.deferred, func(deferred *Return) bool { return slices.Contains(found.returns, deferred) })
			found.apply(pool.core)
			return true
		}
		// The selected requests may compete for the units of another pool.
		lastIndex := bits.Len32(requestIndexes) - 1
		candidates.requests = slices.Delete(candidates.requests, lastIndex, lastIndex+1)
	}
	return false
}

func appendSelected[Element any](selected, elements []Element, indexes uint32) []Element {
	for index, element := range elements {
		if indexes>>index&1 == 1 {
			selected = append(selected, element)
		}
	}
	return selected
}

// isSafe reports whether every pool has the units, and ends with no lower count unless nothing relies on that.
func (match *match) isSafe() bool {
	for _, deferred := range match.returns {
		if slices.ContainsFunc(deferred.Items, func(item ReturnItem) bool { return !match.isSafeIn(item.Pool) }) {
			return false
		}
	}
	for _, request := range match.requests {
		for index := range request.selected {
			if !match.isSafeIn(request.selected[index].Pool) {
				return false
			}
		}
	}
	return true
}

func (match *match) isSafeIn(pool *Pool) bool {
	var netUnits, reservedUnits int64
	for _, deferred := range match.returns {
		netUnits -= deferred.findUnits(pool)
	}
	for _, request := range match.requests {
		if item := request.findItem(pool); item != nil {
			if netUnits += item.neededUnits; item.state == itemReserved {
				reservedUnits += item.neededUnits
			}
		}
	}
	return netUnits <= pool.getAvailableUnits()+reservedUnits && (netUnits >= 0 || pool.isCountFree() || failpoint.IsEnabled("match_lowers_count"))
}

func (match *match) apply(core *Core) {
	for _, deferred := range match.returns {
		deferred.endDeferral()
		core.Host.ApplyReturn(deferred)
	}
	for _, request := range match.requests {
		request.grant()
	}
	for _, deferred := range match.returns {
		for _, item := range deferred.Items {
			if item.Pool.isCountFree() {
				core.RecordReturn([]ReturnItem{item})
			}
		}
	}
	core.Counters.MatchedReleases += uint64(len(match.returns))
}
