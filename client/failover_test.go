package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestRelayedRequestLeavesAnIsolatedNode(t *testing.T) {
	t.Parallel()
	for isolatedCount, expectedStatus := range map[int]int{1: http.StatusCreated, 3: http.StatusServiceUnavailable} {
		fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
			if node.GetIndex() < isolatedCount {
				return protocol.Response{Code: protocol.CodeHomeUnreachable}
			}
			return responseOK
		})
		response, err := fixture.client.SendRequest(makeContext(t), http.MethodPost, "/v1/pools/show/adjustments", nil, []byte(`{"id":"a","delta":1}`))
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != expectedStatus {
			t.Errorf("isolatedCount=%d: got status=%d, expected %d", isolatedCount, response.StatusCode, expectedStatus)
		}
	}
}

func (fixture *fixture) waitForIDSite(t *testing.T, site string) {
	t.Helper()
	for _, pool := range []string{"", "show"} {
		waitUntil(t, "ids name site="+site, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			id := fixture.client.NewIDForPool(pool)
			return fixture.grantUnit(ctx, id) == nil && strings.HasPrefix(id, "@"+site+"/")
		})
	}
}

func TestIDsUseNextSiteWhileFirstIsUnresponsive(t *testing.T) {
	t.Parallel()
	fixture := startServers(t, apitest.NewCluster(1, "fra", "iad", "nyc"), 0, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	fixture.client = fixture.connectClient(t, "", 0, topology.MakeNodeID(2, 0))
	for range 50 {
		if id := fixture.client.NewIDForPool("show"); !strings.HasPrefix(id, "@nyc/") {
			t.Fatalf("id=%s names a site that has never responded", id)
		}
		time.Sleep(10 * time.Millisecond)
	}
	fixture.resume()
	fixture.waitForIDSite(t, "fra")
}

func TestIDsUseNextSiteWhileFirstHasNoLeaders(t *testing.T) {
	t.Parallel()
	var isLeaderless atomic.Bool
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if isLeaderless.Load() && strings.HasPrefix(request.ID, "@fra") {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return responseOK
	})
	remoteNode := topology.MakeNodeID(1, 0)
	fixture.client = fixture.connectClient(t, "", 0, remoteNode)
	fixed := fixture.connectClient(t, "fra", 0, remoteNode)
	isLeaderless.Store(true)
	fixture.waitForIDSite(t, "nyc")
	for range 75 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, err := fixed.Grant(ctx, client.GrantRequest{ID: fixed.NewIDForPool("show"), Pool: "show", Quantity: 1})
		cancel()
		if id, keyID := fixture.client.NewIDForPool("show"), fixture.client.MakeID("a"); !strings.HasPrefix(id, "@nyc/") || keyID != "@fra:a" || err == nil {
			t.Fatalf("during the outage: id=%s and keyID=%s; a client with Site=fra got err=%v", id, keyID, err)
		}
	}
	isLeaderless.Store(false)
	fixture.waitForIDSite(t, "fra")
}
