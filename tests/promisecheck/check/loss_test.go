package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestLossExemptsOnlyWhatASettlementCannotRestore(t *testing.T) {
	const notFoundBody = `{"code":"grant_not_found"}`
	loss := record.Event{Kind: record.Loss, Start: convertSeconds(1), End: convertSeconds(19), Description: "fra"}
	excess := record.Request{Operation: record.Release, GrantID: "sale", ID: "excess", Quantity: 9}
	refuseExcess := func(startSeconds float64) mutation {
		return insertCall(startSeconds, excess, 422, `{"code":"release_exceeds_grant"}`)
	}
	showState := func(state string) mutation { return func(calls fixture) { calls["replay"].GrantState = state } }
	for name, test := range map[string]struct {
		mutate      mutation
		isViolation bool
	}{
		"a lost refusal is decided anew": {combineMutations(refuseExcess(10), refuseExcess(60)), false},
		"a later refusal is forgotten":   {combineMutations(refuseExcess(30), refuseExcess(60)), true},
		"a grant is lost":                {insertCall(60, makeRequest(record.GetGrant, "sale"), 404, notFoundBody), true},
		"a sold_out is lost":             {insertCall(60, makeRequest(record.GetGrant, "refused"), 404, notFoundBody), true},
		"a closed id is granted":         {combineMutations(insertCall(10, makeRequest(record.Confirm, "extra"), 404, notFoundBody), insertSale(60, 1)), true},
		"an expiry is lost":              {showState("expired"), false},
		"a replay shows a false release": {showState("released"), true},
		"a sold_out is false":            {moveCall("refusal", 12), true},
	} {
		calls := makeCorrectFixture()
		test.mutate(calls)
		if report := calls.verifyRecord(testOptions, loss); (len(report.Violations) > 0) != test.isViolation {
			t.Errorf("%s: expected isViolation=%t, got %v", name, test.isViolation, report)
		}
	}
}
