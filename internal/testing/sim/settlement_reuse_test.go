package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// The first attempt of the second grant finds the id in use, but gets no response.
func TestUnansweredGrantAttributesNoReleaseAcrossACompactedDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	id := scenario.MakeID(0)
	scenario.createPoolAt(0, "friday", 10)
	// No record of id remains, as after a compaction.
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeShardID(scenario.getHome(id)), "friday", 2))
	deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	attempt, release, grant := makeUnansweredCall(makeGrant(id, 3)), makeLine(makeRelease(id, "refund", 1), nil), makeLine(makeGrant(id, 3), nil)
	scenario.expectRefusedSettlement(makeFile(attempt, release, deletion, grant), "is ambiguous")
	scenario.expectRefusedSettlement(makeFile(release, attempt, deletion, grant), "is ambiguous")
	scenario.settle(makeFile(deletion, attempt, release, grant))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

// newDeletedChoice returns the lines of a released choice whose pools are deleted. Its home has never had a part of "saturday".
func newDeletedChoice(t *testing.T, pools ...string) (_ *scenario, id string, lines []disaster.RecordedCall) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.cluster.EventRetention = time.Hour
	for _, pool := range pools {
		scenario.createPoolAt(0, pool, 10)
	}
	for id == "" || scenario.getHome(id) == scenario.cluster.GetOrigin("saturday") {
		id = scenario.MakeID(0)
	}
	lines = append(lines, scenario.recordWrite(0, makeChoice(id, 2, 2, pools...)), scenario.recordWrite(0, makeRelease(id, "", 0)))
	for _, pool := range pools {
		lines = append(lines, scenario.recordWrite(0, makeForcedDeletion(pool)))
	}
	scenario.RunFor(witnessDelay)
	return scenario, id, lines
}

func TestSettlementImportsTheReleaseOfAnIDThatAChoiceHasUsed(t *testing.T) {
	scenario, id, lines := newDeletedChoice(t, "friday", "saturday")
	lines = append(lines, scenario.recordWrite(0, makeGrant(id, 3)))
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	lines = append(lines, scenario.recordWrite(0, makeRelease(id, "", 0)))
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(id, protocol.StateReleased, 0)
}

func TestSettlementAcceptsASoldOutChoiceWithThePoolOfAnEarlierUse(t *testing.T) {
	scenario, id, lines := newDeletedChoice(t, "friday")
	choice := makeChoice(id, 100, 100, "friday", showPool)
	lines = append(lines, makeLine(choice, new(scenario.expectCode(protocol.CodeSoldOut, 0, choice).Response)))
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	for _, file := range [][]disaster.RecordedCall{lines[1:], append(lines[:3:3], makeUnansweredCall(choice))} {
		options := makeFile(file...)
		options.IsDryRun = true
		scenario.require(scenario.settle(options).ImportedCallCount == 0, "the settlement of lines=%+v imports a call", file)
	}
	scenario.settle(makeFile(lines...))
	scenario.expectCode(protocol.CodeSoldOut, 0, choice)
}

func TestSettlementSkipsTheCancelOfAUseBeforeAnAdjustment(t *testing.T) {
	scenario, id, lines := newDeletedChoice(t, "friday")
	scenario.createPoolAt(0, "sunday", 10)
	cancel := makeLine(makeCancel(id), &protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{Pool: "friday", Quantity: 2, Outcome: protocol.OutcomeGranted, State: protocol.StateReleased}})
	raise := scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: "sunday", Quantity: 2})
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.settle(makeFile(lines[0], cancel, lines[2], raise, makeLine(makeForcedDeletion("sunday"), nil)))
}
