package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// maxIdleConnections is per node. Each slow item keeps its batch's connection busy.
	maxIdleConnections = 256
	idleTimeout        = time.Minute
	// dialTimeout includes the TLS handshake.
	dialTimeout = 5 * time.Second
	bufferSize  = 16 << 10
)

// transport is an http.RoundTripper for HTTP/1.1 that does its I/O on the caller's goroutine.
// http.Transport hands each request to two other goroutines: see journal/throughput.md for the cost.
// It repeats any request that fails on a reused connection, since every call of the API is idempotent.
type transport struct {
	tlsConfig *tls.Config

	mutex sync.Mutex
	// idle lists each node's unused connections, oldest first. It is nil after close.
	idle map[origin][]*connection
}

type origin struct{ scheme, address string }

type connection struct {
	net.Conn
	origin    origin
	reader    *bufio.Reader
	writer    *bufio.Writer
	idleSince time.Time
}

func newTransport(tlsConfig *tls.Config) *transport {
	return &transport{tlsConfig: tlsConfig, idle: map[origin][]*connection{}}
}

func getOrigin(target *url.URL) origin {
	return origin{target.Scheme, net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme))}
}

// RoundTrip implements http.RoundTripper. A request with a body must have GetBody.
func (transport *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	target := getOrigin(request.URL)
	reused := transport.takeIdleConnection(target)
	if reused == nil {
		return transport.dialAndExchange(target, request)
	}
	response, reuseErr := transport.exchange(reused, request)
	if reuseErr == nil || request.Context().Err() != nil {
		return response, reuseErr
	}
	// The server may have closed the connection while it was idle.
	var err error
	if request.GetBody != nil {
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	response, err = transport.dialAndExchange(target, request)
	if err == nil && isTokenRefusal(response.StatusCode) {
		_ = response.Body.Close()
		return nil, reuseErr // Client.retry must learn that the request may have taken effect.
	}
	return response, err
}

func (transport *transport) dialAndExchange(target origin, request *http.Request) (*http.Response, error) {
	dialled, err := transport.dial(request.Context(), target)
	if err != nil {
		return nil, err
	}
	return transport.exchange(dialled, request)
}

func (transport *transport) dial(ctx context.Context, target origin) (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.DialContext
	if target.scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: transport.tlsConfig}).DialContext
	}
	conn, err := dial(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: conn, origin: target, reader: bufio.NewReaderSize(conn, bufferSize), writer: bufio.NewWriterSize(conn, bufferSize)}, nil
}

func (transport *transport) exchange(conn *connection, request *http.Request) (response *http.Response, err error) {
	ctx := request.Context()
	stopWatching := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = request.Write(conn.writer); err == nil {
		err = conn.writer.Flush()
	}
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(conn.reader, request)
	}
	if err != nil {
		stopWatching()
		_ = conn.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response.Body = &responseBody{ctx: ctx, reader: response.Body, isComplete: response.Body == http.NoBody, release: func(isComplete bool) {
		if !stopWatching() || !isComplete || response.Close || !transport.addIdleConnection(conn) {
			_ = conn.Close()
		}
	}}
	return response, nil
}

// responseBody releases its connection at the first Close.
type responseBody struct {
	ctx        context.Context
	reader     io.Reader
	isComplete bool
	release    func(isComplete bool)
}

func (body *responseBody) Read(buffer []byte) (int, error) {
	count, err := body.reader.Read(buffer)
	if body.isComplete = err == io.EOF; err != nil && !body.isComplete { //nolint:errorlint // Readers return io.EOF itself.
		err = cmp.Or(context.Cause(body.ctx), err)
	}
	return count, err
}

func (body *responseBody) Close() error {
	if body.release != nil {
		body.release(body.isComplete)
		body.release = nil
	}
	return nil
}

func (transport *transport) takeIdleConnection(target origin) (conn *connection) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if idle := transport.idle[target]; len(idle) > 0 {
		conn = idle[len(idle)-1]
		transport.idle[target] = slices.Delete(idle, len(idle)-1, len(idle))
	}
	return conn
}

func (transport *transport) addIdleConnection(conn *connection) (isAdded bool) {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	if isAdded = transport.idle != nil && len(transport.idle[conn.origin]) < maxIdleConnections; isAdded {
		conn.idleSince = time.Now()
		transport.idle[conn.origin] = append(transport.idle[conn.origin], conn)
	}
	return isAdded
}

// closeIdleConnections closes the connections that have been unused for idleTimeout.
func (transport *transport) closeIdleConnections() {
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	for target, idle := range transport.idle {
		transport.idle[target] = slices.DeleteFunc(idle, func(conn *connection) bool {
			isExpired := time.Since(conn.idleSince) >= idleTimeout
			if isExpired {
				_ = conn.Close()
			}
			return isExpired
		})
	}
}

// close closes the idle connections, and makes the others close when their responses end.
func (transport *transport) close() {
	transport.mutex.Lock()
	idle := transport.idle
	transport.idle = nil
	transport.mutex.Unlock()
	for _, connections := range idle {
		for _, conn := range connections {
			_ = conn.Close()
		}
	}
}
