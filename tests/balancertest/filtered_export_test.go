//go:build balancers

package balancertest

import (
	"bufio"
	"io"
	"net/http"
	"testing"
)

func TestNginxRelaysFilteredExportWithoutBuffering(t *testing.T) {
	const expected = `{"id":"@fra:hold"}` + "\n"
	fixture := startNginxWithStub(t, func(output http.ResponseWriter, request *http.Request) {
		output.Header().Set("X-Accel-Buffering", "no")
		_, _ = io.WriteString(output, expected)
		_ = http.NewResponseController(output).Flush()
		<-request.Context().Done()
	})
	response, err := fixture.openResponse(http.MethodGet, fixture.balancerURL+"/v1/pools/show/grants?state=held", "")
	requireNoError(t, err)
	defer response.Body.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); err != nil || line != expected {
		t.Errorf("got line=%q and err=%v, expected %q before the export's end", line, err, expected)
	}
}
