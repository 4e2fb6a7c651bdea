package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// scopeFixture is a cluster with one admin token for each kind of restriction. Only the pools, ids and channel that
// begin with "own" are within all of them.
type scopeFixture struct {
	t                 *testing.T
	httpClient        *http.Client
	nodeURL, proxyURL string
	tokens            map[string]string
	streams           map[string]*client.Client
}

// grantCall is a call on a grant. members are those of its JSON body, and route is "" for a read.
type grantCall struct{ operation, route, members string }

var (
	restrictedTokenNames = []string{"pool", "channel", "id"}
	grantRead            = grantCall{"get", "", ""}
	grantWrites          = []grantCall{
		{"cancel", "/cancel", ""}, {"confirm", "/confirm", ""}, {"release", "/releases", `"id":"r","quantity":99`},
		{"extend", "/extensions", `"id":"e","ttl_ms":60000`}, {"amend", "/amendments", `"id":"a","remove":[{"pool":"own","quantity":99}]`},
	}
)

func startScopeFixture(t *testing.T) *scopeFixture {
	tokens := startSecuredCluster(t, map[string]string{
		"pool": "--role admin --pool-prefix own", "channel": "--role admin --channel own", "id": "--role admin --id-prefix own", "admin-2": "--role admin",
	})
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(readTestFile(t, caPath))
	fixture := &scopeFixture{t, &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}, os.Getenv("ESCROWD_URL"), startProxyProcess(t).url, tokens, map[string]*client.Client{}}
	for name, token := range tokens {
		connected, err := client.Connect(t.Context(), client.Config{Endpoints: []string{fixture.nodeURL}, Token: token, TLS: tlsConfig})
		requireNoError(t, err)
		t.Cleanup(connected.Close)
		fixture.streams[name] = connected
	}
	runRemoteSteps(t, []remoteStep{
		{line: "pool create own 1000"}, {line: "pool create other 1000"}, {line: "pool create other-child 100 --parent own"}, {line: "pool create own-child 100 --parent other"},
	})
	return fixture
}

func (fixture *scopeFixture) sendRequest(baseURL, tokenName, call, body string) apitest.Response {
	request := apitest.MakeRequest(fixture.t, baseURL, call, strings.NewReader(body), "Authorization: Bearer "+fixture.tokens[tokenName])
	return apitest.SendRequest(fixture.t, fixture.httpClient, request)
}

func (fixture *scopeFixture) expectResponse(tokenName, call, body string, status int, fragment string) {
	fixture.t.Helper()
	fixture.sendRequest(fixture.nodeURL, tokenName, call, body).AssertContains(fixture.t, status, fragment)
}

// expectStatusOnEveryTransport sends call singly and in a batch, to a node and to the proxy, and on a stream.
func (fixture *scopeFixture) expectStatusOnEveryTransport(tokenName, id string, call grantCall, expected int) {
	fixture.t.Helper()
	item := "{" + strings.TrimSuffix(fmt.Sprintf(`"op":%q,"grant_id":%q,%s`, call.operation, id, call.members), ",") + "}"
	response, _ := fixture.streams[tokenName].SendItem(fixture.t.Context(), id, []byte(item)) // The status shows any error.
	statuses := map[string]int{"stream": response.Status}
	for name, baseURL := range map[string]string{"node": fixture.nodeURL, "proxy": fixture.proxyURL} {
		method, body := "POST", "{"+call.members+"}"
		if call == grantRead {
			method, body = "GET", ""
		}
		statuses[name] = fixture.sendRequest(baseURL, tokenName, method+" /v1/grants/"+id+call.route, body).Status
		if call == grantRead { // A batch has no reads.
			continue
		}
		var batch struct {
			Results [1]struct {
				Status int `json:"status"`
			} `json:"results"`
		}
		requireNoError(fixture.t, json.Unmarshal([]byte(fixture.sendRequest(baseURL, tokenName, "POST /v1/batch", `{"requests":[`+item+`]}`).Body), &batch))
		statuses[name+" batch"] = batch.Results[0].Status
	}
	for transport, status := range statuses {
		if status != expected {
			fixture.t.Errorf("token=%s transport=%s item=%s: got status=%d, expected %d", tokenName, transport, item, status, expected)
		}
	}
}

func formatGrantBody(id, pool, channel string) string {
	return fmt.Sprintf(`{"id":%q,"pool":%q,"quantity":1,"channel":%q}`, id, pool, channel)
}

func (fixture *scopeFixture) checkForeignRefusalsAreNotReplayed() {
	fixture.expectResponse("admin-2", "POST /v1/grants", formatGrantBody("foreign", "other", "other"), http.StatusCreated, "")
	fixture.expectStatusOnEveryTransport("admin-2", "foreign", grantWrites[2], http.StatusUnprocessableEntity)
	for _, tokenName := range restrictedTokenNames {
		for _, call := range append([]grantCall{grantRead}, grantWrites...) {
			fixture.expectStatusOnEveryTransport(tokenName, "foreign", call, http.StatusForbidden)
		}
	}
}

func (fixture *scopeFixture) checkClosureAppliesOnlyToItsScope() {
	for _, tokenName := range restrictedTokenNames {
		for _, call := range grantWrites {
			status, id := http.StatusNotFound, "own-"+tokenName+"-"+call.operation
			if call.operation == "cancel" {
				status = http.StatusOK
			}
			fixture.expectStatusOnEveryTransport(tokenName, id, call, status)
			fixture.expectStatusOnEveryTransport(tokenName, id, grantRead, status)
			fixture.expectResponse("admin-2", "POST /v1/grants", formatGrantBody(id, "own", "own"), http.StatusConflict, "cancelled")
			fixture.expectStatusOnEveryTransport(tokenName, id, call, status)

			foreignID := "foreign-" + id
			if tokenName == "id" {
				status = http.StatusForbidden
			}
			fixture.expectStatusOnEveryTransport(tokenName, foreignID, call, status)
			fixture.expectStatusOnEveryTransport("admin-2", foreignID, grantRead, http.StatusNotFound)
			fixture.expectResponse("admin-2", "POST /v1/grants", formatGrantBody(foreignID, "other", "other"), http.StatusCreated, "")
			fixture.expectStatusOnEveryTransport("admin-2", foreignID, grantWrites[1], http.StatusOK)
			// The repeat gets its first result, and does not reach the other seller's grant.
			fixture.expectStatusOnEveryTransport(tokenName, foreignID, call, status)
			fixture.expectStatusOnEveryTransport(tokenName, foreignID, grantRead, status)
			if read := fixture.sendRequest(fixture.nodeURL, tokenName, "GET /v1/grants/"+foreignID, ""); strings.Contains(read.Body, `"other"`) {
				fixture.t.Errorf("token=%s has read the foreign grant=%s", tokenName, read.Body)
			}
			fixture.expectResponse("admin-2", "GET /v1/grants/"+foreignID, "", http.StatusOK, `"state":"confirmed"`)
		}
	}
	for _, tokenName := range restrictedTokenNames[:2] {
		fixture.expectResponse(tokenName, "POST /v1/grants/closed-twice/cancel", "", http.StatusOK, `"id":"closed-twice"`)
	}
	fixture.expectResponse("admin-2", "POST /v1/grants", formatGrantBody("closed-twice", "own", "other"), http.StatusConflict, "cancelled")
}

func (fixture *scopeFixture) checkAdjustmentsAreReplayed() {
	for _, tokenName := range restrictedTokenNames {
		for attempt := range 12 { // Each shard is the home of a raise and a decrease, and each is sent twice.
			body := fmt.Sprintf(`{"id":"@fra/%d:own-%s-%d","delta":%d}`, attempt%3, tokenName, attempt%2, attempt%2*2-1)
			fixture.expectResponse(tokenName, "POST /v1/pools/own/adjustments", body, http.StatusCreated, "")
		}
	}
}

func (fixture *scopeFixture) checkFeedOmitsHiddenGrants() {
	for id, members := range map[string]string{
		"hidden-cart":    `"items":[{"pool":"own","quantity":1},{"pool":"other","quantity":1},{"pool":"own-child","quantity":1}]`,
		"hidden-child":   `"pool":"other-child","quantity":1`,
		"hidden-amended": `"pool":"other","quantity":1`,
		"own-sale":       `"pool":"own-child","quantity":1,"channel":"own"`,
	} {
		fixture.expectResponse("admin-2", "POST /v1/grants", fmt.Sprintf(`{"id":%q,"ttl_ms":600000,%s}`, id, members), http.StatusCreated, "")
		fixture.expectResponse("admin-2", "POST /v1/grants/"+id+"/amendments", `{"id":"a","add":[{"pool":"own","quantity":1}]}`, http.StatusOK, "")
		fixture.expectResponse("admin-2", "POST /v1/grants/"+id+"/confirm", "", http.StatusOK, "")
		fixture.expectResponse("admin-2", "POST /v1/grants/"+id+"/cancel", "", http.StatusOK, "")
	}
	fixture.expectResponse("admin-2", "POST /v1/pools/own/adjustments", `{"id":"foreign-adjustment","delta":-1}`, http.StatusCreated, "")
	for tokenName, expectedCount := range map[string]int{"pool": 6, "channel": 9, "id": 9} {
		for _, baseURL := range []string{fixture.nodeURL, fixture.proxyURL} {
			feed := fixture.sendRequest(baseURL, tokenName, "GET /v1/events", "").Body
			if strings.Count(feed, "own-sale") != expectedCount || strings.Contains(feed, "hidden") || strings.Contains(feed, "foreign-adjustment") != (tokenName != "id") {
				fixture.t.Errorf("token=%s: got feed=%s, expected count=%d events of own-sale, and none outside the scope", tokenName, feed, expectedCount)
			}
		}
	}
}

func TestScopeAppliesToEveryCallAndTransport(t *testing.T) {
	longtest.SkipByDefault(t)
	fixture := startScopeFixture(t)
	fixture.checkForeignRefusalsAreNotReplayed()
	fixture.checkClosureAppliesOnlyToItsScope()
	fixture.checkAdjustmentsAreReplayed()
	fixture.checkFeedOmitsHiddenGrants()
}
