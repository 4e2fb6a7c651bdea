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
	output, err := exec.CommandContext(t.Context(), "go", "run", "../../examples/checkout-go").CombinedOutput()
	if err == nil || strings.Contains(string(output), "seats returned") || !strings.Contains(string(output), "may hold its seats") {
		t.Errorf("got err=%v and output=%s", err, output)
	}
}

func TestNodeExampleRepeatsARequestThatTimedOut(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	nodeURL, err := url.Parse(startScriptedNode(t, apitest.RespondWithSuccess))
	if err != nil {
		t.Fatal(err)
	}
	var hasTimedOut atomic.Bool
	forwarder := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/grants" || hasTimedOut.Swap(true) {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusRequestTimeout)
		fmt.Fprint(writer, `{"status":408,"code":"request_timeout"}`)
	}))
	defer forwarder.Close()
	t.Setenv("ESCROWD_URL", forwarder.URL)
	output, err := exec.CommandContext(t.Context(), "node", "../../examples/checkout-node/checkout.js").CombinedOutput()
	if err != nil || !hasTimedOut.Load() {
		t.Errorf("got err=%v, hasTimedOut=%t and output=%s", err, hasTimedOut.Load(), output)
	}
}
