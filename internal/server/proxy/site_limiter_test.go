package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// startCutFixture returns a fixture whose calls for nyc get no response until heal is called.
func startCutFixture(t *testing.T) (_ *fixture, heal func()) {
	healed := make(chan struct{})
	// With the default timeout and little CPU, waiting calls expire, and the client refuses others that it could not send in a quarter of it.
	return startFixtureWithConfig(t, Config{itemTimeout: 2 * time.Minute}, func(request protocol.Request) protocol.Response {
		if strings.HasPrefix(request.ID, "@nyc") {
			<-healed
		}
		return apitest.RespondWithSuccess(request)
	}), func() { close(healed) }
}

func formatCancelBatch(site string, itemCount int) string {
	return `{"requests":[` + strings.Repeat(fmt.Sprintf(`,{"op":"cancel","grant_id":"@%s:a"}`, site), itemCount)[1:] + "]}"
}

func TestBatchesForUnreachableSiteDoNotBlockLocalOnes(t *testing.T) {
	fixture, heal := startCutFixture(t)
	token := fixture.formatAuthorization(credentials.RoleSell)
	var callers sync.WaitGroup
	for range maxBatchItems/1000 + 1 {
		callers.Go(func() { fixture.sendCall("POST /v1/batch", formatCancelBatch("nyc", 1000), token) })
	}
	apitest.WaitUntil(t, "the excess is shed", func() bool { return fixture.readMetric(`escrowd_shed_total{reason="request_limit"}`) == 1000 })
	assertBatchSucceeds := func(site string) {
		body := fixture.sendCall("POST /v1/batch", formatCancelBatch(site, 1000), token).Body
		if count := strings.Count(body, `"status":200`); count != 1000 {
			_, failure, _ := strings.Cut(body, `"status":503`)
			t.Errorf("got successCount=%d of 1000 items for site=%s, and failure=%.300s", count, site, failure)
		}
	}
	assertBatchSucceeds("fra")
	heal()
	callers.Wait()
	assertBatchSucceeds("nyc")
	fixture.waitForLog("home_site=nyc result=overloaded")
	fixture.waitForLog("shedding load")
}

func TestLocalBatchItemsAreBoundedAndReleased(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	token := fixture.formatAuthorization(credentials.RoleSell)
	fixture.sendCall("POST /v1/batch", cancelBatch, token).AssertContains(t, http.StatusOK, "granted")
	for index := range maxBatchItems {
		if err := fixture.proxy.batchLimiter.acquireSlot(admission.ClassCompletion, "fra", "fra", 2); err != nil {
			t.Fatalf("slot index=%d is in use after the batch completed: %v", index, err)
		}
	}
	fixture.sendCall("POST /v1/batch", cancelBatch, token).AssertContains(t, http.StatusOK, "in progress for site=fra")
}

func TestSingleCallsForUnreachableSiteLeaveConnectionsFree(t *testing.T) {
	fixture, heal := startCutFixture(t)
	token, limiter := fixture.formatAuthorization(credentials.RoleSell), fixture.proxy.callLimiter
	if limit := fixture.proxy.relay.GetConnectionLimit(); limiter.localLimit+limiter.remoteLimit >= limit {
		t.Errorf("localLimit=%d and remoteLimit=%d can fill connectionLimit=%d", limiter.localLimit, limiter.remoteLimit, limit)
	}
	for range limiter.remoteLimit - 1 { // This saves thousands of connections.
		_ = limiter.acquireSlot(admission.ClassCompletion, "nyc", "fra", 2)
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	defer heal()
	callers.Go(func() { fixture.sendCall("POST /v1/grants/@nyc:a/cancel", "", token) })
	apitest.WaitUntil(t, "the call waits", func() bool { return fixture.readMetric(`escrowd_proxy_calls_in_progress{home_site="nyc"}`) == 1 })
	fixture.sendCall("POST /v1/grants/@nyc:b/cancel", "", token).AssertContains(t, http.StatusServiceUnavailable, "in progress for site=nyc")
	fixture.sendCall("POST /v1/grants/@fra:b/cancel", "", token).AssertContains(t, http.StatusOK, "granted")
}

func TestOrdersLeaveSlotsToCompletions(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	token, limiter := fixture.formatAuthorization(credentials.RoleSell), fixture.proxy.callLimiter
	for range limiter.localLimit {
		_ = limiter.acquireSlot(admission.ClassOrder, "fra", "fra", 2)
	}
	fixture.sendCall("POST /v1/grants", `{"id":"@fra:a","pool":"show","quantity":1}`, token).AssertContains(t, http.StatusServiceUnavailable, "in progress for site=fra")
	fixture.sendCall("POST /v1/grants/@fra:a/cancel", "", token).AssertContains(t, http.StatusOK, "granted")
}
