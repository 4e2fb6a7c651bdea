package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// A page that ends while it skips refusals is incomplete, although every shard responds.
func TestEventsCommandSkipsRefusalsForLongerThanItsTimeout(t *testing.T) {
	longtest.SkipByDefault(t)
	const pageCount, pageDuration = 30, 100 * time.Millisecond
	startRemoteCluster(t)
	nodeURL, err := url.Parse(strings.Split(os.Getenv("ESCROWD_URL"), ",")[0])
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			forwarder.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		cursor := request.URL.Query().Get("cursor")
		if cursor == api.CursorNow {
			fmt.Fprintf(writer, `{"events":[],"next_cursor":"%d","complete":true}`, pageCount)
			return
		}
		time.Sleep(pageDuration)
		pageIndex, _ := strconv.Atoi(cursor)
		fmt.Fprintf(writer, `{"events":[],"next_cursor":"%d","complete":%t}`, pageIndex+1, pageIndex+1 == pageCount)
	}))
	defer balancer.Close()
	cursorPath := t.TempDir() + "/cursor"
	root := NewRootCommand()
	root.SetArgs([]string{"events", "--timeout", "2s", "--url", balancer.URL, "--cursor-file", cursorPath})
	root.SetErr(io.Discard)
	requireNoError(t, root.ExecuteContext(t.Context()))
	if cursor, err := os.ReadFile(cursorPath); err != nil || string(cursor) != fmt.Sprintln(pageCount) {
		t.Errorf("got cursor=%q and err=%v, expected %d", cursor, err, pageCount)
	}
}
