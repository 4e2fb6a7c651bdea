package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func makeLine(request protocol.Request, response *protocol.Response) disaster.RecordedCall {
	return disaster.RecordedCall{ImportedCall: protocol.ImportedCall{Request: request, Response: response}}
}

func makeFile(lines ...disaster.RecordedCall) disaster.SettleOptions {
	lines = slices.Clone(lines)
	for index := range lines {
		lines[index].LineNumber = index + 1
	}
	return disaster.SettleOptions{Calls: lines}
}

func makeForcedDeletion(pool string) protocol.Request {
	return protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}}
}

// recordWrite returns the line of a successful write.
func (scenario *scenario) recordWrite(siteIndex int, request protocol.Request) disaster.RecordedCall {
	scenario.t.Helper()
	return makeLine(request, new(scenario.expectCode(protocol.CodeOK, siteIndex, request).Response))
}

func (scenario *scenario) expectOrder(id string, state protocol.State, remaining int64) {
	scenario.t.Helper()
	order := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
	scenario.require(order.State == state && order.Remaining == remaining, "order=%+v, expected state=%d and remaining=%d", order, state, remaining)
}

func (scenario *scenario) expectRefusedSettlement(options disaster.SettleOptions, text string) {
	scenario.t.Helper()
	_, err := scenario.Settle(options)
	scenario.require(err != nil && strings.Contains(err.Error(), text), "err=%v, expected text=%q", err, text)
}

// newFridayOrder has an order of the pool "friday", which the site's copies and a backup have.
func newFridayOrder(t *testing.T, siteCount int) (_ *scenario, id string, restoreDisks func()) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: slices.Repeat([]int{3}, siteCount)}, 90)
	scenario.cluster.EventRetention = time.Hour
	scenario.createPoolAt(0, "friday", 10)
	id = scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "friday", 2))
	scenario.RunFor(witnessDelay)
	return scenario, id, scenario.BackUpDisks(scenario.ListSiteNodes(0))
}

func TestSettlementRefusesAGrantThatAnUnfrozenShardLacks(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	scenario.expectRefusedSettlement(makeFile(makeLine(makeGrant(scenario.MakeID(otherSite), 1), nil)), "--site "+scenario.cluster.Sites[otherSite].Name+" --force")
}

func TestLaterResponsesProveUnansweredWrites(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	id, cancelledID := scenario.MakeID(lostSite), scenario.MakeID(lostSite)
	addition, cancel := makeAmendment(id, "more", map[string]int64{showPool: 2}), protocol.Request{Operation: protocol.OperationCancel, ID: cancelledID}
	var lines []disaster.RecordedCall
	for _, request := range []protocol.Request{makeGrant(id, 4), makeRelease(id, "a", 3), addition, makeRelease(id, "b", 1), makeGrant(cancelledID, 1), cancel} {
		lines = append(lines, scenario.recordWrite(lostSite, request))
	}
	scenario.replaceSite(lostSite)
	scenario.expectRefusedSettlement(makeFile(lines[0], makeLine(makeRelease(id, "a", 1), &protocol.Response{Code: protocol.CodeOK, Released: 1, Grant: protocol.Grant{Remaining: 4}})),
		"exceed the grant's quantity=4")
	scenario.expectRefusedSettlement(makeFile(lines[5]), "neither the shard nor the file")
	lines[2], lines[4] = makeUnansweredCall(addition), makeUnansweredCall(lines[4].Request)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, cancel).Response.Grant.Outcome == protocol.OutcomeGranted, "id=%q has lost its outcome", cancelledID)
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

func TestHoldsWithUnknownExpiriesExpireInTheOrderOfTheirLines(t *testing.T) {
	t.Parallel()
	for _, liveTTL := range []time.Duration{time.Minute, 30 * time.Second} {
		scenario, lostSite, _ := newCutOffSite(t, 3, false)
		scenario.replaceSite(lostSite)
		var lines []disaster.RecordedCall
		for index, ttl := range []time.Duration{time.Minute, time.Minute, liveTTL, liveTTL} {
			lines = append(lines, makeLine(makeHold(fmt.Sprintf("@%s:%d", scenario.cluster.FormatShard(topology.MakeShardID(lostSite, 1-index/2)), index), 15, ttl), nil))
		}
		// Only a later order can have taken the units of a hold.
		lines[2].Request.Quantity, lines[3].Request.Quantity = 29, 1
		scenario.settle(makeFile(lines...))
		for index, state := range []protocol.State{protocol.StateExpired, protocol.StateExpired, protocol.StateHeld, protocol.StateHeld} {
			scenario.expectOrder(lines[index].Request.ID, state, lines[index].Request.Quantity*int64(index/2))
		}
	}
}

func TestSettlementRestoresAHoldThatExpiredOnlyAfterARollback(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	hold := makeHold(scenario.MakeID(0), 5, time.Second)
	scenario.expectCode(protocol.CodeOK, 0, hold)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(hold.ID, "a", 1))
	scenario.RunFor(2*time.Second + witnessDelay)
	scenario.replaceSite(0)
	confirmed := protocol.Grant{Pool: showPool, Quantity: 5, Remaining: 3, Outcome: protocol.OutcomeGranted, State: protocol.StateConfirmed}
	scenario.settle(makeFile(makeLine(makeRelease(hold.ID, "b", 1), nil),
		makeLine(protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}, &protocol.Response{Code: protocol.CodeOK, Grant: confirmed})))
	scenario.expectOrder(hold.ID, protocol.StateConfirmed, 3)
	scenario.expectUnits(3, 0)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(disaster.SettleOptions{})
	scenario.expectUnits(3, 0)
}

func TestSettlementImportsMoreCallsOfOneIDThanARequestHolds(t *testing.T) {
	t.Parallel()
	const releaseCount = 12_000
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 60_000)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	id := scenario.MakeID(0)
	lines := []disaster.RecordedCall{makeLine(makeGrant(id, 20_000), nil), makeUnansweredCall(makeAmendment(id, "more", map[string]int64{showPool: 7}))}
	for index := range int64(releaseCount) {
		response := &protocol.Response{Code: protocol.CodeOK, Released: 1, Grant: protocol.Grant{Remaining: 19_999 - index}}
		lines = append(lines, makeLine(makeRelease(id, fmt.Sprintf("%0100d", index), 1), response))
	}
	coordinator := scenario.newCoordinator()
	coordinator.Environment = sizeLimitedEnvironment{commandEnvironment{scenario.Simulator}}
	options := makeFile(lines...)
	options.IsDryRun = true
	_, err := coordinator.Settle(options)
	scenario.require(err == nil, "dry run: %v", err)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(id, protocol.StateConfirmed, 20_000-releaseCount)
}

// sizeLimitedEnvironment has the limit of an HTTP body.
type sizeLimitedEnvironment struct{ commandEnvironment }

func (environment sizeLimitedEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	for _, call := range calls {
		if body, _ := call.Request.MarshalMsg(nil); len(body) > 1<<20 {
			return nil, fmt.Errorf("a request has size=%d", len(body))
		}
	}
	return environment.commandEnvironment.Execute(calls)
}

func TestImportedGrantAdmitsOnlyTheTokenThatMayHaveSentIt(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	inherited, lost, known := makeHold(scenario.MakeID(0), 1, time.Hour), makeHold(scenario.MakeID(0), 2, time.Hour), makeGrant(scenario.MakeID(0), 3)
	addChannel := func(request protocol.Request, channel string) protocol.Request {
		if request.Scope = (&protocol.GrantScope{Channel: channel}); request.Operation == protocol.OperationGrant {
			request.Channel = channel
		}
		return request
	}
	scenario.expectCode(protocol.CodeOK, 0, addChannel(inherited, "fans"))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	options := makeFile(makeLine(inherited, nil), makeLine(lost, nil), makeLine(known, nil))
	options.Calls[0].PossibleChannels, options.Calls[1].PossibleChannels = []string{"fans", "agency"}, []string{"fans", "agency"}
	scenario.expectRefusedSettlement(options, fmt.Sprintf("line=2 id=%q: the grant is ambiguous", lost.ID))
	options.Calls[1].PossibleChannels = []string{"fans"}
	scenario.settle(options)
	confirm := protocol.Request{Operation: protocol.OperationConfirm, ID: lost.ID}
	scenario.expectCode(protocol.CodeOutOfScope, 0, addChannel(confirm, "agency"))
	scenario.expectCode(protocol.CodeOutOfScope, 0, addChannel(known, "fans"))
	for _, request := range []protocol.Request{addChannel(inherited, "fans"), addChannel(lost, "fans"), lost, addChannel(confirm, "fans")} {
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	scenario.expectUnits(6, 1)
}

func TestSettlementRestoresTheSaleCallsThatEverySiteHasLost(t *testing.T) {
	scenario, _, _ := newFridayOrder(t, 1)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "inherited", 0))
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	open := scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0)
	lines := []disaster.RecordedCall{scenario.recordWrite(0, open), scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))}
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(lines...))
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, open).Response.Replayed, "the superseded open was applied again")
	for _, shard := range scenario.listSiteShards(0) {
		scenario.expectCode(protocol.CodePoolClosed, 0, makeGrant(scenario.MakeShardID(shard), 1))
	}
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "reopen", 0))
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
}

func TestReleaseOfNoUnitsLeavesAnExpiredCartExpired(t *testing.T) {
	scenario, _, _ := newFridayOrder(t, 2)
	scenario.replaceSite(0)
	cart := makeCart(scenario.MakeID(0), time.Hour, 1, "friday", showPool)
	release := protocol.Request{Operation: protocol.OperationRelease, ID: cart.ID, Pool: "friday"}
	scenario.settle(makeFile(makeLine(cart, nil), makeLine(release, &protocol.Response{Code: protocol.CodeOK})))
	scenario.expectOrder(cart.ID, protocol.StateExpired, 0)
}

func TestRestartedTTLBeginsWhenTheSettlementEnds(t *testing.T) {
	t.Parallel()
	const ttl = 3 * time.Second
	scenario, lostSite, _ := newCutOffSite(t, 3, false)
	scenario.replaceSite(lostSite)
	hold := makeHold(scenario.MakeID(lostSite), 2, ttl)
	scenario.settle(makeFile(makeLine(hold, nil)))
	scenario.RunFor(ttl - 500*time.Millisecond)
	scenario.expectOrder(hold.ID, protocol.StateHeld, 2)
}

func TestRefusalsProveTheStateOfAHold(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 3, false)
	scenario.replaceSite(lostSite)
	expired, confirmed := makeHold(scenario.MakeID(lostSite), 2, time.Hour), makeHold(scenario.MakeID(lostSite), 2, time.Hour)
	scenario.settle(makeFile(
		makeLine(expired, nil), makeLine(protocol.Request{Operation: protocol.OperationConfirm, ID: expired.ID}, &protocol.Response{Code: protocol.CodeExpired}),
		makeLine(confirmed, nil), makeLine(protocol.Request{Operation: protocol.OperationCancel, ID: confirmed.ID, IfHeld: true}, &protocol.Response{Code: protocol.CodeConfirmed}),
	))
	scenario.expectOrder(expired.ID, protocol.StateExpired, 0)
	scenario.expectOrder(confirmed.ID, protocol.StateConfirmed, 2)
}

func TestLaterRefusalProvesAnUnansweredDeletion(t *testing.T) {
	scenario, _, restoreDisks := newFridayOrder(t, 1)
	scenario.expectCode(protocol.CodeOK, 0, makeForcedDeletion("friday"))
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(makeUnansweredCall(makeForcedDeletion(showPool)), makeUnansweredCall(makeForcedDeletion("friday")),
		makeLine(makeForcedDeletion("friday"), &protocol.Response{Code: protocol.CodePoolNotFound})))
	scenario.expectCode(protocol.CodePoolNotFound, 0, makePoolGrant(scenario.MakeID(0), "friday", 1))
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
}

func TestReleaseBeforeItsGrantIsAmbiguousOnlyAcrossACompactedDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	id := scenario.MakeID(0)
	scenario.createPoolAt(0, "friday", 10)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeShardID(scenario.getHome(id)), "friday", 2))
	deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	release, grant := makeLine(makeRelease(id, "refund", 1), nil), makeLine(makeGrant(id, 3), nil)
	scenario.expectRefusedSettlement(makeFile(release, deletion, grant), "is ambiguous")
	scenario.expectRefusedSettlement(makeFile(release, grant), "is ambiguous")
	scenario.settle(makeFile(deletion, release, grant))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

func TestLostOpenPrecedesACloseSinceTheRecovery(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "first", 0))
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.rollBackSite(restoreDisks)
	scenario.RunFor(witnessDelay)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "second", 0))
	scenario.settle(makeFile(open))
	scenario.expectCode(protocol.CodePoolClosed, 0, makeGrant(scenario.MakeID(0), 1))
}

func TestEmptyReleaseProvesTheRefusalOfAnUnansweredGrant(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	grant, inherited := makeGrant(scenario.MakeID(0), 91), makeGrant(scenario.MakeID(0), 1)
	scenario.expectCode(protocol.CodeOK, 0, inherited)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(inherited.ID, "refund", 0))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	release, emptyResponse := makeRelease(grant.ID, "", 0), &protocol.Response{Code: protocol.CodeOK}
	scenario.settle(makeFile(makeLine(release, emptyResponse), makeUnansweredCall(grant), makeLine(makeRelease(inherited.ID, "", 0), emptyResponse), makeUnansweredCall(inherited)))
	scenario.expectOrder(inherited.ID, protocol.StateReleased, 0)
	scenario.require(scenario.expectCode(protocol.CodeSoldOut, 0, grant).Response.Replayed, "the grant was decided again")
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, release).Response.Replayed, "the release was executed again")
}
