package proxy

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The caller's idleTimeout stands for a balancer's. See journal/bug-silent-filtered-export.md.
func TestKnownBugPlainExportIsSilentBetweenMatches(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "sent no byte", func(t *testing.T) {
		const pageDelay, idleTimeout = 10 * time.Millisecond, 200 * time.Millisecond
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		node := startNode(t, nil, func(request protocol.Request) protocol.Response {
			response := apitest.RespondWithSuccess(request)
			if request.Operation == protocol.OperationListGrants && ctx.Err() == nil {
				time.Sleep(pageDelay)
				response.Report.NextCursor = request.Query.Cursor + "x"
			}
			return response
		})
		proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}})
		response, err := proxy.client.Do(proxy.makeRequest("GET /v1/pools/show/grants?state=expired", http.NoBody).WithContext(ctx))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		time.AfterFunc(idleTimeout, cancel)
		if _, err := response.Body.Read(make([]byte, 1)); err != nil && ctx.Err() != nil {
			t.Errorf("the export sent no byte within idleTimeout=%v", idleTimeout)
		}
	})
}
