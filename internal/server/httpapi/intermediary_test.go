package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestHealthRoutesAcceptTheMethodsOfHealthChecks(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for call, status := range map[string]int{
		"OPTIONS /readyz": 200, "OPTIONS /healthz": 200, "HEAD /readyz": 200, "HEAD /healthz": 200, "OPTIONS /v1/pools": 405,
	} {
		fixture.sendCall(call, "").assertContains(t, status, "")
	}
}

func TestAcceptListSelectsStreaming(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for accept, expected := range map[string]string{
		"application/x-ndjson, */*":                          ContentTypeJSONLines,
		"application/problem+json,Application/X-NDJSON":      ContentTypeJSONLines,
		"application/x-ndjson; charset=utf-8":                ContentTypeJSONLines,
		"application/x-ndjson, application/json":             ContentTypeJSONLines,
		"application/json;q=0.5, application/x-ndjson;q=0.9": ContentTypeJSONLines,
		"text/plain\nAccept: application/x-ndjson":           ContentTypeJSONLines,
		"application/json, application/x-ndjson":             contentTypeJSON,
		"application/x-ndjson;q=0.5, application/json":       contentTypeJSON,
		"application/x-ndjson;q=0":                           contentTypeJSON,
		"application/x-ndjson;q=high, ;":                     contentTypeJSON,
		"*/*":                                                contentTypeJSON,
	} {
		response := fixture.sendCall("POST /v1/batch", makeGrantBatch(1), strings.Split("Accept: "+accept, "\n")...)
		if contentType := response.header.Get("Content-Type"); contentType != expected {
			t.Errorf("Accept=%q gave contentType=%s, expected %s", accept, contentType, expected)
		}
	}
}

func TestStreamedResponseDisablesProxyBuffering(t *testing.T) {
	if value := startFixture(t, respondWithSuccess).sendCall("GET /v1/pools/show/grants", "").header.Get("X-Accel-Buffering"); value != "no" {
		t.Errorf("X-Accel-Buffering=%q, expected no", value)
	}
}

func TestHTTP10ExportIsRefused(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, target := range []string{"/v1/pools/show/grants", "/v1/pools/-/grants?pool_name=show&partial=true"} {
		apitest.SendRawRequest(t, fixture.address, "GET "+target+" HTTP/1.0\r\n\r\n").AssertContains(t, 505, `"code":"http_version_not_supported"`)
	}
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("requests=%+v reached the shards", requests)
	}
}

func TestHTTP10StreamedBatchIsNotChunked(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		time.Sleep(2 * heartbeatInterval) // The response starts before its result.
		return respondWithSuccess(request)
	})
	batch := makeGrantBatch(1)
	response := apitest.SendRawRequest(t, fixture.address, fmt.Sprintf(
		"POST /v1/batch HTTP/1.0\r\nConnection: keep-alive\r\nAccept: %s\r\nContent-Length: %d\r\n\r\n%s", ContentTypeJSONLines, len(batch), batch))
	response.AssertContains(t, 200, `{"index":0,"status":201`)
}

func TestSharedNameIsAnAllowedHost(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for host, status := range map[string]int{testSharedName: 201, strings.ToUpper(testSharedName) + ".:7400": 201, "other." + testSharedName: 403} {
		fixture.sendCall("POST /v1/grants", validGrant, "Host: "+host).assertContains(t, status, "")
	}
}

func TestNullMemberCountsAsOmitted(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, test := range []struct {
		call, body string
		headers    []string
		status     int
		fragment   string
	}{
		{"POST /v1/grants", `{"id":"a","pool":"show","quantity":1,"ttl_ms":null}`, nil, 201, ""},
		{"POST /v1/grants", `{"id":null,"pool":"show","quantity":1}`, []string{"Idempotency-Key: a"}, 201, ""},
		{"PUT /v1/pools/show", `{"limit":1,"site_weights":null}`, nil, 201, ""},
		{"POST /v1/ids", `{"pool":null,"count":null}`, nil, 200, ""},
		{"POST /v1/grants/a/releases", `{"id":null,"quantity":null}`, nil, 200, ""},
		{"POST /v1/batch", `{"requests":[{"op":"confirm","grant_id":"a","id":null,"pool":null,"quantity":null}]}`, nil, 200, `"status":200`},
		{"POST /v1/grants", `{"id":"a","pool":"show","quantity":null}`, nil, 400, "quantity"},
		{"POST /v1/grants", `{"id":"a","pool":"show","quantity":1,"ttl":null}`, nil, 400, "unknown field ttl"},
		{"POST /v1/grants", `{"id":"a","pool":"show","quantity":1,"ttl_ms":null,"ttl_ms":5}`, nil, 400, "duplicate"},
		{"POST /v1/grants/a/releases", `{"id":null,"quantity":1}`, nil, 400, "id is required"},
		{"POST /v1/grants/a/releases", `{"quantity":null}`, []string{"Idempotency-Key: r"}, 400, "quantity=null"},
		{"POST /v1/batch", `{"requests":[{"op":"release","grant_id":"a","id":"r","quantity":null}]}`, nil, 200, "quantity=null"},
	} {
		fixture.sendCall(test.call, test.body, test.headers...).assertContains(t, test.status, test.fragment)
	}
}

func TestDescriptionNamesAServer(t *testing.T) {
	if len(loadDescription(t).Servers) == 0 {
		t.Error("the description has no servers, so a generated client has no base URL")
	}
}

func TestRelayKeepsASlashOutOfThePath(t *testing.T) {
	route := &routes[slices.IndexFunc(routes, func(route Route) bool { return route.Pattern == "/v1/pools/{pool}" })]
	if target := (&Exchange{parameter: "show/audit"}).FormatTarget(route); target != "/v1/pools/-?pool_name=show%2Faudit" {
		t.Errorf("target=%s, which a balancer that decodes slashes turns into an audit", target)
	}
}
