package proxy

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestIDsLeaveDeadSiteAndReturn(t *testing.T) {
	t.Parallel()
	cluster := apitest.NewCluster(1, "fra", "nyc")
	nodes := startCluster(t, cluster)
	proxy := startProxy(t, Config{Endpoints: []string{nodes[0].baseURL, nodes[1].baseURL}})
	assertSellsIn := func(site string) {
		t.Helper()
		var id string
		apitest.WaitUntil(t, "ids belong to site="+site, func() bool {
			id = strings.Split(proxy.sendCall("POST /v1/ids", `{"pool":"show"}`).Body, `"`)[3]
			return strings.HasPrefix(id, "@"+site+"/")
		})
		proxy.sendCall("POST /v1/grants", `{"id":"`+id+`","pool":"show","quantity":1}`).AssertContains(t, http.StatusCreated, "granted")
		proxy.waitForLog(`"site of new ids" site=` + site)
		proxy.sendCall("GET /readyz", "").AssertContains(t, http.StatusOK, "ok")
	}
	proxy.waitForLog("msg=ready")
	assertSellsIn("fra")
	nodes[0].stopServer()
	assertSellsIn("nyc")
	// If nyc took over the larger limit, the two sites' calls could hold every connection.
	limiter := proxy.proxy.callLimiter
	for range limiter.remoteLimit {
		_ = limiter.acquireSlot(admission.ClassCompletion, "nyc", "fra", 2)
	}
	proxy.sendCall("POST /v1/grants/@nyc:a/cancel", "").AssertContains(t, http.StatusServiceUnavailable, "in progress for site=nyc")
	listener, err := net.Listen("tcp", cluster.GetNode(0).ClientAddress)
	if err != nil {
		t.Fatal(err)
	}
	serveBackend(t, &apitest.Backend{Cluster: cluster, Respond: apitest.RespondWithSuccess}, nil, listener)
	assertSellsIn("fra")
}
