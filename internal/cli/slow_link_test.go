package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// On a slow link, concurrent downloads of the layout would all time out.
func TestConnectStartsNoCopyWhileTheLayoutArrives(t *testing.T) {
	longtest.SkipByDefault(t)
	nodeURL, err := url.Parse(startScriptedNode(t, apitest.RespondWithSuccess))
	if err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	forwarder := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		layout := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(layout, request)
		writer.Header().Set("Content-Type", "application/json")
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(1500 * time.Millisecond)
		_, _ = layout.Body.WriteTo(writer)
	}))
	defer forwarder.Close()
	connected, err := connectWithHedging(t.Context(), client.Config{Endpoints: []string{forwarder.URL}})
	if err != nil {
		t.Fatal(err)
	}
	// One Connect makes two attempts. A busy machine can add a few.
	if connected.Close(); requestCount.Load() >= maxConnectCount {
		t.Errorf("requestCount=%d, expected fewer than %d", requestCount.Load(), maxConnectCount)
	}
}
