package httpapi

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
)

func (fixture *fixture) assertNothingExecuted() {
	fixture.t.Helper()
	if requests := fixture.takeRequests(); len(requests) > 0 {
		fixture.t.Errorf("the backend got requests=%+v", requests)
	}
}

func TestNoAPIRouteIgnoresInput(t *testing.T) {
	description := loadDescription(t)
	for _, route := range routes {
		if !strings.HasPrefix(route.pattern, "/v1/") {
			continue
		}
		t.Run(route.method+route.pattern, func(t *testing.T) {
			fixture := startFixture(t, answerSuccess)
			call := route.method + " " + strings.Replace(route.pattern, "{"+route.parameterName+"}", "a", 1)
			body := exampleBodies[description.Paths.Value(route.pattern).GetOperation(route.method).OperationID]
			for query, detail := range map[string]string{
				"quantity=1&id=r": `unknown query parameter id=\"r\"`,
				"Force=true":      "unknown query parameter Force",
				"=1":              "unknown query parameter",
				"a=%zz":           "is malformed",
				"force=true;a=1":  "is malformed",
				"pool_name=b":     "pool_name=",
				"grant_id=b":      "grant_id=",
			} {
				fixture.sendCall(call+"?"+query, body).assertContains(t, 400, detail)
			}
			fixture.sendCall(call, `{"dry_run":true}`).assertContains(t, 400, "dry_run")
			fixture.sendCall(call, body, "Idempotency-Key: a", "Idempotency-Key: b").assertContains(t, 400, "Idempotency-Key")
			fixture.assertNothingExecuted()
		})
	}
}

func TestQueryParameterNeedsExactlyOneValue(t *testing.T) {
	fixture := startFixture(t, answerSuccess)
	for _, query := range []string{"force=true&force=false", "force=true&%66orce=true", "force=", "force"} {
		fixture.sendCall("DELETE /v1/pools/show?"+query, "").assertContains(t, 400, "force=")
	}
	fixture.assertNothingExecuted()
}

// Ignoring the end of each of these requests would release a whole grant or delete another pool.
func TestPartOfARequestIsNotExecuted(t *testing.T) {
	fixture := startFixture(t, answerSuccess)
	for _, header := range []string{
		"DELETE /v1/pools/show#2 HTTP/1.1",
		"POST /v1/grants/a/releases HTTP/1.1\r\nContent-Length: 23",
		"POST /v1/grants/a/releases HTTP/1.1\r\nTransfer-Encoding: chunked",
	} {
		connection, err := net.Dial("tcp", fixture.address)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		fmt.Fprint(connection, header+"\r\nHost: localhost\r\n\r\n")
		_ = connection.(*net.TCPConn).CloseWrite()
		_, _ = io.ReadAll(connection) // Waits until the server has closed the connection.
		fixture.assertNothingExecuted()
	}
}

func TestQueryCanHoldThePathParameter(t *testing.T) {
	fixture := startFixture(t, answerSuccess)
	fixture.sendCall("GET /v1/grants/-?grant_id=u%2F..%2Fa%2Bb", "").assertContains(t, 200, `"id":"u/../a+b"`)
	fixture.sendCall("GET /v1/grants/-?", "").assertContains(t, 200, `"id":"-"`)
	fixture.sendCall("GET /v1/grants/-?grant_id=", "").assertContains(t, 400, "0 bytes")
	fixture.sendCall("GET /v1/pools/-/audit?pool_name=..", "").assertContains(t, 200, `"name":".."`)
}

func TestDescriptionListsExactlyTheQueryParameters(t *testing.T) {
	description := loadDescription(t)
	for _, route := range routes {
		var described []string
		item := description.Paths.Value(route.pattern)
		for _, parameter := range slices.Concat(item.GetOperation(route.method).Parameters, item.Parameters) {
			if parameter.Value.In == "query" {
				described = append(described, parameter.Value.Name)
			}
		}
		if route.isAPI && !slices.Equal(described, route.queryNames) {
			t.Errorf("%s %s: described=%q differs from accepted=%q", route.method, route.pattern, described, route.queryNames)
		}
	}
}
