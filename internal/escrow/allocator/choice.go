package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/proof"
)

// "Choices" in spec/orders.md. A choice waits as a cart for its best option, and restarts when another becomes better.

// observerIndex is the itemIndex of a waiter that takes no units. It asks for the bound of another option, so that all
// proofs run concurrently.
const observerIndex = -1

// choice is what a call has learned since it arrived.
type choice struct {
	// bounds has the lowest bound of each requested pool or of its ancestors.
	bounds       []bound
	missingPools []string
	selected     protocol.Item
	nextReviewAt time.Duration
	// isAdmitted is set once the call has had waiters.
	isAdmitted bool
}

type bound struct {
	units int64
	pool  string
}

// option is one open pool of a choice. None of its numbers exceeds the requested quantity.
type option struct {
	// lineage has the pool, and then the ancestors that the shard knows.
	lineage []*pool
	// freeUnits is what the shard could grant now, and maxUnits what no bound excludes. reachableUnits lies between them.
	freeUnits, reachableUnits, maxUnits int64
}

func (waiter *waiter) isObserver() bool { return waiter.itemIndex == observerIndex }

func (waiter *waiter) requestBound(now time.Duration, pool *pool, need *proof.Need) {
	if units := waiter.getUnits(); units > pool.getSpareUnits() && !pool.proof.ProvesSoldOut(now, waiter.arrivedAt, units) {
		need.AddRequest(units, waiter.arrivedAt, false)
		if now-waiter.arrivedAt >= timing.ChoiceWaitTime { // An observer makes no demand, so no recall would make the members report their counts.
			need.RequestsEstimate, need.RequestsCounts = true, true
		}
	}
}

func (current *call) makeRecord() ledger.Record {
	if current.choice != nil {
		return ledger.NewChoiceRecord(&current.request, current.choice.selected)
	}
	return ledger.NewRecord(&current.request)
}

// listOptions updates the bounds. It ends with the first pool whose free units fill the request, since no later one is better.
// A new call ignores the bound of a pool with a waiting decrement, because it may be its match.
func (decider *decider) listOptions(current *call, isNew bool) (options []option, closedPool *pool) {
	state := current.choice
	// evaluations is by position in a lineage, so that consecutive options share those of their ancestors.
	var evaluations [protocol.MaxPoolLevels]poolEvaluation
	for index, item := range current.request.Cart.Items {
		row := decider.pools.getPool(item.Pool)
		ancestors := row.account.GetAncestors()
		next := option{lineage: append(make([]*pool, 0, 1+len(ancestors)), row), freeUnits: item.Quantity, reachableUnits: item.Quantity}
		for _, ancestor := range ancestors {
			next.lineage = append(next.lineage, decider.pools.getPool(ancestor))
		}
		for _, pool := range next.lineage {
			if !current.isParked || pool.wakeAt == deadline.Never { // The advance of an unknown name frees its state.
				decider.pools.markTouched(pool)
			}
		}
		if slices.ContainsFunc(next.lineage, func(pool *pool) bool { return decider.isAbsent(pool) || slices.Contains(state.missingPools, pool.name) }) {
			continue
		}
		if index := slices.IndexFunc(next.lineage, func(pool *pool) bool { return decider.isClosed(pool, current.request.Channel) }); index >= 0 {
			closedPool = cmp.Or(closedPool, next.lineage[index])
			continue
		}
		isExcluded := state.bounds[index].units < current.request.Cart.MinQuantity // Its bound only falls, and caps its estimate.
		for level, pool := range next.lineage {
			spareUnits := pool.getSpareUnits()
			if next.freeUnits = min(next.freeUnits, spareUnits); spareUnits >= item.Quantity || pool.proof == nil || isExcluded {
				continue
			}
			if evaluations[level].pool != pool {
				evaluations[level] = decider.evaluatePool(pool, current.arrivedAt)
			}
			if units := evaluations[level].maxUnits; units < state.bounds[index].units && (!isNew || len(pool.decrements) == 0) {
				state.bounds[index] = bound{units, pool.name}
			}
			next.reachableUnits = min(next.reachableUnits, evaluations[level].reachableUnits)
		}
		next.maxUnits = max(next.freeUnits, min(item.Quantity, state.bounds[index].units))
		next.reachableUnits = max(next.freeUnits, min(next.reachableUnits, next.maxUnits))
		if slices.ContainsFunc(next.lineage, decider.isSaleUnknown) { // The option may be closed, so its bound refuses nothing yet.
			next.maxUnits = item.Quantity
		}
		if options = append(options, next); next.freeUnits == item.Quantity {
			break
		}
	}
	return options, closedPool
}

// poolEvaluation is what a pool's proof shows to one call. Either number can be protocol.NoBound.
type poolEvaluation struct {
	pool                     *pool
	maxUnits, reachableUnits int64
}

func (decider *decider) evaluatePool(pool *pool, arrivedAt time.Duration) poolEvaluation {
	now := decider.now.Monotonic
	evaluation := poolEvaluation{pool: pool, maxUnits: pool.proof.GetBound(now, arrivedAt), reachableUnits: protocol.NoBound}
	if estimate := pool.proof.GetEstimate(now); estimate.IsComplete && estimate.HasUnreachable && estimate.ValidAt >= arrivedAt {
		evaluation.reachableUnits = estimate.FreeUnits
	}
	return evaluation
}

// selectOption returns the first option with the most units, or an index of -1 if every bound is below the minimum.
func (decider *decider) selectOption(current *call, options []option) (index int, units int64) {
	minQuantity := current.request.Cart.MinQuantity
	findBest := func(getUnits func(option) int64) bool {
		index, units = -1, minQuantity-1
		for candidateIndex, candidate := range options {
			if getUnits(candidate) > units {
				index, units = candidateIndex, getUnits(candidate)
			}
		}
		return index >= 0
	}
	isWaitOver := decider.now.Monotonic-current.arrivedAt >= timing.ChoiceWaitTime
	if !(isWaitOver && findBest(func(candidate option) int64 { return candidate.freeUnits })) &&
		!findBest(func(candidate option) int64 { return candidate.reachableUnits }) {
		findBest(func(candidate option) int64 { return min(candidate.maxUnits, minQuantity) })
	}
	return index, units
}

// acquireChoice decides a new or restarted choice, or makes it wait.
func (decider *decider) acquireChoice(current *call) {
	request, isNew := &current.request, current.choice == nil
	if isNew {
		current.choice = &choice{bounds: slices.Repeat([]bound{{units: protocol.NoBound}}, len(request.Cart.Items))}
	}
	options, closedPool := decider.listOptions(current, isNew)
	index, units := decider.selectOption(current, options)
	if isNew {
		decider.recordChoiceAttempt(current, options, index)
	}
	switch {
	case len(options) == 0 && closedPool != nil:
		decider.rejectAsClosed(closedPool, current)
	case len(options) == 0:
		decider.calls.failForPool(current, decider.pools.touchPool(request.Cart.Items[0].Pool), protocol.CodePoolNotFound)
	case index < 0 && len(request.Cart.Items) == 1:
		decider.saveSoldOut(current, current.choice.bounds[0].pool)
	case index < 0:
		decider.saveSoldOut(current, "")
	case request.TTLMillis > 0 && slices.ContainsFunc(options[index].lineage, func(pool *pool) bool { return !decider.hasRoomForHold(pool) }):
		decider.calls.completeWithCode(current, protocol.CodeOverloaded)
	default:
		current.choice.selected = protocol.Item{Pool: options[index].lineage[0].name, Quantity: units}
		if options[index].freeUnits >= units {
			decider.grantUnits(nil, current)
		} else {
			decider.parkChoice(current, options, index)
		}
	}
}

// recordChoiceAttempt counts a new call in the options up to the selected one, and keeps their bounds available for the next.
func (decider *decider) recordChoiceAttempt(current *call, options []option, selectedIndex int) {
	if selectedIndex >= 0 {
		options = options[:selectedIndex+1]
	}
	var countedPools []*pool
	for _, counted := range options {
		for _, pool := range counted.lineage {
			if slices.Contains(countedPools, pool) {
				continue
			}
			countedPools = append(countedPools, pool)
			decider.recordOption(pool)
			if quantity := current.request.Cart.Items[0].Quantity; pool.getSpareUnits() < quantity {
				decider.pools.getProof(pool).RecordShortage(decider.now.Monotonic, quantity)
			}
		}
	}
}

// reportChoice counts a completed choice in the status of one option and its ancestors: the option that granted it, or else the first.
func (calls *callTable) reportChoice(current *call, code protocol.Code) {
	name := current.request.Cart.Items[0].Pool
	if code == protocol.CodeOK && current.choice.selected.Pool != "" {
		name = current.choice.selected.Pool
	}
	option := calls.pools.touchPool(name)
	option.reportedAttempts.Record(calls.now.Monotonic)
	for _, ancestor := range option.account.GetAncestors() {
		calls.pools.touchPool(ancestor).reportedAttempts.Record(calls.now.Monotonic)
	}
}

func (decider *decider) parkChoice(current *call, options []option, selectedIndex int) {
	waitedPools := slices.Clip(options[selectedIndex].lineage)
	items := make([]cartItem, len(waitedPools))
	for index, pool := range waitedPools {
		items[index] = cartItem{pool: pool, units: current.choice.selected.Quantity}
	}
	parked := decider.parkCart(waitedPools[0], current, items)
	if parked == nil {
		return
	}
	limit := &decider.calls.slots.cartWaiters
	parked.cart.optionCount = len(parked.request.Cart.Items)
	limit.optionCount += parked.cart.optionCount
	parked.choice.isAdmitted = true
	decider.scheduleReview(parked)
	for _, other := range options {
		for _, pool := range other.lineage {
			if other.maxUnits >= current.request.Cart.MinQuantity && !slices.Contains(waitedPools, pool) {
				waitedPools = append(waitedPools, pool)
				decider.pools.getProof(pool)
				decider.addWaiter(pool, parked, observerIndex)
			}
		}
	}
}

// scheduleReview exempts one review of each call from the limit: that at the end of ChoiceWaitTime.
func (decider *decider) scheduleReview(parked *call) {
	now, state := decider.now.Monotonic, parked.choice
	state.nextReviewAt = decider.calls.slots.cartWaiters.getNextReviewTime(now)
	if waitEndsAt := parked.arrivedAt + timing.ChoiceWaitTime; now < waitEndsAt {
		state.nextReviewAt = min(state.nextReviewAt, waitEndsAt)
	}
}

// hasBetterOption reviews a parked choice at most once per tick.
func (decider *decider) hasBetterOption(parked *call) bool {
	return decider.now.Monotonic >= parked.choice.nextReviewAt && decider.reviewChoice(parked)
}

// reviewChoice reports whether a parked choice must restart.
func (decider *decider) reviewChoice(parked *call) bool {
	state := parked.choice
	decider.scheduleReview(parked)
	options, _ := decider.listOptions(parked, false)
	index, units := decider.selectOption(parked, options)
	return index < 0 || state.selected != protocol.Item{Pool: options[index].lineage[0].name, Quantity: units}
}

// restartChoice first reads the bounds, which a pool without waiters may drop.
func (decider *decider) restartChoice(parked *call) {
	decider.listOptions(parked, false)
	decider.calls.restartCall(parked)
}
