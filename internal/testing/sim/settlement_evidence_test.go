package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func restrictToOtherPools(request protocol.Request) protocol.Request {
	request.Scope = &protocol.GrantScope{PoolPrefix: "other", SharesIDs: true}
	return request
}

func TestSettlementKeepsAGrantWhoseIDAnotherScopeHadClosed(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	var lines []disaster.RecordedCall
	expectedStates := map[string]protocol.State{}
	recordOrders := func(listsCancel bool) {
		for _, state := range []protocol.State{protocol.StateConfirmed, protocol.StateHeld} {
			grant := makeGrant(scenario.MakeID(0), 2)
			if expectedStates[grant.ID] = state; state == protocol.StateHeld {
				grant.TTLMillis = time.Hour.Milliseconds()
			}
			cancel, release := protocol.Request{Operation: protocol.OperationCancel, ID: grant.ID}, makeRelease(grant.ID, "", 0)
			if line := scenario.recordWrite(0, restrictToOtherPools(cancel)); listsCancel {
				lines = append(lines, makeUnansweredCall(cancel), makeLine(cancel, line.Response))
			}
			lines = append(lines, makeLine(release, scenario.recordWrite(0, restrictToOtherPools(release)).Response),
				makeUnansweredCall(makeRelease(grant.ID, "refund", 1)), scenario.recordWrite(0, grant))
		}
	}
	recordOrders(false)
	recordOrders(true)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	recordOrders(true)
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(lines...))
	for id, state := range expectedStates {
		scenario.expectOrder(id, state, 2)
	}
}

// The file may lack the release that has returned the item's units.
func TestEmptyReleaseOfOneItemExpiresNoLiveHold(t *testing.T) {
	scenario := newVenue(t, 40, 20)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	cart := makeCart(scenario.MakeID(0), time.Hour, 2, "circle", "stalls")
	lines := []disaster.RecordedCall{scenario.recordWrite(0, cart)}
	release := protocol.Request{Operation: protocol.OperationRelease, ID: cart.ID, ReleaseID: "omitted", Pool: "circle"}
	scenario.expectCode(protocol.CodeOK, 0, release)
	release.ReleaseID = "empty"
	lines = append(lines, scenario.recordWrite(0, release))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(cart.ID, protocol.StateHeld, 2)
}

func TestReleasesShowTheResultOfAnUnansweredChoice(t *testing.T) {
	scenario := newVenue(t, 40, 20)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	recordChoice := func(pools []string, releases ...protocol.Request) (id string, lines []disaster.RecordedCall) {
		choice := makeChoice(scenario.MakeID(0), 1, 3, pools...)
		scenario.expectCode(protocol.CodeOK, 0, choice)
		lines = append(lines, makeUnansweredCall(choice))
		for _, release := range releases {
			release.ID = choice.ID
			line := scenario.recordWrite(0, release)
			line.Response.Grant = protocol.Grant{Remaining: line.Response.Grant.Remaining} // The API's body has no pool.
			lines = append(lines, line)
		}
		return choice.ID, lines
	}
	pools, refund := []string{"absent", "stalls", "circle"}, makeRelease("", "refund", 1)
	releasedID, releasedLines := recordChoice(pools, refund, makeRelease("", "", 0))
	releasedLines = append(releasedLines, makeUnansweredCall(makeAmendment(releasedID, "late", map[string]int64{"circle": 1})))
	singleID, singleLines := recordChoice([]string{"circle"}, refund)
	_, ambiguousLines := recordChoice(pools, refund)
	refund.Pool = "stalls"
	namedID, namedLines := recordChoice(pools, refund)
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.expectRefusedSettlement(makeFile(ambiguousLines...), "needs its response")
	scenario.settle(makeFile(slices.Concat(releasedLines, singleLines, namedLines)...))
	scenario.expectOrder(releasedID, protocol.StateReleased, 0)
	scenario.expectOrder(singleID, protocol.StateConfirmed, 2)
	scenario.expectOrder(namedID, protocol.StateConfirmed, 2)
	scenario.expectAllocated(map[string]int64{"stalls": 2, "circle": 2, showPool: 4})
}

func TestAmendmentShowsTheResultOfAnUnansweredChoice(t *testing.T) {
	scenario := newVenue(t, 40, 20)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	amended, released := makeChoice(scenario.MakeID(0), 1, 3, "stalls", "circle"), makeChoice(scenario.MakeID(0), 1, 3, "stalls", "circle")
	scenario.expectCode(protocol.CodeOK, 0, amended)
	scenario.expectCode(protocol.CodeOK, 0, released)
	exchange := scenario.recordWrite(0, makeAmendment(amended.ID, "exchange", map[string]int64{"stalls": -1, "circle": 2}))
	refund := scenario.recordWrite(0, makeRelease(released.ID, "", 0))
	refund.Response.Grant = protocol.Grant{} // The API's body has no pool.
	refused := makeAmendment(released.ID, "late", map[string]int64{"circle": 1})
	refusal := makeLine(refused, new(scenario.expectCode(protocol.CodeReleased, 0, refused).Response))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(makeUnansweredCall(amended), exchange, makeUnansweredCall(released), refund, refusal))
	scenario.expectChosen("stalls", 3, amended)
	scenario.expectOrder(released.ID, protocol.StateReleased, 0)
	scenario.expectAllocated(map[string]int64{"stalls": 2, "circle": 2, showPool: 4})
}

// countPurgedEvents reads the feed of the home of id.
func (scenario *scenario) countPurgedEvents(id, pool string) int {
	query := &protocol.Query{Shard: scenario.getHome(id), PageSize: 1000}
	events, err := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationReadEvents, Query: query}).Response.Report.Events.DecodeEvents()
	scenario.require(err == nil, "err=%v", err)
	return len(slices.DeleteFunc(events, func(event protocol.Event) bool { return event.Type != protocol.EventPurged || event.Pool != pool }))
}

func TestSettlementReportsTheLostOrdersOfADeletedPoolAsPurged(t *testing.T) {
	scenario, id, _ := newFridayOrder(t, 2)
	scenario.createPoolAt(0, "saturday", 10)
	scenario.createPoolAt(0, "sunday", 10)
	sundayID, saturdayID := scenario.MakeID(0), scenario.MakeID(0)
	lines := []disaster.RecordedCall{scenario.recordWrite(0, makePoolGrant(sundayID, "sunday", 1)), scenario.recordWrite(0, makeForcedDeletion("sunday"))}
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	for _, request := range []protocol.Request{makeRelease(id, "", 0), makePoolGrant(saturdayID, "saturday", 1), makeForcedDeletion("friday"), makeForcedDeletion("saturday")} {
		lines = append(lines, scenario.recordWrite(0, request))
	}
	scenario.network.observePacket = nil
	for range 2 { // The second recovery inherits the events.
		scenario.replaceSite(0)
		scenario.settle(makeFile(lines...))
		counts := []int{scenario.countPurgedEvents(id, "friday"), scenario.countPurgedEvents(saturdayID, "saturday"), scenario.countPurgedEvents(sundayID, "sunday")}
		scenario.require(slices.Equal(counts, []int{1, 1, 0}), "purgedEventCounts=%v, expected 1, 1 and 0", counts)
		scenario.RunFor(witnessDelay)
	}
}

// See journal/bug-settlement-of-unanswered-choice.md.
func TestKnownBugSoldOutThatOnlyACancelShowsNamesNoPool(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "names no pool", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.recorder.hasOrders = true
		scenario.createPoolAt(0, "parking", 1)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		cart := makeCart(scenario.MakeID(0), 0, 2, "parking", showPool)
		scenario.expectCode(protocol.CodeSoldOut, 0, cart)
		cancel := scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationCancel, ID: cart.ID})
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(makeFile(makeUnansweredCall(cart), cancel))
		replay := scenario.expectCode(protocol.CodeSoldOut, 0, cart)
		scenario.require(replay.Response.Grant.Pool == "parking", "%v names no pool", replay)
	})
}

func TestUnansweredCancelExplainsAnEmptyRelease(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	hold := makeHold(scenario.MakeID(lostSite), 2, time.Hour)
	cancel := protocol.Request{Operation: protocol.OperationCancel, ID: hold.ID}
	lines := []disaster.RecordedCall{scenario.recordWrite(lostSite, hold), makeUnansweredCall(cancel)}
	scenario.expectCode(protocol.CodeOK, lostSite, cancel)
	lines = append(lines, scenario.recordWrite(lostSite, makeRelease(hold.ID, "", 0)))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(hold.ID, protocol.StateReleased, 0)
	scenario.expectCode(protocol.CodeCancelled, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
}
