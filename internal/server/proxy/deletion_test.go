package proxy

import (
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// A key of the proxy's own would differ between the attempts of one caller.
func TestDeletionHasTheKeyOfItsCallerOrNone(t *testing.T) {
	keys := make(chan string, 16)
	node := startNode(t, nil, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationDeletePool {
			keys <- request.Query.DeletionKey
		}
		return apitest.RespondWithSuccess(request)
	})
	proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}})
	for expected, headers := range map[string][]string{"": nil, "cleanup": {"Idempotency-Key: cleanup"}} {
		proxy.sendCall("DELETE /v1/pools/show?force=true", "", headers...).AssertContains(t, http.StatusNoContent, "")
		if key := <-keys; key != expected {
			t.Errorf("the origin got key=%q, expected %q", key, expected)
		}
	}
}
