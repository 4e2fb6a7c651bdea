package allocator

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/core"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// waitingReturn is a release, cancel, expiry, removal or raise that has had no effect yet. All its items take effect in one batch.
type waitingReturn struct {
	call *call
	// record is the grant that the units return from. A raise has none.
	record ledger.Record
	// units is what the response reports.
	units int64
	// hasIntent is set if the log has a ledger.CartReleaseRow, because the additions of an amendment have taken effect.
	hasIntent bool
}

// listReturnedItems returns a slice that is valid until the next call.
func (host *streamCore) listReturnedItems(request *protocol.Request, record *ledger.Record, units int64) []core.ReturnItem {
	host.returnItems = host.returnItems[:0]
	if !record.IsCart() {
		host.returnItems = append(host.returnItems, core.ReturnItem{Pool: host.pools.getPool(record.Pool).units, Units: units})
		return host.returnItems
	}
	for index, itemUnits := range record.ListReturnedUnits(request) {
		if pool := host.pools.getPool(record.Items[index].Pool); itemUnits > 0 {
			host.returnItems = append(host.returnItems, core.ReturnItem{Pool: pool.units, Units: itemUnits})
		}
	}
	return host.returnItems
}

func (host *streamCore) admitRemoval(current *call, pool *pool, units int64) bool {
	isAdmitted := host.units.MayApply([]core.ReturnItem{{Pool: pool.units, Units: units}}) || host.calls.canPark(pool, current)
	if !isAdmitted {
		host.calls.rejectCall(pool, current)
	}
	return isAdmitted
}

func (host *streamCore) returnUnits(current *call, record *ledger.Record, units int64) {
	items := host.listReturnedItems(&current.request, record, units)
	if host.units.MayApply(items) {
		host.ledger.StartReturn(&current.request, record, units, false)
		host.applyItems(current, record, units, items)
		host.units.RecordReturn(items)
		return
	}
	waiting, slotOwner := &waitingReturn{record: *record, units: units}, items[0].Pool.Owner.(*pool)
	if waiting.hasIntent = current.request.Operation == protocol.OperationAmend; waiting.hasIntent {
		waiting.call = host.calls.parkWithoutLimit(slotOwner, current)
		host.ledger.StartReturn(&current.request, &waiting.record, units, true)
	} else if waiting.call = host.calls.parkCall(slotOwner, current); waiting.call == nil {
		return
	}
	host.startReturn(waiting, items)
}

func (host *streamCore) startReturn(waiting *waitingReturn, items []core.ReturnItem) {
	parked := waiting.call
	planned := core.Return{
		Owner: waiting, Items: items, DueAt: parked.arrivedAt, HasCaller: !parked.isScheduledExpiry(),
		IsMatchable: parked.request.Operation != protocol.OperationIncreaseLimit,
	}
	if parked.request.Operation == protocol.OperationExpire {
		planned.DueAt = host.now.Monotonic + host.getTimeToDeadline(&waiting.record)
	}
	host.units.StartReturn(&planned)
}

// ApplyReturn implements core.Host.
func (host *streamCore) ApplyReturn(applied *core.Return) {
	waiting, first := applied.Owner.(*waitingReturn), applied.Items[0].Pool.Owner.(*pool)
	current := waiting.call
	first.waitingRaises = slices.DeleteFunc(first.waitingRaises, func(raise waitingRaise) bool { return raise.call == current })
	switch {
	case !waiting.record.IsCart() && first.account.IsDeleted():
		host.calls.completeWithCode(current, protocol.CodePoolNotFound)
	case current.request.Operation == protocol.OperationIncreaseLimit:
		host.applyRaise(first, current)
	case waiting.hasIntent:
		host.applyItems(current, &waiting.record, waiting.units, applied.Items)
		host.ledger.EndCartRelease(current.request.ID)
	default:
		host.ledger.StartReturn(&current.request, &waiting.record, waiting.units, false)
		host.applyItems(current, &waiting.record, waiting.units, applied.Items)
	}
}

// applyItems saves an event for each item, and the record with the last. A cart can outlive some of its pools.
func (host *streamCore) applyItems(current *call, record *ledger.Record, units int64, items []core.ReturnItem) {
	request := &current.request
	for index, item := range items {
		pool := item.Pool.Owner.(*pool)
		if index < len(items)-1 {
			pool.account.ReleaseItem(request.ID, record, ledger.ReturnEventTypes[request.Operation], record.GetChangeID(request))
		} else {
			returnUnits(pool, request, record, item.Units)
		}
		if pool.account.IsDeleted() {
			pool.account.RestoreCounters(item.Units)
			host.pools.markTouched(pool)
		}
	}
	host.releaser.completeReturn(current, record, units)
}

// resumeReturns locks the ids whose removals an earlier leader has not applied. Their callers' retries queue behind them.
func (host *streamCore) resumeReturns() {
	if host.GetPhase().IsInheriting() {
		return
	}
	intents := host.ledger.GetCartReleases()
	for _, id := range slices.Sorted(maps.Keys(intents)) {
		record, found, err := host.ledger.GetRecord(id)
		if host.recordError(err) {
			return
		}
		if !found { // All its pools were deleted meanwhile.
			host.ledger.EndCartRelease(id)
			continue
		}
		failpoint.Count("cart_release_resumed")
		request, waiting := intents[id].GetRequest(id), &waitingReturn{record: record, units: intents[id].Units, hasIntent: true}
		items := host.listReturnedItems(&request, &record, waiting.units)
		waiting.call = host.releaser.parkResumedCall(items[0].Pool.Owner.(*pool), request)
		host.startReturn(waiting, items)
	}
}

func (host *streamCore) raiseLimit(pool *pool, current *call) {
	items := []core.ReturnItem{{Pool: pool.units, Units: current.request.Quantity}}
	if host.units.MayApply(items) {
		host.applyRaise(pool, current)
		host.units.RecordReturn(items)
	} else if parked := host.calls.parkCall(pool, current); parked != nil {
		pool.waitingRaises = append(pool.waitingRaises, waitingRaise{parked, parked.request.Quantity})
		host.startReturn(&waitingReturn{call: parked}, items)
	}
}

func (*streamCore) listWaitingRaises(pool *pool) []waitingRaise { return pool.waitingRaises }

func (host *streamCore) applyRaise(pool *pool, current *call) {
	request := &current.request
	pool.account.IncreaseLimit(request.ID, request.Query.Claim, request.Quantity)
	pool.units.Distribute(request.Quantity, pool.account.GetSale().GetPlacement().SiteWeights)
	host.decider.completeIncrease(current, false)
}

// applySettlement shares the surplus like a raise, so that a recovered site has units again. It changes no count.
func (*streamCore) applySettlement(pool *pool, settlements []protocol.Settlement) {
	previousFreeUnits := pool.account.GetFree()
	if !pool.account.IsSettled(&settlements[0]) {
		pool.account.Settle(&settlements[0])
	}
	if surplus := pool.account.GetFree() - previousFreeUnits; surplus > 0 {
		pool.units.Distribute(surplus, pool.account.GetSale().GetPlacement().SiteWeights)
		pool.units.PlaceSurplus()
	}
	pool.units.AnnounceChanges()
}
