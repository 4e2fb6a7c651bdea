package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	readTimeout  = 10 * time.Second
	writeTimeout = 10 * time.Second
	// lingerTimeout bounds the wait for the rest of a request that could not be read.
	lingerTimeout = 500 * time.Millisecond
	// idleTimeout exceeds the 60 to 90 seconds of common clients and proxies, so that they close first.
	idleTimeout   = 2 * time.Minute
	maxHeaderSize = 16 << 10 // A query with the names of 200 pools must fit.
	// intermediaryHeaderSize is the room beyond maxHeaderSize for the headers of a proxy, which names itself in Via.
	intermediaryHeaderSize = 1 << 10
)

// Frontend reads, routes and limits requests, for both a Server and a proxy.
type Frontend struct {
	http           *fasthttp.Server
	countRejection func(*Problem)
	queue          *admission.Queue
	// getRoom is that of admission.NewQueue.
	getRoom func(admission.Class) int
	// acceptBarrier is valid unless barrierErr is set.
	acceptBarrier *rawio.PollBarrier
	barrierErr    error
	pacer         *connectionPacer
	// connectionLimit is the number of connections above which a new one gets 503 overloaded.
	connectionLimit int
	// socketCount counts each accepted socket until it is closed, also after fasthttp has passed it to a stream.
	socketCount atomic.Int64
	bodyBudget  bodyBudget
	shedCounts  shedCounts
	// unusedConnections is the set of net.Conn that have not begun a request.
	unusedConnections sync.Map
	// lifetime ends with the first DrainConnections.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewFrontend returns a Frontend that is not yet listening. countRejection is called for each rejected request or batch item.
func NewFrontend(handleRequest fasthttp.RequestHandler, countRejection func(*Problem), logger *slog.Logger) *Frontend {
	front := &Frontend{countRejection: countRejection, connectionLimit: getConnectionLimit(logger)}
	front.lifetime, front.endLifetime = context.WithCancel(context.Background())
	front.pacer, front.getRoom = newConnectionPacer(), func(admission.Class) int { return math.MaxInt }
	roundBarrier, roundErr := rawio.NewPollBarrier(front.lifetime)
	acceptBarrier, acceptErr := rawio.NewPollBarrier(front.lifetime)
	front.acceptBarrier, front.barrierErr = acceptBarrier, errors.Join(roundErr, acceptErr)
	front.queue = admission.NewQueue(func(class admission.Class) int { return front.getRoom(class) }, roundBarrier.WaitForPoller)
	front.http = &fasthttp.Server{
		Handler:        closeAfterUndeclaredBody(supportHTTP10(front.limitConnections(front.limitHeaderSize(handleRequest)))),
		ErrorHandler:   front.handleReadError,
		ConnState:      front.trackConnection,
		Logger:         redactingLogger{logger},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    suspendDelay,
		ReadBufferSize: maxHeaderSize + intermediaryHeaderSize,
		// The handler reads bodies itself, after it has checked the token and reserved the memory.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	return front
}

// RegisterMetrics adds escrowd_shed_total to registry.
func (front *Frontend) RegisterMetrics(registry prometheus.Registerer) {
	front.shedCounts.registerMetrics(registry)
}

// ServePlaintext accepts connections from a TCP listener until DrainConnections, and then returns nil.
func (front *Frontend) ServePlaintext(listener net.Listener, logger *slog.Logger) error {
	return front.serveSocket(listener, nil, logger)
}

// serveSocket adds TLS unless config is nil.
func (front *Frontend) serveSocket(listener net.Listener, config *tls.Config, logger *slog.Logger) error {
	if front.barrierErr != nil {
		return front.barrierErr
	}
	socket := newBacklogMonitor(listener)
	paced := &pacedListener{
		Listener: rawio.NewRetryingListener(countingListener{socket, front}, logger),
		pacer:    front.pacer, waitForPoller: front.acceptBarrier.WaitForPoller, shedCounts: &front.shedCounts, setBacklog: socket.SetBacklog,
		isOverloaded: front.queue.IsOverloaded, policy: plaintextPolicy,
	}
	if config == nil {
		return front.serveListener(paced, socket, logger)
	}
	paced.policy = tlsPolicy
	if err := socket.SetBacklog(front.pacer.coreCount * tlsPolicy.burstBacklog); err != nil {
		return err
	}
	return front.serveListener(tls.NewListener(paced, config), socket, logger)
}

// GetConnectionLimit returns the number of connections above which a new one is refused.
func (front *Frontend) GetConnectionLimit() int { return front.connectionLimit }

func (front *Frontend) limitHeaderSize(handleRequest fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(request *fasthttp.RequestCtx) {
		header := &request.Request.Header
		size := len(header.Method()) + len(header.RequestURI()) + len("  HTTP/1.1\r\n") + len(header.RawHeaders())
		if size > maxHeaderSize && len(header.Peek("Via")) == 0 {
			front.handleReadError(request, &fasthttp.ErrSmallBuffer{})
			return
		}
		handleRequest(request)
	}
}

// handleReadError responds to a request that fasthttp could not read. The error is not repeated, because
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
	case isTooLarge:
		front.Reject(exchange, problemHeaderTooLarge, fmt.Sprintf("the request header exceeds %d bytes", maxHeaderSize))
	case isTimeoutError && timeoutError.Timeout():
		front.Reject(exchange, problemRequestTimeout, fmt.Sprintf("the request did not arrive within timeout=%s", readTimeout))
	case errors.Is(err, io.EOF), strings.HasSuffix(err.Error(), io.EOF.Error()): // fasthttp does not wrap the EOF of a chunk.
		// An intermediary may have truncated a valid request, whose other attempts can take effect.
		front.Reject(exchange, problemRequestTimeout, "the connection ended before the request did")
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
