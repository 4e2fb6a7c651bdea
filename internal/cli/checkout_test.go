package cli

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestCheckout(t *testing.T) {
	url := startRemoteCluster(t).GetManifest().Sites[0].Nodes[0].URL
	t.Run("commands", func(t *testing.T) {
		runRemoteSteps(t, []remoteStep{
			{"pool create floor 4", 0, ""},
			{"pool create parking 1", 0, ""},
			{"grant create floor 2 parking", exitFailure, `POOL="parking" has no QUANTITY`},
			{"grant create floor 2 floor 1", exitFailure, "more than once"},
			{"grant create parking 1 floor 2 --id cart --ttl 1m", 0, "cart floor 2 granted held 2"},
			{"grant create floor 2 parking 1", exitRefused, "sold_out in pool=parking"},
			{"grant extend cart", exitFailure, "--ttl=0s"},
			{"grant extend cart --ttl 1h --id e", 0, "cart parking 1 granted held 1"},
			{"grant release cart --pool=", exitFailure, "must not be empty"},
			{"grant release cart --pool floor --quantity 1", 0, "1 1 false"},
			{"grant confirm cart", 0, "cart floor 2 granted confirmed 1"},
			{"grant extend cart --ttl 1h --id e", 0, "now has state=confirmed"},
			{"grant cancel cart --if-state held", exitRefused, "confirmed"},
			{"pool export parking", 0, "EXPIRES cart parking 1 granted confirmed 1"},
			{"grant cancel cart", 0, "cart parking 1 granted released 0"},
			{"grant confirm cart --json", 0, `"grant_state":"released"`},
			{"grant create parking 1 floor 2 --id cart --ttl 1m", 0, "now has state=released"},
		})
	})
	t.Run("HTTP", func(t *testing.T) { checkCartOverHTTP(t, url) })
	t.Run("largest cart", func(t *testing.T) { checkLargestCart(t, url) })
}

func checkCartOverHTTP(t *testing.T, url string) {
	const items, reordered = `[{"pool":"a","quantity":3},{"pool":"b","quantity":2}]`, `[{"pool":"b","quantity":2},{"pool":"a","quantity":3}]`
	runHTTPSteps(t, url, []httpStep{
		{"PUT /v1/pools/a", `{"limit":9}`, 201, "", ""},
		{"PUT /v1/pools/b", `{"limit":2}`, 201, "", ""},
		{"POST /v1/grants", `{"id":"g","items":[]}`, 400, "1 to 16", ""},
		{"POST /v1/grants", `{"id":"g","pool":"a","items":` + items + `}`, 400, "excludes", ""},
		{"POST /v1/grants", `{"id":"g","items":[{"pool":"a","quantity":1},{"pool":"b","quantity":0}]}`, 400, "items[1]: quantity=0", ""},
		{"POST /v1/grants", `{"id":"g","items":[` + strings.Repeat(`{"pool":"a","quantity":1},`, 16) + `{}]}`, 400, "more than 16", ""},
		{"POST /v1/grants", `{"id":"g","items":[{"pool":"a","quantity":1},{"pool":"c","quantity":1}]}`, 404, `"pool":"c"`, ""},
		{"PUT /v1/pools/c", `{"limit":2}`, 201, "", ""},
		{"POST /v1/grants", `{"id":"g","items":[{"pool":"c","quantity":1},{"pool":"a","quantity":1}]}`, 404, `"pool":"c"`, ""},
		{"POST /v1/grants", `{"id":"g","ttl_ms":60000,"items":` + reordered + `}`, 201, `{"id":"g","items":` + items + `,"outcome":"granted","expires_at"`, ""},
		{"POST /v1/grants", `{"id":"g","ttl_ms":60000,"items":` + reordered + `}`, 201, items, "held"},
		{"POST /v1/batch", `{"requests":[{"op":"grant","id":"g","ttl_ms":60000,"items":` + items + `}]}`, 200, `"status":201,"replayed":true,"grant_state":"held","grant_version":1,"body":{"id":"g","items":` + items, ""},
		{"POST /v1/grants", `{"id":"g","ttl_ms":60000,"items":[{"pool":"a","quantity":3}]}`, 422, "id_conflict", ""},
		{"POST /v1/grants", `{"id":"g","ttl_ms":60000,"pool":"a","quantity":5}`, 422, "id_conflict", ""},
		{"POST /v1/grants", `{"id":"late","items":` + items + `}`, 409, `"pool":"b"`, ""},
		{"POST /v1/grants", `{"id":"late","items":` + reordered + `}`, 409, `"pool":"b"`, ""},
		{"POST /v1/grants/g/extensions", `{"id":"e","ttl_ms":90000}`, 200, `"state":"held"`, ""},
		{"POST /v1/grants/g/extensions", `{"id":"short","ttl_ms":1}`, 200, `"state":"held"`, ""},
		{"POST /v1/grants/g/extensions", `{"id":"e","ttl_ms":1}`, 422, "id=e was used", ""},
		{"POST /v1/grants/g/extensions", `{"id":"e","ttl_ms":1}`, 422, "id=e was used", ""}, // A saved refusal does not read the grant.
		{"POST /v1/grants/g/releases", `{"id":"r","quantity":1}`, 400, "pool is required", ""},
		{"POST /v1/grants/g/releases", `{"pool":"c"}`, 400, "pool=c is not a pool of the grant", ""},
		{"POST /v1/grants/g/releases", `{"pool":null}`, 400, "ambiguous", ""},
		{"POST /v1/grants/g/releases", `{"id":"r","pool":"a","quantity":4}`, 422, "release_exceeds_grant", ""},
		{"POST /v1/grants/g/releases", `{"id":"r","pool":"a","quantity":1}`, 200, `{"released":1,"remaining":2}`, ""},
		{"POST /v1/grants/g/releases", `{"id":"r","pool":"b","quantity":1}`, 422, "id_conflict", ""},
		{"POST /v1/grants/g/confirm", "", 200, `"state":"confirmed"`, ""},
		{"POST /v1/grants/g/extensions", `{"id":"e","ttl_ms":90000}`, 200, "", "confirmed"},
		{"POST /v1/grants/g/extensions", `{"id":"f","ttl_ms":1}`, 409, `"code":"confirmed"`, ""},
		{"POST /v1/grants/g/cancel", `{"if_state":"expired"}`, 400, "must be held", ""},
		{"POST /v1/grants/g/releases", `{"pool":"b"}`, 200, `{"released":2,"remaining":0}`, ""},
		{"GET /v1/grants/g", "", 200, `{"id":"g","outcome":"granted","state":"confirmed","items":[{"pool":"a","quantity":3,"remaining":2},{"pool":"b","quantity":2,"remaining":0}]}`, ""},
		{"GET /v1/pools/a/grants", "", 200, `{"id":"g","pool":"a","quantity":3,"outcome":"granted","state":"confirmed","remaining":2,"items":[`, ""},
		{"POST /v1/grants/g/releases", "", 200, `{"released":2,"remaining":0}`, ""},
		{"POST /v1/grants/g/confirm", "", 200, "", "released"},
		{"POST /v1/grants", `{"id":"g","ttl_ms":60000,"items":` + reordered + `}`, 201, "expires_at", "released"},
		{"POST /v1/batch", `{"requests":[{"op":"extend","grant_id":"g","id":"e","ttl_ms":90000}]}`, 200, `"status":200,"replayed":true,"grant_state":"released"`, ""},
	})
}

type httpStep struct {
	call, body string
	status     int
	// expected is a part of the response. grantState is set if that must replay the first response to the same request.
	expected, grantState string
}

func runHTTPSteps(t *testing.T, url string, steps []httpStep) {
	firstBodies := map[string]string{}
	for _, step := range steps {
		response := apitest.SendRequest(t, http.DefaultClient, apitest.MakeRequest(t, url, step.call, strings.NewReader(step.body)))
		response.AssertContains(t, step.status, step.expected)
		if step.grantState == "" {
			firstBodies[step.call+step.body] = response.Body
		}
		if state, first := response.Header.Get("Escrowd-Grant-State"), firstBodies[step.call+step.body]; state != step.grantState || response.Body != first {
			t.Errorf("step=%+v: got grantState=%q and body=%s after %s", step, state, response.Body, first)
		}
	}
}

// checkLargestCart sends the longest line that a stream must carry: nearly every byte of each name needs an escape.
func checkLargestCart(t *testing.T, url string) {
	connection, err := client.Connect(t.Context(), client.Config{Endpoints: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	request := client.GrantRequest{ID: strings.Repeat(`"`, 255), TTL: time.Hour}
	for index := range protocol.MaxCartItems {
		item := client.Item{Pool: fmt.Sprintf("%s%x", request.ID[1:], index), Quantity: protocol.MaxUnits, Remaining: protocol.MaxUnits}
		request.Items = append(request.Items, item)
		runRemoteSteps(t, []remoteStep{{fmt.Sprint("pool create ", item.Pool, " ", item.Quantity), 0, ""}})
	}
	if _, err := connection.Grant(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	if grant, err := connection.Confirm(t.Context(), request.ID); err != nil || !slices.Equal(grant.Items, request.Items) {
		t.Errorf("got grant=%+v and err=%v, expected the requested items", grant, err)
	}
}
