package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestGoExampleReportsAFailedCancel(t *testing.T) {
	t.Setenv("ESCROWD_URL", startScriptedNode(t, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationCancel {
			return protocol.Response{Code: protocol.CodePoolNotFound}
		}
		return apitest.RespondWithSuccess(request)
	}))
	output, err := exec.CommandContext(t.Context(), "go", "run", "../../examples/checkout-go", t.TempDir()).CombinedOutput()
	if err == nil || strings.Contains(string(output), "returns its cart") || !strings.Contains(string(output), "may hold its seats") {
		t.Errorf("got err=%v and output=%s", err, output)
	}
}

// runNodeExample requires the example to succeed although injectFault handles its first request with method and pathPrefix.
func runNodeExample(t *testing.T, respond func(protocol.Request) protocol.Response, method, pathPrefix string, injectFault http.HandlerFunc) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	nodeURL, err := url.Parse(startScriptedNode(t, respond))
	if err != nil {
		t.Fatal(err)
	}
	var hasFailed atomic.Bool
	forwarder := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != method || !strings.HasPrefix(request.URL.Path, pathPrefix) || hasFailed.Swap(true) {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			return
		}
		injectFault(writer, request)
	}))
	defer forwarder.Close()
	t.Setenv("ESCROWD_URL", forwarder.URL)
	output, err := exec.CommandContext(t.Context(), "node", "../../examples/checkout-node/checkout.js").CombinedOutput()
	if err != nil || !hasFailed.Load() {
		t.Errorf("got err=%v, hasFailed=%t and output=%s", err, hasFailed.Load(), output)
	}
}

func TestNodeExampleRepeatsARequestThatTimedOut(t *testing.T) {
	runNodeExample(t, apitest.RespondWithSuccess, http.MethodPost, "/v1/grants", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusRequestTimeout)
		fmt.Fprint(writer, `{"status":408,"code":"request_timeout"}`)
	})
}

func TestNodeExampleAcceptsThatItsRepeatedDeletionFindsNoPool(t *testing.T) {
	runNodeExample(t, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationDeletePool {
			return protocol.Response{Code: protocol.CodePoolNotFound, Replayed: true}
		}
		return apitest.RespondWithSuccess(request)
	}, http.MethodDelete, "/v1/pools/", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
}
