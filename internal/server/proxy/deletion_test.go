package proxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// Otherwise the attempt stays open for 5 s, and is then repeated.
func TestDeletionEndsUpstreamWhenItsCallerLeaves(t *testing.T) {
	node := startNode(t, nil, apitest.RespondWithSuccess)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.baseURL, "http://")})
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	openDurations := make(chan time.Duration, 8)
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodDelete {
			forwarder.ServeHTTP(writer, request)
			return
		}
		leftAt := time.Now()
		leave()
		<-request.Context().Done()
		openDurations <- time.Since(leftAt)
	}))
	t.Cleanup(balancer.Close)
	proxy := startProxy(t, Config{Endpoints: []string{balancer.URL}})
	if response, err := proxy.client.Do(proxy.makeRequest("DELETE /v1/pools/show", nil).WithContext(ctx)); err == nil {
		response.Body.Close()
		t.Fatalf("got status=%d, expected no response", response.StatusCode)
	}
	if duration := <-openDurations; duration > 4*time.Second {
		t.Errorf("the proxy kept its attempt open for duration=%v after the caller had left", duration)
	}
}
