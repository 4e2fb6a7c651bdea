package httpapi

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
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

// frontend reads, routes and limits requests, for both a Server and a Relay.
type frontend struct {
	http           *fasthttp.Server
	countRejection func(*problem)
	// connectionLimit is the number of connections above which a new one gets 503 overloaded.
	connectionLimit int
	bodyBudget      bodyBudget
	shedCounts      shedCounts
	// unusedConnections is the set of net.Conn that have not begun a request.
	unusedConnections sync.Map
}

func newFrontend(handleRequest fasthttp.RequestHandler, countRejection func(*problem), logger *slog.Logger) *frontend {
	front := &frontend{countRejection: countRejection, connectionLimit: getConnectionLimit(logger)}
	front.http = &fasthttp.Server{
		Handler:        supportHTTP10(handleRequest),
		ErrorHandler:   front.handleReadError,
		ConnState:      front.trackConnection,
		Logger:         redactingLogger{logger},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ReadBufferSize: maxHeaderSize,
		// The excess over connectionLimit is the room in which to answer with a problem document.
		Concurrency: front.connectionLimit + front.connectionLimit/4,
		// The handler reads bodies itself, after it has checked the token and reserved the memory.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	return front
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
// it may quote a header.
func (front *frontend) handleReadError(request *fasthttp.RequestCtx, err error) {
	exchange := &exchange{http: request}
	timeoutError, isTimeoutError := errors.AsType[interface {
		error
		Timeout() bool
	}](err)
	recordError, _ := errors.AsType[tls.RecordHeaderError](err)
	switch _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); {
	case recordError.Conn != nil: // The client does not speak TLS, so the answer must bypass it.
		front.reject(exchange, problemInvalidRequest, "the request is not encrypted: this node requires an https:// URL")
		request.SetConnectionClose()
		_, _ = request.Response.WriteTo(recordError.Conn) // The connection closes either way.
		_ = recordError.Conn.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, recordError.Conn, maxDiscardedBytes) // See discardBody.
	case isTooLarge:
		front.reject(exchange, problemHeaderTooLarge, fmt.Sprintf("the request header exceeds %d bytes", maxHeaderSize))
	case isTimeoutError && timeoutError.Timeout():
		front.reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
	default:
		front.reject(exchange, problemInvalidRequest, "the request is not valid HTTP/1.1")
	}
	request.SetConnectionClose()
}

// reject answers a request that reached no shard.
func (front *frontend) reject(exchange *exchange, problem *problem, detail string) {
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
