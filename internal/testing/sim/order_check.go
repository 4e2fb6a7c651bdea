package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// Package history assumes that an id's pools are those of its request, and that its units only fall. These checks replace
// it in a run with parents, amendments or choices.

// recordOrderResponse keeps what later requests need of a response.
func (recorder *recorder) recordOrderResponse(call *Call) {
	if request := &call.Request; call.Response.Code == protocol.CodeOK && (request.IsChoice() || request.Operation == protocol.OperationAmend) {
		recorder.knownGrants[request.ID] = call.Response.Grant
	}
}

// listLineage returns a pool and its true ancestors.
func (simulator *Simulator) listLineage(pool string) []string {
	lineage := []string{pool}
	for _, id := range simulator.cluster.ListShards() {
		if ancestors := simulator.committed.getShard(id).ledger.GetAncestors(pool); len(ancestors) > 0 {
			return append(lineage, ancestors...)
		}
	}
	return lineage
}

// findMinAvailable is findMinUnallocated for a grant, which also needs the units of the pool's ancestors.
func (simulator *Simulator) findMinAvailable(pool string, start time.Duration) int64 {
	units := int64(protocol.MaxUnits)
	for _, name := range simulator.listLineage(pool) {
		units = min(units, simulator.committed.findMinUnallocated(name, start))
	}
	return units
}

// checkOrderResult checks a sold_out, and a choice that has skipped a pool or taken fewer units before its wait had ended.
func (simulator *Simulator) checkOrderResult(call *Call) {
	request, response, start := &call.Request, &call.Response, call.Start
	if !request.Operation.IsSale() || response.Code != protocol.CodeSoldOut && (response.Code != protocol.CodeOK || !request.IsChoice()) {
		return
	}
	if first := simulator.recorder.firstCalls[request.ID]; response.Replayed || request.IsChoice() {
		start = first.Start
	}
	if !request.IsChoice() {
		simulator.checkShortPool(call, start)
		return
	}
	chosen, isPreferred := response.Grant, true
	for _, item := range request.Cart.Items {
		isPreferred = isPreferred && item.Pool != chosen.Pool
		betterUnits := max(request.Cart.MinQuantity, chosen.Quantity)
		if response.Code == protocol.CodeOK && !isPreferred {
			betterUnits++
		}
		isExcused := betterUnits > item.Quantity || response.Code == protocol.CodeOK && call.End-start >= timing.ChoiceWaitTime/2
		if units := simulator.findMinAvailable(item.Pool, start); units >= betterUnits && !isExcused && simulator.hasAlwaysBeenOnSale(item.Pool, start, response.Code == protocol.CodeOK) {
			simulator.reportViolation("%v has grant=%+v, but pool=%q has had available>=%d since %v", call, chosen, item.Pool, units, start)
		}
	}
	if response.Code == protocol.CodeOK && (chosen.Quantity < request.Cart.MinQuantity || chosen.Quantity > request.Cart.Items[0].Quantity || isPreferred) {
		simulator.reportViolation("%v has grant=%+v, which it has not requested", call, chosen)
	}
}

// hasAlwaysBeenOnSale is false if a choice may have skipped the pool as closed or missing, or with needsHealth as unreachable.
func (simulator *Simulator) hasAlwaysBeenOnSale(pool string, start time.Duration, needsHealth bool) bool {
	return (!needsHealth || start >= simulator.progressFrom) && !slices.ContainsFunc(simulator.listLineage(pool), func(name string) bool {
		return len(simulator.committed.getPool(name).deletedAt) > 0 || slices.ContainsFunc(simulator.recorder.calls, func(call *Call) bool {
			return call.Request.Pool == name && (call.Request.Operation.IsSaleCall() || call.Request.Query != nil && call.Request.Query.OpensAtMillis != 0)
		})
	})
}

func (simulator *Simulator) checkShortPool(call *Call, start time.Duration) {
	request, pool := &call.Request, call.Response.Grant.Pool
	if pool == "" && request.Operation == protocol.OperationAmend {
		return // The grant itself was sold out.
	}
	if pool == "" && (request.Cart != nil || len(simulator.listLineage(request.Pool)) > 1) {
		simulator.reportViolation("%v names no pool", call)
	}
	var neededUnits int64
	pool = cmp.Or(pool, request.Pool)
	for _, item := range request.ListItems() {
		if slices.Contains(simulator.listLineage(item.Pool), pool) {
			neededUnits += item.Quantity
		}
	}
	if minimum := simulator.committed.findMinUnallocated(pool, start); minimum >= neededUnits && !simulator.config.SkipsStateChecks {
		simulator.reportViolation("false refusal: %v, but pool=%q has had unallocated>=%d since %v", call, pool, minimum, start)
	}
}

// checkOrders needs a final response to every request, and a read of every id after the last write.
func (simulator *Simulator) checkOrders() {
	callsByID, allocated := map[string][]*Call{}, map[string]int64{}
	for _, call := range simulator.recorder.calls {
		if request := &call.Request; request.Operation == protocol.OperationCreatePool {
			simulator.checkParent(call)
		} else if request.ID != "" && request.Operation != protocol.OperationVerifyRaise {
			callsByID[request.ID] = append(callsByID[request.ID], call)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(callsByID)) {
		calls := callsByID[id]
		read := calls[len(calls)-1]
		if read.Request.Operation != protocol.OperationGetGrant {
			simulator.reportViolation("id=%q has no final read", id)
		}
		for _, item := range listGrantItems(&read.Response.Grant) {
			for _, pool := range simulator.listLineage(item.Pool) {
				allocated[pool] += item.Remaining
				isLive := len(simulator.committed.getPool(pool).deletedAt) == 0
				if event := simulator.feed.items[feedItemKey{id, pool}]; event == nil && isLive && read.Response.Grant.Outcome == protocol.OutcomeGranted {
					simulator.reportViolation("id=%q was granted pool=%q, and never counted in pool=%q", id, item.Pool, pool)
				}
			}
		}
		if err := simulator.checkOrder(calls, &read.Response.Grant); err != nil {
			simulator.reportViolation("id=%q with the final grant=%+v items=%v: %w", id, read.Response.Grant, listGrantItems(&read.Response.Grant), err)
		}
	}
	for _, pool := range simulator.listLivePools() {
		if totals := simulator.GetTotals(pool); totals.Allocated != allocated[pool] {
			simulator.reportViolation("pool=%q has totals=%+v, but its grants and those of its descendants have remaining=%d", pool, totals, allocated[pool])
		}
		if lineage := simulator.listLineage(pool); len(lineage) > 1 && len(simulator.committed.getPool(lineage[1]).deletedAt) > 0 {
			simulator.reportViolation("pool=%q has outlived its parent=%q", pool, lineage[1])
		}
	}
}

func (simulator *Simulator) checkParent(creation *Call) {
	requested, actual := protocol.GetParent(creation.Request.GetAncestors()), protocol.GetParent(simulator.listLineage(creation.Request.Pool)[1:])
	isDeleted := len(simulator.committed.getPool(creation.Request.Pool).deletedAt) > 0
	if code := creation.Response.Code; !isDeleted && !simulator.isUnverified(creation) && (code == protocol.CodeOK && requested != actual || code == protocol.CodeOtherParent && requested == actual) {
		simulator.reportViolation("%v with parent=%q, but the pool has parent=%q", creation, requested, actual)
	}
}

// checkOrder compares the replays of each write, and the sum of the writes with the final grant.
func (simulator *Simulator) checkOrder(calls []*Call, final *protocol.Grant) error {
	calls = simulator.omitRepeatsOfLostSuccesses(calls)
	if simulator.mayHaveForgotten(calls[0].Request.ID, simulator.now) || calls[0].Request.Operation == protocol.OperationAdjust ||
		slices.ContainsFunc(calls, simulator.isUnverified) {
		return nil
	}
	var writes []*Call
	for _, call := range calls {
		if !call.IsFinal() || call.Request.Operation == protocol.OperationGetGrant || call.Response.Code == protocol.CodePoolClosed {
			continue
		}
		index := slices.IndexFunc(writes, func(write *Call) bool { return isSameWrite(write.Request, call.Request) })
		if index < 0 {
			writes = append(writes, call)
		} else if first := writes[index]; hasSavedResult(first) && hasSavedResult(call) && !haveSameResult(first.Response, call.Response) {
			return fmt.Errorf("%v has grant=%+v, but %v has %+v", call, call.Response.Grant, first, first.Response.Grant)
		} else if call.Response.Code == protocol.CodeOK {
			writes[index] = call
		}
	}
	expected, actual := sumWrites(writes, final.State == protocol.StateExpired), map[string]protocol.Item{}
	for _, item := range listGrantItems(final) {
		if final.Outcome == protocol.OutcomeGranted {
			actual[item.Pool] = item
		}
	}
	hasUndecidedWrite := slices.ContainsFunc(calls, func(call *Call) bool { // After a 423, an earlier attempt can have taken effect.
		return call.Request.Operation.IsSale() && !slices.ContainsFunc(writes, func(write *Call) bool { return isSameWrite(write.Request, call.Request) })
	})
	if !hasUndecidedWrite && !maps.Equal(expected, actual) {
		return fmt.Errorf("its writes=%v add up to items=%v", writes, expected)
	}
	return nil
}

func isSameWrite(left, right protocol.Request) bool {
	if left.IsRemote = right.IsRemote; left.Operation == protocol.OperationRelease && right.Operation == protocol.OperationRelease && left.ReleaseID != "" &&
		left.Quantity > 0 && (left.Pool == "" || right.Pool == "") {
		left.Pool = right.Pool // The name of a grant's only pool is optional.
	}
	return reflect.DeepEqual(left, right)
}

// hasSavedResult excludes the responses that describe a grant's present state, or that a deletion changes.
func hasSavedResult(call *Call) bool {
	code := call.Response.Code
	return code == protocol.CodeOK && call.Request.Operation != protocol.OperationCancel ||
		call.Request.Operation.IsSale() && code != protocol.CodePoolNotFound && code != protocol.CodeGrantNotFound
}

func haveSameResult(left, right protocol.Response) bool {
	left.Replayed, left.Routing, left.GrantState = right.Replayed, right.Routing, right.GrantState
	return reflect.DeepEqual(left, right)
}

// sumWrites returns the items of a grant, by pool, after its successful writes.
func sumWrites(writes []*Call, isEnded bool) map[string]protocol.Item {
	items, firstPool, releaseIDs := map[string]protocol.Item{}, "", map[string]bool{}
	addUnits := func(pool string, units int64) {
		items[pool] = protocol.Item{Pool: pool, Quantity: items[pool].Quantity + max(units, 0), Remaining: items[pool].Remaining + units}
	}
	writes = slices.DeleteFunc(slices.Clone(writes), func(call *Call) bool { return call.Response.Code != protocol.CodeOK })
	for _, call := range writes {
		if request := &call.Request; request.IsChoice() {
			firstPool = call.Response.Grant.Pool
			addUnits(firstPool, call.Response.Grant.Quantity)
		} else if request.Operation.IsSale() {
			for _, item := range request.ListItems() {
				addUnits(item.Pool, item.Quantity)
			}
			firstPool = cmp.Or(firstPool, request.Pool)
		}
	}
	for _, call := range writes {
		switch request := &call.Request; {
		case request.Operation == protocol.OperationCancel, request.Operation == protocol.OperationRelease && request.Pool == "" && request.Quantity == 0:
			isEnded = true
		case request.Operation == protocol.OperationRelease && call.Response.Released > 0 && !releaseIDs[request.ReleaseID]:
			releaseIDs[request.ReleaseID] = request.ReleaseID != ""
			addUnits(cmp.Or(request.Pool, firstPool), -call.Response.Released)
		}
	}
	for pool, item := range items {
		if isEnded {
			items[pool] = protocol.Item{Pool: pool, Quantity: item.Quantity}
		}
	}
	return items
}
