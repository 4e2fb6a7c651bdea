package httpapi

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestStreamedBatchIsTimedToItsLastResult(t *testing.T) {
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		time.Sleep(3 * heartbeatInterval)
		return respondWithSuccess(request)
	})
	fixture.sendCall("POST /v1/batch", makeGrantBatch(2), "Accept: "+ContentTypeJSONLines).assertContains(t, 200, "granted")
	metrics := fixture.sendCall("GET /metrics", "")
	metrics.assertContains(t, 200, `escrowd_http_request_duration_seconds_bucket{method="POST",route="/v1/batch",le="0.25"} 0`)
	metrics.assertContains(t, 200, `escrowd_http_request_duration_seconds_count{method="POST",route="/v1/batch"} 1`)
}

// Prometheus's rate() cannot see the increments before a series' first sample.
func TestOverloadCounterIsExportedBeforeAnyOverload(t *testing.T) {
	startFixture(t, respondWithSuccess).sendCall("GET /metrics", "").assertContains(t, 200, `escrowd_rejections_total{result="overloaded"} 0`)
}
