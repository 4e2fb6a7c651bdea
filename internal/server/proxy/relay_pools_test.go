package proxy

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// readLocally repeats a call until the proxy responds without relaying it.
func (fixture *fixture) readLocally(call string, headers ...string) (response apitest.Response) {
	fixture.t.Helper()
	localReadCount := &fixture.proxy.relay.pools.localReadCount
	apitest.WaitUntil(fixture.t, "the proxy serves "+call, func() bool {
		previousCount := localReadCount.Load()
		response = fixture.sendCall(call, "", headers...)
		return localReadCount.Load() > previousCount
	})
	return response
}

func TestLocalReadsEqualThoseOfANode(t *testing.T) {
	report := &protocol.Report{Pools: []protocol.PoolCounters{{Pool: "show", Limit: 10, Allocated: 4}}}
	for length := range 200 {
		report.Pools = append(report.Pools, protocol.PoolCounters{Pool: strings.Repeat("a", length+1)})
	}
	fixture := startFixture(t, func(protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Report: report}
	})
	authorization := fixture.formatAuthorization(credentials.RoleRead)
	for _, call := range []string{"GET /v1/pools", "GET /v1/pools/show", "GET /v1/pools?name=show&name=absent", "GET /v1/pools?limit=2"} {
		expected := fixture.node.sendCall(call, "", authorization, "Accept-Encoding: gzip")
		for _, actual := range []apitest.Response{fixture.sendCall(call, "", authorization, "Accept-Encoding: gzip"), fixture.readLocally(call, authorization, "Accept-Encoding: gzip")} {
			for _, name := range []string{"ETag", "Content-Encoding", "Content-Type", "Vary"} {
				if actual.Body != expected.Body || actual.Header.Get(name) != expected.Header.Get(name) {
					t.Errorf("%s: got body=%.80q and %s=%q, expected %.80q and %q", call, actual.Body, name, actual.Header.Get(name), expected.Body, expected.Header.Get(name))
				}
			}
		}
		condition := "If-None-Match: " + expected.Header.Get("ETag")
		fixture.readLocally(call, authorization, condition).AssertContains(t, http.StatusNotModified, "")
		fixture.sendCall(call, "", fixture.formatAuthorization(credentials.RoleSell), condition).AssertContains(t, http.StatusNotModified, "")
		fixture.sendCall(call, "", "Authorization: Bearer invalid", condition).AssertContains(t, http.StatusUnauthorized, "")
	}
}

func TestProxyShowsItsOwnCreationAndDeletionAtOnce(t *testing.T) {
	var report atomic.Pointer[protocol.Report]
	report.Store(&protocol.Report{})
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Pool != "" {
			report.Store(&protocol.Report{Pools: []protocol.PoolCounters{{Pool: request.Pool, Deleted: request.Operation == protocol.OperationDeletePool}}})
		}
		return protocol.Response{Code: protocol.CodeOK, Report: report.Load()}
	})
	authorization := fixture.formatAuthorization(credentials.RoleAdmin)
	fixture.readLocally("GET /v1/pools", authorization)
	fixture.sendCall("GET /v1/pools/show", "", authorization).AssertContains(t, http.StatusNotFound, "pool_not_found")
	fixture.sendCall("PUT /v1/pools/show", `{"limit":1}`, authorization).AssertContains(t, http.StatusCreated, "")
	fixture.sendCall("GET /v1/pools", "", authorization).AssertContains(t, http.StatusOK, `"show"`)
	fixture.readLocally("GET /v1/pools/show", authorization)
	fixture.sendCall("DELETE /v1/pools/show?force=true", "", authorization).AssertContains(t, http.StatusNoContent, "")
	fixture.sendCall("GET /v1/pools/show", "", authorization).AssertContains(t, http.StatusNotFound, "pool_not_found")
	fixture.sendCall("GET /v1/pools", "", authorization).AssertContains(t, http.StatusOK, `"pools":[]`)
}

func TestReadPermitNeedsARecentAcceptance(t *testing.T) {
	var permit readPermit
	startedAt := time.Now()
	for _, step := range []struct {
		millis  int
		isValid bool
		// status is the response to the check that the read must start, or 0 if it must start none.
		status int
	}{
		{0, false, 204}, {199, true, 0}, {200, true, 503}, {599, true, 200}, {600, false, 0}, {800, false, 204}, {1000, true, 401}, {1001, false, 0},
		{1200, false, 204}, {1400, true, 403}, {1401, false, 0},
	} {
		isValid, needsCheck := permit.admitLocalRead(startedAt.Add(time.Duration(step.millis) * time.Millisecond))
		if isValid != step.isValid || needsCheck != (step.status != 0) {
			t.Fatalf("step=%+v: got isValid=%t and needsCheck=%t", step, isValid, needsCheck)
		}
		if needsCheck {
			permit.finishCheck(step.status)
		}
	}
}

// The table stays complete after the revocation, as it would with another caller's token.
func TestRevokedTokenLosesItsLocalReads(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	fixture.proxy.relay.pools.table = poolview.NewFollower(func(protocol.ChangePosition) *protocol.ChangePage {
		page := &protocol.ChangePage{Next: protocol.ChangePosition{Epoch: 1}, Sites: []protocol.SiteCoverage{{IsComplete: true}}}
		page.AddPool(protocol.MakePoolFigures(&protocol.PoolCounters{Pool: "show", Limit: 77}, true))
		return page
	})
	authorization := fixture.formatAuthorization(credentials.RoleRead)
	fixture.readLocally("GET /v1/pools/show", authorization).AssertContains(t, http.StatusOK, `"limit":77`)
	if err := fixture.credentials.RevokeTokens(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(readPermitLifetime)
	fixture.sendCall("GET /v1/pools/show", "", authorization).AssertContains(t, http.StatusUnauthorized, "valid bearer token")
}
