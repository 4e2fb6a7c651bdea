package core

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// Request needs all the items of one of its options. Every grant, cart, choice, addition and decrease has this form.
type Request struct {
	// Owner is the host's.
	Owner any
	// Items is sorted by option, best first.
	Items []Item
	// MinUnits is 0 unless the request is a choice. The items of a choice have equal Units, and it accepts as few as MinUnits.
	MinUnits  int64
	ArrivedAt time.Duration
	// RestartAt ends the wait with OutcomeRestart, unless it is 0.
	RestartAt time.Duration
	// IsSale is set if a grant raises each pool's count by the units that it takes, so that it can be matched with a return.
	IsSale bool

	rank int64
	// selected holds the items of the option that the request waits for.
	selected []Item
	// refuter is the pool whose bound has refused the request, while that refusal waits for a match.
	refuter                         *Pool
	isLate, isStarving, isCompleted bool
	// isSuspended is set while the request demands nothing, because its units may not be there.
	isSuspended bool
	// inlineItems saves most requests an allocation.
	inlineItems [2]Item
}

// Item is a request's part of one pool.
type Item struct {
	Pool  *Pool
	Units int64
	// Option is an index that the host chooses.
	Option uint8
	// IsAncestor makes the item wait for its units only when the others have theirs, since many requests share it.
	IsAncestor bool
	// IsUnknown is set on all items of an option that has a pool without an account. The option may be closed, so it
	// is neither granted nor refused. The host restarts the request once it knows more.
	IsUnknown bool

	state itemState
	// isFeasible is set once an oversized quantity is known to be reachable.
	isFeasible bool
	request    *Request
	// neededUnits is below Units if a choice settles for fewer. bound is the lowest since the request arrived.
	neededUnits, bound int64
	// shortSince is the time from which the reachable shards have had too few units, or 0. reachableUnits is their units
	// once that is certain, or protocol.NoBound.
	shortSince     time.Duration
	reachableUnits int64
}

// Outcome says how a request ends.
type Outcome uint8

// Outcomes.
const (
	OutcomeWaiting     Outcome = iota
	OutcomeGranted             // The shard has the units.
	OutcomeSoldOut             // Each option had too few at some instant since the request arrived.
	OutcomeUnreachable         // Only unreachable shards can have the rest.
	OutcomeTimeout
	OutcomeRestart // Request.RestartAt has passed.
)

// Decision is the result of a request.
type Decision struct {
	Outcome Outcome
	// Option is the one that is granted or waited for, and Units its units if the request is a choice.
	Option uint8
	Units  int64
	// Pool is the cause of a refusal.
	Pool *Pool
}

// rangeOptions yields the items of each option.
func (request *Request) rangeOptions(yield func([]Item) bool) {
	for items := request.Items; len(items) > 0; {
		length := 1
		for length < len(items) && items[length].Option == items[0].Option {
			length++
		}
		if !yield(items[:length]) {
			return
		}
		items = items[length:]
	}
}

// Decide returns the decision of a request that need not wait, and otherwise OutcomeWaiting. It keeps nothing of request.
// After a grant, each pool needs RecordGrant.
func (core *Core) Decide(request *Request) Decision {
	for index := range request.Items {
		item := &request.Items[index]
		item.neededUnits, item.bound, item.reachableUnits = item.Units, item.Pool.proof.bound, protocol.NoBound
	}
	selected, decision := core.selectOption(request)
	for index := range request.Items {
		item := &request.Items[index]
		if (selected == nil || item.Option <= decision.Option) && item.Pool.getSpareUnits() < item.Units {
			item.Pool.recordShortage(item.Units)
		}
	}
	if decision.Outcome == OutcomeSoldOut && request.MinUnits == 0 {
		decision.Pool.recordRefusal(request)
	}
	if decision.Outcome == OutcomeSoldOut && core.isRefusalDelayed(request, decision.Pool) {
		decision.Outcome = OutcomeWaiting
	}
	return decision
}

// recordRefusal counts a refused request as the pool's activity, by which a return expects a match.
func (pool *Pool) recordRefusal(request *Request) {
	pool.stock.activity.AddUnits(pool.core.now, rebalance.LimitDemand(request.Items[0].Units, pool.account.GetCreatedLimit()))
}

// Enqueue makes a copy of request wait, after Decide. Host.CompleteRequest or Cancel ends the wait.
func (core *Core) Enqueue(request *Request) *Request {
	waiting := new(*request)
	waiting.Items, waiting.rank = append(waiting.inlineItems[:0], request.Items...), core.ranks.TakeRank(core.now, core.wallMillis, core.Shard, len(core.Cluster.Sites))
	for index := range waiting.Items {
		item := &waiting.Items[index]
		item.request = waiting
		item.Pool.queue.addItem(item)
		item.Pool.touch()
	}
	core.requests.add(core.now, waiting)
	selected, decision := core.selectOption(waiting)
	if decision.Outcome == OutcomeSoldOut {
		core.delayRefusal(waiting, decision.Pool)
		selected = waiting.Items
	}
	waiting.waitFor(selected, decision.Units)
	return waiting
}

// Cancel ends a wait without a decision.
func (request *Request) Cancel() {
	request.isCompleted = true
	for index := range request.Items {
		request.Items[index].leaveQueue()
	}
}

func (request *Request) complete(decision Decision) {
	request.Cancel()
	request.Items[0].Pool.core.Host.CompleteRequest(request, decision)
}

func (request *Request) grant() {
	request.complete(Decision{Outcome: OutcomeGranted, Option: request.selected[0].Option, Units: request.selected[0].neededUnits})
}

// waitFor replaces the selected option. units is 0 unless the request is a choice.
func (request *Request) waitFor(selected []Item, units int64) {
	for index := range request.selected {
		request.selected[index].setState(itemWatching)
	}
	request.selected = selected
	for index := 0; index < len(selected) && units > 0; index++ {
		selected[index].neededUnits = units
	}
	request.setSuspended(selected[0].IsUnknown || slices.ContainsFunc(selected, Item.isOversized))
	for index := 0; index < len(selected) && request.refuter == nil && !request.isSuspended; index++ {
		selected[index].Pool.recordRequest(selected[index].neededUnits)
	}
}

func (item Item) isOversized() bool {
	pool := item.Pool
	return item.neededUnits > pool.getSpareUnits() &&
		rebalance.IsOversized(item.neededUnits, pool.account.GetCreatedLimit(), pool.core.Cluster, pool.core.Shard.GetSiteIndex())
}

// setSuspended moves the selected items into their pools' queues, or out of them.
func (request *Request) setSuspended(isSuspended bool) {
	request.isSuspended = isSuspended
	for index := range request.selected {
		switch item := &request.selected[index]; {
		case isSuspended:
			item.setState(itemSuspended)
		case request.refuter != nil && item.Pool != request.refuter, request.refuter == nil && item.IsAncestor:
			item.setState(itemWatching)
		default:
			item.setState(itemWaiting)
		}
	}
}

// continueAfterReservation lets the ancestors wait once the other items are reserved, and grants the request once all are.
func (request *Request) continueAfterReservation() {
	isCovered := true
	for index := range request.selected {
		if item := &request.selected[index]; !item.IsAncestor && item.state != itemReserved && request.refuter == nil {
			return
		}
	}
	for index := range request.selected {
		item := &request.selected[index]
		if item.state == itemWatching && item.neededUnits <= item.Pool.getSpareUnits() {
			item.setState(itemReserved)
		} else if item.state != itemReserved {
			item.setState(itemWaiting)
			isCovered = false
		}
	}
	if isCovered {
		request.grant()
	}
}
