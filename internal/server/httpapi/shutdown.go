package httpapi

import (
	"context"
	"net"
	"time"

	"github.com/valyala/fasthttp"
)

// firstRequestTimeout is how long a stopping server waits for the first byte of a connection's first request. fasthttp
// alone waits 5 s, and browsers and connection pools open connections that they never use.
const firstRequestTimeout = 50 * time.Millisecond

func (front *Frontend) trackConnection(conn net.Conn, state fasthttp.ConnState) {
	if state == fasthttp.StateIdle || state == fasthttp.StateActive { // In the later states, another goroutine may read.
		conn.(*clientConn).isIdle = state == fasthttp.StateIdle
	}
	switch state {
	case fasthttp.StateNew:
		front.unusedConnections.Store(conn, nil)
	case fasthttp.StateIdle:
		getSocket(conn).RespondedAt = time.Now()
	default:
		front.unusedConnections.Delete(conn)
	}
}

// DrainConnections closes the listener and waits until every request in progress has its response or ctx ends.
func (front *Frontend) DrainConnections(ctx context.Context) error {
	defer front.endLifetime()
	defer time.AfterFunc(firstRequestTimeout, func() {
		for conn := range front.unusedConnections.Range {
			_ = getSocket(conn.(net.Conn)).Close()
		}
	}).Stop()
	return front.http.ShutdownWithContext(ctx)
}
