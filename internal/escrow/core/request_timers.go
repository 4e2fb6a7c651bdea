package core

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// The reasons for these values are in journal/stream-core.md.
const (
	// A request is checked once it is late, and then every checkInterval. Most end before.
	lateTime      = timing.ChoiceWaitTime
	checkInterval = 100 * time.Millisecond
	// starvationTime exceeds the wait for the units of one slot.
	starvationTime = 600 * time.Millisecond
	// Within recentReturnTime of a deferred return, a refusal waits refusalDelay for a match.
	recentReturnTime = 250 * time.Millisecond
	refusalDelay     = 20 * time.Millisecond
	// maxDelayedCount requests nearly always have a subset that matches a return.
	maxDelayedCount = 8
)

// requestTimers has a queue for each delay, so that each is in order. A completed request stays until it reaches the front.
type requestTimers struct {
	firstChecks, laterChecks, refusals fifo[requestTimer]
}

type requestTimer struct {
	at      time.Duration
	request *Request
}

func (timers *requestTimers) add(now time.Duration, request *Request) {
	timers.firstChecks.push(requestTimer{now + lateTime, request})
}

func (timers *requestTimers) rangeWaiting(yield func(*Request) bool) {
	for _, queue := range [...]*fifo[requestTimer]{&timers.laterChecks, &timers.firstChecks} {
		for _, timer := range queue.listElements() {
			if !timer.request.isCompleted && !yield(timer.request) {
				return
			}
		}
	}
}

// getFirstTime drops the completed requests at the front of queue.
func getFirstTime(queue *fifo[requestTimer]) time.Duration {
	for ; queue.getLength() > 0; queue.pop() {
		if first := queue.getFirst(); !first.request.isCompleted {
			return first.at
		}
	}
	return deadline.Never
}

func (timers *requestTimers) getNextDeadline() time.Duration {
	return min(getFirstTime(&timers.firstChecks), getFirstTime(&timers.laterChecks), getFirstTime(&timers.refusals))
}

func (timers *requestTimers) checkDueRequests(now time.Duration) {
	for getFirstTime(&timers.refusals) <= now {
		request := timers.refusals.pop().request
		request.complete(Decision{Outcome: OutcomeSoldOut, Pool: request.refuter})
	}
	for _, queue := range [...]*fifo[requestTimer]{&timers.laterChecks, &timers.firstChecks} {
		for getFirstTime(queue) <= now {
			request := queue.pop().request
			if request.Items[0].Pool.core.checkRequest(request); !request.isCompleted {
				timers.laterChecks.push(requestTimer{deadline.AlignUp(now+checkInterval/2, checkInterval), request})
			}
		}
	}
}

// isRefusalDelayed reports whether a request that refuter's bound refuses should first wait for a return to match.
func (core *Core) isRefusalDelayed(request *Request, refuter *Pool) bool {
	returns := &refuter.returns
	return request.IsSale && request.MinUnits == 0 && core.now-request.ArrivedAt < refusalDelay &&
		(len(returns.deferred) > 0 || returns.deferredAt != 0 && core.now-returns.deferredAt < recentReturnTime)
}

func (core *Core) delayRefusal(request *Request, refuter *Pool) {
	if request.refuter == nil {
		request.refuter = refuter
		core.requests.refusals.push(requestTimer{core.now + refusalDelay, request})
		request.setSuspended(false) // It waits only for a match, and so draws no units of its other pools.
	}
}

// refuseSurplusRequests ends the oldest delayed refusals while a match has enough candidates without them.
func (pool *Pool) refuseSurplusRequests() {
	for pool.queue.waitingCount > maxDelayedCount {
		pool.queue.skipAbsent()
		oldest := pool.queue.findFirstWaiting().request
		if oldest.refuter != pool {
			return
		}
		oldest.complete(Decision{Outcome: OutcomeSoldOut, Pool: pool})
	}
}

// checkRequest raises the urgency of a request that has waited long, and ends it if it cannot succeed.
func (core *Core) checkRequest(request *Request) {
	age := core.now - request.ArrivedAt
	if request.RestartAt != 0 && core.now >= request.RestartAt {
		request.complete(Decision{Outcome: OutcomeRestart})
		return
	}
	isStarving := age >= starvationTime
	for index := range request.Items {
		item := &request.Items[index]
		if !request.isLate {
			item.Pool.queue.lateCount++
		}
		if !request.isLate || isStarving != request.isStarving {
			item.Pool.touch()
		}
		if isStarving && !request.isStarving && item.state == itemReserved {
			item.Pool.queue.protectedUnits += item.neededUnits
		}
		item.checkReachableUnits()
	}
	request.isLate, request.isStarving = true, isStarving
	if core.reviewRequest(request); request.isCompleted {
		return
	}
	isShort := false
	for index := range request.selected {
		item := &request.selected[index]
		if item.reachableUnits < item.neededUnits {
			request.complete(Decision{Outcome: OutcomeUnreachable, Pool: item.Pool})
			return
		}
		isShort = isShort || item.shortSince != 0
	}
	switch {
	case age >= timing.ShardCallTimeout:
		request.complete(request.explainTimeout())
	case isShort && !request.isSuspended:
		request.setSuspended(true) // Its reservations would only block other requests.
	case request.isSuspended && !request.selected[0].IsUnknown:
		request.resumeIfFeasible()
	}
}

// explainTimeout names unreachable rights as the reason if a pool that lacks units has some.
func (request *Request) explainTimeout() Decision {
	for index := range request.selected {
		if item := &request.selected[index]; item.state != itemReserved {
			if view := item.Pool.makeView(); item.Pool.getTally(&view, protocol.ScopePool).isPartial {
				return Decision{Outcome: OutcomeUnreachable, Pool: item.Pool}
			}
		}
	}
	return Decision{Outcome: OutcomeTimeout}
}

// checkReachableUnits samples the units of the reachable shards, if others are unreachable. Reports are not from one instant, so
// a shortage is certain only once every source has reported again.
func (item *Item) checkReachableUnits() {
	pool, now := item.Pool, item.Pool.core.now
	if item.reachableUnits = protocol.NoBound; item.state == itemReserved {
		item.shortSince = 0
		return
	}
	view := pool.makeView()
	if !item.IsUnknown {
		item.bound = min(item.bound, view.floors.GetCurrentBound())
	}
	total := pool.getTally(&view, protocol.ScopePool)
	switch {
	case total.isInexact || total.knownUnits >= item.neededUnits || pool.getReach(&total, protocol.ScopePool, nil) != protocol.ReachPartial:
		item.shortSince = 0
	case item.shortSince == 0:
		item.shortSince, item.isFeasible = now, false
	case now-total.reportAge >= item.shortSince:
		item.reachableUnits = total.knownUnits
	}
}

// resumeRequests lets the suspended requests wait whose units are known to be reachable.
func (pool *Pool) resumeRequests(view *view) {
	knownUnits := pool.getTally(view, protocol.ScopePool).knownUnits
	for _, item := range pool.queue.items[pool.queue.start:] {
		if item.state == itemSuspended && !item.IsUnknown && item.neededUnits <= knownUnits {
			item.shortSince, item.isFeasible = 0, true
			item.request.resumeIfFeasible()
		}
	}
}

func (request *Request) resumeIfFeasible() {
	for index := range request.selected {
		if item := &request.selected[index]; item.shortSince != 0 || !item.isFeasible && item.isOversized() {
			return
		}
	}
	request.setSuspended(false)
}
