package httpapi

import (
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestNewIDsAreDistinctAndSaveNothing(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for body, expectedCount := range map[string]int{"": 1, "{}": 1, `{"pool":"show"}`: 1, `{"count":1000}`: 1000} {
		response := fixture.sendCall("POST /v1/ids", body)
		response.assertContains(t, http.StatusOK, `{"ids":["@fra/0:`)
		ids := regexp.MustCompile(`"@fra/[01]:[A-Z2-7]{26}"`).FindAllString(response.body, -1)
		if slices.Sort(ids); len(slices.Compact(ids)) != expectedCount {
			t.Errorf("body=%s got %.200s, expected %d distinct ids", body, response.body, expectedCount)
		}
	}
	for body, expected := range map[string]string{
		`{"count":0}`: "count=0 must be an integer from 1 to 1000", `{"count":1001}`: "count=1001", `{"pool":""}`: "pool=", `{"quantity":1}`: "quantity",
	} {
		fixture.sendCall("POST /v1/ids", body).assertContains(t, http.StatusBadRequest, expected)
	}
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("requests=%+v reached the backend", requests)
	}
}

func TestOnlyTheSlashBeforeShardNumberMayBeUnencoded(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, call := range []string{"GET /v1/grants/@fra/1:a", "GET /v1/grants/%40fra/1%3Aa", "GET /v1/grants/@fra%2F1:a", "POST /v1/grants/@fra/1:a/confirm"} {
		fixture.sendCall(call, "").assertContains(t, http.StatusOK, `{"id":"@fra/1:a",`)
	}
	for _, call := range []string{"GET /v1/grants/@fra/1:a/b", "GET /v1/grants/@fra/1", "POST /v1/grants/fra/1:a/cancel", "GET /v1/pools/@fra/1:a"} {
		fixture.sendCall(call, "").assertContains(t, http.StatusNotFound, `"not_found"`)
	}
}

func TestSlashOfAnIDThatNamesAPoolMayBeUnencoded(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, call := range []string{"GET /v1/grants/@fra/2~a%2520b:c", "POST /v1/grants/%40fra/2%7Ea%2520b%3Ac/confirm"} {
		fixture.sendCall(call, "").assertContains(t, http.StatusOK, `{"id":"@fra/2~a%20b:c",`)
	}
}

func TestIDWithoutHomeNamesTheCause(t *testing.T) {
	fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: protocol.CodeInvalidRequest} })
	fixture.sendCall("GET /v1/grants/@fra/2:a", "").assertContains(t, http.StatusBadRequest, `shard=\"2\": expected a number from 0 to 1`)
	fixture.sendCall("POST /v1/pools/show/adjustments", `{"id":"@lhr/0:a","delta":1}`).assertContains(t, http.StatusBadRequest, `site=\"lhr\"`)
	fixture.sendCall("POST /v1/batch", `{"requests":[{"op":"cancel","grant_id":"@fra/01:a"}]}`).assertContains(t, http.StatusOK, `shard=\"01\"`)
}
