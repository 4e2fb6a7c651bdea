package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// Another node, to which a long poll can move, would resolve both differently.
func TestLongPollNamesItsSiteAndPosition(t *testing.T) {
	node := startNode(t, nil, apitest.RespondWithSuccess)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.baseURL, "http://")})
	polls := make(chan url.Values, 1)
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case request.URL.Path != "/v1/events":
			forwarder.ServeHTTP(writer, request)
			return
		case query.Get("wait_ms") == "5000":
			polls <- query
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte(`{"events":[],"next_cursor":"end","complete":true}`))
	}))
	t.Cleanup(balancer.Close)

	startProxy(t, Config{Endpoints: []string{balancer.URL}}).sendCall("GET /v1/events?cursor=now&wait_ms=5000", "").AssertContains(t, http.StatusOK, "end")
	if query := <-polls; query.Get("cursor") != "end" || query.Get("site") != "fra" {
		t.Errorf("the proxy sent query=%v, expected cursor=end and site=fra", query)
	}

	connected, err := client.Connect(t.Context(), client.Config{Endpoints: []string{balancer.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	if _, err := connected.ReadEvents(t.Context(), client.EventQuery{Cursor: api.CursorNow, WaitTime: 5 * time.Second}); err != nil {
		t.Fatal(err)
	}
	if query := <-polls; query.Get("cursor") != "end" || query.Get("site") != "fra" {
		t.Errorf("the client sent query=%v, expected cursor=end and site=fra", query)
	}
}

// A node reads the feed after it has found its end, so even the first page of cursor=now can have events.
func TestLongPollReturnsTheEventsThatItsFirstReadFound(t *testing.T) {
	node := startNode(t, nil, apitest.RespondWithSuccess)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.baseURL, "http://")})
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			forwarder.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(writer, `{"events":[{"id":"after-%s"}],"next_cursor":"first","complete":true}`, url.QueryEscape(request.URL.Query().Get("cursor")))
	}))
	t.Cleanup(balancer.Close)
	startProxy(t, Config{Endpoints: []string{balancer.URL}}).sendCall("GET /v1/events?cursor=now&wait_ms=5000", "").AssertContains(t, http.StatusOK, "after-now")
}
