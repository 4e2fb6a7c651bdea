package client

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// A node whose event loop is blocked fills its limit of calls, and then refuses each further one at once.
func TestKnownBugOverloadRefusalsKeepTheStreamToABlockedNode(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is still usable", func(t *testing.T) {
		const blockedTime = time.Minute
		socket, peer := net.Pipe()
		peer.Close()
		blocked := newLink(&Client{}, "http://balancer", true)
		blocked.conn, blocked.pending[0] = linestream.NewConn(socket, socket, ws.StateClientSide), &itemCall{}
		for range blockedTime / tickInterval {
			blocked.recordProgress(&result{Status: http.StatusServiceUnavailable, isFailure: true})
			blocked.closeIfStalled()
		}
		if blocked.suspectedUntil.Load() == 0 {
			t.Errorf("the stream is still usable after blockedTime=%v with a pending call and only overload refusals", blockedTime)
		}
	})
}
