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

// answerSuccess answers as a cluster would whose every shard has 10 units of each pool, 4 of them allocated.
func answerSuccess(request protocol.Request) protocol.Response {
	grant := protocol.Grant{ID: "g", Pool: "show", Quantity: 2, Remaining: 2, Outcome: protocol.OutcomeGranted, State: protocol.StateConfirmed}
	if request.TTLMillis != 0 {
		grant.ExpiresAtMillis = 1_800_000_000_123
	}
	response := protocol.Response{Code: protocol.CodeOK, Grant: grant, Released: 1}
	if query := request.Query; query != nil {
		response.Report = &protocol.Report{Grants: []protocol.Grant{grant}}
		pools := query.Pools
		if len(pools) == 0 {
			pools = []string{"show"}
		}
		for _, pool := range pools {
			response.Report.Pools = append(response.Report.Pools, protocol.PoolCounters{Pool: pool, Limit: 10, Allocated: 4, Held: 1, Free: 6})
		}
	}
	return response
}

func startFixture(t testing.TB, answer func(protocol.Request) protocol.Response) *fixture {
	return startConfiguredFixture(t, answer, Config{Logger: slog.New(slog.DiscardHandler), DevCluster: &dashboard.DevCluster{
		IsCut:     func(int, int) bool { return false },
		SendFault: func(context.Context, dashboard.Fault) error { return nil },
	}})
}

func startConfiguredFixture(t testing.TB, answer func(protocol.Request) protocol.Response, config Config) *fixture {
	fixture := &fixture{t: t, client: &http.Client{Transport: &http.Transport{}}}
	cluster := apitest.NewCluster(2, "fra", "nyc")
	cluster.SharedNames = []string{testSharedName}
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	for _, site := range cluster.Sites { // A Go client dials every node.
		for index := range site.Nodes {
			site.Nodes[index].ClientAddress = listener.Addr().String()
		}
	}
	config.Backend = &apitest.Backend{Cluster: cluster, Observe: reportTestProgress, Answer: func(request protocol.Request) protocol.Response {
		fixture.mutex.Lock()
		fixture.requests = append(fixture.requests, request)
		fixture.mutex.Unlock()
		return answer(request)
	}}
	fixture.server, fixture.address = NewServer(config), listener.Addr().String()
	fixture.baseURL = "http://" + fixture.address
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

// makeRequest takes a call such as "GET /healthz", and headers such as "Accept: */*".
func (fixture *fixture) makeRequest(call string, body io.Reader, headers ...string) *http.Request {
	fixture.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(fixture.t.Context(), method, fixture.baseURL+path, body)
	if err != nil {
		fixture.t.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Add(name, value); name == "Host" {
			request.Host = value
		}
	}
	return request
}

func (fixture *fixture) sendRequest(request *http.Request) testResponse {
	fixture.t.Helper()
	response, err := fixture.client.Do(request)
	if err != nil {
		fixture.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		fixture.t.Fatal(err)
	}
	return testResponse{response.StatusCode, response.Header, strings.TrimSuffix(string(body), "\n")}
}

func (fixture *fixture) sendCall(call, body string, headers ...string) testResponse {
	fixture.t.Helper()
	return fixture.sendRequest(fixture.makeRequest(call, strings.NewReader(body), headers...))
}

func (response testResponse) assertContains(t testing.TB, status int, fragment string) {
	t.Helper()
	if response.status != status || !strings.Contains(response.body, fragment) {
		t.Errorf("got status=%d body=%.300s: expected status=%d and a body with %s", response.status, response.body, status, fragment)
	}
}
