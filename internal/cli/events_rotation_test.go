package cli

import (
	"context"
	"log/slog"
	"net"
	"os"
	"regexp"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestEventsCommandFollowsCARotation(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=127.0.0.1,127.0.0.2,127.0.0.3", false, "")
	cluster := apitest.NewCluster(1, "fra")
	// Each node has one event, at its own position.
	startNode := func(listener net.Listener, position uint64, pool string) *httpapi.Server {
		respond := func(request protocol.Request) protocol.Response {
			response := apitest.RespondWithSuccess(request)
			if request.Operation == protocol.OperationReadEvents {
				response.Report.Events = &protocol.EventPage{NextPosition: position + 1}
				if event := (protocol.Event{Position: position, Type: protocol.EventReleased, Pool: pool}); request.Query.Position <= position {
					response.Report.Events.Encoded, _ = event.MarshalMsg(nil)
				}
			}
			return response
		}
		server := httpapi.NewServer(httpapi.Config{
			Backend: &apitest.Backend{Cluster: cluster, Respond: respond}, Logger: slog.New(slog.DiscardHandler), Credentials: openNodeCredentials(t, "fra-0"),
		})
		apitest.Serve(t, server, listener)
		return server
	}
	listener := apitest.Listen(t, cluster.GetNode(0))
	node, address := startNode(listener, 1, "first-show"), listener.Addr().String()

	requireNoError(t, os.Symlink("credentials/ca.pem", "client-ca.pem"))
	output, err := os.Create("output")
	requireNoError(t, err)
	defer output.Close()
	root, result := NewRootCommand(), make(chan error, 1)
	root.SetArgs([]string{"events", "--follow", "--url=https://" + address, "--ca-file=client-ca.pem", "--token-file=private/read.token"})
	root.SetOut(output)
	root.SetErr(output)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { result <- root.ExecuteContext(ctx) }()
	waitForOutput := func(pattern string) {
		t.Helper()
		apitest.WaitUntil(t, "the command prints "+pattern, func() bool {
			content, err := os.ReadFile("output")
			requireNoError(t, err)
			return regexp.MustCompile(pattern).Match(content)
		})
	}
	waitForOutput("first-show")

	requireNoError(t, os.Remove("client-ca.pem"))
	waitForOutput("CA file rejected")
	for _, line := range []string{"cert new-ca", "cert issue", "cert retire-ca"} {
		checkCommandLine(t, line, false, "")
	}
	requireNoError(t, os.Symlink("credentials/ca.pem", "client-ca.pem"))
	waitForOutput("(?s)CA file rejected.*CA file loaded")
	requireNoError(t, node.Shutdown(t.Context()))
	listener, err = net.Listen("tcp", address)
	requireNoError(t, err)
	startNode(listener, 2, "second-show")
	waitForOutput("second-show")
	cancel()
	requireNoError(t, <-result)
}
