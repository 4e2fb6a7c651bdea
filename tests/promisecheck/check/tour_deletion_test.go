package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const movedBody = `{"id":"order","outcome":"granted","state":"confirmed","items":[{"pool":"circle","quantity":1},{"pool":"stalls","quantity":5,"remaining":4}]}`

// makeCancelledShowFixture moves the order out of the circle at 58 s, and deletes that pool at 60 s.
func makeCancelledShowFixture() fixture {
	calls := makeTourFixture()
	calls.addCall("move", 58, makeAmendment("move", record.Items{{Pool: "circle", Quantity: -1}, {Pool: "stalls", Quantity: 1}}), 200, movedBody)
	calls.addCall("deletion", 60, makePoolRequest(record.DeletePool, "circle"), 204, "")
	calls.addCall("late addition", 62, makeAmendment("late", record.Items{{Pool: "circle", Quantity: 1}}), 404, `{"code":"pool_not_found","pool":"circle"}`)
	calls.addCall("late choice", 62, makeChoice("late", 1, 0), 409, soldOutBody)
	calls.addCall("early confirm", 63, makeRequest(record.Confirm, "closed"), 404, `{"code":"grant_not_found"}`)
	calls.addCall("closed choice", 64, makeChoice("closed", 1, 0), 409, `{"code":"cancelled"}`)
	return calls
}

func TestEachPlantedDefectBesideADeletedTourPoolIsReported(t *testing.T) {
	requireViolations(t, makeCancelledShowFixture, []plantedDefect{
		{OneOutcome, "another response", insertCall(65, exchange, 404, `{"code":"pool_not_found","pool":"circle"}`)},
		{OrderHistory, "id=closed", combineMutations(deleteCalls("closed choice"),
			insertCall(64, makeChoice("closed", 1, 0), 201, `{"id":"closed","pool":"stalls","quantity":1,"outcome":"granted"}`))},
		{OrderHistory, "id=order", insertCall(65, makeRequest(record.GetGrant, "order"), 404, `{"code":"grant_not_found"}`)},
		{Deletion, "took units of the deleted pool=circle", insertTourSale(65, "circle", 1)},
		{Deletion, "without force while allocated>=1", deleteCalls("move")},
		{Durability, "pool is missing", moveCall("late addition", 59)},
		{Durability, "pool is missing", replaceInBody("late addition", "circle", "stalls")},
		{Durability, "pool is missing", insertCall(65, makeChoice("missing", 1, 0), 404, missingPoolBody)},
		{TrueSoldOut, "circle 1", moveCall("late choice", 59)},
	})
}

func TestLateExpiryOfATourOrderIsReported(t *testing.T) {
	const hold = `{"id":"hold","pool":"stalls","quantity":1,"outcome":"granted","expires_at":"1970-01-01T00:00:57Z"`
	makeHoldFixture := func() fixture {
		calls := makeTourFixture()
		calls.addCall("hold", 56, record.Request{Operation: record.Grant, GrantID: "hold", Pool: "stalls", Quantity: 1, TTLMillis: 1000}, 201, hold+`}`)
		calls.addCall("read held", 58, makeRequest(record.GetGrant, "hold"), 200, hold+`,"state":"held","remaining":1}`)
		return calls
	}
	requireViolations(t, makeHoldFixture, []plantedDefect{{Expiry, "still held", moveCall("read held", 68)}})
}
