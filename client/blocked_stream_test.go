package client

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

// A node whose event loop is blocked fills its limit of calls, and then refuses each further one at once.
func TestOverloadRefusalsKeepAStreamOnlyWhileEveryCallEnds(t *testing.T) {
	for _, isBlocked := range []bool{true, false} {
		socket, peer := net.Pipe()
		peer.Close()
		link := newLink(&Client{}, "http://balancer", true)
		link.conn = linestream.NewConn(socket, socket, ws.StateClientSide)
		link.pending.addCall(0, &itemCall{})
		for index := range int64(5 * time.Second / tickInterval) {
			if link.pending.addCall(index+1, &itemCall{}); index > 0 || !isBlocked {
				link.pending.removeCall(index)
			}
			link.recordProgress(&result{Result: callframe.Result{Status: http.StatusServiceUnavailable}, isFailure: true})
			link.closeIfStalled()
		}
		if isClosed := link.suspectedUntil.Load() != 0; isClosed != isBlocked {
			t.Errorf("isBlocked=%t: got isClosed=%t after 5 s of overload refusals", isBlocked, isClosed)
		}
	}
}
