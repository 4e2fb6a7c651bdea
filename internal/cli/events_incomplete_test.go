package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestEventsCommandEndsBesideAStoppedShardWhileOthersSell(t *testing.T) {
	longtest.SkipByDefault(t)
	startRemoteCluster(t)
	nodeURL, err := url.Parse(strings.Split(os.Getenv("ESCROWD_URL"), ",")[0])
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			forwarder.ServeHTTP(writer, request)
			return
		}
		time.Sleep(50 * time.Millisecond)
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"events":[],"next_cursor":"%d","complete":false}`, time.Now().UnixNano())
	}))
	defer balancer.Close()
	root := NewRootCommand()
	root.SetArgs([]string{"events", "--timeout", "2s", "--url", balancer.URL})
	root.SetErr(io.Discard)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := root.ExecuteContext(ctx); ctx.Err() != nil || GetExitCode(err) != exitUnavailable {
		t.Errorf("err=%v and contextErr=%v, expected exit code 4 after the timeout", err, ctx.Err())
	}
}
