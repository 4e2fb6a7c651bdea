package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestLossExemptsOnlyWhatASettlementCannotRestore(t *testing.T) {
	const notFoundBody = `{"code":"grant_not_found"}`
	loss := record.Event{Kind: record.Loss, Start: convertSeconds(1), End: convertSeconds(19), Description: "fra"}
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(10), End: convertSeconds(10)}
	excess := record.Request{Operation: record.Release, GrantID: "sale", ID: "excess", Quantity: 9}
	refuseExcess := func(startSeconds float64) mutation {
		return insertCall(startSeconds, excess, 422, `{"code":"release_exceeds_grant"}`)
	}
	showState := func(state string) mutation { return func(calls fixture) { calls["replay"].GrantState = state } }
	showExpiry := func(startSeconds float64) mutation {
		return func(calls fixture) {
			replay := *calls["hold"]
			replay.Start, replay.End = convertSeconds(startSeconds), convertSeconds(startSeconds+0.1)
			replay.IsReplayed, replay.GrantState = true, "expired"
			calls["hold replay"] = &replay
		}
	}
	refuseAfterUnanswered := func(startSeconds float64) mutation {
		grant := makeGrant("unanswered", 3, 0)
		return combineMutations(moveCall("refusal", 12), insertCall(startSeconds, grant, 0, ""),
			insertCall(20, makeRequest(record.Cancel, "unanswered"), 200, `{"outcome":"cancelled","state":"none"}`), insertCall(21, grant, 409, `{"code":"cancelled"}`))
	}
	showUnreleasedUnits := replaceInBody("read sale", `"remaining":4`, `"remaining":6`)
	lostEvent := strings.Replace(basicEvents[0], `"event_id":"`, `"event_id":"lost-`, 1)
	// followFeed adds a consumer that reads lostEvent at startSeconds, and the other events after the settlement.
	followFeed := func(startSeconds float64, laterEvents ...string) mutation {
		return func(calls fixture) {
			calls.addFeed("follower", 52, laterEvents...)
			calls.addCall("first page", startSeconds, calls["follower"].Request, 200, `{"events":[`+lostEvent+`],"next_cursor":"next"}`)
			calls["follower"].Cursor = "next"
		}
	}
	for name, test := range map[string]struct {
		mutate      mutation
		isViolation bool
	}{
		"a read before the destruction lacks a release": {showUnreleasedUnits, true},
		"a read after the destruction lacks a release":  {combineMutations(showUnreleasedUnits, moveCall("read sale", 12)), true},
		"a refusal before the destruction is false":     {insertCall(5, record.Request{Operation: record.Release, GrantID: "sale", ID: "false", Quantity: 5}, 422, `{"code":"release_exceeds_grant"}`), true},
		"a refusal after the destruction is forgotten":  {combineMutations(refuseExcess(12), refuseExcess(60)), true},
		"an expiry after the destruction is lost":       {combineMutations(showExpiry(14.5), moveCall("read held", 16)), true},
		"a consumer has a lost event":                   {followFeed(5, basicEvents...), false},
		"a consumer misses an imported event":           {followFeed(5, omitEvent(basicEvents, 0)...), true},
		"an event after the destruction is lost":        {followFeed(12, basicEvents...), true},
		"a lost refusal is decided anew":                {combineMutations(refuseExcess(10), refuseExcess(60)), false},
		"a later refusal is forgotten":                  {combineMutations(refuseExcess(30), refuseExcess(60)), true},
		"a grant is lost":                               {insertCall(60, makeRequest(record.GetGrant, "sale"), 404, notFoundBody), true},
		"a sold_out is lost":                            {insertCall(60, makeRequest(record.GetGrant, "refused"), 404, notFoundBody), true},
		"a closed id is granted":                        {combineMutations(insertCall(10, makeRequest(record.Confirm, "extra"), 404, notFoundBody), insertSale(60, 1)), true},
		"a sale without a TTL expires":                  {showState("expired"), true},
		"an expiry is lost":                             {showExpiry(14.5), false},
		"an expiry is early":                            {showExpiry(8), true},
		"a replay shows a false release":                {showState("released"), true},
		"a sold_out is false":                           {moveCall("refusal", 12), true},
		"a read denies a grant":                         {insertCall(12, makeRequest(record.GetGrant, "sale"), 404, notFoundBody), true},
		"a lost grant explains a sold_out":              {refuseAfterUnanswered(9), false},
		"a grant to stopped machines explains none":     {refuseAfterUnanswered(11), true},
	} {
		calls := makeCorrectFixture()
		test.mutate(calls)
		if report := calls.verifyRecord(testOptions, loss, destruction); (len(report.Violations) > 0) != test.isViolation {
			t.Errorf("%s: expected isViolation=%t, got %v", name, test.isViolation, report)
		}
	}
}

func TestLossExemptsNoFalseSoldOutOfATour(t *testing.T) {
	calls := makeTourFixture()
	calls["refused choice"].MinQuantity = 1
	if report := calls.verifyRecord(testOptions, record.Event{Kind: record.Loss, Start: convertSeconds(30), End: convertSeconds(40)}); len(report.Violations[TrueSoldOut]) != 1 {
		t.Fatal(report)
	}
}

func TestLostOrderOfADeletedPoolNeedsAPurgedEvent(t *testing.T) {
	events := []string{checkoutEvents[0], checkoutEvents[2], checkoutEvents[4], checkoutEvents[6], formatEvent("purged", "q", 0, "", "")}
	for eventCount, isViolation := range map[int]bool{4: true, 5: false} {
		calls := makeDeletionFixture()
		calls.addFeed("feed", 52, events[:eventCount]...)
		calls.addCall("lost", 20, record.Request{Operation: record.Grant, GrantID: "@fra:a", Pool: "q", Quantity: 1}, 201, `{"outcome":"granted"}`)
		report := calls.verifyRecord(testOptions, record.Event{Kind: record.Loss, Start: convertSeconds(19), End: convertSeconds(41)})
		if (len(report.Violations[Feed]) > 0) != isViolation {
			t.Errorf("eventCount=%d: expected isViolation=%t, got %v", eventCount, isViolation, report)
		}
	}
}

func TestLostSaleCallExecutesAgainOnlyBeforeTheSettlement(t *testing.T) {
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(31), End: convertSeconds(31)}
	for lossEndSeconds, isViolation := range map[float64]bool{35: true, 37: false} {
		calls := makeCheckoutFixture()
		calls["repeated close"].IsReplayed = false
		report := calls.verifyRecord(testOptions, destruction, record.Event{Kind: record.Loss, Start: convertSeconds(29), End: convertSeconds(lossEndSeconds)})
		if (len(report.Violations[OneOutcome]) > 0) != isViolation {
			t.Errorf("lossEndSeconds=%v: expected isViolation=%t, got %v", lossEndSeconds, isViolation, report)
		}
	}
}

func TestLostOpenMustNotExecuteAgain(t *testing.T) {
	calls := makeCheckoutFixture()
	repeat := *calls["open"]
	repeat.Start, repeat.End = convertSeconds(36), convertSeconds(36.1)
	calls["repeated open"] = &repeat
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(35.5), End: convertSeconds(35.5)}
	if report := calls.verifyRecord(testOptions, destruction, record.Event{Kind: record.Loss, Start: convertSeconds(29), End: convertSeconds(37)}); len(report.Violations[OneOutcome]) == 0 {
		t.Fatal(report)
	}
}

func TestRecoveredSiteMustKnowARecentOpen(t *testing.T) {
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(37), End: convertSeconds(37)}
	calls := makeCheckoutFixture()
	calls.addCall("refusal", 38, makeGrant("late", 1, 0), 423, closedBody)
	report := calls.verifyRecord(testOptions, destruction, record.Event{Kind: record.Loss, Start: convertSeconds(35), End: convertSeconds(40), Description: "fra"})
	if len(report.Violations[SaleWindow]) == 0 {
		t.Fatal(report)
	}
}

// The settlement expires the overdue hold instead of applying its unanswered release, whose repeat then reports no units.
func TestOnlyALostReleaseExplainsTheResaleOfAHold(t *testing.T) {
	loss := record.Event{Kind: record.Loss, Start: convertSeconds(1), End: convertSeconds(19), Description: "fra"}
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(10), End: convertSeconds(10)}
	for startSeconds, isViolation := range map[float64]bool{9: false, 11: true} {
		calls, release := makeCorrectFixture(), record.Request{Operation: record.Release, GrantID: "hold", ID: "all"}
		calls.addCall("unanswered release", startSeconds, release, 0, "")
		calls.addCall("repeated release", 20, release, 200, `{"released":0}`)
		insertSale(12, 5)(calls)
		if report := calls.verifyRecord(testOptions, loss, destruction); (len(report.Violations[NoOversell]) > 0) != isViolation {
			t.Errorf("startSeconds=%v: expected isViolation=%t, got %v", startSeconds, isViolation, report)
		}
	}
}

// The check of the calls before the destruction has the read, but not yet the response to the grant.
func TestReadCanShowTheSoldOutOfAnUnansweredTourGrant(t *testing.T) {
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(35), End: convertSeconds(35)}
	for readSeconds, isViolation := range map[float64]bool{32: true, 34: false} {
		calls, choice := makeTourFixture(), makeChoice("late", 3, 2)
		calls.addCall("unanswered choice", 33, choice, 0, "")
		calls.addCall("read of the refusal", readSeconds, makeRequest(record.GetGrant, "late"), 200, `{"id":"late","outcome":"sold_out","state":"none"}`)
		calls.addCall("repeated choice", 36, choice, 409, soldOutBody).IsReplayed = true
		if report := calls.verifyRecord(testOptions, destruction); (len(report.Violations[OrderHistory]) > 0) != isViolation {
			t.Errorf("readSeconds=%v: expected isViolation=%t, got %v", readSeconds, isViolation, report)
		}
	}
}

// The venue has one free unit, and the grant itself has no response that could be checked.
func TestSoldOutOfAnUnansweredTourGrantMustBeTrue(t *testing.T) {
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(35), End: convertSeconds(35)}
	for minQuantity, isViolation := range map[int64]bool{1: true, 2: false} {
		calls := makeTourFixture()
		calls.addCall("unanswered choice", 33, makeChoice("late", 3, minQuantity), 0, "")
		calls.addCall("read of the refusal", 34, makeRequest(record.GetGrant, "late"), 200, `{"id":"late","outcome":"sold_out","state":"none"}`)
		if report := calls.verifyRecord(testOptions, destruction); (len(report.Violations[TrueSoldOut]) > 0) != isViolation {
			t.Errorf("minQuantity=%d: expected isViolation=%t, got %v", minQuantity, isViolation, report)
		}
	}
}

func TestOnlyTheReplayOfALostReleaseMayShowThePresentState(t *testing.T) {
	destruction := record.Event{Kind: record.Destruction, Start: convertSeconds(10), End: convertSeconds(10)}
	for _, test := range []struct {
		knownUntilSeconds       float64
		isReplayed, isViolation bool
	}{{1, true, false}, {1, false, true}, {9.7, true, true}} {
		calls := makeCorrectFixture()
		calls.addCall("repeated release", 20, calls["release"].Request, 200, `{"released":2,"remaining":3}`).IsReplayed = test.isReplayed
		loss := record.Event{Kind: record.Loss, Start: convertSeconds(test.knownUntilSeconds), End: convertSeconds(19), Description: "fra"}
		if report := calls.verifyRecord(testOptions, loss, destruction); (len(report.Violations[OneOutcome]) > 0) != test.isViolation {
			t.Errorf("test=%+v: %v", test, report)
		}
	}
}

func TestLossOfEverySiteExplainsOnlyTheSaleEventsOfItsSettlement(t *testing.T) {
	for name, test := range map[string]struct {
		eventType, id      string
		destructionSeconds float64
		isViolation        bool
	}{
		"a close of the settlement":      {"closed", "settlement-2", 29, false},
		"a close with another id":        {"closed", "unsent", 29, true},
		"a close before the destruction": {"closed", "settlement-2", 31, true},
		"a deletion":                     {"deleted", "", 29, true},
	} {
		calls, destroyedAt := makeCorrectFixture(), convertSeconds(test.destructionSeconds)
		calls.addFeed("feed", 52, append(slices.Clone(basicEvents), formatEvent(test.eventType, "p", 0, "", test.id))...) // Its time is 30 s.
		report := calls.verifyRecord(testOptions, record.Event{Kind: record.Destruction, Start: destroyedAt, End: destroyedAt},
			record.Event{Kind: record.Loss, Start: convertSeconds(28), End: convertSeconds(35)})
		if (len(report.Violations[Feed]) > 0) != test.isViolation {
			t.Errorf("%s: expected isViolation=%t, got %v", name, test.isViolation, report)
		}
	}
}
