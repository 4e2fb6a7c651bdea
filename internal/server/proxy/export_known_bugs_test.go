package proxy

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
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

// The first export ends after its header, and any later one succeeds. See journal/bug-silent-filtered-export.md.
func TestKnownBugExportIsNotRepeatedIfItsNodeDiesBeforeTheFirstLine(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "was not repeated", func(t *testing.T) {
		cluster, listener := apitest.NewCluster(2, "fra"), apitest.Listen(t, &topology.Node{})
		forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
		var exportCount atomic.Int32
		endpoint := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/show/grants") && exportCount.Add(1) == 1 {
				output.Header().Set("Content-Type", httpapi.ContentTypeJSONLines)
				_ = http.NewResponseController(output).Flush()
				panic(http.ErrAbortHandler)
			}
			forwarder.ServeHTTP(output, request)
		}))
		t.Cleanup(endpoint.Close)
		for index := range cluster.Sites[0].Nodes {
			cluster.Sites[0].Nodes[index].ClientAddress = endpoint.Listener.Addr().String()
		}
		serveBackend(t, &apitest.Backend{Cluster: cluster, Respond: apitest.RespondWithSuccess}, nil, listener)
		proxy := startProxy(t, Config{Endpoints: []string{endpoint.URL}})
		readExport := func() error {
			response, err := proxy.client.Do(proxy.makeRequest("GET /v1/pools/show/grants", http.NoBody))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if _, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				t.Fatalf("got status=%d, expected an export", response.StatusCode)
			}
			return err
		}
		firstErr := readExport()
		if err := readExport(); err != nil {
			t.Fatalf("the export from a running node has err=%v", err)
		}
		if firstErr != nil {
			t.Errorf("the export without a line was not repeated: err=%v", firstErr)
		}
	})
}
