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

func TestExportTimeoutLimitsOnlySilence(t *testing.T) {
	longtest.SkipByDefault(t)
	const pageCount, pageDelay = 30, 100 * time.Millisecond
	cluster := apitest.NewCluster(1, "fra", "iad")
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	backend := &apitest.Backend{Cluster: cluster, Respond: func(request protocol.Request) protocol.Response {
		response := apitest.RespondWithSuccess(request)
		switch {
		case request.Operation != protocol.OperationListGrants:
		case request.Query.Shard.GetSiteIndex() == 1:
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		case request.Pool == "stalled" && request.Query.Cursor != "":
			<-t.Context().Done()
		case len(request.Query.Cursor) < pageCount:
			time.Sleep(pageDelay)
			response.Report.NextCursor = request.Query.Cursor + "x"
		default:
			response.Report.Grants[0].ID = "last"
		}
		return response
	}}
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	t.Setenv("ESCROWD_URL", "http://"+listener.Addr().String())
	runRemoteSteps(t, []remoteStep{
		{"pool export slow --partial --timeout 2s", exitUnavailable, "last show 2 granted"},
		{"pool export stalled --partial --timeout 1s", exitFailure, "grants of reachable shards are missing too"},
	})
}
