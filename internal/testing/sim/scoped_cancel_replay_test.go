package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// cancelUnusedID cancels a new id within the scope of showPool, and returns that request.
func (scenario *scenario) cancelUnusedID() protocol.Request {
	request := protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeID(0), Scope: &protocol.GrantScope{PoolPrefix: showPool, SharesIDs: true}}
	scenario.expectCode(protocol.CodeOK, 0, request)
	return request
}

func (scenario *scenario) expectCancelReplay(request protocol.Request) {
	scenario.t.Helper()
	call := scenario.expectCode(protocol.CodeOK, 0, request)
	scenario.require(call.Response.Replayed && call.Response.Grant.Outcome == protocol.OutcomeCancelled, "%v has grant=%+v, expected the replay of the cancel", call, call.Response.Grant)
}

func TestScopedCancelClosesIDForChoiceWithOptionInScope(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 10)
	scenario.createPoolAt(0, "foreign", 10)
	cancel := scenario.cancelUnusedID()
	scenario.expectCode(protocol.CodeCancelled, 0, makeChoice(cancel.ID, 1, 1, showPool, "foreign"))
	scenario.expectCancelReplay(cancel)
	scenario.expectChosen("foreign", 1, makeChoice(scenario.cancelUnusedID().ID, 1, 1, "foreign", "absent"))
}

func TestScopedCancelIsReplayedAfterAdjustmentWithItsID(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 10)
	for _, delta := range []int64{1, -1} {
		cancel := scenario.cancelUnusedID()
		scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(cancel.ID, delta))
		scenario.expectCancelReplay(cancel)
	}
}

func TestScopedCancelIsReplayedAfterAGrantOfAnotherScope(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 10)
	scenario.createPoolAt(0, "other", 10)
	for quantity, code := range []protocol.Code{protocol.CodeOK, protocol.CodeSoldOut} {
		cancel := scenario.cancelUnusedID()
		scenario.expectCode(code, 0, makePoolGrant(cancel.ID, "other", int64(1+10*quantity)))
		scenario.expectCancelReplay(cancel)

		release := makeRelease(cancel.ID, "new", 0)
		release.Scope = cancel.Scope
		scenario.expectCode(protocol.CodeOK, 0, release)
		cancel.Scope = &protocol.GrantScope{PoolPrefix: "third", SharesIDs: true}
		scenario.expectCode(protocol.CodeOutOfScope, 0, cancel)
	}
	scenario.expectAllocated(map[string]int64{"other": 1})
}

func TestScopedCancelExcludesADelayedAdjustmentOfItsScope(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 10)
	for _, delta := range []int64{1, -1} {
		cancel := scenario.cancelUnusedID()
		adjustment := makeAdjustment(cancel.ID, delta)
		adjustment.Scope = cancel.Scope
		scenario.expectCode(protocol.CodeIDConflict, 0, adjustment)
		scenario.expectCancelReplay(cancel)
		adjustment.ID = scenario.MakeID(0)
		scenario.expectCode(protocol.CodeOK, 0, adjustment)
	}
}
