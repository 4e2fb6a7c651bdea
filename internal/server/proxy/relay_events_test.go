package proxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestLongPollsAreBoundedAndEndWithTheirCallers(t *testing.T) {
	node := startNode(t, nil, apitest.RespondWithSuccess)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.baseURL, "http://")})
	var waitingCount atomic.Int64
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("wait_ms") {
			forwarder.ServeHTTP(writer, request)
			return
		}
		waitingCount.Add(1)
		<-request.Context().Done()
		waitingCount.Add(-1)
	}))
	t.Cleanup(balancer.Close)
	proxy := startProxy(t, Config{Endpoints: []string{balancer.URL}})
	pollLimit, callLimiter := cap(proxy.proxy.relay.eventSlots), proxy.proxy.callLimiter
	if limit := proxy.proxy.relay.GetConnectionLimit(); pollLimit+callLimiter.localLimit+callLimiter.remoteLimit >= limit {
		t.Errorf("pollLimit=%d and the grant calls can fill connectionLimit=%d", pollLimit, limit)
	}

	ctx, abandonPolls := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer abandonPolls()
	for range pollLimit {
		request := proxy.makeRequest("GET /v1/events?wait_ms=60000", nil).WithContext(ctx)
		callers.Go(func() {
			if response, err := proxy.client.Do(request); err == nil {
				response.Body.Close()
				t.Errorf("a poll got status=%d, expected no response", response.StatusCode)
			}
		})
	}
	apitest.WaitUntil(t, "every poll waits at the node", func() bool { return waitingCount.Load() == int64(pollLimit) })
	proxy.sendCall("GET /v1/events", "").AssertContains(t, http.StatusServiceUnavailable, "reads of the event feed")
	proxy.sendCall("POST /v1/pools/show/close", `{"id":"a"}`).AssertContains(t, http.StatusOK, `"open":false`)
	proxy.sendCall("POST /v1/grants", `{"id":"a","pool":"show","quantity":1}`).AssertContains(t, http.StatusCreated, "granted")

	abandonPolls()
	apitest.WaitUntil(t, "every abandoned poll has ended", func() bool { return waitingCount.Load() == 0 && len(proxy.proxy.relay.eventSlots) == 0 })
	proxy.sendCall("GET /v1/events", "").AssertContains(t, http.StatusOK, "next_cursor")
}
