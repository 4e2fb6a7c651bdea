package check

import (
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
	for name, test := range map[string]struct {
		mutate      mutation
		isViolation bool
	}{
		"a lost refusal is decided anew":            {combineMutations(refuseExcess(10), refuseExcess(60)), false},
		"a later refusal is forgotten":              {combineMutations(refuseExcess(30), refuseExcess(60)), true},
		"a grant is lost":                           {insertCall(60, makeRequest(record.GetGrant, "sale"), 404, notFoundBody), true},
		"a sold_out is lost":                        {insertCall(60, makeRequest(record.GetGrant, "refused"), 404, notFoundBody), true},
		"a closed id is granted":                    {combineMutations(insertCall(10, makeRequest(record.Confirm, "extra"), 404, notFoundBody), insertSale(60, 1)), true},
		"a sale without a TTL expires":              {showState("expired"), true},
		"an expiry is lost":                         {showExpiry(14.5), false},
		"an expiry is early":                        {showExpiry(8), true},
		"a replay shows a false release":            {showState("released"), true},
		"a sold_out is false":                       {moveCall("refusal", 12), true},
		"a read denies a grant":                     {insertCall(12, makeRequest(record.GetGrant, "sale"), 404, notFoundBody), true},
		"a lost grant explains a sold_out":          {refuseAfterUnanswered(9), false},
		"a grant to stopped machines explains none": {refuseAfterUnanswered(11), true},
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

func TestOnlyAPoolThatWasDeletedBeforeTheSettlementLosesItsEvents(t *testing.T) {
	for lossEndSeconds, isViolation := range map[float64]bool{39: true, 41: false} {
		calls := makeDeletionFixture()
		calls.addFeed("feed", 52, checkoutEvents[0], checkoutEvents[2], checkoutEvents[4], checkoutEvents[6])
		calls.addCall("lost", 20, record.Request{Operation: record.Grant, GrantID: "@fra:a", Pool: "q", Quantity: 1}, 201, `{"outcome":"granted"}`)
		report := calls.verifyRecord(testOptions, record.Event{Kind: record.Loss, Start: convertSeconds(19), End: convertSeconds(lossEndSeconds)})
		if (len(report.Violations[Feed]) > 0) != isViolation {
			t.Errorf("lossEndSeconds=%v: expected isViolation=%t, got %v", lossEndSeconds, isViolation, report)
		}
	}
}
