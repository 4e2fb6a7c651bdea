package history

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestCheckOfCarts(t *testing.T) {
	// The cart has 8 of the 10 units of pools 0 and 1, and expires from time 110 on.
	hold := CartCall{Call: Call{Operation: OperationGrant, TTL: 100, Start: 10, End: 20, Result: ResultOK}}
	makeCartCall := func(operation Operation, start time.Duration, result Result) CartCall {
		return CartCall{Call: makeCall(operation, 0, 0, start, result)}
	}
	makeRefusal := func(pool uint32) CartCall {
		return CartCall{Call: Call{Operation: OperationGrant, Pool: pool, Start: 10, End: 20, Result: ResultSoldOut}, NamesPool: true}
	}
	makeCartRead := func(state State, start time.Duration, remaining ...int64) CartCall {
		return CartCall{Call: makeRead(state, 0, start), RemainingByItem: remaining}
	}
	makeExtension := func(start time.Duration, result Result) CartCall {
		return CartCall{Call: Call{Operation: OperationExtend, ReleaseID: 1, TTL: 200, Start: start, End: start + 1, Result: result}}
	}
	makeSweep := func(result Result) CartCall {
		return CartCall{Call: Call{Operation: OperationCancel, IfHeld: true, Start: 50, End: 51, Result: result}}
	}
	confirm := makeCartCall(OperationConfirm, 30, ResultOK)
	itemRelease := CartCall{Call: makeRelease(1, 8, 0, 25, 26), NamesPool: true}
	earlyRelease, cancelledHold := CartCall{Call: makeCall(OperationRelease, 0, 1, 5, ResultGrantNotFound), NamesPool: true}, hold
	cancelledHold.Result = ResultCancelled
	for _, testCase := range []struct {
		name      string
		cartCalls []CartCall
		// otherCalls are on pool 0.
		otherCalls []Call
		audits     []Audit
		expected   []Promise
	}{
		{name: "one item oversold", cartCalls: []CartCall{hold}, otherCalls: []Call{makeGrant(9, 3, 30, 40, ResultOK)}, expected: []Promise{NoOversell}},
		{name: "one item missing", cartCalls: []CartCall{hold, makeCartRead(StateHeld, 30, 8, 0)}, expected: []Promise{NothingLost}},
		{name: "one item released", cartCalls: []CartCall{hold, itemRelease, confirm, makeCartRead(StateConfirmed, 40, 0, 8)}},
		{name: "cancelled after the release of an item found no grant", cartCalls: []CartCall{earlyRelease, cancelledHold}},
		{name: "granted after the release of an item found no grant", cartCalls: []CartCall{earlyRelease, hold}, expected: []Promise{OneOutcome}},
		{name: "cancelled without a cause", cartCalls: []CartCall{cancelledHold}, expected: []Promise{OneOutcome}},
		{name: "half a cancel", cartCalls: []CartCall{hold, makeSweep(ResultOK), makeCartRead(StateHeld, 60, 0, 8)}, expected: []Promise{NothingLost}},
		{name: "refusal names the short pool", cartCalls: []CartCall{makeRefusal(0)}, otherCalls: []Call{makeGrant(9, 3, 5, 6, ResultOK)}},
		{name: "refusal names another pool", cartCalls: []CartCall{makeRefusal(1)}, otherCalls: []Call{makeGrant(9, 3, 5, 6, ResultOK)}, expected: []Promise{NoFalseSoldOut}},
		{name: "refused cart keeps an item", cartCalls: []CartCall{makeRefusal(1)}, audits: makeAudit(8, 2), expected: []Promise{NoFalseSoldOut, NoLeak}},
		{name: "sale during an extension", cartCalls: []CartCall{hold, makeExtension(50, ResultOK)}, otherCalls: []Call{makeGrant(9, 3, 200, 210, ResultOK)}, expected: []Promise{NoOversell}},
		{name: "sale after an extension", cartCalls: []CartCall{hold, makeExtension(50, ResultOK)}, otherCalls: []Call{makeGrant(9, 3, 250, 260, ResultOK)}},
		{name: "extension after the expiry", cartCalls: []CartCall{hold, makeCartRead(StateExpired, 130, 0, 0), makeExtension(140, ResultOK)}, expected: []Promise{NothingLost}},
		{name: "extension with two results", cartCalls: []CartCall{hold, makeExtension(50, ResultOK), makeExtension(300, ResultExpired)}, expected: []Promise{OneOutcome}},
		{name: "conditional cancel of a confirmed cart", cartCalls: []CartCall{hold, confirm, makeSweep(ResultOK)}, expected: []Promise{NothingLost}},
		{name: "conditional cancel refused", cartCalls: []CartCall{hold, confirm, makeSweep(ResultConfirmed)}},
		{name: "conditional cancel refused without a confirm", cartCalls: []CartCall{hold, makeSweep(ResultConfirmed)}, expected: []Promise{OneOutcome}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			calls := append([]Call{createCall, createCall}, testCase.otherCalls...)
			calls[1].Pool = 1
			verdict := Check(SplitCart(calls, []CartItem{{1, 0, 8}, {2, 1, 8}}, testCase.cartCalls), testCase.audits, Options{})
			if actual := slices.Sorted(maps.Keys(verdict.Violations)); !slices.Equal(actual, testCase.expected) {
				t.Errorf("violations=%v, expected %v: %v", actual, testCase.expected, verdict.GetError())
			}
		})
	}
}
