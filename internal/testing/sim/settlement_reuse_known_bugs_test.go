package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The file has one line per write, so the order's line is that of its retry. The first line had no effect.
func TestUnansweredReleaseAfterADeletionGoesToTheNextOrder(t *testing.T) {
	scenario, _, restoreDisks := newFridayOrder(t, 1)
	id := scenario.MakeID(0)
	deletion, order := scenario.recordWrite(0, makeForcedDeletion("friday")), scenario.recordWrite(0, makeGrant(id, 3))
	release := makeUnansweredCall(scenario.recordWrite(0, makeRelease(id, "refund", 1)).Request)
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(makeUnansweredCall(makePoolGrant(id, "friday", 3)), deletion, release, order))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

// expectAcceptedSettlement requires that a dry run accepts the file without the line at remedyIndex, and then settles the whole file.
func (scenario *scenario) expectAcceptedSettlement(remedyIndex int, lines ...disaster.RecordedCall) {
	scenario.t.Helper()
	remedied := makeFile(slices.Delete(slices.Clone(lines), remedyIndex, remedyIndex+1)...)
	remedied.IsDryRun = true
	_, err := scenario.Settle(remedied)
	scenario.require(err == nil, "the file without the line at index=%d is refused", remedyIndex)
	scenario.settle(makeFile(lines...))
}

// Both releases fit either grant, but the pool of the second shows which took effect. See journal/bug-settlement-of-overlapping-unanswered-carts.md.
func TestKnownBugSettlementRefusesCompetingGrantsThatAReplaySeparates(t *testing.T) {
	knownbug.ExpectFailure(t, "fit both this unanswered grant", func(t *testing.T) {
		scenario, _, restoreDisks := newFridayOrder(t, 1)
		id := scenario.MakeID(0)
		grant := makeUnansweredCall(scenario.recordWrite(0, makePoolGrant(id, "friday", 3)).Request)
		exchange := makeUnansweredCall(makeAmendment(id, "exchange", map[string]int64{"friday": -2, showPool: 2}))
		release := scenario.recordWrite(0, makeRelease(id, "", 0))
		itemRelease := scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: "friday"})
		for _, line := range []disaster.RecordedCall{release, itemRelease} { // The API's body has no items.
			line.Response.Grant = protocol.Grant{Remaining: line.Response.Grant.Remaining}
		}
		deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
		scenario.rollBackSite(restoreDisks)
		scenario.expectAcceptedSettlement(0, makeUnansweredCall(makeGrant(id, 3)), grant, exchange, release, itemRelease, deletion)
	})
}

// The order's grant succeeds after the deletion's first attempt, which thus had no effect. See journal/bug-settlement-dated-deletion-by-its-response.md.
func TestKnownBugSettlementRefusesACallAfterAnIneffectiveDeletion(t *testing.T) {
	knownbug.ExpectFailure(t, "is ambiguous", func(t *testing.T) {
		scenario, _, restoreDisks := newFridayOrder(t, 1)
		id := scenario.MakeID(0)
		order := scenario.recordWrite(0, makePoolGrant(id, "friday", 3))
		confirm := makeLine(scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationConfirm, ID: id}).Request, nil)
		deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
		scenario.rollBackSite(restoreDisks)
		scenario.expectAcceptedSettlement(3, makeUnansweredCall(deletion.Request), makeUnansweredCall(makeGrant(id, 3)), order, confirm, deletion)
	})
}

// The hold's line is that of its retry, and the other grant was a conflict. See journal/bug-settlement-applied-call-of-unproven-use.md.
func TestKnownBugUnansweredConfirmBeforeAConflictingGrantIsIgnored(t *testing.T) {
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) {
		const ttl = 2 * time.Second
		scenario, _, restoreDisks := newFridayOrder(t, 1)
		id := scenario.MakeID(0)
		hold := scenario.recordWrite(0, makeHold(id, 3, ttl))
		confirm := makeUnansweredCall(scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationConfirm, ID: id}).Request)
		deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
		scenario.RunFor(ttl)
		scenario.rollBackSite(restoreDisks)
		scenario.settle(makeFile(confirm, makeUnansweredCall(makePoolGrant(id, "friday", 3)), hold, deletion))
		scenario.expectCode(protocol.CodeOK, 0, confirm.Request)
	})
}
