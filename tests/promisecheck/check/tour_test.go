package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

const (
	exchangedItems = `"items":[{"pool":"circle","quantity":1,"remaining":1},{"pool":"stalls","quantity":4,"remaining":3}]`
	exchangedBody  = `{"id":"order","outcome":"granted","state":"confirmed",` + exchangedItems + `}`
)

var (
	exchange   = makeAmendment("exchange", record.Items{{Pool: "circle", Quantity: 1}, {Pool: "stalls", Quantity: -1}})
	tourEvents = []string{
		formatTourEvent("granted", "stalls", 4, ""), formatTourEvent("granted", "venue", 4, ""),
		formatTourEvent("amended", "circle", 1, "exchange"), formatTourEvent("amended", "stalls", -1, "exchange"),
	}
)

func formatTourEvent(eventType, pool string, quantity int, id string) string {
	return strings.Replace(formatEvent(eventType, pool, quantity, "order", id), "{", `{"channel":"fans",`, 1)
}

func makeAmendment(id string, changes record.Items) record.Request {
	return record.Request{Operation: record.Amend, GrantID: "order", ID: id, Changes: changes}
}

func makeChoice(id string, quantity, minQuantity int64) record.Request {
	return record.Request{Operation: record.Grant, GrantID: id, AnyOf: [...]string{"circle", "stalls", ""}, Quantity: quantity, MinQuantity: minQuantity}
}

// makeTourFixture has a venue of 5 units, of which 4 are allocated from 4 s on. Its circle is open for fans from 10 s to 20 s, and for all from 30 s.
func makeTourFixture() fixture {
	calls := fixture{}
	for _, pool := range []struct {
		name, parent     string
		limit, allocated int64
	}{{"venue", "", 5, 4}, {"stalls", "venue", 4, 3}, {"circle", "venue", 3, 1}} {
		calls.addCall("create "+pool.name, 1, record.Request{Operation: record.CreatePool, Pool: pool.name, Parent: pool.parent, Quantity: pool.limit, IsTour: true}, 201, `{}`)
		figures := fmt.Sprintf(`{"limit":%d,"allocated":%d,"free":%d,"complete":true,"balanced":true}`, pool.limit, pool.allocated, pool.limit-pool.allocated)
		calls.addCall("audit "+pool.name, 51, record.Request{Operation: record.Audit, Pool: pool.name}, 200, figures)
		calls.addCall("status "+pool.name, 51, record.Request{Operation: record.GetPool, Pool: pool.name}, 200, figures)
		calls.addCall("export "+pool.name, 53, record.Request{Operation: record.Export, Pool: pool.name}, 200,
			fmt.Sprintf(`{"id":"order","pool":%q,"outcome":"granted","state":"confirmed","remaining":%d,%s}`, pool.name, pool.allocated, exchangedItems))
	}
	calls.addCall("schedule", 2, record.Request{Operation: record.Schedule, Pool: "circle", ID: "plan", Windows: [...]record.Window{
		{Channel: "fans", OpensAt: time.Unix(10, 0), ClosesAt: time.Unix(20, 0)}, {OpensAt: time.Unix(30, 0)},
	}}, 200, `{}`)
	choice := makeChoice("order", 5, 2)
	choice.Channel = "fans"
	calls.addCall("choice", 4, choice, 201, `{"id":"order","pool":"stalls","quantity":4,"outcome":"granted"}`)
	calls.addCall("early exchange", 6, exchange, 423, `{"code":"pool_closed","pool":"circle"}`)
	calls.addCall("exchange", 11, exchange, 200, exchangedBody)
	replay := calls.addCall("replay", 12, exchange, 200, exchangedBody)
	replay.IsReplayed, replay.GrantState = true, "confirmed"
	calls.addCall("read", 13, makeRequest(record.GetGrant, "order"), 200, exchangedBody)
	calls.addCall("refused addition", 14, makeAmendment("more", record.Items{{Pool: "circle", Quantity: 2}}), 409, `{"code":"sold_out","pool":"venue"}`)
	calls.addCall("refused choice", 31, makeChoice("refused", 3, 2), 409, soldOutBody)
	calls.addFeed("feed", 52, tourEvents...)
	return calls
}

func insertTourSale(startSeconds float64, pool string, quantity int64) mutation {
	return insertCall(startSeconds, record.Request{Operation: record.Grant, GrantID: "extra", Pool: pool, Quantity: quantity}, 201,
		fmt.Sprintf(`{"id":"extra","pool":%q,"quantity":%d,"outcome":"granted"}`, pool, quantity))
}

func TestCorrectTourPasses(t *testing.T) {
	if report := makeTourFixture().verifyRecord(testOptions); len(report.Violations) > 0 || report.GrantedCount != 1 || report.SoldOutCount != 2 {
		t.Fatal(report)
	}
}

func TestEachPlantedTourDefectIsReported(t *testing.T) {
	removal := makeAmendment("less", record.Items{{Pool: "stalls", Quantity: -3}})
	conditional := removal
	conditional.IfState = "confirmed"
	requireViolations(t, makeTourFixture, []plantedDefect{
		{NoOversell, "pool=venue has allocated>=6", insertTourSale(60, "circle", 2)},
		{NoOversell, "pool=venue has allocated>=6", insertTourSale(60, "venue", 2)},
		{OrderHistory, "id=order", replaceInBody("read", `"remaining":3`, `"remaining":4`)},
		{OrderHistory, "id=order", replaceInBody("read", `"quantity":1,"remaining":1`, `"quantity":2,"remaining":2`)},
		{OrderHistory, "id=order", moveCall("read", 5)},
		{OrderHistory, "id=order", func(calls fixture) { calls["choice"].MinQuantity = 5 }},
		{OrderHistory, "id=order", insertCall(60, removal, 422, `{"code":"release_exceeds_grant"}`)},
		{OrderHistory, "id=order", insertCall(60, conditional, 409, `{"code":"confirmed"}`)},
		{OrderHistory, "id=refused", insertCall(60, makeRequest(record.GetGrant, "refused"), 404, `{"code":"grant_not_found"}`)},
		{OneOutcome, "executed twice", func(calls fixture) { calls["replay"].IsReplayed = false }},
		{OneOutcome, "another response", insertCall(60, makeChoice("refused", 3, 2), 201, `{"id":"refused","pool":"circle","quantity":2,"outcome":"granted"}`)},
		{ReplayState, "was not current", func(calls fixture) { calls["replay"].GrantState = "held" }},
		{TrueSoldOut, "circle 1", func(calls fixture) { calls["refused choice"].MinQuantity = 1 }},
		{TrueSoldOut, "stalls 2", moveCall("refused choice", 3)},
		{TrueSoldOut, "circle 2", replaceInBody("refused addition", "venue", "circle")},
		{SaleWindow, "granted while pool=circle was closed", insertTourSale(15, "circle", 1)},
		{SaleWindow, "granted while pool=circle was closed", combineMutations(deleteCalls("early exchange", "replay", "read"), moveCall("exchange", 21))},
		{SaleWindow, "were on sale", moveCall("early exchange", 10.2)},
		{SaleWindow, "were on sale", insertCall(5, makeChoice("closed", 1, 0), 423, `{"code":"pool_closed"}`)},
		{Reports, "allocated=3, expected 4", replaceInBody("audit venue", `4,"free":1`, `3,"free":2`)},
		{Reports, "export of pool=venue", replaceInBody("export venue", `"remaining":4`, `"remaining":5`)},
		{Reports, "export of pool=circle", func(calls fixture) { calls["export circle"].Body = "" }},
		{Feed, "in pool=venue", setFeed("feed", omitEvent(tourEvents, 1)...)},
		{Feed, "in pool=stalls", setFeed("feed", omitEvent(tourEvents, 3)...)},
		{Feed, "in pool=circle", replaceInBody("feed", `"id":"exchange"`, `"id":"other"`)},
		{Feed, "reference and channel", replaceInBody("feed", "fans", "")},
		{Feed, "belong to no request", replaceInBody("feed", `"grant_id":"order"`, `"grant_id":"phantom"`)},
	})
}
