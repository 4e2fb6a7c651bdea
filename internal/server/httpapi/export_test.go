package httpapi

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestExportOutlastsASlowReader(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationListGrants { // Together these exceed the buffers of a socket.
			response.Report.Grants = slices.Repeat(response.Report.Grants, 50_000)
		}
		return response
	})
	response, err := fixture.client.Do(fixture.makeRequest("GET /v1/pools/show/grants", http.NoBody))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for end := time.Now().Add(writeTimeout + 2*time.Second); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err = io.CopyN(io.Discard, response.Body, 100)
	}
	if byteCount, err := io.Copy(io.Discard, response.Body); err != nil {
		t.Errorf("the export ended after byteCount=%d: %v", byteCount, err)
	}
}
