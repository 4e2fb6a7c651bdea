package proxy

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func (fixture *fixture) countHandshakes(token string) int {
	return fixture.node.readMetric(`escrowd_tls_handshakes_total{resumed="false"}`, "Authorization: Bearer "+token)
}

func TestEachTokenOpensOneStreamPerNode(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	tokens := fixture.credentials.IssueSellTokens(t, 100)
	for index := range 3 * len(tokens) {
		for _, call := range []string{"POST /v1/grants/a/cancel", "GET /v1/pools/show/audit"} {
			fixture.sendCall(call, "", "Authorization: Bearer "+tokens[index%len(tokens)]).AssertContains(t, http.StatusOK, "show")
		}
	}
	if count := fixture.countHandshakes(tokens[0]); count < len(tokens) || count > len(tokens)+10 {
		t.Errorf("got handshakeCount=%d for tokenCount=%d", count, len(tokens))
	}
}

func TestInvalidTokensCauseNoHandshakes(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	for index := range 200 {
		fixture.sendCall("POST /v1/ids", "", fmt.Sprint("Authorization: Bearer revoked-", index%50)).AssertContains(t, http.StatusUnauthorized, "valid bearer token")
	}
	if count := fixture.countHandshakes(fixture.credentials.ReadToken(t, credentials.RoleRead)); count == 0 || count > 10 {
		t.Errorf("got handshakeCount=%d, expected 1 to 10", count)
	}
	if count := fixture.readMetric("escrowd_proxy_tokens"); count != 0 {
		t.Errorf("invalid tokens left clientCount=%d", count)
	}
	fixture.waitForLog("result=unauthorized")
}

func TestEvictionClosesOnlyUnusedClients(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	set := fixture.proxy.upstreams
	var upstreams []*upstream
	for _, token := range fixture.credentials.IssueSellTokens(t, 2) {
		acquired, err := set.acquireUpstream([]byte(token))
		if err != nil {
			t.Fatal(err)
		}
		upstreams = append(upstreams, acquired)
	}
	inUse, unused := upstreams[0], upstreams[1]
	unused.ReleaseReference()
	set.mutex.Lock()
	set.evictUpstreams(0)
	set.mutex.Unlock()
	apitest.WaitUntil(t, "the unused client is closed", func() bool {
		_, err := unused.client.Load().GetCluster(t.Context())
		return errors.Is(err, client.ErrClosed)
	})
	if _, err := inUse.client.Load().GetCluster(t.Context()); err != nil {
		t.Errorf("the client in use got err=%v", err)
	}
}

func TestFullSetEvictsOnlyIdleUpstreams(t *testing.T) {
	set := startFixture(t, apitest.RespondWithSuccess).proxy.upstreams
	var upstreams []*upstream
	for index := range maxUpstreamCount {
		upstreams = append(upstreams, set.findOrAddUpstream(fmt.Append(nil, index)))
	}
	inUse, recent, idle := upstreams[0], upstreams[1], upstreams[2]
	set.mutex.Lock()
	inUse.usedAt, idle.usedAt = inUse.usedAt.Add(-minEvictionIdleTime), idle.usedAt.Add(-minEvictionIdleTime)
	set.mutex.Unlock()
	recent.ReleaseReference()
	if _, err := set.acquireUpstream([]byte("new")); !errors.Is(err, client.ErrOverloaded) {
		t.Fatalf("got err=%v, expected ErrOverloaded", err)
	}
	idle.ReleaseReference()
	if set.findOrAddUpstream([]byte("new")) == nil || idle.lifetime.Err() == nil || inUse.lifetime.Err() != nil || recent.lifetime.Err() != nil {
		t.Error("expected that the new token replaces the idle one, and no other")
	}
}

func TestUnavailableNodeVerifiesNoToken(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	target, err := url.Parse(fixture.node.baseURL)
	if err != nil {
		t.Fatal(err)
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = fixture.client.Transport
	var isRefusing atomic.Bool
	var connectCount atomic.Int64
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(linestream.SubsetHeader) != "" {
			connectCount.Add(1)
		}
		if request.URL.Path != "/v1/ids" || !isRefusing.Load() {
			forwarder.ServeHTTP(writer, request)
			return
		}
		// A node at its connection limit responds like this to any token.
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(writer, `{"status":503,"code":"unavailable","reason":"overloaded"}`)
	}))
	t.Cleanup(balancer.Close)
	proxy, token := startProxy(t, Config{Endpoints: []string{balancer.URL}}), fixture.formatAuthorization(credentials.RoleRead)
	isRefusing.Store(true)
	proxy.sendCall("POST /v1/ids", "", token).AssertContains(t, http.StatusServiceUnavailable, "overloaded")
	isRefusing.Store(false)
	proxy.sendCall("POST /v1/ids", "", token).AssertContains(t, http.StatusForbidden, "role=read")
	if count := connectCount.Load(); count != 1 {
		t.Errorf("got connectCount=%d, expected 1", count)
	}
}

func TestTokenWithSurroundingSpaceIsRefusedAsAtANode(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	header := fixture.formatAuthorization(credentials.RoleSell) + "\u00a0"
	for _, server := range []caller{fixture.node.caller, fixture.caller} {
		server.sendCall("POST /v1/ids", "", header).AssertContains(t, http.StatusUnauthorized, "unauthorized")
	}
}

// The other site responded first when the proxy connected, and its callers make their own ids.
func TestFirstSiteRegainsItsLimitWithoutANewID(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	upstream := newUpstream(fixture.proxy, fixture.credentials.ReadToken(t, credentials.RoleSell))
	if err := upstream.ensureVerified(); err != nil {
		t.Fatal(err)
	}
	countSlots := func(idSite string) (slotCount int) {
		fixture.proxy.idSite.Store(idSite)
		for ; ; slotCount++ {
			if _, err := upstream.AdmitItem(streamItem{Operation: "grant", GrantID: "@fra:a"}); err != nil {
				return slotCount
			}
			defer fixture.proxy.callLimiter.releaseSlot("fra")
		}
	}
	apitest.WaitUntil(t, "site=fra has the limit of a local site", func() bool { return countSlots("nyc") == countSlots("fra") })
}
