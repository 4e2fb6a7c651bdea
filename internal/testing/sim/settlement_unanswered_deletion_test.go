package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-refuses-reuse-after-unanswered-deletion.md.
func TestReusedIDProvesAnUnansweredDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.createPoolAt(0, "friday", 10)
	scenario.createPoolAt(0, "saturday", 10)
	id, other := scenario.MakeID(0), scenario.MakeID(0)
	first, repeated := scenario.recordWrite(0, makePoolGrant(id, "friday", 2)), scenario.recordWrite(0, makePoolGrant(other, "saturday", 2))
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	deletion := makeUnansweredCall(scenario.recordWrite(0, makeForcedDeletion("friday")).Request)
	second := scenario.recordWrite(0, makeGrant(id, 3))
	scenario.rollBackSite(restoreDisks)
	scenario.expectRefusedSettlement(makeFile(first, second), "other parameters")
	scenario.expectRefusedSettlement(makeFile(first, deletion, makeLine(second.Request, nil)), "other parameters")
	scenario.expectRefusedSettlement(makeFile(first, deletion, makeLine(deletion.Request, &protocol.Response{Code: protocol.CodePoolInUse}), second), "other parameters")
	scenario.settle(makeFile(first, repeated, deletion, makeUnansweredCall(makeForcedDeletion("saturday")), second, repeated))
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
	scenario.expectOrder(other, protocol.StateConfirmed, 2)
	scenario.expectCode(protocol.CodePoolNotFound, 0, makePoolGrant(scenario.MakeID(0), "friday", 1))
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

// See journal/bug-settlement-refuses-reuse-after-unanswered-deletion.md.
func TestKnownBugReusedIDOfAnUnlistedGrantProvesNoDeletion(t *testing.T) {
	knownbug.ExpectFailure(t, "other parameters", func(t *testing.T) {
		scenario, id, restoreDisks := newFridayOrder(t, 1)
		deletion := makeUnansweredCall(scenario.recordWrite(0, makeForcedDeletion("friday")).Request)
		second := scenario.recordWrite(0, makeGrant(id, 3))
		scenario.rollBackSite(restoreDisks)
		scenario.settle(makeFile(deletion, second))
	})
}

// The last line is a frozen shard's replay of the id's first grant, which a lost deletion has erased.
func TestReplayOfAnErasedGrantProvesNoDeletion(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	first := makePoolGrant(id, "friday", 2)
	deletion, second := scenario.recordWrite(0, makeForcedDeletion("friday")), scenario.recordWrite(0, makeGrant(id, 3))
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(deletion, second, makeUnansweredCall(makeForcedDeletion(showPool)), scenario.recordWrite(0, first)))
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
}
