package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestRefusalProvesTheUnansweredReleaseOfAnOverdueHold(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Second)
	release, confirm := makeRelease(hold.ID, "", 0), protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}
	lines := []disaster.RecordedCall{scenario.recordWrite(lostSite, hold), makeUnansweredCall(scenario.recordWrite(lostSite, release).Request)}
	lines = append(lines, makeLine(confirm, new(scenario.expectCode(protocol.CodeReleased, lostSite, confirm).Response)))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(lines...))
	repeat := scenario.expectCode(protocol.CodeOK, lostSite, release)
	scenario.require(repeat.Response.Released == 3, "%v has released=%d, expected 3", repeat, repeat.Response.Released)
	scenario.expectCode(protocol.CodeReleased, lostSite, confirm)
}

func TestRefusalProvesAnUnansweredReleaseThatAnotherScopeMayHaveSent(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Hour)
	release, confirm := makeRelease(hold.ID, "", 0), protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}
	lines := []disaster.RecordedCall{scenario.recordWrite(lostSite, hold), makeUnansweredCall(scenario.recordWrite(lostSite, release).Request)}
	lines = append(lines, makeLine(confirm, new(scenario.expectCode(protocol.CodeReleased, lostSite, confirm).Response)))
	scenario.replaceSite(lostSite)
	scenario.settle(makeSharedFile(lines...))
	scenario.expectCode(protocol.CodeReleased, lostSite, confirm)
}

func TestEmptyReleaseThatIsListedBeforeItsCancelProvesNoExpiry(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Hour)
	holdLine, cancelLine := scenario.recordWrite(lostSite, hold), scenario.recordWrite(lostSite, makeCancel(hold.ID))
	releaseLine := scenario.recordWrite(lostSite, makeRelease(hold.ID, "", 0))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(holdLine, releaseLine, cancelLine))
	scenario.expectCode(protocol.CodeCancelled, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
}

func TestSettlementSkipsAnAttemptWhoseRetryTookNoUnits(t *testing.T) {
	t.Parallel()
	for _, isInherited := range []bool{false, true} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.createPoolAt(0, "friday", 10)
		id := scenario.MakeID(0)
		scenario.expectCode(protocol.CodeOK, 0, makeCart(id, 0, 2, "friday", showPool))
		if scenario.RunFor(witnessDelay); !isInherited {
			scenario.dropCopyMessages(0)
		}
		makeItemRelease := func(releaseID string, quantity int64) protocol.Request {
			return protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: releaseID, Pool: "friday", Quantity: quantity}
		}
		lines := []disaster.RecordedCall{scenario.recordWrite(0, makeItemRelease("first", 0))}
		lines = append(lines, makeUnansweredCall(makeItemRelease("empty", 0)), scenario.recordWrite(0, makeItemRelease("empty", 0)))
		refused := []protocol.Request{makeItemRelease("excess", 1), makeAmendment(id, "removal", map[string]int64{"friday": -1})}
		for _, request := range refused {
			scenario.expectCode(protocol.CodeReleaseExceedsGrant, 0, request)
			lines = append(lines, makeUnansweredCall(request))
		}
		options := makeFile(append(lines, scenario.recordWrite(0, makeAmendment(id, "addition", map[string]int64{"friday": 3})))...)
		if !isInherited {
			options.RefusedRequests = refused
		}
		scenario.RunFor(witnessDelay)
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(options)
		scenario.expectOrder(id, protocol.StateConfirmed, 5)
	}
}

func TestSettlementSkipsAnUnansweredGrantOfADecidedID(t *testing.T) {
	scenario, id, _ := newFridayOrder(t, 2)
	scenario.replaceSite(0)
	attempt, confirm := makeUnansweredCall(makeGrant(id, 3)), makeLine(protocol.Request{Operation: protocol.OperationConfirm, ID: id}, nil)
	// After a lost deletion, the attempt can have succeeded.
	scenario.expectRefusedSettlement(makeFile(makeUnansweredCall(makeForcedDeletion("friday")), attempt, confirm), "other parameters")
	scenario.settle(makeFile(attempt, makeUnansweredCall(makePoolGrant(id, "friday", 3)), confirm))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

func TestSettlementSkipsARefusedCreation(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	refused := protocol.Request{Operation: protocol.OperationCreatePool, Pool: "friday", Quantity: 100}
	accepted := protocol.Request{Operation: protocol.OperationCreatePool, Pool: "friday", Quantity: 10}
	options := makeFile(makeUnansweredCall(refused), makeUnansweredCall(accepted), makeLine(makePoolGrant("order-1", "friday", 2), nil))
	options.RefusedRequests = []protocol.Request{refused}
	scenario.settle(options)
	scenario.require(scenario.GetTotals("friday").Limit == 10, "limit=%d, expected 10", scenario.GetTotals("friday").Limit)
}

func TestReplayedNotFoundProvesNoRefusedDeletion(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	scenario.rollBackSite(restoreDisks)
	deletion := protocol.Request{Operation: protocol.OperationDeletePool, Pool: "friday"}
	// The last line is the replay of a refusal from before the pool's creation.
	scenario.settle(makeFile(makeUnansweredCall(deletion), makeLine(deletion, &protocol.Response{Code: protocol.CodePoolInUse}),
		makeLine(deletion, &protocol.Response{Code: protocol.CodePoolNotFound})))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

func TestSettlementSkipsAnUnansweredRemovalThatAnotherScopeMayHaveSent(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	id := scenario.MakeID(lostSite)
	grant := scenario.recordWrite(lostSite, makeGrant(id, 3))
	scenario.replaceSite(lostSite)
	scenario.settle(makeSharedFile(grant, makeUnansweredCall(makeAmendment(id, "removal", map[string]int64{showPool: -1}))))
	scenario.expectOrder(id, protocol.StateConfirmed, 3)
}

// The attempt has succeeded. Its retry follows the deletion, and gets pool_not_found or id_conflict.
func TestRefusedRetryAfterADeletionKeepsTheAttemptsUse(t *testing.T) {
	scenario, _, restoreDisks := newFridayOrder(t, 1)
	id := scenario.MakeID(0)
	scenario.rollBackSite(restoreDisks)
	attempt := makePoolGrant(id, "friday", 2)
	options := makeFile(makeUnansweredCall(attempt), makeLine(makeRelease(id, "", 0), &protocol.Response{Code: protocol.CodeOK, Released: 2}),
		makeLine(makeForcedDeletion("friday"), nil), makeLine(makeGrant(id, 2), nil))
	options.RefusedRequests = []protocol.Request{attempt}
	scenario.settle(options)
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

func TestReplayedNotFoundProvesNoUnansweredDeletion(t *testing.T) {
	scenario, id, restoreDisks := newFridayOrder(t, 1)
	scenario.rollBackSite(restoreDisks)
	early, deletion := makePoolGrant(scenario.MakeID(0), "friday", 1), protocol.Request{Operation: protocol.OperationDeletePool, Pool: "friday"}
	refusal := makeLine(deletion, &protocol.Response{Code: protocol.CodePoolNotFound})
	refusal.RefusedRequest = &early
	creation := makeLine(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "friday", Quantity: scenario.GetTotals("friday").Limit}, nil)
	isListed := func(lines ...disaster.RecordedCall) bool {
		options := makeFile(lines...)
		options.IsDryRun = true
		return slices.ContainsFunc(scenario.settle(options).Pools, func(pool disaster.PoolResult) bool { return pool.Pool == "friday" })
	}
	scenario.require(!isListed(creation, makeUnansweredCall(early), makeUnansweredCall(deletion), refusal), "a first refusal has not proven the deletion")
	scenario.require(isListed(makeUnansweredCall(early), creation, makeUnansweredCall(deletion), refusal), "the retry of an attempt from before the creation has proven the deletion")
	scenario.settle(makeFile(refusal, creation, makeUnansweredCall(deletion), refusal))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}
