package proxy

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// startInspectingBalancer calls inspectRequest before it forwards a request to node.
func startInspectingBalancer(t *testing.T, node *testNode, inspectRequest func(*http.Request)) (baseURL string) {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node.baseURL, "http://")})
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		inspectRequest(request)
		_ = http.NewResponseController(writer).EnableFullDuplex() // See apitest.StartProxy.
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func TestRelayedPathSurvivesNormalization(t *testing.T) {
	balancerURL := startInspectingBalancer(t, startNode(t, nil, apitest.RespondWithSuccess), func(request *http.Request) {
		if normalized := path.Clean(strings.ReplaceAll(request.URL.Path, `\`, "/")); normalized != request.URL.Path {
			t.Errorf("path=%q is normalized to %q", request.URL.Path, normalized)
		}
	})
	proxy := startProxy(t, Config{Endpoints: []string{balancerURL}})
	for _, pool := range []string{"%2E%2E", "%2E", "%5Ca"} {
		proxy.sendCall("GET /v1/pools/"+pool+"/audit", "").AssertContains(t, http.StatusOK, `"limit"`)
	}
}

func TestItemWithUnknownSiteDoesNotBlockItsBatch(t *testing.T) {
	var isLayoutBlocked atomic.Bool
	unblock := make(chan struct{})
	defer close(unblock)
	balancerURL := startInspectingBalancer(t, startNode(t, nil, apitest.RespondWithSuccess), func(request *http.Request) {
		if request.URL.Path == "/v1/cluster" && isLayoutBlocked.Load() {
			<-unblock
		}
	})
	proxy := startProxy(t, Config{Endpoints: []string{balancerURL}})
	proxy.sendCall("GET /v1/grants/g", "").AssertContains(t, http.StatusOK, "granted")
	isLayoutBlocked.Store(true)
	// The first item fails at once while the client's cached layout is recent.
	apitest.WaitUntil(t, "the valid item has the first result", func() bool {
		body := strings.NewReader(`{"requests":[{"op":"cancel","grant_id":"@unknown:a"},{"op":"cancel","grant_id":"@fra:a"}]}`)
		response, err := proxy.client.Do(proxy.makeRequest("POST /v1/batch", body, "Accept: application/x-ndjson"))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
			if strings.Contains(scanner.Text(), `"status"`) {
				return strings.Contains(scanner.Text(), `"index":1,`)
			}
		}
		return false
	})
}

func TestProxyReportsItsSiteWhileAnotherSiteResponds(t *testing.T) {
	nodes := startCluster(t, apitest.NewCluster(1, "fra", "nyc"))
	proxy := startProxy(t, Config{Endpoints: []string{nodes[0].baseURL, nodes[1].baseURL}})
	nodes[0].stopServer()
	for _, endpoints := range [][]string{{proxy.baseURL}, {proxy.baseURL, proxy.baseURL}} {
		connected, err := client.Connect(t.Context(), client.Config{Endpoints: endpoints})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(connected.Close)
		if page, err := connected.ReadEvents(t.Context(), client.EventQuery{Limit: 1}); err != nil || !strings.HasPrefix(page.Events[0].EventID, "fra/") {
			t.Errorf("endpoints=%v: got page=%+v and err=%v, expected an event of site=fra", endpoints, page, err)
		}
	}
}
