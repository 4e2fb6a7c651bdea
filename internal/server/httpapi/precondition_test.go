package httpapi

import (
	"net/http"
	"testing"
)

func TestConditionalWriteIsRejected(t *testing.T) {
	fixture := startFixture(t, respondWithSuccess)
	for call, body := range map[string]string{"DELETE /v1/pools/show?force=true": "", "PUT /v1/pools/show": `{"limit":1}`, "POST /v1/grants/g/releases": "{}"} {
		for _, header := range []string{`If-Match: "zz"`, "If-None-Match: *", "If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT"} {
			fixture.sendCall(call, body, header).assertContains(t, http.StatusBadRequest, "preconditions")
		}
	}
	if requests := fixture.takeRequests(); len(requests) > 0 {
		t.Errorf("got requests=%+v: expected none", requests)
	}
}
