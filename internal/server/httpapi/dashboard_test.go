package httpapi

import (
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

func TestAssetsAreServedWithPolicy(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("GET /assets/main.js", "").assertContains(t, 200, "pollForever")
	page := fixture.sendCall("GET /", "")
	page.assertContains(t, 200, "<title>escrowd</title>")
	if policy := page.header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") {
		t.Errorf("got Content-Security-Policy=%q", policy)
	}
	for _, name := range []string{"missing.js", "documents.d.ts", "..%2Fdashboard.go"} {
		fixture.sendCall("GET /assets/"+name, "").assertContains(t, 404, "not_found")
	}
}

func TestReportCountsGrants(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("POST /v1/batch", makeGrantBatch(3))
	fixture.sendCall("POST /v1/grants", validGrant)
	fixture.sendCall("GET /dashboard/report", "").assertContains(t, 200, `"answers":{"granted":4,"sold_out":0,"unavailable":0,"closed":0},"call_count":2`)
}

func TestAlertsAndManualNameExportedMetrics(t *testing.T) {
	fixture, created := startSecuredFixture(t, io.Discard)
	authorization := "Authorization: Bearer " + created.ReadToken(t, credentials.RoleSell)
	fixture.sendCall("POST /v1/grants", validGrant, authorization)
	fixture.sendCall("POST /v1/grants", "invalid", authorization)
	exported := fixture.sendCall("GET /metrics", "", authorization).body

	namePattern := regexp.MustCompile(`\bescrowd_[a-z_]+`)
	for _, path := range []string{"../../../deploy/alerts.yml", "../../../docs/monitoring.md", "../../../docs/runbook.md"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range namePattern.FindAllString(string(content), -1) {
			if !strings.HasPrefix(name, "escrowd_proxy_") && !regexp.MustCompile(`\b`+name+`\b`).MatchString(exported) {
				t.Errorf("%s names metric=%s, which is not exported", path, name)
			}
		}
	}
}
