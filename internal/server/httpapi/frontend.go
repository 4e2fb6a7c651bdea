package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
<<<<<<< HEAD
	"strings"
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
	"net"
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	readTimeout  = 10 * time.Second
	writeTimeout = 10 * time.Second
	// lingerTimeout bounds the wait for the rest of a request that could not be read.
	lingerTimeout = 500 * time.Millisecond
	// idleTimeout exceeds the 60 to 90 seconds of common clients and proxies, so that they close first.
<<<<<<< HEAD
	idleTimeout   = 2 * time.Minute
	maxHeaderSize = 8 << 10
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	idleTimeout    = 2 * time.Minute
	maxHeaderSize  = 8 << 10
	maxConnections = 16384
	// reservedDescriptors are left to the disk and the peers, since a node that cannot open a file stops.
	reservedDescriptors = 1024
=======
	idleTimeout    = 2 * time.Minute
	maxHeaderSize  = 16 << 10 // A query with the names of 200 pools must fit.
	maxConnections = 16384
	// reservedDescriptors are left to the disk and the peers, since a node that cannot open a file stops.
	reservedDescriptors = 1024
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
)

// Frontend reads, routes and limits requests, for both a Server and a proxy.
type Frontend struct {
	http           *fasthttp.Server
	countRejection func(*Problem)
	// connectionLimit is the number of connections above which a new one gets 503 overloaded.
	connectionLimit int
	// socketCount counts each accepted socket until it is closed, also after fasthttp has passed it to a stream.
	socketCount atomic.Int64
	bodyBudget  bodyBudget
	shedCounts  shedCounts
	// unusedConnections is the set of net.Conn that have not begun a request.
	unusedConnections sync.Map
	// lifetime ends with the first drainConnections.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

<<<<<<< HEAD
func newFrontend(handleRequest fasthttp.RequestHandler, countRejection func(*problem), logger *slog.Logger) *frontend {
	front := &frontend{countRejection: countRejection, connectionLimit: getConnectionLimit(logger)}
	front.lifetime, front.endLifetime = context.WithCancel(context.Background())
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func newFrontend(handleRequest fasthttp.RequestHandler, countRejection func(*problem), logger *slog.Logger) *frontend {
	front := &frontend{countRejection: countRejection, connectionLimit: getConnectionLimit(logger)}
=======
// NewFrontend returns a Frontend that is not yet listening. countRejection is called for each rejected request or batch item.
func NewFrontend(handleRequest fasthttp.RequestHandler, countRejection func(*Problem), logger *slog.Logger) *Frontend {
	front := &Frontend{countRejection: countRejection, connectionLimit: getConnectionLimit(logger)}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	front.http = &fasthttp.Server{
		Handler:        supportHTTP10(front.limitConnections(handleRequest)),
		ErrorHandler:   front.handleReadError,
		ConnState:      front.trackConnection,
		Logger:         redactingLogger{logger},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ReadBufferSize: maxHeaderSize,
<<<<<<< HEAD
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		// The excess over connectionLimit is the room in which to answer with a problem document.
		Concurrency: front.connectionLimit + front.connectionLimit/4,
=======
		// The excess over connectionLimit is the room in which to respond with a problem document.
		Concurrency: front.connectionLimit + front.connectionLimit/4,
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		// The handler reads bodies itself, after it has checked the token and reserved the memory.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	return front
}

<<<<<<< HEAD
// handleReadError answers a request that fasthttp could not read. The error is not repeated, because
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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

// admitConnection rejects the first request of a connection beyond the limit. fasthttp does not count streams.
func (front *frontend) admitConnection(exchange *exchange, streamCount int) bool {
	if exchange.http.ConnRequestNum() == 1 && int(front.http.GetOpenConnectionsCount())+streamCount > front.connectionLimit {
		exchange.http.SetConnectionClose()
		front.shedCounts[shedConnectionLimit].Add(1)
		front.reject(exchange, problemOverloaded, fmt.Sprintf("the server has more than %d connections", front.connectionLimit))
		return false
	}
	return true
}

// handleReadError answers a request that fasthttp could not read. The error is not repeated, because
=======
// RegisterMetrics adds escrowd_shed_total to registry.
func (front *Frontend) RegisterMetrics(registry prometheus.Registerer) {
	front.shedCounts.registerMetrics(registry)
}

// ServePlaintext accepts connections from a TCP listener until DrainConnections, and then returns nil.
func (front *Frontend) ServePlaintext(listener net.Listener, logger *slog.Logger) error {
	socket := newBacklogMonitor(listener)
	return front.serveListener(rawio.NewRetryingListener(socket, logger), socket, logger)
}

// GetConnectionLimit returns the number of connections above which a new one is refused.
func (front *Frontend) GetConnectionLimit() int { return front.connectionLimit }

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

// AdmitConnection rejects the first request of a connection beyond the limit. fasthttp does not count streams.
func (front *Frontend) AdmitConnection(exchange *Exchange, streamCount int) bool {
	if exchange.http.ConnRequestNum() == 1 && int(front.http.GetOpenConnectionsCount())+streamCount > front.connectionLimit {
		exchange.http.SetConnectionClose()
		front.shedCounts[shedConnectionLimit].Add(1)
		front.Reject(exchange, problemOverloaded, fmt.Sprintf("the server has more than %d connections", front.connectionLimit))
		return false
	}
	return true
}

// handleReadError responds to a request that fasthttp could not read. The error is not repeated, because
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
// it may quote a header.
func (front *Frontend) handleReadError(request *fasthttp.RequestCtx, err error) {
	exchange := &Exchange{http: request}
	timeoutError, isTimeoutError := errors.AsType[interface {
		error
		Timeout() bool
	}](err)
	recordError, _ := errors.AsType[tls.RecordHeaderError](err)
	switch _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); {
	case recordError.Conn != nil: // The client does not speak TLS, so the response must bypass it.
		front.Reject(exchange, problemInvalidRequest, "the request is not encrypted: this node requires an https:// URL")
		request.SetConnectionClose()
		_, _ = request.Response.WriteTo(recordError.Conn) // The connection closes either way.
<<<<<<< HEAD
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		_ = recordError.Conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, recordError.Conn, maxDiscardedBytes) // See discardBody.
=======
		_ = recordError.Conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, recordError.Conn, maxDiscardedBytes) // See DiscardBody.
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	case isTooLarge:
		front.Reject(exchange, problemHeaderTooLarge, fmt.Sprintf("the request header exceeds %d bytes", maxHeaderSize))
	case isTimeoutError && timeoutError.Timeout():
<<<<<<< HEAD
		front.reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
	case errors.Is(err, io.EOF), strings.HasSuffix(err.Error(), io.EOF.Error()): // fasthttp does not wrap the EOF of a chunk.
		// An intermediary may have truncated a valid request, whose other attempts can take effect.
		front.reject(exchange, problemRequestTimeout, "the connection ended before the request did")
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		front.reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
=======
		front.Reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	default:
		front.Reject(exchange, problemInvalidRequest, "the request is not valid HTTP/1.1")
	}
	closeAfterResponse(request)
}

// closeAfterResponse ends a connection that may have unread input, in a way that lets the response arrive.
func closeAfterResponse(request *fasthttp.RequestCtx) {
	request.SetConnectionClose()
	getSocket(request.Conn()).SetDrainOnClose(lingerTimeout)
}

// Reject responds to a request that reached no shard.
func (front *Frontend) Reject(exchange *Exchange, problem *Problem, detail string) {
	front.countRejection(problem)
	exchange.writeProblem(problem, detail)
}

// redactingLogger logs fasthttp's messages without their arguments, which can quote a malformed
// Authorization header even if SecureErrorLogMessage is set.
type redactingLogger struct{ logger *slog.Logger }

func (redacting redactingLogger) Printf(format string, _ ...any) {
	// Any client can cause these messages, so they are not worth more than debug level.
	redacting.logger.Debug("HTTP connection failed", "format", format)
}
