package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// startFixtureWithPools needs sorted names.
func startFixtureWithPools(t *testing.T, names ...string) *fixture {
	return startFixture(t, func(request protocol.Request) protocol.Response {
		query, report := request.Query, &protocol.Report{}
		if len(query.Pools) > 0 && (query.AuditID != "" || query.IncludeLinks) {
			return respondWithSuccess(request)
		}
		for _, name := range names {
			if name >= query.Cursor && strings.HasPrefix(name, query.Prefix) && (len(query.Pools) == 0 || slices.Contains(query.Pools, name)) {
				report.Pools = append(report.Pools, protocol.PoolCounters{Pool: name})
			}
		}
		return protocol.Response{Code: protocol.CodeOK, Report: report}
	})
}

func TestPoolListParameters(t *testing.T) {
	fixture := startFixtureWithPools(t, "a", "b&1", "b&2")
	for query, expected := range map[string]string{
		"prefix=b%26&limit=1":     `"next_cursor":"YiYy"`,
		"prefix=b%26&cursor=YiYy": `{"pools":[{"name":"b&2"`,
		"prefix=c":                `{"pools":[],"complete":true}`,
		"name=c&name=b%262":       `{"pools":[{"name":"b&2"`,
		"name=a&prefix=b":         `{"pools":[],"complete":true}`,
		"name=a" + strings.Repeat(fmt.Sprintf("&name=%064d", 0), 200): `{"pools":[{"name":"a"`,
	} {
		fixture.sendCall("GET /v1/pools?"+query, "").assertContains(t, 200, expected)
	}
	for query, expected := range map[string]string{
		"limit=0": "from 1 to 10000", "limit=10001": "from 1 to 10000", "limit=1&limit=2": "duplicate", "cursor=%21": "is not the next_cursor",
		"name=": "has 0 bytes", "prefix=%FF": "UTF-8", "names=a": "unknown query parameter", "name=a" + strings.Repeat("&name=a", maxFilterNames): "at most 1000",
	} {
		fixture.sendCall("GET /v1/pools?"+query, "").assertContains(t, 400, expected)
	}
}

func TestExportStateParameter(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("GET /v1/pools/show/grants?state=confirmed", "").assertContains(t, 200, `"state":"confirmed"`)
	if response := fixture.sendCall("GET /v1/pools/show/grants?state=held", ""); response.status != 200 || response.body != "" {
		t.Errorf("got response=%+v, expected no grants", response)
	}
	fixture.sendCall("GET /v1/pools/show/grants?state=", "").assertContains(t, 400, "has 0 bytes")
	for _, state := range []string{"none", "HELD"} {
		fixture.sendCall("GET /v1/pools/show/grants?state="+state, "").assertContains(t, 400, "must be held")
	}
}
