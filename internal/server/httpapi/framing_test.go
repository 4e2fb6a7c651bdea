package httpapi

import (
	"bytes"
	"compress/gzip"
	"io"
	"net"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestUndeclaredBodyOfARejectedRequestIsNoRequest(t *testing.T) {
	const inner = "POST /v1/grants/a/releases HTTP/1.1\r\nHost: localhost\r\n\r\n"
	fixture := startFixture(t, respondWithSuccess)
	for _, outer := range []string{
		"POST /v1/absent HTTP/1.1\r\nTransfer-Encoding: identity", "GET /healthz HTTP/1.1\r\nTransfer-Encoding: identity",
		"POST /v1/absent HTTP/1.0\r\nConnection: keep-alive",
	} {
		connection := dialAndSend(t, fixture.address, outer+"\r\nHost: localhost\r\n\r\n"+inner)
		_ = connection.(*net.TCPConn).CloseWrite()
		response, _ := io.ReadAll(connection)
		if requests := fixture.takeRequests(); len(requests) > 0 || strings.Count(string(response), "HTTP/1.1 ") != 1 {
			t.Errorf("request=%q: got response=%q and requests=%+v, expected one response and no call", outer, response, requests)
		}
	}
}

// fasthttp queues 2,048 compressions per thread.
func TestConcurrentCompressionsAreAllComplete(t *testing.T) {
	longtest.SkipByDefault(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	plain, start := bytes.Repeat([]byte("pool "), 300), make(chan struct{})
	var callers sync.WaitGroup
	var report sync.Once
	for range 6000 {
		callers.Go(func() {
			<-start
			var actual []byte
			reader, err := gzip.NewReader(bytes.NewReader(compressBody(plain)))
			if err == nil {
				actual, err = io.ReadAll(reader)
			}
			if !bytes.Equal(actual, plain) {
				report.Do(func() { t.Errorf("got size=%d and err=%v, expected %d", len(actual), err, len(plain)) })
			}
		})
	}
	var slow []byte // The other callers queue up behind it.
	for number := range int64(8_000_000) {
		slow = strconv.AppendInt(slow, number*number%999_983, 10)
	}
	close(start)
	compressBody(slow)
	callers.Wait()
}
