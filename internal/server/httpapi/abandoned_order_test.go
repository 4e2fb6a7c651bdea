package httpapi

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// unreadDuration exceeds minUnreadDuration by more than a tick of the kernel's clock.
const unreadDuration = minUnreadDuration + 100*time.Millisecond

func formatPost(path, body, connectionHeader string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: %s\r\nContent-Length: %d\r\n\r\n%s", path, connectionHeader, len(body), body)
}

// A server that does not accept yet stands for a paused one. See journal/bug-copy-applies-after-423.md.
func TestOrderThatWasClosedWhileUnreadIsNotExecuted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the age of a connection's data")
	}
	t.Parallel()
	cluster := apitest.NewCluster(2, "fra", "nyc")
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	tests := []struct {
		path, body     string
		isClosed       bool
		expectedStatus string
		conn           net.Conn
	}{
		{path: "/v1/grants", body: validGrant, isClosed: true, expectedStatus: "503"},
		{path: "/v1/batch", body: `{"requests":[{"op":"grant","id":"a","pool":"show","quantity":1}]}`, isClosed: true, expectedStatus: "503"},
		{path: "/v1/grants", body: validGrant, expectedStatus: "201"},
		{path: "/v1/grants/a/confirm", body: "{}", isClosed: true, expectedStatus: "200"},
	}
	for index, test := range tests {
		tests[index].conn = dialAndSend(t, listener.Addr().String(), formatPost(test.path, test.body, "close"))
		if test.isClosed {
			_ = tests[index].conn.(*net.TCPConn).CloseWrite() // The server sees the same as after Close.
		}
	}
	time.Sleep(unreadDuration)
	backend := &apitest.Backend{Cluster: cluster, Respond: respondWithSuccess}
	apitest.Serve(t, NewServer(Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
	for _, test := range tests {
		if response, err := io.ReadAll(test.conn); !strings.HasPrefix(string(response), "HTTP/1.1 "+test.expectedStatus) {
			t.Errorf("path=%s isClosed=%t: got response=%.40q err=%v, expected status=%s", test.path, test.isClosed, response, err, test.expectedStatus)
		}
	}
}

func TestHalfClosedPipelineIsExecutedBehindASlowCall(t *testing.T) {
	t.Parallel()
	fixture := startFixture(t, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationConfirm {
			time.Sleep(unreadDuration)
		}
		return respondWithSuccess(request)
	})
	conn := dialAndSend(t, fixture.address, formatPost("/v1/grants/a/confirm", "{}", "keep-alive")+formatPost("/v1/grants", validGrant, "close"))
	_ = conn.(*net.TCPConn).CloseWrite()
	if responses, err := io.ReadAll(conn); !strings.Contains(string(responses), "HTTP/1.1 201") {
		t.Errorf("got responses=%q err=%v, expected status=201 for the grant", responses, err)
	}
}
