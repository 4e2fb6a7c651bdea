package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// newSoldOutFloor has a recovered site with an order of all 4 units of "floor" and of its parent "hall".
func newSoldOutFloor(t *testing.T) (_ *scenario, id string) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.createPoolAt(0, "hall", 4)
	scenario.createPoolAt(0, "empty", 0)
	for _, pool := range []string{"floor", "balcony"} {
		scenario.expectCode(protocol.CodeOK, 0, makeChild(pool, "hall", 4))
	}
	id = scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "floor", 4))
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	return scenario, id
}

func makePoolHold(id, pool string) protocol.Request {
	request := makePoolGrant(id, pool, 2)
	request.TTLMillis = time.Hour.Milliseconds()
	return request
}

func makeFloorExchange(id, addedPool string) protocol.Request {
	return makeAmendment(id, "exchange", map[string]int64{"floor": -2, addedPool: 2})
}

func TestSettlementNamesAnUnansweredExchangeThatCanCoverADeficit(t *testing.T) {
	for _, resoldPool := range []string{"floor", "balcony"} { // With "balcony", only the parent has a deficit.
		for _, hasEffect := range []bool{true, false} {
			t.Run(fmt.Sprint(resoldPool, ",hasEffect=", hasEffect), func(t *testing.T) {
				scenario, id := newSoldOutFloor(t)
				exchange, hold := makeFloorExchange(id, showPool), makePoolHold(scenario.MakeID(0), resoldPool)
				for _, resale := range []protocol.Request{hold, makePoolGrant(hold.ID, resoldPool, 2)} {
					for _, assumesSold := range []bool{false, true} {
						options := makeFile(makeUnansweredCall(exchange), makeLine(resale, nil))
						options.AssumesSold, options.IsDryRun = assumesSold, true
						if resale.TTLMillis == 0 || !assumesSold { // An assumed sale expires every hold without a body.
							scenario.expectRefusedSettlement(options, fmt.Sprintf("line=1 id=%q is ambiguous", id))
						}
					}
				}
				if hasEffect {
					scenario.settle(makeFile(makeUnansweredCall(exchange), makeLine(exchange, nil), makeLine(hold, nil)))
					scenario.expectOrder(hold.ID, protocol.StateHeld, 2)
				} else {
					scenario.settle(makeFile(makeLine(hold, nil)))
					scenario.expectOrder(hold.ID, protocol.StateExpired, 0)
				}
			})
		}
	}
}

func TestSettlementNamesOtherUnappliedWritesThatCanCoverADeficit(t *testing.T) {
	scenario, id := newSoldOutFloor(t)
	hold, text := makeLine(makePoolHold(scenario.MakeID(0), "floor"), nil), fmt.Sprintf("line=1 id=%q is ambiguous", id)
	release := makeRelease(id, "refund", 6)
	scenario.expectRefusedSettlement(makeFile(makeUnansweredCall(makeAmendment(id, "more", map[string]int64{"floor": 2})), makeUnansweredCall(release), hold), text)
	first, second := makeFloorExchange(id, "balcony"), makeAmendment(id, "second", map[string]int64{"balcony": -2, showPool: 2})
	scenario.expectRefusedSettlement(makeFile(makeUnansweredCall(first), makeUnansweredCall(second), makeLine(makePoolHold(hold.Request.ID, "balcony"), nil)), "line=2 id=")
	for _, request := range []protocol.Request{makeCancel(id), makeRelease(id, "", 0), makeRelease(id, "refund", 2), makeAmendment(id, "less", map[string]int64{"floor": -2})} {
		scenario.expectRefusedSettlement(makeSharedFile(makeUnansweredCall(request), hold), text)
	}
}

func TestSettlementSkipsAnUnansweredExchangeThatCannotChangeItsResult(t *testing.T) {
	scenario, id := newSoldOutFloor(t)
	exchange, hold := makeFloorExchange(id, showPool), makePoolHold(scenario.MakeID(0), "floor")
	release, resale := makeLine(makeRelease(id, "refund", 2), nil), makeLine(makePoolGrant(scenario.MakeID(0), "floor", 2), nil)
	overdue := &protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{ExpiresAtMillis: 1}}
	attempt, smallAttempt := makeUnansweredCall(exchange), makeUnansweredCall(makeAmendment(id, "exchange", map[string]int64{"floor": -1, showPool: 1}))
	for name, lines := range map[string][]disaster.RecordedCall{
		"no deficit":        {attempt, release, makeLine(hold, nil)},
		"overdue hold":      {attempt, release, makeLine(hold, overdue), resale},
		"refused retry":     {attempt, makeLine(exchange, &protocol.Response{Code: protocol.CodeSoldOut}), release, makeLine(hold, nil), resale},
		"sold-out addition": {makeUnansweredCall(makeFloorExchange(id, "empty")), release, makeLine(hold, nil), resale},
		"same parent":       {makeUnansweredCall(makeFloorExchange(id, "balcony")), release, makeLine(makePoolHold(hold.ID, "balcony"), nil), resale},
		"larger deficit":    {smallAttempt, smallAttempt, release, makeLine(hold, nil), resale},
	} {
		options := makeFile(lines...)
		options.IsDryRun = true
		_, err := scenario.Settle(options)
		scenario.require(err == nil, "case=%q has err=%v", name, err)
	}
	_, err := scenario.Settle(makeFile(attempt, makeLine(makePoolGrant(hold.ID, "floor", 3), nil)))
	scenario.require(errors.Is(err, disaster.ErrDeficit), "err=%v, expected a deficit that the exchange cannot cover", err)
}

func makeHallRaise(id string, delta int64) protocol.Request {
	raise := makeAdjustment(id, delta)
	raise.Pool = "hall"
	return raise
}

func TestSettlementNamesAnUnansweredRaiseThatTheDeficitDoesNotProve(t *testing.T) {
	scenario, id := newSoldOutFloor(t)
	raise := makeUnansweredCall(makeHallRaise(scenario.MakeID(0), 50))
	hold, resale := makeLine(makePoolHold(scenario.MakeID(0), "balcony"), nil), makeLine(makePoolGrant(scenario.MakeID(0), "balcony", 2), nil)
	release, text := makeLine(makeRelease(id, "refund", 2), nil), fmt.Sprintf("line=1 id=%q is ambiguous", raise.Request.ID)
	for _, lines := range [][]disaster.RecordedCall{
		{raise, makeUnansweredCall(makeFloorExchange(id, showPool)), resale},
		{raise, release, hold, resale},
		{raise, makeUnansweredCall(makeHallRaise(scenario.MakeID(0), 2)), resale},
	} {
		scenario.expectRefusedSettlement(makeFile(lines...), text)
	}
	// The hold's expiry cannot cover a deficit of 4. An equal raise leads to the same limit.
	scenario.settle(makeFile(raise, makeUnansweredCall(makeHallRaise(scenario.MakeID(0), 50)), hold, resale))
	scenario.expectOrder(hold.Request.ID, protocol.StateHeld, 2)
	scenario.expectLimitAndUnallocated("hall", 54, 46)
}

func TestSettlementListsEveryAttemptOfAmbiguousWritesAtOnce(t *testing.T) {
	scenario, id := newSoldOutFloor(t)
	var lines []disaster.RecordedCall
	var lineNumbers []string
	for index := range 60 { // 30 exchanges have two attempts each.
		lines = append(lines, makeUnansweredCall(makeAmendment(id, fmt.Sprint("exchange-", index%30), map[string]int64{"floor": -2, showPool: 2})))
		lineNumbers = append(lineNumbers, fmt.Sprint(index+1))
	}
	lines = append(lines, makeLine(makePoolHold(scenario.MakeID(0), "floor"), nil))
	scenario.expectRefusedSettlement(makeFile(lines...), "lines="+strings.Join(lineNumbers, ","))
}

// See journal/bug-settlement-ignored-unanswered-exchange.md.
func TestKnownBugSettlementMissesTwoOfThreeUnansweredExchanges(t *testing.T) {
	knownbug.ExpectFailure(t, "err=<nil>", func(t *testing.T) {
		scenario, id := newSoldOutFloor(t)
		scenario.expectRefusedSettlement(makeFile(
			makeUnansweredCall(makeAmendment(id, "without-effect", map[string]int64{"floor": -4, "balcony": 4})),
			makeUnansweredCall(makeFloorExchange(id, "balcony")),
			makeUnansweredCall(makeAmendment(id, "second", map[string]int64{"balcony": -2, showPool: 2})),
			makeLine(makePoolHold(scenario.MakeID(0), "balcony"), nil)), "is ambiguous")
	})
}

// Only the raise by 3 may have taken effect, so the first two would put a unit on sale that does not exist.
func TestSettlementPrefersNoUnansweredRaisesToOthersBelowTheirSum(t *testing.T) {
	for _, test := range []struct {
		deltas      []int64
		isAmbiguous bool
	}{{[]int64{2, 2, 3}, true}, {[]int64{2, 2, 2}, false}, {[]int64{2, 2, 4}, false}} {
		t.Run(fmt.Sprint(test.deltas), func(t *testing.T) {
			scenario, _ := newSoldOutFloor(t)
			var calls []disaster.RecordedCall
			for _, delta := range test.deltas {
				calls = append(calls, makeUnansweredCall(makeHallRaise(scenario.MakeID(0), delta)))
			}
			if file := makeFile(append(calls, makeLine(makePoolGrant(scenario.MakeID(0), "balcony", 3), nil))...); test.isAmbiguous {
				scenario.expectRefusedSettlement(file, "is ambiguous")
			} else {
				scenario.settle(file)
			}
		})
	}
}
