package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-refuses-reuse-after-unanswered-deletion.md.
func TestKnownBugReusedIDProvesNoUnansweredDeletion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "other parameters", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.createPoolAt(0, "friday", 10)
		id := scenario.MakeID(0)
		first := scenario.recordWrite(0, makePoolGrant(id, "friday", 2))
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
		second := scenario.recordWrite(0, makeGrant(id, 3))
		scenario.rollBackSite(restoreDisks)
		answered := makeFile(first, deletion, second)
		answered.IsDryRun = true
		_, err := scenario.Settle(answered)
		scenario.require(err == nil, "the file with the deletion's success is refused")
		scenario.settle(makeFile(first, makeUnansweredCall(deletion.Request), second))
	})
}

// Each history of a rollback has granted the id, and the deletion had no effect.
func TestIDOfTwoHistoriesProvesNoDeletion(t *testing.T) {
	scenario, paidID, restoreDisks := newFridayOrder(t, 1)
	id := scenario.MakeID(0)
	first := scenario.recordWrite(0, makePoolGrant(id, "friday", 2))
	scenario.rollBackSite(restoreDisks)
	deletion := makeUnansweredCall(protocol.Request{Operation: protocol.OperationDeletePool, Pool: "friday"})
	second := makeLine(makeGrant(id, 2), &protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{Outcome: protocol.OutcomeGranted}})
	scenario.expectRefusedSettlement(makeFile(first, deletion, second), "other parameters")
	scenario.settle(makeFile(first, deletion))
	scenario.expectOrder(paidID, protocol.StateConfirmed, 2)
}

// The deletion can have taken effect at its unanswered attempt, so the confirm can belong to either order.
func TestCallBetweenTheAttemptsOfADeletionIsAmbiguous(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	scenario.rollBackSite(restoreDisks)
	deletion, hold := makeForcedDeletion("friday"), makeHold(id, 3, time.Hour)
	confirm := makeLine(protocol.Request{Operation: protocol.OperationConfirm, ID: id}, nil)
	scenario.expectRefusedSettlement(makeFile(makeUnansweredCall(deletion), makeUnansweredCall(hold), confirm, makeLine(deletion, nil), makeLine(hold, nil)), "is ambiguous")
	scenario.settle(makeFile(makeUnansweredCall(hold), confirm, makeUnansweredCall(deletion), makeLine(deletion, nil), makeLine(hold, nil)))
	scenario.expectOrder(id, protocol.StateHeld, 3)
}

// A cart with the deleted pool cannot have followed its deletion, so the release belongs to the erased order.
func TestCallBetweenTheAttemptsOfADeletionExcludesACartOfThatPool(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	scenario.rollBackSite(restoreDisks)
	cart, deletion := makeUnansweredCall(makeCart(id, 0, 2, showPool, "friday")), makeForcedDeletion("friday")
	scenario.settle(makeFile(cart, makeUnansweredCall(deletion), makeLine(makeRelease(id, "refund", 1), nil), makeLine(deletion, nil)))
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 90))
}
