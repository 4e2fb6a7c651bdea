package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func respondWithSuccess(_ topology.NodeID, request protocol.Request) protocol.Response {
	return apitest.RespondWithSuccess(request)
}

func (fixture *fixture) getURL(node topology.NodeID) string {
	return "http://" + fixture.cluster.GetNode(node).ClientAddress
}

// startIntermediary returns the URL of a server that relays to nodeURL each request that intercept does not handle.
func startIntermediary(t *testing.T, nodeURL string, intercept func(http.ResponseWriter, *http.Request) (isHandled bool)) string {
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(nodeURL, "http://")})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			_ = http.NewResponseController(writer).EnableFullDuplex() // See apitest.StartProxy.
			relay.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func connectToURLs(t *testing.T, urls ...string) *client.Client {
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: urls})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

// Six timeouts in sequence take 47 s, and makeContext allows 20 s.
func TestConnectPassesAnyNumberOfUnresponsiveEndpoints(t *testing.T) {
	t.Parallel()
	fixture := startServers(t, apitest.NewCluster(1, "fra", "iad", "nyc"), 0, respondWithSuccess)
	urls := append(slices.Repeat([]string{fixture.getURL(0)}, 6), fixture.getURL(topology.MakeNodeID(2, 0)), fixture.getURL(topology.MakeNodeID(1, 0)))
	if site := connectToURLs(t, urls...).GetSite(); site != "nyc" {
		t.Errorf("got site=%s, expected nyc, the first that responds", site)
	}
}

func TestConnectPassesARemovedNode(t *testing.T) {
	fixture := startFixture(t, noNode, respondWithSuccess)
	cluster, err := fixture.client.GetCluster(makeContext(t))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Node = "removed"
	removedURL := startIntermediary(t, "", func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("Content-Type", "application/json")
		return json.MarshalWrite(writer, cluster) == nil
	})
	if site := connectToURLs(t, removedURL, fixture.getURL(0)).GetSite(); site != "fra" {
		t.Errorf("got site=%q, expected fra", site)
	}
}

func TestIDsUseFirstSiteAlthoughItsEndpointIsUnresponsive(t *testing.T) {
	t.Parallel()
	fixture := startServers(t, apitest.NewCluster(3, "fra", "nyc"), 0, respondWithSuccess)
	fixture.client = fixture.connectClient(t, "", 0, topology.MakeNodeID(1, 0))
	fixture.waitForIDSite(t, "fra")
}

func TestIDsReturnToSiteWhoseBalancerHadNoNodeAtConnect(t *testing.T) {
	t.Parallel()
	for _, supportsUpgrade := range []bool{true, false} {
		fixture := startServers(t, apitest.NewCluster(1, "fra", "nyc"), noNode, respondWithSuccess)
		var refusalCount atomic.Int64
		var isUp atomic.Bool
		firstURL := startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
			if !supportsUpgrade {
				request.Header.Del("Upgrade")
			}
			if isUp.Load() {
				return false
			}
			refusalCount.Add(1)
			http.Error(writer, "no server is available", http.StatusServiceUnavailable)
			return true
		})
		secondURL := startIntermediary(t, fixture.getURL(topology.MakeNodeID(1, 0)), func(http.ResponseWriter, *http.Request) bool { return false })
		connected := connectToURLs(t, firstURL, secondURL)
		waitUntil(t, "both streams of the first balancer were refused", func() bool { return refusalCount.Load() >= 3 })
		isUp.Store(true)
		waitUntil(t, "ids name site=fra", func() bool { return strings.HasPrefix(connected.NewIDForPool("show"), "@fra/") })
	}
}

// An id is bound to its shard, so no order may be spent on finding out that a site is down.
func TestIDsLeaveSiteWhoseBalancerHasNoNode(t *testing.T) {
	t.Parallel()
	fixture := startServers(t, apitest.NewCluster(3, "fra", "nyc"), noNode, respondWithSuccess)
	siteContext, stopSite := context.WithCancel(t.Context())
	defer stopSite()
	var isRestarted atomic.Bool
	firstURL := startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case isRestarted.Load():
		case siteContext.Err() == nil:
			*request = *request.WithContext(siteContext) // Its end closes the open streams.
		default:
			http.Error(writer, "no server is available", http.StatusServiceUnavailable)
			return true
		}
		return false
	})
	secondURL := startIntermediary(t, fixture.getURL(topology.MakeNodeID(1, 0)), func(http.ResponseWriter, *http.Request) bool { return false })
	connected := connectToURLs(t, firstURL, secondURL)
	waitForSite := func(site string) {
		waitUntil(t, "ids name site="+site, func() bool { return strings.HasPrefix(connected.NewIDForPool("show"), "@"+site) })
	}
	waitForSite("fra")
	stopSite()
	waitForSite("nyc")
	isRestarted.Store(true)
	waitForSite("fra")
}

func TestPoolCallReachesAnyNodeOfTheSite(t *testing.T) {
	t.Parallel()
	fixture := startClusterFixture(t, apitest.NewCluster(5, "fra"), noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		if node.GetIndex() < 3 {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return apitest.RespondWithSuccess(request)
	})
	if err := callAdjustPool(makeContext(t), fixture.client); err != nil {
		t.Error(err)
	}
}

func TestPoolCallLeavesAnOverloadedNode(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		if node == 0 {
			return protocol.Response{Code: protocol.CodeOverloaded}
		}
		return apitest.RespondWithSuccess(request)
	})
	if err := callAdjustPool(makeContext(t), fixture.client); err != nil {
		t.Error(err)
	}
}

func TestBatchLeavesANodeThatSendsOnlyHeartbeats(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	var batchCount atomic.Int64
	balancerURL := startIntermediary(t, startFixture(t, noNode, respondWithSuccess).getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Header.Del("Upgrade"); request.URL.Path != "/v1/batch" || batchCount.Add(1) > 1 {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "application/x-ndjson")
		for ; request.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			fmt.Fprintln(writer)
			_ = http.NewResponseController(writer).Flush()
		}
		return true
	})
	if err := callGrant(makeContext(t), connectToURLs(t, balancerURL)); err != nil {
		t.Error(err)
	}
}

// connectWithEndlessExports returns a client whose exports have one line, and then wait until abort is closed.
func connectWithEndlessExports(t *testing.T, abort <-chan struct{}) *client.Client {
	return connectToURLs(t, startIntermediary(t, startFixture(t, noNode, respondWithSuccess).getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/grants") {
			return false
		}
		writer.Header().Set("Content-Type", "application/x-ndjson")
		fmt.Fprintln(writer, `{"id":"a"}`)
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-abort:
		case <-request.Context().Done():
		}
		panic(http.ErrAbortHandler)
	}))
}

func TestInterruptedExportNamesItsCause(t *testing.T) {
	for _, expected := range []error{client.ErrUnavailable, client.ErrClosed} {
		abort := make(chan struct{})
		connected := connectWithEndlessExports(t, abort)
		var lastErr error
		for _, lastErr = range connected.ExportGrants(makeContext(t), "show") {
			if lastErr == nil && errors.Is(expected, client.ErrClosed) {
				connected.Close()
			} else if lastErr == nil {
				close(abort)
			}
		}
		if !errors.Is(lastErr, expected) {
			t.Errorf("got err=%v, expected %v", lastErr, expected)
		}
	}
}

func TestSlowExportsBlockNoPoolCall(t *testing.T) {
	t.Parallel()
	const connectionLimit = 96
	connected := connectWithEndlessExports(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var lineCount atomic.Int64
	for range connectionLimit {
		readers.Go(func() {
			for _, err := range connected.ExportGrants(ctx, "show") {
				if err == nil {
					lineCount.Add(1)
				}
			}
		})
	}
	waitUntil(t, "every export has begun", func() bool { return lineCount.Load() == connectionLimit })
	if err := callAdjustPool(makeContext(t), connected); err != nil {
		t.Error(err)
	}
}

func TestItemWithInvalidUTF8IsRefusedAtOnce(t *testing.T) {
	item := []byte("{\"op\":\"grant\",\"id\":\"a\",\"pool\":\"caf\xe9\",\"quantity\":1}")
	if _, err := startFixture(t, noNode, respondWithSuccess).client.SendItem(makeContext(t), "a", item); !errors.Is(err, client.ErrInvalidRequest) {
		t.Errorf("got err=%v, expected ErrInvalidRequest", err)
	}
}

func TestNonzeroTTLNeverMakesAPermanentGrant(t *testing.T) {
	connected := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if request.TTLMillis == 0 {
			t.Errorf("request=%+v is a permanent grant", request)
		}
		return responseOK
	}).client
	for ttl, expected := range map[time.Duration]error{1: nil, -1: client.ErrInvalidRequest, -time.Second: client.ErrInvalidRequest, 1<<63 - 1: client.ErrInvalidRequest} {
		if _, err := connected.Grant(makeContext(t), client.GrantRequest{ID: "a", Pool: "show", Quantity: 1, TTL: ttl}); !errors.Is(err, expected) {
			t.Errorf("TTL=%v: got err=%v, expected %v", ttl, err, expected)
		}
	}
}

func TestAssumptionComputedTTLOfZeroMakesAPermanentGrant(t *testing.T) {
	knownbug.ExpectFailure(t, "state=confirmed", func(t *testing.T) {
		connected := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK }).client
		var settings struct{ holdDuration time.Duration }
		grant, err := connected.Grant(makeContext(t), client.GrantRequest{ID: "a", Pool: "show", Quantity: 1, TTL: settings.holdDuration})
		if !errors.Is(err, client.ErrInvalidRequest) {
			t.Errorf("got state=%s and err=%v, expected ErrInvalidRequest", grant.State, err)
		}
	})
}

func TestSalesOfTheFirstSiteGoStraightThereWithoutANewID(t *testing.T) {
	t.Parallel()
	var lastSiteIndex atomic.Int64
	fixture := startServers(t, apitest.NewCluster(3, "fra", "nyc"), 0, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		lastSiteIndex.Store(int64(node.GetSiteIndex()))
		return responseOK
	})
	fixture.client = fixture.connectClient(t, "", 0, topology.MakeNodeID(1, 0))
	for _, id := range []string{"@fra/1:a", "@fra/0:a"} { // The leader of the second is paused, so it needs a forwarder.
		waitUntil(t, "id="+id+" is sent to site=fra", func() bool { return fixture.grantUnit(makeContext(t), id) == nil && lastSiteIndex.Load() == 0 })
	}
}

// The idle streams to a silent site stay open, so they prove nothing.
func TestIDsDoNotMoveToASilentSiteBehindABalancer(t *testing.T) {
	t.Parallel()
	fixture := startServers(t, apitest.NewCluster(3, "fra", "nyc"), noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		if node.GetSiteIndex() == 1 {
			<-t.Context().Done()
		}
		return responseOK
	})
	siteContext, stopSite := context.WithCancel(t.Context())
	defer stopSite()
	firstURL := startIntermediary(t, fixture.getURL(0), func(_ http.ResponseWriter, request *http.Request) bool {
		*request = *request.WithContext(siteContext)
		return false
	})
	secondURL := startIntermediary(t, fixture.getURL(topology.MakeNodeID(1, 0)), func(http.ResponseWriter, *http.Request) bool { return false })
	connected := connectToURLs(t, firstURL, secondURL)
	for index := range 150 {
		if index == 50 {
			stopSite()
		}
		if id := connected.NewIDForPool("show"); !strings.HasPrefix(id, "@fra") {
			t.Fatalf("got id=%s at index=%d, expected site=fra", id, index)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
