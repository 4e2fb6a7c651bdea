package httpapi

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

// suspendDelay is the idle time after which a connection leaves fasthttp, where it occupies two buffers, a request
// context and a grown stack. See journal/idle-connections.md.
const suspendDelay = time.Second

// clientConn is a connection as fasthttp sees it. fasthttp closes it after suspendDelay without a request, which only suspends it.
type clientConn struct {
	net.Conn
	resumer *resumeListener
	// isIdle is set between a response and the first byte of the next request.
	isIdle bool
	// hasIdleTimeout makes the next Close a suspension. A shutdown calls Close from another goroutine.
	hasIdleTimeout atomic.Bool
	// isResumed is set once fasthttp has restarted its count of the connection's requests.
	isResumed bool
	// unread is the part of firstByte that has ended a suspension, and that Read has not returned.
	unread    []byte
	firstByte [1]byte
}

// unwrapConn returns the *tls.Conn or *rawio.Conn of conn.
func unwrapConn(conn net.Conn) net.Conn {
	if client, isClient := conn.(*clientConn); isClient {
		return client.Conn
	}
	return conn
}

// isInitialRequest reports whether request is among the first count of its connection.
func isInitialRequest(request *fasthttp.RequestCtx, count uint64) bool {
	return request.ConnRequestNum() <= count && !request.Conn().(*clientConn).isResumed
}

func (conn *clientConn) Read(buffer []byte) (int, error) {
	if len(conn.unread) > 0 {
		count := copy(buffer, conn.unread)
		conn.unread = conn.unread[count:]
		return count, nil
	}
	count, err := conn.Conn.Read(buffer)
	if conn.isIdle && count == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		conn.hasIdleTimeout.Store(true)
	}
	return count, err
}

func (conn *clientConn) Close() error {
	if conn.hasIdleTimeout.Swap(false) {
		go conn.waitForRequest()
		return nil
	}
	return conn.Conn.Close()
}

// waitForRequest returns the connection to fasthttp, or closes it after idleTimeout or at a shutdown.
func (conn *clientConn) waitForRequest() {
	resumer := conn.resumer
	stopWatching := context.AfterFunc(resumer.lifetime, func() { _ = conn.Conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(resumer.timeout)) // A failure shows in the read.
	count, _ := conn.Conn.Read(conn.firstByte[:])
	if stopWatching() && count > 0 {
		conn.unread, conn.isResumed = conn.firstByte[:], true
		select {
		case resumer.connections <- conn:
			return
		case <-resumer.lifetime.Done():
		}
	}
	_ = conn.Conn.Close()
}

// resumeListener accepts the suspended connections on which a request has begun.
type resumeListener struct {
	address     net.Addr
	connections chan *clientConn
	// timeout ends a suspension.
	timeout     time.Duration
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func newResumeListener(lifetime context.Context, address net.Addr, timeout time.Duration) *resumeListener {
	listener := &resumeListener{address: address, connections: make(chan *clientConn), timeout: timeout}
	listener.lifetime, listener.endLifetime = context.WithCancel(lifetime)
	return listener
}

func (listener *resumeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-listener.connections:
		return conn, nil
	case <-listener.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (listener *resumeListener) Close() error {
	listener.endLifetime()
	return nil
}

func (listener *resumeListener) Addr() net.Addr { return listener.address }

// clientListener accepts a clientConn for each new connection.
type clientListener struct {
	net.Listener
	resumer *resumeListener
}

func (listener clientListener) Accept() (net.Conn, error) {
	conn, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &clientConn{Conn: conn, resumer: listener.resumer}, nil
}
