package proxy

import (
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestReadinessNeedsTrustedNode(t *testing.T) {
	t.Parallel()
	created := apitest.CreateCredentials(t)
	node := startNode(t, created.Store, apitest.RespondWithSuccess)
	proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}, TLS: apitest.CreateCredentials(t).TLS})
	proxy.waitForLog("not ready")
	proxy.sendCall("GET /readyz", "").AssertContains(t, http.StatusServiceUnavailable, "unknown authority")
	proxy.sendCall("GET /metrics", "").AssertContains(t, http.StatusOK, "\nescrowd_proxy_ready 0")
	proxy.sendCall("GET /healthz", "").AssertContains(t, http.StatusOK, "ok")

	proxy.proxy.SetTLS(created.TLS)
	proxy.waitForLog("msg=ready")
	proxy.sendCall("GET /readyz", "").AssertContains(t, http.StatusOK, "ok")
	proxy.sendCall("GET /metrics", "").AssertContains(t, http.StatusOK, "\nescrowd_proxy_ready 1")
}

func TestLearnedNodesReplaceDeadEndpoint(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, apitest.NewCluster(2, "fra"))
	proxy := startProxy(t, Config{Endpoints: []string{nodes[0].baseURL}})
	proxy.sendCall("POST /v1/ids", "", "Authorization: Bearer first").AssertContains(t, http.StatusOK, "@fra/")
	nodes[0].stopServer()
	time.Sleep(2 * readinessInterval)
	proxy.sendCall("GET /readyz", "").AssertContains(t, http.StatusOK, "ok")
	proxy.sendCall("POST /v1/grants/a/cancel", "", "Authorization: Bearer second").AssertContains(t, http.StatusOK, "granted")

	nodes[1].stopServer()
	proxy.waitForLog("not ready")
	proxy.sendCall("GET /readyz", "").AssertContains(t, http.StatusServiceUnavailable, "none of 2 known URLs")
}

func TestMetricsCountResultsAndMatchManual(t *testing.T) {
	fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: protocol.CodeSoldOut} })
	token := fixture.formatAuthorization(credentials.RoleSell)
	fixture.sendCall("POST /v1/ids", "", token)
	fixture.sendCall("POST /v1/grants", `{"id":"@nyc:a","pool":"show","quantity":1}`, token)
	for _, series := range []string{
		`escrowd_proxy_results_total{home_site="nyc",operation="grant",result="sold_out"}`, `escrowd_proxy_ids_total{home_site="fra"}`,
		`escrowd_proxy_responses_total{method="POST",route="/v1/grants",status="409"}`, "escrowd_proxy_tokens",
	} {
		if value := fixture.readMetric(series); value != 1 {
			t.Errorf("series=%s has value=%d, expected 1", series, value)
		}
	}
	exported := fixture.sendCall("GET /metrics", "")
	for _, path := range []string{"deploy/alerts.yml", "docs/proxy.md", "docs/monitoring.md", "docs/runbook.md"} {
		content, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`\bescrowd_proxy_[a-z_]+`).FindAllString(string(content), -1) {
			exported.AssertContains(t, http.StatusOK, "\n"+name)
		}
	}
	fixture.sendCall("GET /metrics", "", "Host: rebound.example").AssertContains(t, http.StatusForbidden, "Host")
}
