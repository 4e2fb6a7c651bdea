package httpapi

import (
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestInvalidRequestNamesFieldAndValue(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	makeGrant := func(id, quantity string) string { return `{"id":` + id + `,"pool":"p","quantity":` + quantity + `}` }
	for _, test := range []struct{ call, body, detail, header string }{
		{call: "POST /v1/grants", body: ``, detail: "field id is required"},
		{call: "POST /v1/grants", body: ` `, detail: "body is empty"},
		{call: "POST /v1/grants", body: `[1]`, detail: "request=[1] must be a JSON object"},
		{call: "POST /v1/grants", body: `{"id":"a",`, detail: "not valid JSON at offset=10"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1`) + `{}`, detail: "trailing data={}"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `0`), detail: "quantity=0 must be an integer from 1 to 9007199254740991"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `-1`), detail: "quantity=-1"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1.5`), detail: "quantity=1.5"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1e2`), detail: "quantity=1e2"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `"1"`), detail: `quantity="1"`},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `9007199254740992`), detail: "quantity=9007199254740992"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1,"quantit\u0079":2`), detail: "duplicate field quantity=2"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1,"Pool":"q"`), detail: `unknown field Pool="q"`},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1,"delta":2`), detail: "unknown field delta=2"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1,"ttl_ms":0`), detail: "ttl_ms=0"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1,"ttl_ms":31536000001`), detail: "ttl_ms=31536000001"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, strings.Repeat("[", 100_000)), detail: "exceeded max depth"},
		{call: "POST /v1/grants", body: makeGrant(`7`, `1`), detail: "id=7 must be a string"},
		{call: "POST /v1/grants", body: makeGrant(`""`, `1`), detail: `id="" has 0 bytes`},
		{call: "POST /v1/grants", body: makeGrant(`"`+strings.Repeat("é", 128)+`"`, `1`), detail: "has 256 bytes"},
		{call: "POST /v1/grants", body: makeGrant("\"a\xff\"", `1`), detail: `id="a\xff" must be valid UTF-8`},
		{call: "POST /v1/grants", body: makeGrant("\"\\n\xff\"", `1`), detail: "must be valid UTF-8"},
		{call: "POST /v1/grants", body: makeGrant(`"\ud800"`, `1`), detail: `id="\ud800" must be valid UTF-8`},
		{call: "POST /v1/grants", body: makeGrant(`"a\u0000"`, `1`), detail: "control characters"},
		{call: "POST /v1/grants", body: makeGrant(`"a\u0085"`, `1`), detail: "control characters"},
		{call: "POST /v1/grants", body: makeGrant(`"a"`, `1`), header: "Idempotency-Key: b", detail: `Idempotency-Key="b" differs from id="a"`},
		{call: "POST /v1/grants", body: `{"pool":"p","quantity":1}`, header: `Idempotency-Key: "a"b"`, detail: "not a valid quoted string"},
		{call: "POST /v1/grants/a/releases", body: `{"quantity":1}`, detail: "field id is required with quantity=1"},
		{call: "POST /v1/grants/a/releases", body: `{"id":"r","quantity":null}`, detail: "quantity=null"},
		{call: "POST /v1/grants/a/confirm", body: `{"quantity":1}`, detail: "unknown field quantity=1"},
		{call: "GET /v1/grants/a%0Ab", detail: `id="a\nb" must not contain control characters`},
		{call: "GET /v1/pools/%FF", detail: `pool="\xff" must be valid UTF-8`},
		{call: "PUT /v1/pools/p", body: `{"limit":-1}`, detail: "limit=-1"},
		{call: "PUT /v1/pools/p", body: `{"limit":1,"site_weights":{"mars":1}}`, detail: `site="mars"`},
		{call: "PUT /v1/pools/p", body: `{"limit":1,"site_weights":{"fra":0.5}}`, detail: "site_weights.fra=0.5"},
		{call: "PUT /v1/pools/p", body: `{"limit":1,"site_weights":{"fra":1,"fra":2}}`, detail: "distinct site names"},
		{call: "PUT /v1/pools/p", body: `{"limit":1,"site_weights":{}}`, detail: "positive weight"},
		{call: "POST /v1/pools/p/adjustments", body: `{"id":"a","delta":0}`, detail: "delta=0"},
		{call: "DELETE /v1/pools/p?force=yes", detail: `force="yes"`},
		{call: "GET /v1/pools/p/grants?partial=1", detail: `partial="1"`},
		{call: "POST /v1/shards/fra%2F9/vouch", detail: `shard="fra/9"`},
		{call: "POST /v1/batch", body: ``, detail: "body is empty"},
		{call: "POST /v1/batch", body: `{}`, detail: "field requests is required"},
		{call: "POST /v1/batch", body: `{"requests":{}}`, detail: "requests={} must be an array"},
		{call: "POST /v1/batch", body: `{"requests":[],"requests":[]}`, detail: "duplicate field requests"},
		{call: "POST /v1/batch", body: `{"requests":[{"op":"cancel","grant_id":"a"}],"x":1}`, detail: "unknown field x"},
		{call: "POST /v1/batch", body: `{"requests":[{"op":"cancel","grant_id":"a"},]}`, detail: "not valid JSON"},
	} {
		var headers []string
		if test.header != "" {
			headers = append(headers, test.header)
		}
		response := fixture.sendCall(test.call, test.body, headers...)
		var document struct{ Code, Detail string }
		err := json.Unmarshal([]byte(response.body), &document)
		if err != nil || response.status != 400 || document.Code != "invalid_request" || !strings.Contains(document.Detail, test.detail) {
			t.Errorf("%s %.80s: got status=%d body=%s: expected detail with %s", test.call, test.body, response.status, response.body, test.detail)
		}
		if requests := fixture.takeRequests(); len(requests) > 0 {
			t.Errorf("%s %.80s reached the backend as %+v", test.call, test.body, requests)
		}
	}
}

func TestValidRequestReachesBackend(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, test := range []struct {
		call, body, header string
		expected           protocol.Request
	}{
		{"POST /v1/grants", ` { "quantity" : 9007199254740991 , "pool" : "\u00e9" , "ttl_ms" : 5 } `, `Idempotency-Key: "a\"b"`,
			protocol.Request{Operation: protocol.OperationGrant, ID: `a"b`, Pool: "é", Quantity: protocol.MaxUnits, TTLMillis: 5}},
		{"POST /v1/grants", `{"id":"a","pool":"p","quantity":1}`, "Content-Type: application/x-www-form-urlencoded",
			protocol.Request{Operation: protocol.OperationGrant, ID: "a", Pool: "p", Quantity: 1}},
		{"POST /v1/grants/a/releases", ``, "Accept: */*", protocol.Request{Operation: protocol.OperationRelease, ID: "a"}},
		{"POST /v1/grants/a/releases", `{"quantity":3}`, "Idempotency-Key: r",
			protocol.Request{Operation: protocol.OperationRelease, ID: "a", ReleaseID: "r", Quantity: 3}},
		{"POST /v1/grants/a/cancel", `{}`, "Accept: */*", protocol.Request{Operation: protocol.OperationCancel, ID: "a"}},
		{"POST /v1/pools/p/adjustments", `{"id":"a","delta":-500}`, "Idempotency-Key: a",
			protocol.Request{Operation: protocol.OperationAdjust, ID: "a", Pool: "p", Quantity: -500}},
		{"PUT /v1/pools/p", `{"limit":0,"site_weights":{"nyc":3}}`, "Accept: */*",
			protocol.Request{Operation: protocol.OperationCreatePool, Pool: "p", Query: &protocol.Query{SiteWeights: []int64{0, 3}}}},
	} {
		response := fixture.sendCall(test.call, test.body, test.header)
		if requests := fixture.takeRequests(); !reflect.DeepEqual(requests, []protocol.Request{test.expected}) {
			t.Errorf("%s %s: got requests=%+v and body=%s: expected %+v", test.call, test.body, requests, response.body, test.expected)
		}
	}
}

func TestAnyValidIDSurvivesPathAndBody(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	characters := rapid.OneOf(rapid.RuneFrom([]rune(`/%.+? #"\:@`)), rapid.Rune().Filter(func(r rune) bool { return !unicode.IsControl(r) }))
	ids := rapid.OneOf(rapid.SampledFrom([]string{".", "..", "a/confirm", "%2F", "http://x"}), rapid.StringOfN(characters, 1, -1, pathname.MaxLength))
	propertytest.Check(t, func(t *rapid.T) {
		id := ids.Draw(t, "id")
		encodedID, _ := json.Marshal(id)
		for _, response := range []testResponse{
			fixture.sendCall("GET /v1/grants/"+url.PathEscape(id), ""),
			fixture.sendCall("POST /v1/grants", fmt.Sprintf(`{"id":%s,"pool":"p","quantity":1}`, encodedID)),
		} {
			var document struct{ ID string }
			if err := json.Unmarshal([]byte(response.body), &document); err != nil || document.ID != id {
				t.Fatalf("got body=%s: expected id=%q", response.body, id)
			}
		}
		// Both requests are compared after the second has reused the first one's buffers.
		for _, request := range fixture.takeRequests() {
			if request.ID != id {
				t.Fatalf("the backend holds id=%q: expected %q", request.ID, id)
			}
		}
	})
}

// FuzzParseBatch compares every accepted item with encoding/json's reading of the same body.
func FuzzParseBatch(f *testing.F) {
	f.Add([]byte(`{"requests":[{"op":"grant","id":"\u00e9","pool":"p","quantity":1,"ttl_ms":5},7,{"op":"cancel","grant_id":"\ud800"}]}`))
	f.Add([]byte(`{"requests":[{"op":"release","grant_id":"a","id":"r","quantity":2},{"op":"confirm","grant_id":"a"}]} `))
	f.Add([]byte(`{"requests":[{"op":"grant","id":"a","items":[{"pool":"q","quantity":1},{"pool":"p","quantity":2}]}]}`))
	f.Add([]byte(`{"requests":[{"op":"extend","grant_id":"a","id":"e","ttl_ms":5},{"op":"cancel","grant_id":"a","if_state":"held"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var decoder bodyDecoder
		var parsed Batch
		var single object
		decoder.parseBody(body, &single)
		if parseGrant(&single, nil); single.finish() == nil && !json.Valid(body) {
			t.Fatal("accepted a grant that is not JSON")
		}
		if decoder.parseBatch(body, parsed.addItem) != nil {
			return
		}
		var reference struct{ Requests []json.RawMessage }
		if err := json.Unmarshal(body, &reference); err != nil || len(reference.Requests) != len(parsed.Requests)+len(parsed.invalidItems) {
			t.Fatalf("encoding/json found item_count=%d and err=%v", len(reference.Requests), err)
		}
		for _, item := range parsed.invalidItems {
			if document := problemInvalidRequest.appendDocument(nil, item.err.Error()); !json.Valid(document) {
				t.Fatalf("problem=%s is not JSON", document)
			}
		}
		for index, request := range parsed.Requests {
			var item struct {
				ID, Pool string
				GrantID  string `json:"grant_id"`
				Quantity int64
				TTL      int64  `json:"ttl_ms"`
				IfState  string `json:"if_state"`
				Items    []protocol.Item
			}
			err := json.Unmarshal(reference.Requests[parsed.itemIndexes[index]], &item)
			expected := protocol.Request{Operation: request.Operation, ID: item.ID, Pool: item.Pool, Quantity: item.Quantity, TTLMillis: item.TTL, IfHeld: item.IfState != ""}
			if len(item.Items) > 0 {
				expected.Pool, expected.Cart = item.Items[0].Pool, &protocol.Cart{Items: item.Items}
				slices.SortFunc(item.Items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
			}
			if request.Operation != protocol.OperationGrant {
				expected.ID, expected.ReleaseID = item.GrantID, item.ID
			}
			if err != nil || !reflect.DeepEqual(request, expected) {
				t.Fatalf("got request=%+v: expected %+v (err=%v)", request, expected, err)
			}
		}
	})
}
