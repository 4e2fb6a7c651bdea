package allocator

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/core"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Every call that needs free units becomes a list of options, each a list of pools with their ancestors. One function checks
// those, so no kind of request can skip a check.

// exclusion is why an option cannot be granted.
type exclusion struct {
	code protocol.Code
	pool *pool
}

func (host *streamCore) acquireUnits(current *call) {
	request := &host.request
	*request = core.Request{Items: request.Items[:0], ArrivedAt: current.arrivedAt, IsSale: current.request.Operation.IsSale()}
	if excluded := host.addOptions(current, request); len(request.Items) == 0 {
		host.rejectExcluded(current, excluded)
		return
	}
	decision := host.units.Decide(request)
	if request.IsSale && !current.isRestarted {
		host.recordAttempts(request, decision)
	}
	if decision.Outcome != core.OutcomeWaiting {
		host.applyDecision(current, request, decision)
		return
	}
	parked := host.calls.parkCall(request.Items[0].Pool.Owner.(*pool), current)
	if parked == nil {
		return
	}
	if request.Owner = parked; parked.amendment != nil && parked.amendment.expiresAt != deadline.Never {
		request.RestartAt = parked.amendment.expiresAt
	}
	host.units.Enqueue(request)
	for _, item := range request.Items {
		host.decider.watchClosing(item.Pool.Owner.(*pool))
	}
}

// addOptions gives request the call's admitted options. It returns the reason that the call gets if there is none.
func (host *streamCore) addOptions(current *call, request *core.Request) (excluded exclusion) {
	switch cart := current.request.Cart; {
	case current.amendment != nil:
		return host.addOption(current, request, 0, current.amendment.ListAdditions())
	case current.request.IsChoice():
		if request.MinUnits = cart.MinQuantity; current.choice == nil {
			current.choice = &choice{}
		}
		for index := range cart.Items {
			if next := host.addOption(current, request, uint8(index), cart.Items[index:index+1]); excluded.code == 0 || excluded.code == protocol.CodePoolNotFound && next.code != excluded.code {
				excluded = next
			}
		}
		return excluded
	case cart != nil:
		return host.addOption(current, request, 0, cart.Items)
	default:
		return host.addOption(current, request, 0, []protocol.Item{{Pool: current.request.Pool, Quantity: current.getUnits()}})
	}
}

// addOption adds nothing if it returns an exclusion. The additions of an amendment already include the ancestors' units.
func (host *streamCore) addOption(current *call, request *core.Request, option uint8, named []protocol.Item) exclusion {
	start := len(request.Items)
	for _, item := range named {
		request.Items = append(request.Items, core.Item{Pool: host.pools.getPool(item.Pool).units, Units: item.Quantity, Option: option})
	}
	for index := 0; index < len(named) && request.IsSale; index++ {
		for _, name := range request.Items[start+index].Pool.Owner.(*pool).account.GetAncestors() {
			ancestor, units := host.pools.getPool(name).units, named[index].Quantity
			ancestorIndex := slices.IndexFunc(request.Items[start:], func(item core.Item) bool { return item.Pool == ancestor })
			if current.amendment != nil {
				units = 0
			}
			if ancestorIndex >= 0 {
				item := &request.Items[start+ancestorIndex]
				item.Units, item.IsAncestor = item.Units+units, true
			} else if units > 0 {
				request.Items = append(request.Items, core.Item{Pool: ancestor, Units: units, Option: option, IsAncestor: true})
			}
		}
	}
	excluded := host.checkOption(current, request.Items[start:])
	if excluded.code != 0 {
		request.Items = request.Items[:start]
	}
	return excluded
}

// checkOption returns the first of these that applies to any of the items: its pool is absent, full of holds, or closed.
func (host *streamCore) checkOption(current *call, items []core.Item) (excluded exclusion) {
	isUnknown := false
	for _, item := range items {
		pool := item.Pool.Owner.(*pool)
		if pool.account == nil || pool.account.IsDeleted() {
			isUnknown = true
			host.pools.markTouched(pool) // Its advance asks the origin, or frees its state.
		}
		switch {
		case excluded.code == protocol.CodePoolNotFound:
		case host.decider.isAbsent(pool) || current.choice != nil && slices.Contains(current.choice.missingPools, pool.name):
			excluded = exclusion{protocol.CodePoolNotFound, pool}
		case current.request.TTLMillis > 0 && !host.decider.hasRoomForHold(pool):
			excluded = exclusion{protocol.CodeOverloaded, pool}
		case excluded.code == 0 && current.request.Operation.IsSale() && host.decider.isClosed(pool, current.getChannel()):
			excluded = exclusion{protocol.CodePoolClosed, pool}
		}
	}
	for index := range items {
		if items[index].IsUnknown = isUnknown; excluded.code == protocol.CodePoolClosed && !current.isRestarted && current.choice == nil {
			host.recordAttempt(items[index].Pool.Owner.(*pool))
			host.reporter.recordActivity(items[index].Pool.Owner.(*pool))
		}
	}
	return excluded
}

func (host *streamCore) rejectExcluded(current *call, excluded exclusion) {
	switch request := &current.request; {
	case excluded.code == 0: // An amendment without additions.
		host.decider.grantUnits(nil, current)
	case excluded.code == protocol.CodePoolClosed:
		host.decider.rejectAsClosed(excluded.pool, current)
	case excluded.code == protocol.CodeOverloaded, request.Cart == nil && request.Pool == excluded.pool.name:
		host.calls.completeWithCode(current, excluded.code)
	case request.IsChoice():
		host.calls.failForPool(current, host.pools.touchPool(request.Cart.Items[0].Pool), excluded.code)
	default:
		host.calls.failForPool(current, excluded.pool, excluded.code)
	}
}

// recordAttempts counts a new call once in each pool of its options, up to the selected one.
func (host *streamCore) recordAttempts(request *core.Request, decision core.Decision) {
	for index, item := range request.Items {
		if decision.Outcome != core.OutcomeSoldOut && item.Option > decision.Option {
			return
		}
		if pool := item.Pool.Owner.(*pool); request.MinUnits == 0 {
			host.recordAttempt(pool)
			host.reporter.recordActivity(pool)
		} else if !item.IsAncestor || !slices.ContainsFunc(request.Items[:index], func(earlier core.Item) bool { return earlier.Pool == item.Pool }) {
			host.recordOption(pool)
		}
	}
}

// CompleteRequest implements core.Host.
func (host *streamCore) CompleteRequest(request *core.Request, decision core.Decision) {
	host.applyDecision(request.Owner.(*call), request, decision)
}

func (host *streamCore) applyDecision(current *call, request *core.Request, decision core.Decision) {
	switch {
	case decision.Outcome == core.OutcomeRestart:
		host.calls.restartCallLast(current) // The hold expires first, unless a blocked call confirms or extends it.
	case decision.Outcome == core.OutcomeTimeout:
		host.calls.completeWithCode(current, protocol.CodeTimeout)
	case decision.Outcome == core.OutcomeUnreachable:
		host.calls.failForPool(current, decision.Pool.Owner.(*pool), protocol.CodeRightsUnreachable)
	case current.deletedAccount != nil && current.getUnits() != request.Items[0].Units:
		host.calls.restartCall(current) // The limit has changed.
	case decision.Outcome == core.OutcomeSoldOut:
		host.refuseCall(current, decision.Pool.Owner.(*pool))
	default:
		host.consumeUnits(current, request, decision)
	}
}

func (host *streamCore) consumeUnits(current *call, request *core.Request, decision core.Decision) {
	first := request.Items[0].Pool.Owner.(*pool)
	switch operation := current.request.Operation; {
	case operation == protocol.OperationDeletePool:
		host.lifecycle.decideDeletion(first, current, protocol.CodeOK)
		return
	case operation == protocol.OperationAdjust:
		first.units.DecreaseLimit(current.getUnits())
		host.decider.saveDecrease(current)
		return
	case current.choice != nil:
		current.choice.selected = protocol.Item{Pool: current.request.Cart.Items[decision.Option].Pool, Quantity: decision.Units}
	}
	var account *ledger.Pool
	if current.request.Cart == nil && len(request.Items) == 1 {
		account = first.account
	}
	hasWaited := current.isParked
	host.decider.grantUnits(account, current)
	for _, item := range request.Items {
		if item.Option == decision.Option {
			item.Pool.RecordGrant(cmp.Or(decision.Units, item.Units), hasWaited)
		}
	}
}

// refuseCall names the short pool unless the request names only that one, or several options.
func (host *streamCore) refuseCall(current *call, short *pool) {
	switch request := &current.request; {
	case request.Operation == protocol.OperationDeletePool:
		host.lifecycle.decideDeletion(short, current, protocol.CodePoolInUse)
	case request.Operation == protocol.OperationAdjust, request.IsChoice() && len(request.Cart.Items) > 1,
		request.Cart == nil && request.Pool == short.name && !short.account.HasParent():
		host.decider.saveSoldOut(current, "")
	default:
		host.decider.saveSoldOut(current, short.name)
	}
}
