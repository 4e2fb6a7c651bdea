package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/rawio"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func makeGrantBatch(itemCount int) string {
	items := make([]string, itemCount)
	for index := range items {
		items[index] = fmt.Sprintf(`{"op":"grant","id":"@fra:%032x","pool":"show-%d","quantity":2}`, index, index%400)
	}
	return `{"requests":[` + strings.Join(items, ",") + `]}`
}

func TestBatchItemsAreIndependentAndMatchSingleCalls(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Pool == "empty" {
			return protocol.Response{Code: protocol.CodeSoldOut, Replayed: true}
		}
		return respondWithSuccess(request)
	})
	items := []struct{ item, singleCall, singleBody string }{
		{item: `7`},
		{`{"op":"grant","id":"a","pool":"p","quantity":1,"ttl_ms":9}`, "POST /v1/grants", `{"id":"a","pool":"p","quantity":1,"ttl_ms":9}`},
		{item: `{"op":"grant","id":"a","id":"b","pool":"p","quantity":1}`},
		{item: "{\"op\":\"cancel\",\"grant_id\":\"\xff\"}"},
		{`{"op":"grant","id":"b","pool":"empty","quantity":1}`, "POST /v1/grants", `{"id":"b","pool":"empty","quantity":1}`},
		{`{"grant_id":"a","op":"release"}`, "POST /v1/grants/a/releases", ""},
		{`{"op":"confirm","grant_id":"a"}`, "POST /v1/grants/a/confirm", ""},
		{item: `{"op":"adjust","id":{"nested":[1]}}`},
	}
	var encodedItems []string
	for _, item := range items {
		encodedItems = append(encodedItems, item.item)
	}
	var document struct {
		Results []struct {
			Status   int
			Replayed bool
			Body     json.RawMessage
		}
	}
	response := fixture.sendCall("POST /v1/batch", `{"requests":[`+strings.Join(encodedItems, ",")+`]}`)
	if err := json.Unmarshal([]byte(response.body), &document); err != nil || len(document.Results) != len(items) {
		t.Fatalf("got body=%s and err=%v", response.body, err)
	}
	for index, result := range document.Results {
		if items[index].singleCall == "" {
			testResponse{status: result.Status, body: string(result.Body)}.assertContains(t, 400, "invalid_request")
			continue
		}
		single := fixture.sendCall(items[index].singleCall, items[index].singleBody)
		if result.Status != single.status || string(result.Body) != single.body || result.Replayed != (single.header.Get("Idempotent-Replayed") == "true") {
			t.Errorf("item=%d: got status=%d body=%s: expected %+v", index, result.Status, result.Body, single)
		}
	}
}

func TestBatchItemLimit(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(maxBatchItems+1)).assertContains(t, 413, "more than 1000 items")
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("request_count=%d reached the backend", len(requests))
	}
	fixture.sendCall("POST /v1/batch", makeGrantBatch(maxBatchItems)).assertContains(t, 200, "granted")
	fixture.sendCall("POST /v1/batch", makeGrantBatch(0)).assertContains(t, 200, `{"results":[]}`)
}

func TestStreamedBatchSendsFastItemsAndHeartbeatsFirst(t *testing.T) {
	unblock := make(chan struct{})
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.ID == "slow" {
			<-unblock
		}
		return respondWithSuccess(request)
	})
	body := `{"requests":[{"op":"release","grant_id":"slow"},{"op":"cancel","grant_id":"fast"},{}]}`
	response, err := fixture.client.Do(fixture.makeRequest("POST /v1/batch", strings.NewReader(body), "Accept: application/x-ndjson"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	expectResult := func(prefix string) {
		t.Helper()
		for lines.Scan() && lines.Text() == "" {
			continue
		}
		if !strings.HasPrefix(lines.Text(), prefix) {
			t.Fatalf("got line=%q: expected prefix=%q", lines.Text(), prefix)
		}
	}
	expectResult(`{"index":2,"status":400`)
	expectResult(`{"index":1,"status":200`)
	if !lines.Scan() || lines.Text() != "" {
		t.Fatalf("got line=%q: expected a heartbeat", lines.Text())
	}
	close(unblock)
	expectResult(`{"index":0,"status":200`)
	if lines.Scan() || lines.Err() != nil {
		t.Errorf("got line=%q and err=%v: expected the end", lines.Text(), lines.Err())
	}
}

// BenchmarkHandler measures routing, parsing and rendering without sockets or shards.
func BenchmarkHandler(b *testing.B) {
	for _, benchmark := range []struct {
		name, method, path, body string
		code                     protocol.Code
	}{
		{"health", "GET", "/healthz", "", protocol.CodeOK},
		{"pool_status", "GET", "/v1/pools/show", "", protocol.CodeOK},
		{"grant", "POST", "/v1/grants", `{"id":"@fra:0123456789abcdef0123456789abcdef","pool":"show-1","quantity":2}`, protocol.CodeOK},
		{"batch_1000_granted", "POST", "/v1/batch", makeGrantBatch(1000), protocol.CodeOK},
		{"batch_1000_sold_out", "POST", "/v1/batch", makeGrantBatch(1000), protocol.CodeSoldOut},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			backend := &apitest.Backend{Cluster: apitest.NewCluster(3, "a", "b", "c", "d", "fra"), Respond: func(request protocol.Request) protocol.Response {
				if request.Query != nil {
					return respondWithSuccess(request)
				}
				return protocol.Response{Code: benchmark.code}
			}}
			server := NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)})
			socket, err := net.Dial("tcp", apitest.Listen(b, backend.Cluster.GetNode(0)).Addr().String()) // Admission asks whether the caller has left.
			if err != nil {
				b.Fatal(err)
			}
			defer socket.Close()
			var request fasthttp.RequestCtx
			request.Init2(&clientConn{Conn: rawio.NewConn(socket.(*net.TCPConn))}, nil, false)
			request.Request.Header.SetMethod(benchmark.method)
			request.Request.SetRequestURI(benchmark.path)
			var body strings.Reader
			for b.Loop() {
				body.Reset(benchmark.body)
				request.Request.SetBodyStream(&body, body.Len())
				server.handleRequest(&request)
			}
			if status := request.Response.StatusCode(); status >= 300 {
				b.Fatalf("got status=%d body=%s", status, request.Response.Body())
			}
		})
	}
}
