package proxy

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestRefusalAfterAnUndecidedAttemptIsReportedAsATimeout(t *testing.T) {
	for name, test := range map[string]struct {
		call, body string
		code       protocol.Code
		status     int
	}{
		"pool_closed":     {"POST /v1/grants", `{"id":"a","pool":"show","quantity":1}`, protocol.CodePoolClosed, http.StatusLocked},
		"grant_not_found": {"POST /v1/grants/a/confirm", "", protocol.CodeGrantNotFound, http.StatusNotFound},
		"pool_not_found":  {"POST /v1/pools/show/adjustments", `{"id":"a","delta":1}`, protocol.CodePoolNotFound, http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			var hasTimedOut atomic.Bool
			fixture := startFixture(t, func(request protocol.Request) protocol.Response {
				if request.ID == "a" && !hasTimedOut.Swap(true) {
					return protocol.Response{Code: protocol.CodeTimeout}
				}
				return protocol.Response{Code: test.code}
			})
			token := fixture.formatAuthorization(credentials.RoleAdmin)
			masked := fixture.sendCall(test.call, test.body, token)
			masked.AssertContains(t, http.StatusServiceUnavailable, `"reason":"timeout"`)
			masked.AssertContains(t, http.StatusServiceUnavailable, "its retry failed: escrowd: "+name)
			fixture.sendCall(test.call, test.body, token).AssertContains(t, test.status, name)
		})
	}
}
