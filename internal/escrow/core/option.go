package core

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// getUsableUnits returns the free units that the item may take now.
func (item *Item) getUsableUnits() int64 {
	if item.state == itemReserved {
		return item.neededUnits + item.Pool.getSpareUnits()
	}
	return item.Pool.getSpareUnits()
}

// selectOption returns the option to grant or to wait for, or nil with OutcomeSoldOut.
func (core *Core) selectOption(request *Request) (selected []Item, decision Decision) {
	if request.MinUnits > 0 {
		return core.selectChoiceOption(request)
	}
	if request.Items[0].IsUnknown {
		return request.Items, Decision{}
	}
	decision.Outcome = OutcomeGranted
	for index := range request.Items {
		if item := &request.Items[index]; item.getUsableUnits() < item.Units {
			if decision.Outcome = OutcomeWaiting; item.bound < item.Units {
				return nil, Decision{Outcome: OutcomeSoldOut, Pool: item.Pool}
			}
		}
	}
	return request.Items, decision
}

// candidate is the first option with the most units by some measure.
type candidate struct {
	items []Item
	units int64
}

func (best *candidate) consider(items []Item, units int64) {
	if units > best.units {
		*best = candidate{items, units}
	}
}

// selectChoiceOption prefers the most units that can be reached, and then the earliest option: see "Choices" in spec/orders.md.
// After timing.ChoiceWaitTime it settles for the units that the shard has.
func (core *Core) selectChoiceOption(request *Request) (selected []Item, decision Decision) {
	none, maxUnits := candidate{units: request.MinUnits - 1}, request.Items[0].Units
	free, reachable, possible := none, none, none
	lowestBound := int64(protocol.NoBound)
	for items := range request.rangeOptions {
		freeUnits, reachableUnits, possibleUnits := maxUnits, maxUnits, maxUnits
		for index := range items {
			item := &items[index]
			if reachableUnits = min(reachableUnits, item.reachableUnits); item.IsUnknown {
				freeUnits = 0
				continue
			}
			freeUnits, possibleUnits = min(freeUnits, item.getUsableUnits()), min(possibleUnits, item.bound)
			if item.bound < lowestBound {
				lowestBound, decision.Pool = item.bound, item.Pool
			}
		}
		possibleUnits = max(possibleUnits, freeUnits)
		free.consider(items, freeUnits)
		reachable.consider(items, max(freeUnits, min(reachableUnits, possibleUnits)))
		possible.consider(items, min(possibleUnits, request.MinUnits))
		if freeUnits == maxUnits {
			break
		}
	}
	best := reachable
	if free.items != nil && core.now-request.ArrivedAt >= timing.ChoiceWaitTime {
		best = free
	} else if best.items == nil {
		best = possible
	}
	if best.items == nil {
		return nil, Decision{Outcome: OutcomeSoldOut, Pool: decision.Pool}
	}
	decision = Decision{Outcome: OutcomeGranted, Option: best.items[0].Option, Units: best.units}
	for index := range best.items {
		if item := &best.items[index]; item.IsUnknown || item.getUsableUnits() < best.units {
			decision.Outcome = OutcomeWaiting
		}
	}
	return best.items, decision
}

// reviewRequest follows news about a waiting request's options.
func (core *Core) reviewRequest(request *Request) {
	switch selected, decision := core.selectOption(request); {
	case decision.Outcome == OutcomeSoldOut && core.isRefusalDelayed(request, decision.Pool):
		core.delayRefusal(request, decision.Pool)
	case decision.Outcome != OutcomeWaiting:
		request.complete(decision)
	case &selected[0] != &request.selected[0] || request.MinUnits > 0 && decision.Units != selected[0].neededUnits:
		request.waitFor(selected, decision.Units)
	}
}
