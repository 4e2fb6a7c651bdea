package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

var testOptions = Options{ProgressTimeout: 10 * time.Second}

func convertSeconds(seconds float64) record.Time { return record.Time(seconds * 1e9) }

// fixture is a record whose calls have names, so that a test can plant a defect in one.
type fixture map[string]*record.Call

// addCall adds a call that lasts 0.5 s.
func (calls fixture) addCall(name string, startSeconds float64, request record.Request, status int, body string) *record.Call {
	calls[name] = &record.Call{Request: request, Response: record.Response{Status: status, Body: body}}
	calls.moveCall(name, startSeconds)
	return calls[name]
}

func (calls fixture) moveCall(name string, startSeconds float64) {
	start := convertSeconds(startSeconds)
	calls[name].RetryLoopStart, calls[name].Start, calls[name].End = start, start, convertSeconds(startSeconds+0.5)
}

func (calls fixture) verifyRecord(options Options, events ...record.Event) Report {
	input := record.Record{Events: []record.Event{
		{Kind: record.Available, Start: convertSeconds(20), End: convertSeconds(70)},
		{Kind: record.Idle, Start: convertSeconds(50), End: convertSeconds(55)},
	}}
	input.Events = append(input.Events, events...)
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		input.Calls = append(input.Calls, *calls[name])
	}
	return VerifyRecord(input, options)
}

func makeGrant(id string, quantity, ttlMillis int64) record.Request {
	return record.Request{Operation: record.Grant, GrantID: id, Pool: "p", Quantity: quantity, TTLMillis: ttlMillis}
}

func makeRequest(operation record.Operation, id string) record.Request {
	return record.Request{Operation: operation, GrantID: id}
}

func formatGrant(id string, quantity int, otherMembers string) string {
	return fmt.Sprintf(`{"id":%q,"pool":"p","quantity":%d,"outcome":"granted"%s}`, id, quantity, otherMembers)
}

const (
	missingPoolBody = `{"code":"pool_not_found"}`
	soldOutBody     = `{"code":"sold_out"}`
	expiresAt14     = `,"expires_at":"1970-01-01T00:00:14Z"`
)

var (
	unforcedDeletion = record.Request{Operation: record.DeletePool, Pool: "p"}
	forcedDeletion   = record.Request{Operation: record.DeletePool, Pool: "p", IsForced: true}

	saleBody    = formatGrant("sale", 6, `,"state":"confirmed","remaining":4`)
	heldBody    = formatGrant("hold", 3, `,"state":"held","remaining":3`+expiresAt14)
	expiredBody = formatGrant("hold", 3, `,"state":"expired","remaining":0`+expiresAt14)
)

// makeCorrectFixture has a pool of 10 units, of which 9 are allocated from 4 s to 8 s.
func makeCorrectFixture() fixture {
	calls := fixture{}
	calls.addCall("create", 1, record.Request{Operation: record.CreatePool, Pool: "p", Quantity: 10}, 201, `{}`)
	calls.addCall("sale", 2, makeGrant("sale", 6, 0), 201, formatGrant("sale", 6, ""))
	calls.addCall("replay", 3, makeGrant("sale", 6, 0), 201, formatGrant("sale", 6, "")).IsReplayed = true
	calls["replay"].GrantState = "confirmed"
	calls.addCall("hold", 4, makeGrant("hold", 3, 10_000), 201, formatGrant("hold", 3, expiresAt14))
	calls.addCall("read held", 5, makeRequest(record.GetGrant, "hold"), 200, heldBody)
	calls.addCall("refusal", 6, makeGrant("refused", 2, 0), 409, soldOutBody)
	calls.addCall("release", 8, record.Request{Operation: record.Release, GrantID: "sale", ID: "r", Quantity: 2}, 200, `{"released":2,"remaining":4}`)
	calls.addCall("read sale", 9, makeRequest(record.GetGrant, "sale"), 200, saleBody)
	calls.addCall("read expired", 40, makeRequest(record.GetGrant, "hold"), 200, expiredBody)
	calls.addCall("decrease", 41, record.Request{Operation: record.Adjust, ID: "d", Pool: "p", Quantity: -1}, 201, `{}`)
	calls.addCall("audit", 51, record.Request{Operation: record.Audit, Pool: "p"}, 200,
		`{"held":0,"allocated":4,"free":5,"limit":9,"complete":true,"balanced":true}`)
	calls.addCall("status", 52, record.Request{Operation: record.GetPool, Pool: "p"}, 200, `{"open":true,"allocated":4,"available":5,"limit":9,"complete":true}`)
	calls.addCall("export", 53, record.Request{Operation: record.Export, Pool: "p"}, 200, saleBody+"\n"+expiredBody)
	calls.addFeed("feed", 52, basicEvents...)
	return calls
}

type mutation func(fixture)

func replaceInBody(name, original, replacement string) mutation {
	return func(calls fixture) { calls[name].Body = strings.Replace(calls[name].Body, original, replacement, 1) }
}

func moveCall(name string, startSeconds float64) mutation {
	return func(calls fixture) { calls.moveCall(name, startSeconds) }
}

func insertCall(startSeconds float64, request record.Request, status int, body string) mutation {
	return func(calls fixture) { calls.addCall(fmt.Sprint(startSeconds), startSeconds, request, status, body) }
}

func insertSale(startSeconds float64, quantity int) mutation {
	return insertCall(startSeconds, makeGrant("extra", int64(quantity), 0), 201, formatGrant("extra", quantity, ""))
}

func combineMutations(mutations ...mutation) mutation {
	return func(calls fixture) {
		for _, mutate := range mutations {
			mutate(calls)
		}
	}
}

func deleteCalls(names ...string) mutation {
	return func(calls fixture) {
		for _, name := range names {
			delete(calls, name)
		}
	}
}

func TestCorrectRecordPasses(t *testing.T) {
	if report := makeCorrectFixture().verifyRecord(testOptions); len(report.Violations) > 0 || report.GrantedCount != 2 || report.SoldOutCount != 1 {
		t.Fatal(report)
	}
}

func TestEachPlantedDefectIsReported(t *testing.T) {
	confirmedBody := formatGrant("hold", 3, `,"state":"confirmed","remaining":3`)
	confirm := makeRequest(record.Confirm, "hold")
	releaseFive := record.Request{Operation: record.Release, GrantID: "sale", ID: "other", Quantity: 5}
	requireViolations(t, makeCorrectFixture, []plantedDefect{
		{NoOversell, "allocated>=11 and limit<=10", insertSale(7, 2)},
		{NoOversell, "allocated>=10 and limit<=9", insertSale(60, 6)},
		{NoOversell, "lacks the creation", deleteCalls("create")},
		{TrueSoldOut, "unallocated>=3", moveCall("refusal", 9)},
		{TrueSoldOut, "unallocated>=5", insertCall(60, makeGrant("rest", 5, 0), 409, soldOutBody)},
		{TrueSoldOut, `"adjust"`, insertCall(60, record.Request{Operation: record.Adjust, ID: "e", Pool: "p", Quantity: -5}, 409, soldOutBody)},
		{Durability, "outcome is lost", insertCall(60, makeRequest(record.GetGrant, "refused"), 404, `{"code":"grant_not_found"}`)},
		{Durability, "release is lost", replaceInBody("read sale", `"remaining":4`, `"remaining":6`)},
		{Durability, "driver=export", replaceInBody("export", `"remaining":4`, `"remaining":5`)},
		{Durability, "end of a hold is lost", combineMutations(insertCall(6, confirm, 200, confirmedBody), moveCall("read held", 7))},
		{Durability, "pool is missing", insertCall(60, makeGrant("extra", 1, 0), 404, `{"code":"pool_not_found"}`)},
		{OneOutcome, "two outcomes", replaceInBody("read sale", "granted", "cancelled")},
		{OneOutcome, "other parameters", insertCall(60, makeGrant("sale", 1, 0), 201, formatGrant("sale", 6, ""))},
		{OneOutcome, "a write found no grant", insertCall(1, makeRequest(record.Confirm, "hold"), 404, `{"code":"grant_not_found"}`)},
		{OneOutcome, "a repeat got another response", insertCall(2, makeGrant("sale", 6, 0), 422, `{"code":"id_conflict"}`)},
		{OneOutcome, "phantom", replaceInBody("export", "sale", "phantom")},
		{OneOutcome, "without a conflicting request", insertCall(60, makeGrant("extra", 1, 0), 422, `{"code":"id_conflict"}`)},
		{OneOutcome, "another response", insertCall(60, makeGrant("sale", 6, 0), 409, soldOutBody)},
		{OneOutcome, "not byte-identical", replaceInBody("replay", ",", ", ")},
		{OneOutcome, "executed twice", func(calls fixture) { calls["replay"].IsReplayed = false }},
		{OneOutcome, "lacks Idempotent-Replayed", insertCall(60, makeGrant("refused", 2, 0), 409, soldOutBody)},
		{Lifecycle, "freed without a request", replaceInBody("read sale", `"remaining":4`, `"remaining":3`)},
		{Lifecycle, "expected released=2", replaceInBody("release", `2,"remaining":4`, `1,"remaining":5`)},
		{Lifecycle, "expected remaining=0", insertCall(60, makeRequest(record.Cancel, "sale"), 200, saleBody)},
		{Lifecycle, "exceed quantity=6", insertCall(8, releaseFive, 200, `{"released":5,"remaining":1}`)},
		{Lifecycle, "release was refused", insertCall(5, releaseFive, 422, `{"code":"release_exceeds_grant"}`)},
		{Lifecycle, "cancelled without a request", combineMutations(func(calls fixture) {
			calls.addCall("undecided confirm", 60, makeRequest(record.Confirm, "sale"), 503, `{"code":"unavailable","reason":"timeout"}`)
		}, insertCall(61, makeRequest(record.Confirm, "sale"), 409, `{"code":"cancelled"}`))},
		{Lifecycle, "confirmed without a request", replaceInBody("read held", `"held"`, `"confirmed"`)},
		{Expiry, "without ttl_ms", replaceInBody("read sale", "confirmed", "held")},
		{Expiry, "does not match ttl", replaceInBody("hold", "14Z", "12Z")},
		{Expiry, "expired before", moveCall("read expired", 13)},
		{Expiry, "still held", moveCall("read held", 31)},
		{Expiry, "both confirmed and expired", insertCall(6, confirm, 200, confirmedBody)},
		{Expiry, "confirmed after", combineMutations(deleteCalls("read expired", "export"), insertCall(16, confirm, 200, confirmedBody))},
		{Progress, "undecided for 10.5s", func(calls fixture) { calls["decrease"].RetryLoopStart = convertSeconds(31) }},
		{Progress, "refused 11s after", insertCall(31, makeGrant("extra", 1, 0), 503, `{"code":"unavailable","reason":"rights_unreachable"}`)},
		{Progress, "no granted id", func(calls fixture) { clear(calls) }},
		{Durability, "pool is missing", combineMutations(insertCall(58, makeRequest(record.GetGrant, "sale"), 404, missingPoolBody), insertCall(60, forcedDeletion, 204, ""))},
		{Deletion, "responds after its deletion", combineMutations(insertCall(58, forcedDeletion, 204, ""), insertSale(60, 1))},
		{Deletion, "without force while allocated>=4", insertCall(60, unforcedDeletion, 204, "")},
		{Deletion, "without force while allocated>=4", combineMutations(insertCall(58, unforcedDeletion, 0, ""), insertCall(60, forcedDeletion, 404, missingPoolBody))},
		{Durability, "pool is missing", insertCall(60, forcedDeletion, 404, missingPoolBody)},
		{Durability, "pool is missing", combineMutations(
			insertCall(56, unforcedDeletion, 0, ""), insertCall(58, unforcedDeletion, 409, `{"code":"pool_in_use"}`), insertCall(60, forcedDeletion, 404, missingPoolBody))},
		{Deletion, "while allocated=0", insertCall(1, unforcedDeletion, 409, `{"code":"pool_in_use"}`)},
		{Reports, "unbalanced", replaceInBody("audit", `"free":5`, `"free":4`)},
		{Reports, "allocated=5", replaceInBody("audit", `4,"free":5`, `5,"free":4`)},
		{Reports, "limit=10", replaceInBody("status", `5,"limit":9`, `6,"limit":10`)},
		{Reports, "held=3", replaceInBody("audit", `"held":0`, `"held":3`)},
		{Reports, "omits", replaceInBody("export", saleBody+"\n", "")},
		{Reports, "duplicate", replaceInBody("export", saleBody, saleBody+"\n"+saleBody)},
		{Reports, "no operation=audit", moveCall("audit", 45)},
		{KnownResponses, "unexpected status", insertCall(60, makeGrant("extra", 1, 0), 500, `{}`)},
		{KnownResponses, "malformed", replaceInBody("decrease", "}", "")},
	})
}

type plantedDefect struct {
	promise Promise
	message string
	mutate  mutation
}

func requireViolations(t *testing.T, makeFixture func() fixture, defects []plantedDefect) {
	t.Helper()
	if report := makeFixture().verifyRecord(testOptions); len(report.Violations) > 0 {
		t.Fatalf("expected no violation without a defect, got %v", report)
	}
	for _, test := range defects {
		t.Run(test.message, func(t *testing.T) {
			calls := makeFixture()
			test.mutate(calls)
			if report := calls.verifyRecord(testOptions); !strings.Contains(strings.Join(report.Violations[test.promise], "\n"), test.message) {
				t.Fatalf("expected a violation of promise=%q, got %v", test.promise, report)
			}
		})
	}
}

func TestAmbiguousRecordsPass(t *testing.T) {
	for name, mutate := range map[string]mutation{
		"a timed-out grant explains a later sold_out": combineMutations(insertCall(7, makeGrant("lost", 2, 0), 0, ""), moveCall("refusal", 12)),
		"a timed-out grant may have no effect":        combineMutations(insertCall(58, makeGrant("lost", 5, 0), 0, ""), insertSale(60, 5)),
		"a timed-out release explains a later grant":  combineMutations(insertCall(58, makeRequest(record.Release, "sale"), 0, ""), insertSale(60, 9)),
		"a grant overlaps the release of its units":   insertSale(7.75, 3),
		"a grant follows an unobserved expiry":        insertSale(14, 5),
		"a deleted pool's id is missing":              combineMutations(insertCall(58, forcedDeletion, 204, ""), insertCall(60, makeGrant("sale", 6, 0), 404, missingPoolBody)),
		"a pool is in use":                            insertCall(60, unforcedDeletion, 409, `{"code":"pool_in_use"}`),
		"a sold_out overlaps a release":               moveCall("refusal", 8.25),
		"a sold_out belongs to an earlier attempt":    combineMutations(insertCall(6, makeGrant("refused", 2, 0), 0, ""), moveCall("refusal", 12)),
		"a refused deletion is replayed for an empty pool": func(calls fixture) {
			calls.addCall("refused", 56, unforcedDeletion, 409, `{"code":"pool_in_use"}`)
			calls.addCall("refund", 58, makeRequest(record.Release, "sale"), 200, `{"released":4}`)
			calls.addCall("replayed", 60, unforcedDeletion, 409, `{"code":"pool_in_use"}`).IsReplayed = true
		},
		"a wait begins during a fault": func(calls fixture) {
			calls.moveCall("read sale", 29)
			calls["read sale"].RetryLoopStart = convertSeconds(9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			calls, options := makeCorrectFixture(), testOptions
			options.IsPartial = true
			combineMutations(mutate, deleteCalls("audit", "status", "export"))(calls)
			if report := calls.verifyRecord(options); len(report.Violations) > 0 {
				t.Fatal(report)
			}
		})
	}
}

func TestClockToleranceExplainsOnlyNearbyCalls(t *testing.T) {
	calls, options := makeCorrectFixture(), testOptions
	calls.moveCall("refusal", 8.6) // 100 ms after the release that makes it false.
	for tolerance, expectedCount := range map[time.Duration]int{0: 1, 40 * time.Millisecond: 1, 100 * time.Millisecond: 0} {
		options.ClockTolerance = tolerance
		if report := calls.verifyRecord(options); len(report.Violations) != expectedCount {
			t.Errorf("tolerance=%v: expected %d violated promises, got %v", tolerance, expectedCount, report)
		}
	}
}
