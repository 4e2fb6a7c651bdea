package client_test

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
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// connectThroughRelays returns a client of two endpoints. The first calls beforeRelay for each request.
func connectThroughRelays(t *testing.T, beforeRelay func(*http.Request)) *client.Client {
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Pools: []protocol.PoolCounters{{Pool: "show"}}}}
	})
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fixture.cluster.GetNode(0).ClientAddress})
	first := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if beforeRelay(request); request.Context().Err() == nil {
			relay.ServeHTTP(writer, request)
		}
	}))
	second := httptest.NewServer(relay)
	t.Cleanup(first.Close)
	t.Cleanup(second.Close)
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{first.URL, second.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

func TestPoolCallLeavesAPausedNode(t *testing.T) {
	for name, readPool := range map[string]func(context.Context, *client.Client) error{
		"GetPool": func(ctx context.Context, connected *client.Client) error {
			_, err := connected.GetPool(ctx, "show")
			return err
		},
		"SendRequest": func(ctx context.Context, connected *client.Client) error {
			response, err := connected.SendRequest(ctx, http.MethodGet, "/v1/pools/show", nil, nil)
			if err != nil {
				return err
			}
			return response.Body.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isPaused atomic.Bool
			connected := connectThroughRelays(t, func(request *http.Request) {
				if isPaused.Load() {
					<-request.Context().Done()
				}
			})
			isPaused.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // An attempt's own timeout is at least 4 s.
			defer cancel()
			if err := readPool(ctx, connected); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSlowPoolCallStaysAtAResponsiveNode(t *testing.T) {
	t.Parallel()
	var isAbandoned atomic.Bool
	connected := connectThroughRelays(t, func(request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/pools") {
			select {
			case <-time.After(1500 * time.Millisecond):
			case <-request.Context().Done():
				isAbandoned.Store(true)
			}
		}
	})
	if _, err := connected.GetPool(makeContext(t), "show"); err != nil || isAbandoned.Load() {
		t.Errorf("got err=%v and isAbandoned=%t, expected the first attempt to succeed", err, isAbandoned.Load())
	}
}

func TestSlowCallsShareTheirProbes(t *testing.T) {
	t.Parallel()
	const callCount, maxProbeCount = 40, 5
	var probeCount atomic.Int64
	probed := make(chan struct{})
	connected := connectThroughRelays(t, func(request *http.Request) {
		if request.Method == http.MethodHead {
			if probeCount.Add(1) == 1 {
				time.AfterFunc(200*time.Millisecond, func() { close(probed) })
			}
		} else if !strings.HasPrefix(request.URL.Path, "/v1/pools") {
			return
		}
		<-probed
	})
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if _, err := connected.GetPool(makeContext(t), "show"); err != nil {
				t.Error(err)
			}
		})
	}
	<-probed
	if count := probeCount.Load(); count > maxProbeCount {
		t.Errorf("callCount=%d calls had probeCount=%d in progress, expected at most %d", callCount, count, maxProbeCount)
	}
	calls.Wait()
}
