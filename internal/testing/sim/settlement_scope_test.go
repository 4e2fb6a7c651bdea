package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// makeSharedFile is makeFile in a cluster that has the token of restrictToOtherPools.
func makeSharedFile(lines ...disaster.RecordedCall) disaster.SettleOptions {
	options := makeFile(lines...)
	options.SharedScopes = []protocol.GrantScope{*restrictToOtherPools(protocol.Request{}).Scope}
	return options
}

func makeCancel(id string) protocol.Request {
	return protocol.Request{Operation: protocol.OperationCancel, ID: id}
}

func TestSettlementRefusesABodylessCancelThatAnotherScopeMayHaveSent(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	inherited, lost, cancelled := makeGrant(scenario.MakeID(0), 2), makeGrant(scenario.MakeID(0), 3), makeGrant(scenario.MakeID(0), 4)
	scenario.recordWrite(0, restrictToOtherPools(makeCancel(inherited.ID)))
	scenario.recordWrite(0, inherited)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	response := scenario.recordWrite(0, restrictToOtherPools(makeCancel(lost.ID))).Response
	lostLine, cancelledLine := scenario.recordWrite(0, lost), scenario.recordWrite(0, cancelled)
	cancelLine := scenario.recordWrite(0, makeCancel(cancelled.ID))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)

	scenario.expectRefusedSettlement(makeSharedFile(makeLine(makeCancel(lost.ID), nil), lostLine), "another scope")
	// The inherited closure is a sign too, even if its token has been revoked.
	scenario.expectRefusedSettlement(makeFile(makeLine(makeCancel(inherited.ID), nil)), "another scope")
	scenario.expectRefusedSettlement(makeFile(makeLine(makeRelease(inherited.ID, "", 0), nil)), "another scope")
	scenario.settle(makeSharedFile(makeLine(makeCancel(lost.ID), response), lostLine, cancelledLine, cancelLine))
	scenario.expectOrder(inherited.ID, protocol.StateConfirmed, 2)
	scenario.expectOrder(lost.ID, protocol.StateConfirmed, 3)
	scenario.expectOrder(cancelled.ID, protocol.StateReleased, 0)
}

func TestSettlementAppliesAnUnansweredReturnThatAnotherScopeMayHaveSentOnlyWithProof(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.createPoolAt(0, "other", 10)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	foreign, proven, inScope := makeGrant(scenario.MakeID(0), 2), makeGrant(scenario.MakeID(0), 5), makePoolGrant(scenario.MakeID(0), "other", 1)
	lines := []disaster.RecordedCall{
		scenario.recordWrite(0, foreign), makeUnansweredCall(makeRelease(foreign.ID, "first", 1)), makeUnansweredCall(makeCancel(foreign.ID)),
		scenario.recordWrite(0, inScope), makeUnansweredCall(makeCancel(inScope.ID)),
		scenario.recordWrite(0, proven), makeUnansweredCall(scenario.recordWrite(0, makeRelease(proven.ID, "first", 1)).Request),
		scenario.recordWrite(0, makeRelease(proven.ID, "second", 1)),
	}
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeSharedFile(lines...))
	scenario.expectOrder(foreign.ID, protocol.StateConfirmed, 2)
	scenario.expectOrder(inScope.ID, protocol.StateReleased, 0)
	scenario.expectOrder(proven.ID, protocol.StateConfirmed, 3)
}

func TestSettlementRefusesABodylessCancelThatAGrantMayHaveOvertaken(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	grant := makeGrant(scenario.MakeID(lostSite), 2)
	response := scenario.recordWrite(lostSite, restrictToOtherPools(makeCancel(grant.ID))).Response
	line := scenario.recordWrite(lostSite, grant)
	scenario.replaceSite(lostSite)
	for _, request := range []protocol.Request{makeCancel(grant.ID), makeRelease(grant.ID, "", 0)} {
		scenario.expectRefusedSettlement(makeSharedFile(line, makeLine(request, nil)), "another scope")
	}
	scenario.settle(makeSharedFile(line, makeLine(makeCancel(grant.ID), response)))
	scenario.expectOrder(grant.ID, protocol.StateConfirmed, 2)
}

// The log that has the grant would also have a closure from before it.
func TestSettlementAppliesABodylessCancelOfAnInheritedGrant(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	line := scenario.recordWrite(0, makeGrant(scenario.MakeID(0), 2))
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	cancel := scenario.recordWrite(0, makeCancel(line.Request.ID))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeSharedFile(line, makeLine(cancel.Request, nil)))
	scenario.expectOrder(line.Request.ID, protocol.StateReleased, 0)
}
