package proxy

import (
	"io"
	"log/slog"
	"net/http"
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

// testNode is one server that has the address of every node, in two sites of two shards.
type testNode struct {
	caller
	server *httpapi.Server
}

func startNode(t *testing.T, store *credentials.Store, respond responder) *testNode {
	cluster, listener := apitest.NewCluster(2, "fra", "nyc"), apitest.Listen(t, &topology.Node{})
	for _, site := range cluster.Sites {
		for index := range site.Nodes {
			site.Nodes[index].ClientAddress = listener.Addr().String()
		}
	}
	server := httpapi.NewServer(httpapi.Config{
		Backend: &apitest.Backend{Cluster: cluster, Answer: respond}, Logger: slog.New(slog.DiscardHandler), Credentials: store,
	})
	apitest.Serve(t, server, listener)
	scheme := "http://"
	if store != nil {
		scheme = "https://"
	}
	return &testNode{caller{t: t, baseURL: scheme + listener.Addr().String()}, server}
}

// fixture is a node with credentials, and a proxy in front of it.
type fixture struct {
	caller
	node        *testNode
	credentials apitest.Credentials
}

func startFixture(t *testing.T, respond responder) *fixture {
	created := apitest.CreateCredentials(t)
	node := startNode(t, created.Store, respond)
	node.client = &http.Client{Transport: &http.Transport{TLSClientConfig: created.TLS}}
	listener := apitest.Listen(t, &topology.Node{})
	apitest.Serve(t, New(Config{Endpoints: []string{node.baseURL}, TLS: created.TLS, Logger: slog.New(slog.DiscardHandler), AllowedHosts: []string{testSharedName}}), listener)
	t.Cleanup(node.client.CloseIdleConnections)
	return &fixture{caller{t, node.client, "http://" + listener.Addr().String()}, node, created}
}

func (fixture *fixture) formatAuthorization(role credentials.Role) string {
	return "Authorization: Bearer " + fixture.credentials.ReadToken(fixture.t, role)
}
