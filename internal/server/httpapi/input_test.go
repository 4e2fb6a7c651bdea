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
		if !strings.HasPrefix(route.Pattern, "/v1/") {
			continue
		}
		t.Run(route.Method+route.Pattern, func(t *testing.T) {
			fixture := startFixture(t, respondWithSuccess)
			call := route.Method + " " + strings.Replace(route.Pattern, "{"+route.parameterName+"}", "a", 1)
			body := exampleBodies[description.Paths.Value(route.Pattern).GetOperation(route.Method).OperationID]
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
	fixture := startFixture(t, respondWithSuccess)
	for _, query := range []string{"force=true&force=false", "force=true&%66orce=true", "force=", "force"} {
		fixture.sendCall("DELETE /v1/pools/show?"+query, "").assertContains(t, 400, "force=")
	}
	fixture.assertNothingExecuted()
}

// Ignoring the end of each of these requests would release a whole grant or delete another pool.
func TestPartOfARequestIsNotExecuted(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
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
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("GET /v1/grants/-?grant_id=u%2F..%2Fa%2Bb", "").assertContains(t, 200, `"id":"u/../a+b"`)
	fixture.sendCall("GET /v1/grants/-?", "").assertContains(t, 200, `"id":"-"`)
	fixture.sendCall("GET /v1/grants/-?grant_id=", "").assertContains(t, 400, "0 bytes")
	fixture.sendCall("GET /v1/pools/-/audit?pool_name=..", "").assertContains(t, 200, `"name":".."`)
}

func TestDescriptionListsExactlyTheQueryParameters(t *testing.T) {
	description := loadDescription(t)
	for _, route := range routes {
		var described []string
		item := description.Paths.Value(route.Pattern)
		for _, parameter := range slices.Concat(item.GetOperation(route.Method).Parameters, item.Parameters) {
			if parameter.Value.In == "query" {
				described = append(described, parameter.Value.Name)
			}
		}
		if route.isAPI && !slices.Equal(described, route.QueryNames) {
			t.Errorf("%s %s: described=%q differs from accepted=%q", route.Method, route.Pattern, described, route.QueryNames)
		}
	}
}

// Each of these bodies used to be ignored or truncated, and the release then returned every unit.
func TestBodyOfUnknownLengthIsRejected(t *testing.T) {
	const body = `{"id":"refund","quantity":1}`
	fixture := startFixture(t, respondWithSuccess)
	for request, expectedStatus := range map[string]string{
		"HTTP/1.1\r\nTransfer-Encoding: identity\r\n\r\n" + body:                         "400",
		"HTTP/1.1\r\ntransfer-encoding:IDENTITY\r\nContent-Length: 0\r\n\r\n" + body:     "400",
		"HTTP/1.1\r\nTransfer-Encoding: identity\r\nExpect: 100-continue\r\n\r\n" + body: "400",
		"HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n" + body:                             "400",
		"HTTP/1.0\r\n\r\n" + body: "400",
		"HTTP/1.1\r\nContent-Length: 20000\r\n\r\n{}" + strings.Repeat(" ", 10000): "408",
		"HTTP/1.0\r\nContent-Length: 0\r\n\r\n":                                    "200",
		"HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n":                  "200",
		"HTTP/1.1\r\n\r\n": "200",
	} {
		connection := dialAndSend(t, fixture.address, "POST /v1/grants/a/releases "+strings.Replace(request, "\r\n", "\r\nHost: localhost\r\n", 1))
		_ = connection.(*net.TCPConn).CloseWrite()
		response, _ := io.ReadAll(connection)
		requestCount := len(fixture.takeRequests())
		if !strings.Contains(string(response), "HTTP/1.1 "+expectedStatus) || (requestCount == 1) != (expectedStatus == "200") {
			t.Errorf("request=%.90q: got response=%.40q and requestCount=%d, expected status=%s", request, response, requestCount, expectedStatus)
		}
	}
}

func TestEmptyQueryParameterIsRejected(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, query := range []string{"cursor=", "limit=", "prefix=a&cursor"} {
		fixture.sendCall("GET /v1/audits?"+query, "").assertContains(t, 400, "0 bytes")
	}
}

// An intermediary that gets a reset while it still writes the request reports its own error instead of the response.
func TestUnreadableRequestGetsItsResponseWithoutAReset(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for header, expectedStatus := range map[string]string{
		"Cookie: " + strings.Repeat("a", 2*maxHeaderSize): "431",
		"Content-Length: many":                            "400",
		"Transfer-Encoding: identity":                     "400",
	} {
		connection := dialAndSend(t, fixture.address, "POST /v1/grants HTTP/1.1\r\nHost: localhost\r\n"+header+"\r\n\r\n"+strings.Repeat(" ", 4*maxHeaderSize))
		if response, err := io.ReadAll(connection); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 "+expectedStatus) {
			t.Errorf("header=%.30q: got response=%.40q err=%v, expected status=%s", header, response, err, expectedStatus)
		}
	}
}

// A client takes 400 as proof that no attempt of its call took effect, and retries 408.
func TestTruncatedRequestIsNeverInvalid(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	const header = "POST /v1/grants HTTP/1.1\r\nHost: localhost\r\n"
	for _, request := range []string{
		fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", header, len(validGrant), validGrant),
		fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", header, len(validGrant), validGrant),
	} {
		for size := 1; size < len(request); size++ {
			connection := dialAndSend(t, fixture.address, request[:size])
			_ = connection.(*net.TCPConn).CloseWrite()
			if response, _ := io.ReadAll(connection); len(response) > 0 && !strings.HasPrefix(string(response), "HTTP/1.1 408") {
				t.Errorf("request=%q got response=%.40q, expected status=408 or none", request[:size], response)
			}
		}
	}
	fixture.assertNothingExecuted()
}
