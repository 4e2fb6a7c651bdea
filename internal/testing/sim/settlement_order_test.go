package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestSettlementRefusesAGrantThatAnUnfrozenShardLacks(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	scenario.expectRefusedSettlement(makeFile(makeLine(makeGrant(scenario.MakeID(otherSite), 1))), "--site "+scenario.cluster.Sites[otherSite].Name+" --force")
}

// The remedy in the error restores the order, unless its units were sold again.
func TestRepeatOfAFinishedSettlementRefusesAnOrderThatItOmitted(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	listed, omitted := scenario.recordWrite(lostSite, makeGrant(scenario.MakeID(lostSite), 2)), makeLine(makeGrant(scenario.MakeID(lostSite), 3))
	scenario.replaceSite(lostSite)
	for range 2 {
		scenario.settle(makeFile(listed))
	}
	scenario.expectRefusedSettlement(makeFile(listed, omitted), "--force")
	scenario.oversell.recordRequest(omitted.Request)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(lostSite), IsForced: true})
	scenario.require(err == nil, "recover: %v", err)
	scenario.settle(makeFile(listed, omitted))
	scenario.expectUnits(5, 0)
}

func TestAssumedSaleConfirmsNoOverdueHold(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	overdue, live := makeHold(scenario.MakeID(0), 4, witnessDelay+time.Second), makeHold(scenario.MakeID(0), 2, time.Hour)
	scenario.expectCode(protocol.CodeOK, 0, overdue)
	scenario.expectCode(protocol.CodeOK, 0, live)
	scenario.RunFor(witnessDelay)
	scenario.Partition(scenario.ListSiteNodes(0))
	scenario.RunFor(2 * time.Second)
	scenario.replaceSite(0)
	result := scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.expectOrder(overdue.ID, protocol.StateExpired, 0)
	scenario.expectOrder(live.ID, protocol.StateConfirmed, 2)
	scenario.expectOrder(result.Pools[0].GrantID, protocol.StateConfirmed, result.Pools[0].Quarantined+4)
}

// The responses about a cart do not show whether its units were released or removed.
func TestLostRemovalFromACartIsReplayed(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	cart := makeGrant(scenario.MakeID(lostSite), 0)
	cart.Cart = &protocol.Cart{Items: []protocol.Item{{Pool: showPool, Quantity: 3}}}
	removal := makeAmendment(cart.ID, "fewer", map[string]int64{showPool: -1})
	scenario.recordWrite(lostSite, cart)
	line := scenario.recordWrite(lostSite, removal)
	line.State.IsAmended = false
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(line))
	call := scenario.expectCode(protocol.CodeOK, lostSite, removal)
	scenario.require(call.Response.Replayed && call.Response.Grant.Remaining == 2, "%v has grant=%+v, expected a replay", call, call.Response.Grant)
}

func TestLostOperationsDoNotRunAgain(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	id := scenario.MakeID(lostSite)
	requests := []protocol.Request{
		makeHold(id, 6, time.Hour), makeExtension(id, "longer", 2*time.Hour), {Operation: protocol.OperationConfirm, ID: id},
		makeRelease(id, "refund", 2), makeAmendment(id, "more", map[string]int64{showPool: 3}),
	}
	var line disaster.OrderLine
	for _, request := range requests {
		line = scenario.recordWrite(lostSite, request)
	}
	for index := range line.OperationIDs {
		line.OperationIDs[index].Operation = 0
	}
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(line))
	scenario.expectCode(protocol.CodeIDConflict, lostSite, makeRelease(id, "refund", 3))
	for range 2 {
		for _, request := range requests {
			call := scenario.expectCode(protocol.CodeOK, lostSite, request)
			scenario.require(call.Response.Replayed && call.Response.Grant.Version <= 5, "%v has grant=%+v, expected a replay", call, call.Response.Grant)
		}
		scenario.expectOrder(id, protocol.StateConfirmed, 7)
		scenario.expectUnits(7, 0)
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(lostSite)
		scenario.settle(disaster.SettleOptions{})
	}
	scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(id, "next", 1)).Response.Grant.Version == 6, "the next change has not version=6")
}

func TestOperationIDOfOneKindLeavesTheOtherKindsFree(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	id := scenario.MakeID(lostSite)
	scenario.recordWrite(lostSite, makeGrant(id, 6))
	line := scenario.recordWrite(lostSite, makeRelease(id, "1", 2))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(line))
	scenario.expectCode(protocol.CodeOK, lostSite, makeAmendment(id, "1", map[string]int64{showPool: -1}))
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
}

func TestResoldUnitsOfAnUnansweredRefundNeedItsLine(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	home := scenario.cluster.GetBroker(showPool, lostSite)
	order := scenario.recordWrite(lostSite, makeGrant(scenario.MakeShardID(home), 30))
	refund := makeRelease(order.Request.ID, "refund", 4)
	scenario.loseResponse(lostSite, refund)
	resale := scenario.recordWrite(lostSite, makeGrant(scenario.MakeShardID(home), 4))
	scenario.replaceSite(lostSite)
	scenario.expectRefusedSettlement(makeFile(order, resale), "surplus=-4")
	scenario.settle(makeFile(order, resale, makeNextLine(order, refund)))
	scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, refund).Response.Replayed, "the refund has run again")
	scenario.expectUnits(30, 0)
}

func TestOverdueHoldExpiresUnlessItsLineConfirmsIt(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 3, false)
	paid, abandoned := scenario.recordWrite(lostSite, makeHold(scenario.MakeID(lostSite), 4, 5*time.Second)), scenario.recordWrite(lostSite, makeHold(scenario.MakeID(lostSite), 2, 5*time.Second))
	scenario.replaceSite(lostSite)
	scenario.RunFor(5 * time.Second)
	paid.State.State, paid.State.Version = protocol.StateConfirmed, 2
	scenario.settleWithInterruptions(makeFile(paid, abandoned), 0.05)
	scenario.expectCode(protocol.CodeOK, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: paid.Request.ID})
	scenario.expectCode(protocol.CodeExpired, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: abandoned.Request.ID})
	scenario.expectUnits(4, 0)
}

// The hold has no line, although its grant and its extension were only locally durable.
func TestOrderWhoseLastChangeIsRemotelyDurableNeedsNoLine(t *testing.T) {
	t.Parallel()
	makeRemote := func(request protocol.Request) protocol.Request {
		request.IsRemote = true
		return request
	}
	for seed := range uint64(4) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 90)
		scenario.RunFor(witnessDelay)
		id, decrease := scenario.MakeID(0), makeAdjustment(scenario.MakeID(0), -5)
		requests := []protocol.Request{
			makeHold(id, 6, time.Minute), makeExtension(id, "longer", time.Hour), makeRemote(protocol.Request{Operation: protocol.OperationConfirm, ID: id}),
			makeRemote(makeAmendment(id, "more", map[string]int64{showPool: 3})), makeRemote(makeRelease(id, "refund", 2)),
		}
		var originals []*Call
		for _, request := range requests[:3+seed%3] {
			originals = append(originals, scenario.expectCode(protocol.CodeOK, 0, request))
		}
		scenario.dropCopyMessages(0)
		file := makeFile(scenario.recordWrite(0, decrease))
		totals := scenario.GetTotals(showPool)
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.require(scenario.settle(file).RestoredCount == 1, "the decrease was not lost")
		for _, original := range originals {
			replay := scenario.expectCode(protocol.CodeOK, 0, original.Request)
			scenario.require(replay.Response.Replayed && haveSameResult(replay.Response, original.Response), "%v has response=%+v, expected %+v", replay, replay.Response, original.Response)
		}
		scenario.expectLimitAndUnallocated(showPool, 85, 85-totals.Allocated)
	}
}

func TestSettlementRestoresAHoldThatExpiredOnlyAfterARollback(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	id := scenario.MakeID(0)
	scenario.recordWrite(0, makeHold(id, 5, time.Second))
	line := scenario.recordWrite(0, makeRelease(id, "a", 1))
	scenario.RunFor(2*time.Second + witnessDelay)
	line.State.State, line.State.Version = protocol.StateConfirmed, 3
	for range 2 {
		scenario.replaceSite(0)
		scenario.settleWithInterruptions(makeFile(line), 0.05)
		scenario.expectOrder(id, protocol.StateConfirmed, 4)
		scenario.expectUnits(4, 0)
		scenario.RunFor(witnessDelay)
	}
}

// The response to a release of an expired hold has the version of the expiry, and does not show the state of the other items.
func TestHeldLineWithTheVersionOfItsExpiryStaysExpired(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	hold := scenario.recordWrite(0, makeHold(scenario.MakeID(0), 5, time.Second))
	scenario.RunFor(witnessDelay + time.Second)
	scenario.replaceSite(0)
	result := scenario.settle(makeFile(makeNextLine(hold, makeRelease(hold.Request.ID, "fewer", 1))))
	scenario.require(result.Pools[0].Surplus == result.Pools[0].Quarantined, "result=%+v, expected no restored units", result)
	scenario.expectOrder(hold.Request.ID, protocol.StateExpired, 0)
	scenario.expectUnits(0, 0)
}

func TestLineThatNoVersionOrdersNeedsReplace(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{0, 2} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		decided := scenario.recordWrite(0, makeGrant(scenario.MakeID(0), 5))
		saved := scenario.recordWrite(0, makeRelease(decided.Request.ID, "a", 3))
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		line := makeNextLine(decided, makeRelease(decided.Request.ID, "b", 1))
		line.State.Version, saved.State.Version = version, version
		scenario.require(scenario.settle(disaster.SettleOptions{Lines: makeFile(saved).Lines, IsDryRun: true}).RestoredCount == 0, "a matching line has changed its record")
		scenario.expectRefusedSettlement(makeFile(line), `add "replace":true`)
		line.IsForced = true
		scenario.settleWithInterruptions(makeFile(line), 0.05)
		scenario.expectOrder(line.Request.ID, protocol.StateConfirmed, 4)
		scenario.expectUnits(4, 0)
	}
}

func TestSettlementTakesMoreOperationIDsThanARequestHolds(t *testing.T) {
	t.Parallel()
	const releaseCount = 70_000
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 300_000)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	line := makeLine(makeGrant(scenario.MakeID(0), 80_000))
	for index := range releaseCount {
		line.OperationIDs = append(line.OperationIDs, protocol.OperationID{ID: fmt.Sprintf("%020d", index)})
	}
	line.State.Version, line.State.Items[0].Remaining = 1+releaseCount, 80_000-releaseCount
	scenario.settle(makeFile(line))
	for _, id := range []protocol.OperationID{line.OperationIDs[0], line.OperationIDs[releaseCount-1]} {
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(line.Request.ID, id.ID, 1))
	}
	scenario.expectOrder(line.Request.ID, protocol.StateConfirmed, 80_000-releaseCount)
}

func TestLineWithoutAChannelMatchesAnInheritedGrantWithAny(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	inherited, lost := makeGrant(scenario.MakeID(0), 2), makeGrant(scenario.MakeID(0), 3)
	inherited.Channel, lost.Channel = "fans", "fans"
	line := makeNextLine(scenario.recordWrite(0, inherited), makeRelease(inherited.ID, "refund", 1))
	line.Request.Channel = ""
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(makeFile(line, makeLine(lost)))
	for _, request := range []protocol.Request{inherited, lost} {
		request.Scope = &protocol.GrantScope{Channel: "fans"}
		scenario.require(scenario.expectCode(protocol.CodeOK, 0, request).Response.Replayed, "id=%q was granted again", request.ID)
	}
	scenario.expectUnits(4, 0)
}

func TestSettlementKeepsRefusedAndClosedIDs(t *testing.T) {
	scenario := newVenue(t, 40, 10)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	closed, cancelled, soldOut := makeGrant(scenario.MakeID(0), 1), makeGrant(scenario.MakeID(0), 1), makePoolGrant(scenario.MakeID(0), "stalls", 11)
	scenario.expectCode(protocol.CodeGrantNotFound, 0, makeRelease(closed.ID, "refund", 1))
	scenario.expectCode(protocol.CodeOK, 0, makeCancel(cancelled.ID))
	refusal := scenario.expectCode(protocol.CodeSoldOut, 0, soldOut)
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.require(scenario.settleFromHistory().RestoredCount == 3, "expected three lost ids")
	scenario.expectCode(protocol.CodeCancelled, 0, closed)
	scenario.expectCode(protocol.CodeCancelled, 0, cancelled)
	replay := scenario.expectCode(protocol.CodeSoldOut, 0, soldOut)
	scenario.require(replay.Response.Replayed && haveSameResult(replay.Response, refusal.Response), "response=%+v, expected %+v", replay.Response, refusal.Response)
}

func TestRestoredOrderHasAnEventForEachDifference(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.recorder.hasOrders = true
	listChanges := func() (changes []string) {
		read := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{PageSize: 100}}
		events, err := scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Events.DecodeEvents()
		scenario.require(err == nil, "decode: %v", err)
		for _, event := range events {
			if event.GrantID != "" {
				changes = append(changes, fmt.Sprintf("type=%d quantity=%d version=%d previousState=%d", event.Type, event.Quantity, event.Version, event.PreviousState))
			}
		}
		return changes
	}
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	id := scenario.MakeHomedID(0)
	for _, request := range []protocol.Request{makeHold(id, 4, time.Minute), makeExtension(id, "longer", time.Hour), {Operation: protocol.OperationConfirm, ID: id}, makeRelease(id, "refund", 1)} {
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	expected := listChanges()
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settleFromHistory()
	scenario.require(len(expected) == 4 && slices.Equal(listChanges(), expected), "changes=%q, expected %q", listChanges(), expected)
}

func TestLostOrdersOfADeletedPoolStayReservedAndAreReportedAsPurged(t *testing.T) {
	scenario, id, _ := newFridayOrder(t, 2)
	scenario.createPoolAt(0, "saturday", 10)
	scenario.createPoolAt(0, "sunday", 10)
	sundayID, saturdayID := scenario.MakeID(0), scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(sundayID, "sunday", 1))
	scenario.expectCode(protocol.CodeOK, 0, makeForcedDeletion("sunday"))
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	for _, request := range []protocol.Request{makeRelease(id, "", 0), makePoolGrant(saturdayID, "saturday", 1), makeForcedDeletion("friday"), makeForcedDeletion("saturday")} {
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	scenario.network.observePacket = nil
	for range 2 { // The second recovery inherits the events.
		scenario.replaceSite(0)
		scenario.settleFromHistory()
		counts := []int{scenario.countPurgedEvents(id, "friday"), scenario.countPurgedEvents(saturdayID, "saturday"), scenario.countPurgedEvents(sundayID, "sunday")}
		scenario.require(slices.Equal(counts, []int{1, 1, 0}), "purgedEventCounts=%v, expected 1, 1 and 0", counts)
		scenario.expectCode(protocol.CodeIDConflict, 0, makeGrant(saturdayID, 1))
		scenario.RunFor(witnessDelay)
	}
}

// An earlier release freed an id at once, and this one does after the reservation.
func TestLineOfAReusedIDReplacesTheOrderOfADeletedPool(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	scenario.rollBackSite(restoreDisks)
	earlier := makeNextLine(makeLine(makePoolGrant(id, "friday", 2)), makeCancel(id))
	file := makeFile(makeLine(makeGrant(id, 3)))
	scenario.expectRefusedSettlement(file, "another request")
	file = makeFile(makeLine(makeGrant(id, 3)), earlier)
	file.Lines.Pools = []disaster.PoolLine{{Name: "friday", IsDeleted: true}}
	scenario.settleWithInterruptions(file, 0.05)
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.settle(makeFile(earlier))
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
}
