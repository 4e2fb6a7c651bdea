package httpapi

import (
	"net/http"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestRefusalOfADeletionReachesTheOrigin(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Query.Rejection != 0 {
			return protocol.Response{Code: request.Query.Rejection}
		}
		return respondWithSuccess(request)
	})
	fixture.sendCall("DELETE /v1/pools/show", "", `Idempotency-Key: "cleanup 1"`).assertContains(t, http.StatusConflict, "pool_in_use")
	requests := fixture.takeRequests()
	if query := requests[len(requests)-1].Query; query.Rejection != protocol.CodePoolInUse || query.DeletionKey != "cleanup 1" {
		t.Errorf("the origin got query=%+v, expected the refusal and its key", query)
	}
}

func TestRefusedDeletionWithoutAKeyAsksForOne(t *testing.T) {
	for code, status := range map[protocol.Code]int{protocol.CodePoolInUse: 409, protocol.CodePoolExists: 409, protocol.CodePoolNotFound: 404} {
		fixture := startFixture(t, func(protocol.Request) protocol.Response { return protocol.Response{Code: code} })
		fixture.sendCall("DELETE /v1/pools/show?force=true", "").assertContains(t, status, "Idempotency-Key")
	}
}

func TestDeletionWithAMalformedKeyIsNotSubmitted(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	fixture.sendCall("DELETE /v1/pools/show?force=true", "", `Idempotency-Key: ""`).assertContains(t, http.StatusBadRequest, "Idempotency-Key")
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("requests=%+v, expected none", requests)
	}
}

func TestAuditThatMayLackAReleaseRefusesNoDeletion(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationReadPools {
			for index := range response.Report.Pools {
				response.Report.Pools[index].HadDetachedHandoff = true
			}
		}
		return response
	})
	fixture.sendCall("DELETE /v1/pools/show", "").assertContains(t, http.StatusNoContent, "")
}

// The frozen shard may have lost the cancel of the allocated units, and the origin would save a refusal.
func TestAuditWithAFrozenShardDefersADeletion(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationDeletePool {
			t.Errorf("the origin got rejection=%v, expected no request", request.Query.Rejection)
		}
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationReadPools {
			for index := range response.Report.Pools {
				response.Report.Pools[index].HasFrozenShard = true
			}
		}
		return response
	})
	fixture.sendCall("DELETE /v1/pools/show", "").assertContains(t, http.StatusServiceUnavailable, `"reason":"recovering"`)
}
