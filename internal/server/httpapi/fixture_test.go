package httpapi

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/dashboard"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const testSharedName = "escrowd.default.svc.cluster.local"

// fixture is a server on a scripted backend with two sites of two shards.
type fixture struct {
	t       testing.TB
	server  *Server
	address string
	client  *http.Client
	baseURL string

	mutex    sync.Mutex
	requests []protocol.Request
}

type testResponse struct {
	status int
	header http.Header
	body   string
}

var respondWithSuccess = apitest.RespondWithSuccess

func startFixture(t testing.TB, respond func(protocol.Request) protocol.Response) *fixture {
	return startConfiguredFixture(t, respond, Config{Logger: slog.New(slog.DiscardHandler), DevCluster: &dashboard.DevCluster{
		IsCut:     func(int, int) bool { return false },
		SendFault: func(context.Context, dashboard.Fault) error { return nil },
	}})
}

func startConfiguredFixture(t testing.TB, respond func(protocol.Request) protocol.Response, config Config, beforeServing ...func(*Server)) *fixture {
	fixture := &fixture{t: t, client: &http.Client{Transport: &http.Transport{}}}
	cluster := apitest.NewCluster(2, "fra", "nyc")
	cluster.SharedNames = []string{testSharedName}
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	for _, site := range cluster.Sites { // A Go client dials every node.
		for index := range site.Nodes {
			site.Nodes[index].ClientAddress = listener.Addr().String()
		}
	}
	config.Backend = &apitest.Backend{Cluster: cluster, Observe: reportTestProgress, Respond: func(request protocol.Request) protocol.Response {
		fixture.mutex.Lock()
		fixture.requests = append(fixture.requests, request)
		fixture.mutex.Unlock()
		return respond(request)
	}}
	fixture.server, fixture.address = NewServer(config), listener.Addr().String()
	fixture.baseURL = "http://" + fixture.address
	for _, editServer := range beforeServing {
		editServer(fixture.server)
	}
	apitest.Serve(t, fixture.server, listener)
	t.Cleanup(fixture.client.CloseIdleConnections)
	return fixture
}

// takeRequests returns the requests that reached the backend since the last call.
func (fixture *fixture) takeRequests() []protocol.Request {
	fixture.mutex.Lock()
	defer fixture.mutex.Unlock()
	requests := fixture.requests
	fixture.requests = nil
	return requests
}

func (fixture *fixture) makeRequest(call string, body io.Reader, headers ...string) *http.Request {
	fixture.t.Helper()
	return apitest.MakeRequest(fixture.t, fixture.baseURL, call, body, headers...)
}

func (fixture *fixture) sendRequest(request *http.Request) testResponse {
	fixture.t.Helper()
	response := apitest.SendRequest(fixture.t, fixture.client, request)
	return testResponse{response.Status, response.Header, response.Body}
}

func (fixture *fixture) sendCall(call, body string, headers ...string) testResponse {
	fixture.t.Helper()
	return fixture.sendRequest(fixture.makeRequest(call, strings.NewReader(body), headers...))
}

func (response testResponse) assertContains(t testing.TB, status int, fragment string) {
	t.Helper()
	apitest.Response{Status: response.status, Body: response.body}.AssertContains(t, status, fragment)
}
