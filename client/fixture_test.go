package client_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// fixture is two sites of three real HTTP servers on scripted backends.
type fixture struct {
	cluster *topology.Cluster
	client  *client.Client
	// resume starts the server of the node that startFixture left paused.
	resume func()
	// stallNotices leads to any one node that has a stream.
	stallNotices chan topology.NodeID
}

type respondFunc func(node topology.NodeID, request protocol.Request) protocol.Response

const noNode = ^topology.NodeID(0)

var responseOK = protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{Outcome: protocol.OutcomeGranted}}

// startFixture connects a client to fra-0. The kernel accepts connections for pausedNode, which
// never responds, as it does for a process that was sent SIGSTOP.
func startFixture(t *testing.T, pausedNode topology.NodeID, respond respondFunc) *fixture {
	return startClusterFixture(t, apitest.NewCluster(3, "fra", "nyc"), pausedNode, respond)
}

func startClusterFixture(t *testing.T, cluster *topology.Cluster, pausedNode topology.NodeID, respond respondFunc) *fixture {
	fixture := startServers(t, cluster, pausedNode, respond)
	fixture.client = fixture.connectClient(t, "", 0)
	return fixture
}

func startServers(t *testing.T, cluster *topology.Cluster, pausedNode topology.NodeID, respond respondFunc) *fixture {
	fixture := &fixture{cluster: cluster, stallNotices: make(chan topology.NodeID)}
	listeners := map[topology.NodeID]net.Listener{}
	for _, id := range fixture.cluster.ListNodes() {
		listeners[id] = apitest.Listen(t, fixture.cluster.GetNode(id))
	}
	for id, listener := range listeners {
		backend := &apitest.Backend{Cluster: fixture.cluster, Node: id, Respond: func(request protocol.Request) protocol.Response { return respond(id, request) }}
		backend.StallNotices = fixture.stallNotices
		backend.Observe = func(submission *protocol.Submission, index int) {
			if home, _ := fixture.cluster.GetHomeShard(submission.Requests[index].ID); home.GetPreferredNode() != id && home.GetSiteIndex() == id.GetSiteIndex() {
				submission.Observer.ObserveForwarded(index, home.GetPreferredNode())
			}
		}
		serve := func() {
			apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
		}
		if id == pausedNode {
			fixture.resume = serve
		} else {
			serve()
		}
	}
	return fixture
}

func (fixture *fixture) connectClient(t *testing.T, site string, endpoints ...topology.NodeID) *client.Client {
	config := client.Config{Site: site}
	for _, id := range endpoints {
		config.Endpoints = append(config.Endpoints, "http://"+fixture.cluster.GetNode(id).ClientAddress)
	}
	connected, err := client.Connect(makeContext(t), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

func makeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// makeID returns a new id whose home is the shard at index in fra.
func (fixture *fixture) makeID(index int) string {
	for {
		id := fixture.client.MakeID(rand.Text())
		if shard, _ := fixture.cluster.GetHomeShard(id); shard == topology.MakeShardID(0, index) {
			return id
		}
	}
}

func (fixture *fixture) grantUnit(ctx context.Context, id string) error {
	_, err := fixture.client.Grant(ctx, client.GrantRequest{ID: id, Pool: "show", Quantity: 1})
	return err
}
