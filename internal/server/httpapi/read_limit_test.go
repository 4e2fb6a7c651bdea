package httpapi

import (
	"bufio"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestExportsInProgressAreBounded(t *testing.T) {
	const exportCount = 128
	var isEndless atomic.Bool
	isEndless.Store(true)
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		response := respondWithSuccess(request)
		if request.Operation == protocol.OperationListGrants && isEndless.Load() {
			if request.Query.Cursor != "" {
				time.Sleep(100 * time.Millisecond)
			}
			response.Report.NextCursor = "next"
		}
		return response
	})
	for range exportCount {
		fixture.startRead("/v1/pools/show/grants")
	}
	fixture.sendCall("HEAD /v1/pools/show/grants", "").assertContains(t, 503, "")
	isEndless.Store(false)
	waitUntil(t, "an export is admitted again", func() bool { return fixture.sendCall("GET /v1/pools/show/grants", "").status == http.StatusOK })
}

func TestListReadersShareOneResponse(t *testing.T) {
	const readerCount, poolCount = 100, 20_000
	report := &protocol.Report{}
	for index := range poolCount {
		report.Pools = append(report.Pools, protocol.PoolCounters{Pool: strings.Repeat("a", 200) + strconv.Itoa(index)})
	}
	fixture := startFixture(t, func(protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Report: report}
	})
	for range readerCount {
		fixture.startRead("/v1/pools")
	}
	var stats runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&stats); stats.HeapAlloc > readerCount*poolCount*200/2 {
		t.Errorf("heap_bytes=%d with readerCount=%d", stats.HeapAlloc, readerCount)
	}
}

// startRead reads a response's status line, and leaves the rest unread until the test ends.
func (fixture *fixture) startRead(path string) {
	fixture.t.Helper()
	connection, err := net.Dial("tcp", fixture.address)
	if err != nil {
		fixture.t.Fatal(err)
	}
	fixture.t.Cleanup(func() { connection.Close() })
	_, _ = connection.Write([]byte("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n")) // A failure shows in the read.
	if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(line, " 200 ") {
		fixture.t.Fatalf("path=%s: got line=%q err=%v", path, line, err)
	}
}
