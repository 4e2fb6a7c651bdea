package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func relayAdjustment(t *testing.T, connected *client.Client, pool string) (status int) {
	response, err := connected.SendRequest(makeContext(t), http.MethodPost, "/v1/pools/"+pool+"/adjustments", nil, []byte(`{"id":"a","delta":1}`))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestCallThatEveryNodeRefusesMovesNoOtherCall(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(makeContext(t))
	defer cancel()
	var refusalCount atomic.Int64
	fixture := startServers(t, apitest.NewCluster(3, "fra", "nyc"), noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		if request.Pool == "blocked" {
			if refusalCount.Add(1) == 3 {
				cancel()
			}
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		if node != 0 {
			t.Errorf("pool=%s was sent to node=%d, expected the first endpoint", request.Pool, node)
		}
		return apitest.RespondWithSuccess(request)
	})
	connected := fixture.connectClient(t, "", 0, topology.MakeNodeID(1, 0))
	if _, err := connected.AdjustPool(ctx, client.Adjustment{ID: "a", Pool: "blocked", Delta: 1}); !errors.Is(err, context.Canceled) {
		t.Fatalf("got err=%v, expected context.Canceled", err)
	}
	for range 10 {
		if other, blocked := relayAdjustment(t, connected, "show"), relayAdjustment(t, connected, "blocked"); other != http.StatusCreated || blocked != http.StatusServiceUnavailable {
			t.Fatalf("got the statuses %d and %d, expected 201 and 503", other, blocked)
		}
	}
}

func TestRelayedCallsMoveToTheNodeThatDecides(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int64
	fixture := startServers(t, apitest.NewCluster(4, "fra"), noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		if node < 3 {
			refusalCount.Add(1)
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return apitest.RespondWithSuccess(request)
	})
	connected := fixture.connectClient(t, "", 0, 1, 2, 3)
	for callCount := 1; relayAdjustment(t, connected, "show") != http.StatusCreated; callCount++ {
		if callCount == 3 {
			t.Fatalf("callCount=%d did not reach the fourth endpoint", callCount)
		}
	}
	// The periodic return to the first endpoint, which is ready, costs one refusal.
	refusalCount.Store(0)
	for range 10 {
		relayAdjustment(t, connected, "show")
	}
	if count := refusalCount.Load(); count > 2 {
		t.Errorf("ten later calls had refusalCount=%d, expected at most 2", count)
	}
}
