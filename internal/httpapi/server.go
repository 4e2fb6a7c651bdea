// Package httpapi serves the public HTTP API of one node.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/credentials"
	"github.com/escrowd/escrowd/internal/dashboard"
	"github.com/escrowd/escrowd/internal/poolview"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/rawio"
	"github.com/escrowd/escrowd/internal/topology"
)

const (
	readTimeout  = 10 * time.Second
	writeTimeout = 10 * time.Second
	// lingerTimeout bounds the wait for the rest of a plaintext request, whose client may be reading until EOF.
	lingerTimeout = 500 * time.Millisecond
	// idleTimeout exceeds the 60 to 90 seconds of common clients and proxies, so that they close first.
	idleTimeout    = 2 * time.Minute
	maxHeaderSize  = 8 << 10
	maxConnections = 16384
	// reservedDescriptors are left to the disk and the peers, since a node that cannot open a file stops.
	reservedDescriptors = 1024
)

// Backend is the node behind the API. Its methods are called from many goroutines at once.
type Backend interface {
	poolview.Backend
	// Execute blocks until responses[i] answers requests[i] for every i. It may keep the requests'
	// strings and Query, but neither slice.
	Execute(requests []protocol.Request, responses []protocol.Response)
	// SubmitObserved returns at once. It uses submission until its last ObserveResponse.
	SubmitObserved(submission *protocol.Submission)
	GetNodeID() topology.NodeID
	IsReady() bool
	IsOverloaded() bool
	// AdmitRequest reports false, possibly after a delay, if the node is overloaded.
	AdmitRequest() bool
	GetStatus() protocol.NodeStatus
	// Vouch declares this node's disk current for a stalled shard.
	Vouch(shard topology.ShardID) error
}

// Config holds the parameters of a Server.
type Config struct {
	Backend Backend
	Logger  *slog.Logger
	// Credentials enables TLS and bearer tokens. If it is nil, the server has neither.
	Credentials *credentials.Store
	// DevCluster enables the dashboard's fault buttons. It is nil outside dev clusters.
	DevCluster *dashboard.DevCluster
}

// Server is the HTTP server of one node.
type Server struct {
	backend     Backend
	credentials *credentials.Store
	view        *poolview.View
	dashboard   *dashboard.Dashboard
	metrics     *metrics
	http        *fasthttp.Server
	pacer       *connectionPacer
	// connectionLimit is the number of connections above which a new one gets 503 overloaded.
	connectionLimit int
	// bufferedBytes is the memory reserved by the large request bodies in progress.
	bufferedBytes atomic.Int64
	streams       streamSet
	// subsetCount is the number of clients that have asked for a subset offset.
	subsetCount atomic.Uint32
}

// NewServer returns a server that is not yet listening.
func NewServer(config Config) *Server {
	server := &Server{
		backend:     config.Backend,
		credentials: config.Credentials,
		view:        poolview.New(config.Backend),
		metrics:     newMetrics(nodeCollector{config.Backend, config.Credentials}),
		pacer:       newConnectionPacer(config.Logger),

		connectionLimit: getConnectionLimit(config.Logger),
	}
	server.dashboard = dashboard.New(dashboard.Config{
		GetCluster: config.Backend.GetCluster, View: server.view, Credentials: config.Credentials, DevCluster: config.DevCluster,
	})
	server.http = &fasthttp.Server{
		Handler:        server.handleRequest,
		ErrorHandler:   server.handleReadError,
		Logger:         redactingLogger{config.Logger},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ReadBufferSize: maxHeaderSize,
		// The excess over connectionLimit is the room in which to answer with a problem document.
		Concurrency: server.connectionLimit + server.connectionLimit/4,
		// The handler reads bodies itself, after it has checked the token and reserved the memory.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	return server
}

// getConnectionLimit returns four fifths of the descriptors that clients may use. The last fifth is for
// the connections that are being refused.
func getConnectionLimit(logger *slog.Logger) int {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // Fails only for an invalid argument.
	usableCount := descriptors.Cur - min(descriptors.Cur/4, reservedDescriptors)
	limit := int(min(maxConnections, usableCount/5*4))
	if limit < maxConnections {
		logger.Warn("the limit on open files reduces the connection limit", "open_files", descriptors.Cur, "connections", limit)
	}
	return limit
}

// Serve accepts connections from a TCP listener until Shutdown, and then returns nil. It adds TLS if the
// server has credentials.
func (server *Server) Serve(listener net.Listener) error {
	socket := rawio.Listener{TCPListener: listener.(*net.TCPListener)}
	listener = rawio.NewRetryingListener(socket, server.pacer.logger)
	if server.credentials == nil {
		return server.http.Serve(listener)
	}
	if err := socket.SetBacklog(server.pacer.coreCount * backlogPerCore); err != nil {
		return err
	}
	return server.http.Serve(tls.NewListener(&pacedListener{Listener: listener, pacer: server.pacer}, server.credentials.GetServerConfig()))
}

// Shutdown closes the listener and waits until every request in progress is answered or ctx ends.
func (server *Server) Shutdown(ctx context.Context) error {
	server.streams.isDraining.Store(true)
	return cmp.Or(server.http.ShutdownWithContext(ctx), server.streams.waitUntilDrained(ctx))
}

func (server *Server) handleRequest(request *fasthttp.RequestCtx) {
	server.pacer.requestCount.Add(1)
	defer server.pacer.requestCount.Add(-1)
	exchange := exchangePool.Get().(*exchange)
	exchange.http = request
	route := server.findRoute(exchange)
	if route != nil && server.admitCaller(exchange, route) && server.admitLoad(exchange, route) && server.readBody(exchange) && server.admitInput(exchange, route) {
		route.handle(server, exchange)
		startedAt := request.Time()
		duration := time.Since(startedAt)
		if stream, isStreamed := request.Response.BodyStream().(*lineStream); isStreamed {
			stream.handleEnd = func() { server.metrics.observeDuration(route, time.Since(startedAt)) }
		} else {
			server.metrics.observeDuration(route, duration)
		}
		if route.role == credentials.RoleSell { // Anonymous callers must not be able to start the shedding.
			server.pacer.observeAnswer(request, duration)
		}
	} else {
		discardBody(request)
	}
	server.releaseBody(exchange)
	exchange.http = nil
	exchangePool.Put(exchange)
}

// admitLoad refuses a sale while the node is overloaded. It runs before the body is parsed, which
// makes a refused batch far cheaper than a served one. Reads and administration still pass.
func (server *Server) admitLoad(exchange *exchange, route *route) bool {
	if route.role == credentials.RoleSell && !server.backend.AdmitRequest() {
		server.reject(exchange, problemOverloaded, overloadedDetail)
		return false
	}
	return true
}

// handleReadError answers a request that fasthttp could not read. The error is not repeated, because
// it may quote a header.
func (server *Server) handleReadError(request *fasthttp.RequestCtx, err error) {
	exchange := &exchange{http: request}
	timeoutError, isTimeoutError := errors.AsType[interface {
		error
		Timeout() bool
	}](err)
	recordError, _ := errors.AsType[tls.RecordHeaderError](err)
	switch _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); {
	case recordError.Conn != nil: // The client does not speak TLS, so the answer must bypass it.
		server.reject(exchange, problemInvalidRequest, "the request is not encrypted: this node requires an https:// URL")
		request.SetConnectionClose()
		_, _ = request.Response.WriteTo(recordError.Conn) // The connection closes either way.
		_ = recordError.Conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, recordError.Conn, maxDiscardedBytes) // See discardBody.
	case isTooLarge:
		server.reject(exchange, problemHeaderTooLarge, fmt.Sprintf("the request header exceeds %d bytes", maxHeaderSize))
	case isTimeoutError && timeoutError.Timeout():
		server.reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
	default:
		server.reject(exchange, problemInvalidRequest, "the request is not valid HTTP/1.1")
	}
	request.SetConnectionClose()
}

// reject answers a request that reached no shard.
func (server *Server) reject(exchange *exchange, problem *problem, detail string) {
	server.metrics.countRejection(problem)
	exchange.writeProblem(problem, detail)
}

// redactingLogger logs fasthttp's messages without their arguments, which can quote a malformed
// Authorization header even if SecureErrorLogMessage is set.
type redactingLogger struct{ logger *slog.Logger }

func (redacting redactingLogger) Printf(format string, _ ...any) {
	// Any client can cause these messages, so they are not worth more than debug level.
	redacting.logger.Debug("HTTP connection failed", "format", format)
}
