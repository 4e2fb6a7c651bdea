package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestGrantVersions(t *testing.T) {
	url := startRemoteCluster(t).GetManifest().Sites[0].Nodes[0].URL
	const hold = `{"id":"g","pool":"a","quantity":3,"ttl_ms":60000}`
	steps := []struct {
		call, body string
		status     int
		version    string
	}{
		{"PUT /v1/pools/a", `{"limit":4}`, 201, ""},
		{"POST /v1/pools/a/adjustments", `{"id":"decrease","delta":-9}`, 409, ""},
		{"POST /v1/grants/absent/confirm", "", 404, ""},
		{"POST /v1/grants/overtaken/cancel", "", 200, "1"},
		{"POST /v1/grants", `{"id":"overtaken","pool":"a","quantity":1}`, 409, "1"},
		{"POST /v1/grants", `{"id":"large","pool":"a","quantity":5}`, 409, "1"},
		{"POST /v1/grants", hold, 201, "1"},
		{"POST /v1/grants/g/extensions", `{"id":"e","ttl_ms":90000}`, 200, "2"},
		{"POST /v1/grants/g/amendments", `{"id":"large","add":[{"pool":"a","quantity":5}]}`, 409, "2"},
		{"POST /v1/grants/g/amendments", `{"id":"a","add":[{"pool":"a","quantity":1}]}`, 200, "3"},
		{"POST /v1/grants/g/confirm", "", 200, "4"},
		{"POST /v1/grants/g/releases", `{"id":"r","pool":"a","quantity":1}`, 200, "5"},
		{"POST /v1/grants/g/extensions", `{"id":"late","ttl_ms":90000}`, 409, "5"},
		{"POST /v1/grants/g/cancel", `{"if_state":"held"}`, 409, "5"},
		{"POST /v1/grants/g/cancel", "", 200, "6"},
		{"POST /v1/grants/g/releases", "", 200, "6"},
		{"GET /v1/grants/g", "", 200, "6"},
	}
	for firstIndex := range 2 { // The second pass has the replays of the calls with an id.
		for _, step := range steps[firstIndex:] {
			response := apitest.SendRequest(t, http.DefaultClient, apitest.MakeRequest(t, url, step.call, strings.NewReader(step.body)))
			if version := response.Header.Get("Escrowd-Grant-Version"); response.Status != step.status || version != step.version {
				t.Errorf("step=%+v: got status=%d version=%q body=%s", step, response.Status, version, response.Body)
			}
		}
	}
	runRemoteSteps(t, []remoteStep{
		{"grant create a 3 --id g --ttl 1m --json", 0, `"version":1`},
		{"grant confirm g --json", 0, `"version":4`},
		{"grant release g --id r --pool a --quantity 1 --json", 0, `"version":5`},
		{"grant get g --json", 0, `"version":6`},
		{"pool export a --json", 0, `"version":6`},
		{"events", 0, `"previous_state":"confirmed","version":6`},
	})
}
