package client_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// startBlockedLeader returns a fixture in which fra-0 decides nothing, and all other nodes give response.
func startBlockedLeader(t *testing.T, response protocol.Response) *fixture {
	return startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		if node == 0 {
			<-t.Context().Done()
		}
		return response
	})
}

// A node's heartbeats do not come from its event loop, so they continue while that is blocked.
func TestCallLeavesANodeThatSendsOnlyHeartbeats(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	if err := startBlockedLeader(t, responseOK).grantUnit(makeContext(t), "@fra/0:a"); err != nil {
		t.Error(err)
	}
}

// A load balancer's health check moves new connections, but not the open streams.
func TestBalancerStreamsLeaveAPartitionedNode(t *testing.T) {
	longtest.SkipByDefault(t)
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

// The first node's copy of the call may have taken effect before the pool's deletion.
func TestNotFoundAfterAnAbandonedAttemptLeavesAWriteUnknown(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for _, test := range []struct {
		item                 string
		code                 protocol.Code
		expected, unexpected error
		expectedStatus       int
	}{
		{`{"op":"grant","id":"@fra/0:a","pool":"show","quantity":1}`, protocol.CodePoolNotFound, client.ErrUnavailable, client.ErrPoolNotFound, 0},
		{`{"op":"release","grant_id":"@fra/0:a"}`, protocol.CodePoolNotFound, client.ErrUnavailable, client.ErrPoolNotFound, 0},
		{`{"op":"release","grant_id":"@fra/0:a"}`, protocol.CodeGrantNotFound, client.ErrUnavailable, client.ErrGrantNotFound, 0},
		{`{"op":"get","grant_id":"@fra/0:a"}`, protocol.CodeGrantNotFound, client.ErrGrantNotFound, client.ErrUnavailable, 404},
	} {
		t.Run(test.item, func(t *testing.T) {
			t.Parallel()
			response, err := startBlockedLeader(t, protocol.Response{Code: test.code}).client.SendItem(makeContext(t), "@fra/0:a", []byte(test.item))
			if !errors.Is(err, test.expected) || errors.Is(err, test.unexpected) || response.Status != test.expectedStatus {
				t.Errorf("got status=%d and err=%v: expected status=%d and only %v", response.Status, err, test.expectedStatus, test.expected)
			}
		})
	}
}
