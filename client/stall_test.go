package client_test

import (
	"context"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

// A node's heartbeats do not come from its event loop, so they continue while that is blocked.
func TestCallLeavesANodeThatSendsOnlyHeartbeats(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		if node == 0 {
			<-t.Context().Done()
		}
		return responseOK
	})
	if err := fixture.grantUnit(makeContext(t), "@fra/0:a"); err != nil {
		t.Error(err)
	}
}

// A load balancer's health check moves new connections, but not the open streams.
func TestBalancerStreamsLeaveAPartitionedNode(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		if node == 0 {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return responseOK
	})
	var healthyIndex atomic.Int64
	forwarder := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", fixture.cluster.Sites[0].Nodes[healthyIndex.Load()].ClientAddress
	}})
	defer forwarder.Close()
	err := connectAndCall(t, client.Config{Endpoints: []string{forwarder.URL}}, func(ctx context.Context, connected *client.Client) error {
		connected.NewID() // This opens all streams.
		time.AfterFunc(time.Second, func() { healthyIndex.Store(1) })
		return callGrant(ctx, connected)
	})
	if err != nil {
		t.Error(err)
	}
}
