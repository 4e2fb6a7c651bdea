package proxy

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const cancelBatch = `{"requests":[{"op":"cancel","grant_id":"@fra/0:a"}]}`

func TestProxyRefusesBrowsersAndNodeRoutes(t *testing.T) {
	var requestCount atomic.Int64
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		requestCount.Add(1)
		return apitest.RespondWithSuccess(request)
	})
	token := fixture.formatAuthorization(credentials.RoleAdmin)
	for _, header := range []string{"Origin: https://shop.example", "Sec-Fetch-Site: cross-site", "Host: rebound.example"} {
		fixture.sendCall("POST /v1/grants/a/cancel", "", token, header).AssertContains(t, http.StatusForbidden, strings.Split(header, ":")[0])
	}
	fixture.sendCall("POST /v1/grants/a/cancel", "", token, "Host: "+testSharedName).AssertContains(t, http.StatusOK, "")
	for _, call := range []string{"POST /v1/shards/fra%2F0/vouch", "GET /v1/stream", "POST /dashboard/faults", "GET /"} {
		fixture.sendCall(call, "", token).AssertContains(t, http.StatusNotFound, "this is a proxy")
	}
	fixture.sendCall("POST /v1/batch", strings.Repeat(" ", 1<<20+1), token).AssertContains(t, http.StatusRequestEntityTooLarge, "too_large")
	fixture.sendCall("GET /healthz", "").AssertContains(t, http.StatusOK, "ok")
	if count := requestCount.Load(); count != 1 {
		t.Errorf("requestCount=%d reached the backend, expected only the one with an allowed Host", count)
	}
}

func TestProxyFollowsRevocation(t *testing.T) {
	for call, body := range map[string]string{"POST /v1/grants/a/cancel": "", "POST /v1/batch": cancelBatch, "GET /v1/pools/show": ""} {
		fixture := startFixture(t, apitest.RespondWithSuccess)
		token := fixture.formatAuthorization(credentials.RoleSell)
		fixture.sendCall(call, body, token).AssertContains(t, http.StatusOK, "show")
		if err := fixture.credentials.RevokeTokens(); err != nil {
			t.Fatal(err)
		}
		fixture.sendCall(call, body, token).AssertContains(t, http.StatusUnauthorized, "valid bearer token")
		fixture.sendCall("POST /v1/ids", "", token).AssertContains(t, http.StatusUnauthorized, "valid bearer token")
	}
}

func TestProxyRetriesUndecidedCall(t *testing.T) {
	var attemptCount atomic.Int64
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if attemptCount.Add(1) < 3 {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return apitest.RespondWithSuccess(request)
	})
	fixture.sendCall("POST /v1/grants/a/confirm", "", fixture.formatAuthorization(credentials.RoleSell)).AssertContains(t, http.StatusOK, "confirmed")
}

func TestProxyWithoutNodesIsUnavailable(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	fixture := startFixture(t, apitest.RespondWithSuccess)
	fixture.sendCall("POST /v1/ids", "", fixture.formatAuthorization(credentials.RoleSell)).AssertContains(t, http.StatusOK, "@fra/")
	fixture.node.stopServer()
	// Only the sell token has a client.
	for _, role := range []credentials.Role{credentials.RoleSell, credentials.RoleAdmin} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			fixture.sendCall("POST /v1/grants/a/cancel", "", fixture.formatAuthorization(role)).AssertContains(t, http.StatusServiceUnavailable, "home_unreachable")
			fixture.waitForLog("result=no_response")
		})
	}
}

func TestProxyKeepsIncompleteExportVisible(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Query.Shard.GetSiteIndex() > 0 {
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return apitest.RespondWithSuccess(request)
	})
	response, err := fixture.client.Do(fixture.makeRequest("GET /v1/pools/show/grants?partial=true", nil, fixture.formatAuthorization(credentials.RoleRead)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil || !strings.Contains(string(body), "the export is incomplete") {
		t.Errorf("got body=%s and err=%v, expected a problem line and a read error", body, err)
	}
}

// A node needs a second to find that a shard is unreachable.
func TestPartialExportOutlastsTheLossOfALargeSite(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	checkPartialExportPassesLostSite(t, time.Second)
}

func checkPartialExportPassesLostSite(t *testing.T, failureDelay time.Duration) {
	const shardCount = 200
	cluster, listener := apitest.NewCluster(shardCount, "fra", "nyc", "sin"), apitest.Listen(t, &topology.Node{})
	node := serveBackend(t, &apitest.Backend{Cluster: cluster, Respond: func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationListGrants && request.Query.Shard.GetSiteIndex() == 1 {
			time.Sleep(failureDelay)
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		return apitest.RespondWithSuccess(request)
	}}, nil, listener)
	proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}})
	response, err := proxy.client.Do(proxy.makeRequest("GET /v1/pools/show/grants?partial=true", nil))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // An incomplete export always ends with an error.
	if grantCount := strings.Count(string(body), `"outcome"`); grantCount != 2*shardCount || strings.Count(string(body), "nyc/") != shardCount {
		t.Errorf("got grantCount=%d, expected %d and the names of the missing shards", grantCount, 2*shardCount)
	}
}

func TestPartialExportOutlastsSeveralRoundsOfTimeouts(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	checkPartialExportPassesLostSite(t, 4*time.Second)
}
