package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestStatusAndListsReportUnverifiedExcess(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		report := &protocol.Report{Incomplete: request.Operation == protocol.OperationReadSite}
		report.Pools = []protocol.PoolCounters{{Pool: "show", Limit: 10, Allocated: 13, KnownLimit: protocol.KnownLimit{Limit: 10}}}
		return protocol.Response{Code: protocol.CodeOK, Report: report}
	})
	for _, call := range []string{"GET /v1/pools/show", "GET /v1/pools", "GET /v1/pools?name=show"} {
		if body := fixture.sendCall(call, "").body; !strings.Contains(body, `"allocated":10,"unverified_excess":3`) {
			t.Errorf("%s: got body=%s, expected unverified_excess=3", call, body)
		}
	}
}

func TestListOfDeletedPoolsRejectsInvalidQueries(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for _, query := range []string{"deleted=yes", "deleted=true&name=show"} {
		if response := fixture.sendCall("GET /v1/pools?"+query, ""); response.status != http.StatusBadRequest {
			t.Errorf("query=%q: got status=%d, expected 400", query, response.status)
		}
	}
}
