package proxy

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const testSharedName = "escrowd.default.svc.cluster.local"

type responder func(protocol.Request) protocol.Response

// caller sends requests to one server.
type caller struct {
	t       *testing.T
	client  *http.Client
	baseURL string
}

func (caller caller) makeRequest(call string, body io.Reader, headers ...string) *http.Request {
	return apitest.MakeRequest(caller.t, caller.baseURL, call, body, headers...)
}

func (caller caller) sendCall(call, body string, headers ...string) apitest.Response {
	caller.t.Helper()
	return apitest.SendRequest(caller.t, caller.client, caller.makeRequest(call, strings.NewReader(body), headers...))
}

type testNode struct {
	caller
	server *httpapi.Server
}

// startNode returns one server that has the address of every node, in two sites of two shards.
func startNode(t *testing.T, store *credentials.Store, respond responder) *testNode {
	cluster, listener := apitest.NewCluster(2, "fra", "nyc"), apitest.Listen(t, &topology.Node{})
	for _, site := range cluster.Sites {
		for index := range site.Nodes {
			site.Nodes[index].ClientAddress = listener.Addr().String()
		}
	}
	return serveBackend(t, &apitest.Backend{Cluster: cluster, Respond: respond}, store, listener)
}

// startCluster returns one server without credentials for each node of cluster.
func startCluster(t *testing.T, cluster *topology.Cluster) (nodes []*testNode) {
	var listeners []net.Listener
	for _, id := range cluster.ListNodes() {
		listeners = append(listeners, apitest.Listen(t, cluster.GetNode(id)))
	}
	for index, id := range cluster.ListNodes() {
		nodes = append(nodes, serveBackend(t, &apitest.Backend{Cluster: cluster, Node: id, Respond: apitest.RespondWithSuccess}, nil, listeners[index]))
	}
	return nodes
}

func (node *testNode) stopServer() {
	if err := node.server.Shutdown(node.t.Context()); err != nil {
		node.t.Fatal(err)
	}
}

func serveBackend(t *testing.T, backend *apitest.Backend, store *credentials.Store, listener net.Listener) *testNode {
	server := httpapi.NewServer(httpapi.Config{
		Backend: backend, Logger: slog.New(slog.DiscardHandler), Credentials: store,
	})
	apitest.Serve(t, server, listener)
	scheme := "http://"
	if store != nil {
		scheme = "https://"
	}
	return &testNode{caller{t: t, baseURL: scheme + listener.Addr().String()}, server}
}

// readMetric returns the value of a series, or 0 if it is not exported.
func (caller caller) readMetric(series string, headers ...string) int {
	_, rest, _ := strings.Cut(caller.sendCall("GET /metrics", "", headers...).Body, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.Atoi(text)
	return value
}

type testProxy struct {
	caller
	proxy   *Proxy
	logPath string
}

func startProxy(t *testing.T, config Config) *testProxy {
	log, err := os.Create(filepath.Join(t.TempDir(), "proxy.log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	config.Logger, config.AllowedHosts = slog.New(slog.NewTextHandler(log, nil)), []string{testSharedName}
	proxy, listener, client := New(config), apitest.Listen(t, &topology.Node{}), &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}
	apitest.Serve(t, proxy, listener)
	t.Cleanup(client.CloseIdleConnections)
	return &testProxy{caller{t, client, "http://" + listener.Addr().String()}, proxy, log.Name()}
}

func (proxy *testProxy) waitForLog(fragment string) {
	proxy.t.Helper()
	apitest.WaitUntil(proxy.t, "the log has "+fragment, func() bool {
		content, _ := os.ReadFile(proxy.logPath) // A failure shows as a timeout.
		return strings.Contains(string(content), fragment)
	})
}

// fixture is a node with credentials, and a proxy in front of it.
type fixture struct {
	*testProxy
	node        *testNode
	credentials apitest.Credentials
}

func startFixture(t *testing.T, respond responder) *fixture {
	return startFixtureWithConfig(t, Config{}, respond)
}

func startFixtureWithConfig(t *testing.T, config Config, respond responder) *fixture {
	created := apitest.CreateCredentials(t)
	node := startNode(t, created.Store, respond)
	config.Endpoints, config.TLS = []string{node.baseURL}, created.TLS
	proxy := startProxy(t, config)
	node.client = proxy.client
	return &fixture{proxy, node, created}
}

func (fixture *fixture) formatAuthorization(role credentials.Role) string {
	return "Authorization: Bearer " + fixture.credentials.ReadToken(fixture.t, role)
}
