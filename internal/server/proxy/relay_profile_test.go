package proxy

import (
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestOnlyAdminsReadProfiles(t *testing.T) {
	fixture := startFixture(t, apitest.RespondWithSuccess)
	admin := fixture.formatAuthorization(credentials.RoleAdmin)
	for _, server := range []caller{fixture.node.caller, fixture.caller} {
		for path, fragment := range map[string]string{"": "Types of profiles", "goroutine?debug=1": "goroutine profile: total", "trace?seconds=0.01": "trace"} {
			call := "GET /debug/pprof/" + path
			server.sendCall(call, "").AssertContains(t, http.StatusUnauthorized, "valid bearer token")
			server.sendCall(call, "", fixture.formatAuthorization(credentials.RoleSell)).AssertContains(t, http.StatusForbidden, "expected role=admin")
			server.sendCall(call, "", admin).AssertContains(t, http.StatusOK, fragment)
		}
		for _, seconds := range []string{"61", "0", "NaN", "soon"} {
			server.sendCall("GET /debug/pprof/profile?seconds="+seconds, "", admin).AssertContains(t, http.StatusBadRequest, "at most 60")
		}
	}
	if count := fixture.node.readMetric(`escrowd_http_request_duration_seconds_count{method="GET",route="/debug/pprof/{profile}"}`, admin); count != 6 {
		t.Errorf("the node has handled profile_count=%d, expected only its own 6", count)
	}
}
