package check

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func makeCart(id string, ttlMillis int64) record.Request {
	return record.Request{Operation: record.Grant, GrantID: id, TTLMillis: ttlMillis, Items: record.Items{{Pool: "p", Quantity: 2}, {Pool: "q", Quantity: 2}}}
}

func makeExtension(id string, ttlMillis int64) record.Request {
	return record.Request{Operation: record.Extend, GrantID: "cart", ID: id, TTLMillis: ttlMillis}
}

func makePoolRequest(operation record.Operation, pool string) record.Request {
	return record.Request{Operation: operation, Pool: pool}
}

func formatCart(state string, remaining int, otherMembers string) string {
	return fmt.Sprintf(`{"id":"cart","outcome":"granted","state":%q,"items":[{"pool":"p","quantity":2,"remaining":%d},{"pool":"q","quantity":2,"remaining":%[2]d}]%s}`,
		state, remaining, otherMembers)
}

const (
	expiresAt18 = `,"expires_at":"1970-01-01T00:00:18Z"`
	closedBody  = `{"code":"pool_closed"}`
)

// checkoutEvents is the feed of makeCheckoutFixture.
var checkoutEvents = []string{
	formatEvent("held", "p", 2, "cart", ""), formatEvent("held", "q", 2, "cart", ""),
	formatEvent("extended", "p", 2, "cart", "e"), formatEvent("extended", "q", 2, "cart", "e"),
	formatEvent("confirmed", "p", 2, "cart", ""), formatEvent("confirmed", "q", 2, "cart", ""),
	formatEvent("created", "p", 10, "", ""), formatEvent("created", "q", 3, "", ""),
}

// makeCheckoutFixture has a cart that is held at 4 s, extended from 14 s to 18 s, and confirmed at 17 s.
// Pool p has 10 units, and is closed before 3 s and from 30 s to 34 s. Pool q has 3 units.
func makeCheckoutFixture() fixture {
	calls := fixture{}
	for pool, limit := range map[string]int64{"p": 10, "q": 3} {
		calls.addCall("create "+pool, 1, makePoolRequest(record.CreatePool, pool), 201, `{}`).Quantity = limit
		totals := fmt.Sprintf(`{"allocated":2,"free":%d,"limit":%d,"open":true,"complete":true,"balanced":true}`, limit-2, limit)
		calls.addCall("audit "+pool, 51, makePoolRequest(record.Audit, pool), 200, totals)
		calls.addCall("status "+pool, 51, makePoolRequest(record.GetPool, pool), 200, totals)
		line := formatCart("confirmed", 2, fmt.Sprintf(`,"pool":%q,"quantity":2,"remaining":2`, pool))
		calls.addCall("export "+pool, 52, makePoolRequest(record.Export, pool), 200, line)
		calls.addCall("filtered export "+pool, 53, makePoolRequest(record.Export, pool), 200, line).StateFilter = "confirmed"
	}
	calls["create p"].OpensAt = convertSeconds(3)
	calls.addCall("early cart", 2, makeCart("cart", 10_000), 423, `{"code":"pool_closed","pool":"p"}`).Driver = "http"
	calls.addCall("cart", 4, makeCart("cart", 10_000), 201, formatCart("", 0, expiresAt14))
	calls.addCall("refused cart", 6, makeCart("refused", 0), 409, `{"code":"sold_out","pool":"q"}`)
	calls.addCall("extension", 8, makeExtension("e", 10_000), 200, formatCart("held", 2, expiresAt18))
	calls.addCall("read", 9, makeRequest(record.GetGrant, "cart"), 200, formatCart("held", 2, expiresAt18))
	calls.addCall("confirm", 17, makeRequest(record.Confirm, "cart"), 200, formatCart("confirmed", 2, ""))
	calls.addCall("sweep", 18, makeRequest(record.CancelIfHeld, "cart"), 409, `{"code":"confirmed"}`)
	replay := calls.addCall("replay", 19, makeExtension("e", 10_000), 200, formatCart("held", 2, expiresAt18))
	replay.IsReplayed, replay.GrantState = true, "confirmed"
	calls.addCall("close", 30, makePoolRequest(record.ClosePool, "p"), 200, `{}`)
	calls.addCall("open", 34, makePoolRequest(record.OpenPool, "p"), 200, `{}`)
	calls.addCall("repeated close", 36, makePoolRequest(record.ClosePool, "p"), 200, `{}`).IsReplayed = true
	calls.addCall("list", 51, makePoolRequest(record.ListPools, ""), 200, `{"pools":[{"name":"p"}],"next_cursor":"p","complete":true}`)
	calls.addCall("list end", 52, makePoolRequest(record.ListPools, ""), 200, `{"pools":[{"name":"q"}],"complete":true}`).Cursor = "p"
	calls.addFeed("feed", 45, checkoutEvents...)
	return calls
}

func setGrantState(state string) mutation {
	return func(calls fixture) { calls["replay"].GrantState = state }
}

func TestEachPlantedCheckoutDefectIsReported(t *testing.T) {
	read := makeRequest(record.GetGrant, "cart")
	requireViolations(t, makeCheckoutFixture, []plantedDefect{
		{AtomicCarts, "expected items", replaceInBody("read", `,{"pool":"q","quantity":2,"remaining":2}`, "")},
		{AtomicCarts, "names no pool", replaceInBody("refused cart", `,"pool":"q"`, "")},
		{AtomicCarts, "state=held with remaining=0", insertCall(10, read, 200, formatCart("held", 0, expiresAt18))},
		{Lifecycle, "freed without a request", replaceInBody("read", `"remaining":2}]`, `"remaining":0}]`)},
		{Lifecycle, "cancelled without a request", insertCall(7, makeRequest(record.Confirm, "refused"), 409, `{"code":"cancelled"}`)},
		{Reports, "allocated=0, expected 2", replaceInBody("audit q", `2,"free":1`, `0,"free":3`)},
		{Reports, "allocated=4, expected 2", replaceInBody("audit p", `2,"free":8`, `4,"free":6`)},
		{TrueSoldOut, "unallocated>=8", replaceInBody("refused cart", `"q"`, `"p"`)},
		{TrueSoldOut, `"grant_id":"beside a refused cart"`, insertCall(6, makeGrant("beside a refused cart", 8, 0), 409, soldOutBody)},
		{NoOversell, "allocated>=11", combineMutations(deleteCalls("confirm", "sweep", "export p", "export q", "filtered export p", "filtered export q"), insertSale(15, 9))},
		{Extensions, "expected state=held and expires_at>=", moveCall("extension", 8.25)},
		{Extensions, "no request explains", replaceInBody("read", "18Z", "25Z")},
		{Extensions, "extension is lost", replaceInBody("read", "18Z", "14Z")},
		{Extensions, "extension is lost", insertCall(25, read, 200, formatCart("expired", 0, expiresAt14))},
		{Extensions, "both extended and expired", insertCall(15, makeExtension("late", 1000), 409, `{"code":"expired"}`)},
		{ConditionalCancel, "confirmed grant was cancelled", insertCall(60, makeRequest(record.CancelIfHeld, "cart"), 200, formatCart("released", 0, ""))},
		{ConditionalCancel, "was not confirmed", moveCall("sweep", 10)},
		{ReplayState, "lacks the grant's state", setGrantState("")},
		{ReplayState, "lacks the grant's state", func(calls fixture) { calls["cart"].IsReplayed = true }},
		{OneOutcome, "a write found no grant", insertCall(3, makeExtension("early", 1000), 404, `{"code":"grant_not_found"}`)},
		{ReplayState, "grant_state=held", setGrantState("held")},
		{ReplayState, "grant_state=released", setGrantState("released")},
	})
}

func TestEachPlantedSaleDefectIsReported(t *testing.T) {
	grant := makeGrant("extra", 9, 0)
	requireViolations(t, makeCheckoutFixture, []plantedDefect{
		{SaleWindow, "decided while pool=p was closed", insertSale(2.25, 1)},
		{SaleWindow, "decided while pool=p was closed", insertSale(31, 1)},
		{SaleWindow, "decided while pool=p was closed", insertCall(31, grant, 409, soldOutBody)},
		{SaleWindow, "refused while pool=p was open", insertCall(3, grant, 423, closedBody)},
		{SaleWindow, "refused while pool=p was open", insertCall(37, grant, 423, closedBody)},
		{SaleWindow, "expected open=true", replaceInBody("status p", `"open":true`, `"open":false`)},
		{OneOutcome, "another response", moveCall("early cart", 31)},
		{Reports, "pools=[p p]", replaceInBody("list end", `"q"`, `"p"`)},
		{Reports, "pools=[q]", replaceInBody("list", `{"name":"p"}`, "")},
		{Reports, "foreign line", func(calls fixture) { calls["filtered export p"].StateFilter = "held" }},
		{Reports, "omits", func(calls fixture) { calls["filtered export p"].Body = "" }},
	})
}

// makeDeletionFixture deletes pool q of makeCheckoutFixture at 40 s.
func makeDeletionFixture() fixture {
	calls := makeCheckoutFixture()
	deleteCalls("status q", "export q", "filtered export q")(calls)
	replaceInBody("list end", `{"name":"q"}`, "")(calls)
	calls.addCall("delete", 40, makePoolRequest(record.DeletePool, "q"), 204, "").IsForced = true
	calls.addCall("audit q", 51, makePoolRequest(record.Audit, "q"), 404, missingPoolBody)
	calls.addFeed("feed", 45, checkoutEvents[0], checkoutEvents[2], checkoutEvents[4], checkoutEvents[6], formatEvent("purged", "q", 0, "", ""))
	return calls
}

func TestEachPlantedDeletionDefectIsReported(t *testing.T) {
	grant := record.Request{Operation: record.Grant, GrantID: "late", Pool: "q", Quantity: 1}
	requireViolations(t, makeDeletionFixture, []plantedDefect{
		{Deletion, "responds after its deletion", insertCall(41, grant, 201, `{"outcome":"granted"}`)},
		{Deletion, "responds after its deletion", insertCall(41, makePoolRequest(record.CreatePool, "q"), 201, `{}`)},
		{TrueSoldOut, "unallocated>=1", insertCall(40.25, grant, 409, soldOutBody)},
		{Deletion, "a new cart", insertCall(41, makeCart("late", 0), 201, formatCart("", 0, ""))},
		{Feed, "purged before its deletion", moveCall("feed", 20)},
		{Feed, "neither a purged event", combineMutations(setFeed("feed", checkoutEvents[0], checkoutEvents[2], checkoutEvents[4], checkoutEvents[6]),
			insertCall(20, record.Request{Operation: record.Grant, GrantID: "@fra:a", Pool: "q", Quantity: 1}, 201, `{"outcome":"granted"}`))},
		{Feed, "belongs to no request", replaceInBody("feed", `"q"`, `"p"`)},
		{OneOutcome, "another response", func(calls fixture) {
			calls["delete"].ID = "key"
			calls.addCall("repeat", 41, calls["delete"].Request, 404, missingPoolBody)
		}},
		{OneOutcome, "another response", combineMutations(
			insertCall(39.75, makeCart("late", 0), 404, `{"code":"pool_not_found","pool":"q"}`), insertCall(40, makeCart("late", 0), 409, `{"code":"sold_out","pool":"q"}`))},
		{Deletion, "without force", func(calls fixture) { calls["delete"].IsForced = false }},
		{Durability, "pool is missing", moveCall("audit q", 39)},
		{Durability, "pool is missing", insertCall(41, makePoolRequest(record.Audit, "p"), 404, missingPoolBody)},
		{Durability, "outcome is lost", insertCall(41, makeRequest(record.GetGrant, "cart"), 404, `{"code":"grant_not_found"}`)},
		{Reports, "pools=[p q]", replaceInBody("list end", "[]", `[{"name":"q"}]`)},
	})
}
