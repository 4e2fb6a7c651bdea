package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const validGrant = `{"id":"a","pool":"p","quantity":1}`

func TestUnroutedRequestGetsProblem(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("GET /v1/grants/a/b", "").assertContains(t, 404, `"code":"not_found"`)
	fixture.sendCall("GET /v1/x/../pools", "").assertContains(t, 404, `"code":"not_found"`)
	response := fixture.sendCall("PATCH /v1/pools/p", "{}")
	response.assertContains(t, 405, `"code":"method_not_allowed"`)
	if allowed := response.header.Get("Allow"); allowed != "GET, PUT, DELETE" {
		t.Errorf("got Allow=%q", allowed)
	}
	fixture.sendCall("HEAD /healthz", "").assertContains(t, 200, "")
}

func TestByteOrderMarkIsIgnored(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for call, body := range map[string]string{"POST /v1/grants": validGrant, "POST /v1/batch": makeGrantBatch(2)} {
		expected := fixture.sendCall(call, body)
		fixture.sendCall(call, "\ufeff"+body+"\r\n").assertContains(t, expected.status, expected.body)
	}
}

func TestPlaintextRequestToSecuredNodeIsToldTheScheme(t *testing.T) {
	fixture, _ := startSecuredFixture(t, io.Discard)
	fixture.baseURL = "http://" + fixture.address
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 400, "https://")
	for range 20 { // An unread body would reset some of these connections.
		fixture.sendCall("POST /v1/batch", strings.Repeat(" ", maxBodySize)).assertContains(t, 400, "https://")
	}
	if requests := fixture.takeRequests(); len(requests) != 0 {
		t.Errorf("the backend got requestCount=%d, expected 0", len(requests))
	}
}

func TestSizeLimits(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for size, status := range map[int]int{smallBodySize: 201, smallBodySize + 1: 201, maxBodySize: 201, maxBodySize + 1: 413, 8 << 20: 413} {
		body := validGrant + strings.Repeat(" ", size-len(validGrant))
		fixture.sendCall("POST /v1/grants", body).assertContains(t, status, "")
		chunkedBody := io.MultiReader(strings.NewReader(body))
		fixture.sendRequest(fixture.makeRequest("POST /v1/grants", chunkedBody)).assertContains(t, status, "")
	}
	fixture.sendCall("GET /healthz", "", "Cookie: "+strings.Repeat("a", maxHeaderSize)).assertContains(t, 431, "too_large")
	if bufferedBytes := fixture.getReservedBytes(); bufferedBytes != 0 {
		t.Errorf("got buffered_bytes=%d after all requests", bufferedBytes)
	}
}

func TestLargeBodiesAreShedWhileSmallOnesPass(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	var complete upload
	fixture.server.bodyBudget.growReservation(&complete, maxBufferedBytes)
	fixture.server.bodyBudget.finishUpload(&complete)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(1000)).assertContains(t, 503, `"reason":"overloaded"`)
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 201, "granted")
	fixture.waitForShedCount(shedBodyMemory, 1)
	fixture.server.bodyBudget.releaseReservation(&complete)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(1000)).assertContains(t, 200, "granted")
}

func TestOverloadedNodeRefusesSalesButNotReads(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.server.backend.(*apitest.Backend).IsFull.Store(true)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(1000)).assertContains(t, 503, `"reason":"overloaded"`)
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 503, `"reason":"overloaded"`)
	if requests := fixture.takeRequests(); len(requests) != 0 {
		t.Errorf("the backend got requestCount=%d, expected 0", len(requests))
	}
	fixture.sendCall("GET /v1/pools/show/audit", "").assertContains(t, 200, "allocated")
}

func TestSlowOrMalformedRequestIsCutOff(t *testing.T) {
	for _, test := range []struct {
		partialRequest string
		status         int
	}{
		{"POST /v1/grants HTTP/1.1\r\nHost: localhost\r\n", 408},
		{"POST /v1/grants HTTP/1.1\r\nHost: localhost\r\nContent-Length: 50\r\n\r\n{", 408},
		{"POST /v1/grants HTTP/1.1\r\nHost: localhost\r\nContent-Length: 50000\r\n\r\n" + strings.Repeat(" ", 20_000), 408},
		{"POST /v1/grants HTTP/1.1\r\nHost: localhost\r\nContent-Length: many\r\n\r\n", 400},
		{"GET /v1/grants/%zz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n", 400},
	} {
		backend := &apitest.Backend{Cluster: apitest.NewCluster(1, "fra"), Respond: respondWithSuccess}
		listener := apitest.Listen(t, &backend.Cluster.Sites[0].Nodes[0])
		server := NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)})
		server.http.ReadTimeout = 100 * time.Millisecond
		apitest.Serve(t, server, listener)
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		fmt.Fprint(connection, test.partialRequest)
		output, err := io.ReadAll(connection)
		if expected := fmt.Sprintf(`"status":%d`, test.status); err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("request=%.80q: got output=%q and err=%v: expected %s", test.partialRequest, output, err, expected)
		}
	}
}

// fasthttp writes these responses under the write deadline of the previous response or the handshake.
func TestResponsesWithoutAHandlerOutliveAnIdlePeriod(t *testing.T) {
	const timeout = 500 * time.Millisecond
	created := apitest.CreateCredentials(t)
	backend := &apitest.Backend{Cluster: apitest.NewCluster(1, "fra"), Respond: respondWithSuccess}
	listener := apitest.Listen(t, &backend.Cluster.Sites[0].Nodes[0])
	server := NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
	server.http.ReadTimeout, server.http.WriteTimeout = timeout, timeout
	apitest.Serve(t, server, listener)
	for status, headerEnd := range map[int]string{
		http.StatusContinue:                    "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n",
		http.StatusBadRequest:                  "Content-Length: many\r\n\r\n",
		http.StatusRequestTimeout:              "",
		http.StatusRequestHeaderFieldsTooLarge: "Cookie: " + strings.Repeat("a", maxHeaderSize+intermediaryHeaderSize),
	} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			conn, err := tls.Dial("tcp", listener.Addr().String(), created.TLS)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			reader := bufio.NewReader(conn)
			assertStatus := func(request string, expected int) {
				fmt.Fprint(conn, request)
				response, err := http.ReadResponse(reader, nil)
				if err != nil || response.StatusCode != expected {
					t.Fatalf("got response=%v and err=%v: expected status=%d", response, err, expected)
				}
				_ = response.Body.Close()
			}
			assertStatus("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", http.StatusOK)
			time.Sleep(2 * timeout)
			assertStatus("POST /v1/grants HTTP/1.1\r\nHost: localhost\r\n"+headerEnd, status)
		})
	}
}

func TestShutdownWaitsForRequestInProgress(t *testing.T) {
	started := make(chan struct{})
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		close(started)
		time.Sleep(100 * time.Millisecond)
		return respondWithSuccess(request)
	})
	shutdownResult := make(chan error)
	go func() {
		<-started
		shutdownResult <- fixture.server.Shutdown(t.Context())
	}()
	fixture.sendCall("POST /v1/grants", validGrant).assertContains(t, 201, "granted")
	if err := <-shutdownResult; err != nil {
		t.Error(err)
	}
}

func TestDeletionWithoutForce(t *testing.T) {
	for name, test := range map[string]struct {
		// counters is every shard's report.
		counters       protocol.PoolCounters
		isShardMissing bool
		status         int
		expectedQuery  *protocol.Query
	}{
		"unused":      {counters: protocol.PoolCounters{Pool: "show", Limit: 5, Free: 5}, status: 204, expectedQuery: &protocol.Query{}},
		"in use":      {counters: protocol.PoolCounters{Pool: "show", Limit: 5, Allocated: 5}, status: 409, expectedQuery: &protocol.Query{Rejection: protocol.CodePoolInUse}},
		"unfinished":  {counters: protocol.PoolCounters{Pool: "show", Deleted: true}, status: 204, expectedQuery: &protocol.Query{}},
		"unreachable": {counters: protocol.PoolCounters{Pool: "show", Limit: 5, Free: 5}, isShardMissing: true, status: 503},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := startFixture(t, func(request protocol.Request) protocol.Response {
				if request.Query.Rejection != 0 { // The origin saves it.
					return protocol.Response{Code: request.Query.Rejection}
				}
				if test.isShardMissing && request.Query.Shard == 0 {
					return protocol.Response{Code: protocol.CodeHomeUnreachable}
				}
				return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Pools: []protocol.PoolCounters{test.counters}}}
			})
			fixture.sendCall("DELETE /v1/pools/show", "").assertContains(t, test.status, "")
			requests := fixture.takeRequests()
			last := requests[len(requests)-1]
			if test.expectedQuery == nil && last.Operation == protocol.OperationDeletePool {
				t.Errorf("sent request=%+v", last)
			}
			if test.expectedQuery != nil && !reflect.DeepEqual(last.Query, test.expectedQuery) {
				t.Errorf("got query=%+v: expected %+v", last.Query, test.expectedQuery)
			}
		})
	}
}

func TestUnfinishedDeletionNamesPendingSites(t *testing.T) {
	fixture := startFixture(t, func(protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeRightsUnreachable, Report: &protocol.Report{PendingSites: []string{"fra", "iad"}}}
	})
	fixture.sendCall("DELETE /v1/pools/show?force=true", "").assertContains(t, 503, `"pending_sites":["fra","iad"]}`)
}

func TestIncompleteExportFailsVisibly(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Query.Cursor != "" {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		response := respondWithSuccess(request)
		response.Report.NextCursor = "next"
		return response
	})
	response, err := fixture.client.Do(fixture.makeRequest("GET /v1/pools/show/grants", nil))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil || !strings.Contains(string(body), "the export is incomplete") {
		t.Errorf("got body=%s and err=%v: expected a problem line and a truncated stream", body, err)
	}
}

func TestMetrics(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(3))
	fixture.sendCall("POST /v1/grants", "secret")
	response := fixture.sendCall("GET /metrics", "")
	for _, series := range []string{
		`escrowd_answers_total{operation="grant",result="ok"} 3`,
		`escrowd_rejections_total{result="invalid_request"} 1`,
		`escrowd_http_request_duration_seconds_count{method="POST",route="/v1/batch"} 1`,
		`escrowd_peer_messages_sent_total 7`,
		`escrowd_links{site="fra",state="direct"} 1`,
		`process_cpu_seconds_total`,
	} {
		response.assertContains(t, 200, series)
	}
}
