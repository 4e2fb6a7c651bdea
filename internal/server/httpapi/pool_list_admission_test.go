package httpapi

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestListThatWaitedForTheTableIsAdmittedAgain(t *testing.T) {
	var hasReadShard atomic.Bool
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		hasReadShard.Store(true)
		return respondWithSuccess(request)
	})
	// The first list starts the table's polling, so the overload begins while it waits.
	fixture.server.queue = admission.NewQueue(func(admission.Class) int {
		if hasReadShard.Load() {
			return 0
		}
		return 1
	}, func() {})
	fixture.sendCall("GET /v1/pools", "").assertContains(t, http.StatusServiceUnavailable, "overloaded")
}
