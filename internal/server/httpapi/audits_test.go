package httpapi

import "testing"

func TestAuditPageParameters(t *testing.T) {
	fixture := startFixtureWithPools(t, "a", "b&1", "b&2")
	fixture.sendCall("GET /v1/audits?prefix=b%26&limit=1", "").assertContains(t, 200, `"next_cursor":"YiYy"`)
	fixture.sendCall("GET /v1/audits?prefix=b%26&cursor=YiYy", "").assertContains(t, 200, `{"audits":[{"name":"b&2"`)
	fixture.sendCall("GET /v1/audits?prefix=", "").assertContains(t, 200, `{"audits":[{"name":"a"`)
	fixture.sendCall("GET /v1/audits?prefix=c", "").assertContains(t, 200, `{"audits":[],"complete":true}`)
	for _, query := range []string{"limit=0", "limit=1001", "limit=ten"} {
		fixture.sendCall("GET /v1/audits?"+query, "").assertContains(t, 400, "from 1 to 1000")
	}
	for _, query := range []string{"cursor=%21", "cursor=AA"} {
		fixture.sendCall("GET /v1/audits?"+query, "").assertContains(t, 400, "is not the next_cursor")
	}
}
