package cli

import (
	"log/slog"
	"os/exec"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// startScriptedNode returns the URL of a node whose shards are replaced by respond.
func startScriptedNode(t *testing.T, respond func(protocol.Request) protocol.Response) string {
	backend := &apitest.Backend{Cluster: apitest.NewCluster(1, "fra"), Respond: respond}
	listener := apitest.Listen(t, backend.Cluster.GetNode(0))
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	return "http://" + listener.Addr().String()
}

func TestProxyResponseFailsCommandsAndExample(t *testing.T) {
	longtest.SkipByDefault(t)
	proxy := apitest.StartProxy(t, startScriptedNode(t, nil))
	t.Setenv("ESCROWD_URL", proxy.URL)
	t.Setenv("ESCROWD_CA_FILE", proxy.CAPath)
	t.Setenv("NODE_EXTRA_CA_CERTS", proxy.CAPath)
	for name, response := range apitest.ProxyResponses {
		proxy.Response.Store(&response)
		t.Run("commands/"+name, func(t *testing.T) {
			runRemoteSteps(t, []remoteStep{
				{"pool delete p --force --timeout 5s", exitFailure, "http_error"},
				{"pool create p 1 --timeout 5s", exitFailure, "http_error"},
				{"grant cancel a --timeout 5s", exitFailure, "http_error"},
			})
		})
		t.Run("example/"+name, func(t *testing.T) {
			if _, err := exec.LookPath("node"); err != nil {
				t.Skip(err)
			}
			output, err := exec.CommandContext(t.Context(), "node", "../../examples/checkout-node/checkout.js").CombinedOutput()
			if err == nil || strings.Contains(string(output), "order 0") || !strings.Contains(string(output), "http_error: PUT") {
				t.Errorf("got err=%v and output=%s", err, output)
			}
		})
	}
}
