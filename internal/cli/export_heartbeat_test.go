package cli

import (
	"log/slog"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// The node reads a page every pageDelay, but no grant matches. See journal/bug-silent-filtered-export.md.
func TestExportContinuesBetweenDistantMatches(t *testing.T) {
	longtest.SkipByDefault(t)
	const pageCount, pageDelay = 100, 100 * time.Millisecond
	cluster := apitest.NewCluster(1, "fra")
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	backend := &apitest.Backend{Cluster: cluster, Respond: func(request protocol.Request) protocol.Response {
		response := apitest.RespondWithSuccess(request)
		if request.Operation == protocol.OperationListGrants && len(request.Query.Cursor) < pageCount {
			time.Sleep(pageDelay)
			response.Report.NextCursor = request.Query.Cursor + "x"
		}
		return response
	}}
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	t.Setenv("ESCROWD_URL", "http://"+listener.Addr().String())
	runRemoteSteps(t, []remoteStep{{"pool export show --state expired --timeout 2s", 0, ""}})
}
