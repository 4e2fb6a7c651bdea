package httpapi

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/dashboard"
	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	contentTypeJSON    = "application/json"
	contentTypeProblem = "application/problem+json"
	// ContentTypeJSONLines is the type of exports and streamed batches.
	ContentTypeJSONLines = "application/x-ndjson"

	// ReplayedHeader marks the response to a repeated call.
	ReplayedHeader     = "Idempotent-Replayed"
	grantStateHeader   = "Escrowd-Grant-State"
	grantVersionHeader = "Escrowd-Grant-Version"

	maxUnsentBytes = 32 << 10
)

// Exchange is one request, its response and their reusable buffers.
type Exchange struct {
	http *fasthttp.RequestCtx
	// parameter is the route's decoded path parameter.
	parameter string
	query     url.Values
	// scope is that of the token, once a node has authorized it.
	scope      credentials.Scope
	body       bytes.Buffer
	bodyReader io.LimitedReader
	// upload is nil unless the body exceeds smallBodySize.
	upload *upload
	// hasPassedQueue is set once the admission queue has admitted or refused the request.
	hasPassedQueue bool
	// readSlot is valid only on a route that has isLargeRead.
	readSlot *readSlot
	decoder  bodyDecoder
	object   object
	request  [1]protocol.Request
	response [1]protocol.Response
	output   []byte
}

var exchangePool = sync.Pool{New: func() any { return new(Exchange) }}

// AcquireExchange returns a pooled Exchange for request. The handler must call ReleaseExchange before it returns.
func AcquireExchange(request *fasthttp.RequestCtx) *Exchange {
	exchange := exchangePool.Get().(*Exchange)
	exchange.http, exchange.hasPassedQueue = request, false
	return exchange
}

// ReleaseExchange frees the body's memory reservation and returns exchange to its pool.
func (front *Frontend) ReleaseExchange(exchange *Exchange) {
	front.releaseBody(exchange)
	front.delayUnqueuedResponse(exchange)
	exchange.http, exchange.scope = nil, credentials.Scope{}
	exchangePool.Put(exchange)
}

// GetRequestCtx returns the underlying request and response.
func (exchange *Exchange) GetRequestCtx() *fasthttp.RequestCtx { return exchange.http }

// GetParameter returns the route's decoded path parameter.
func (exchange *Exchange) GetParameter() string { return exchange.parameter }

// GetSocket returns the caller's TCP connection.
func (exchange *Exchange) GetSocket() *rawio.Conn { return getSocket(exchange.http.Conn()) }

// CloneBody returns a copy of the bytes that ReadBody has read.
func (exchange *Exchange) CloneBody() []byte { return bytes.Clone(exchange.body.Bytes()) }

// getBody returns the request body without the byte order mark that some editors save in a file.
func (exchange *Exchange) getBody() []byte {
	return bytes.TrimPrefix(exchange.body.Bytes(), []byte("\ufeff"))
}

// parseBody returns the members of the request body.
func (exchange *Exchange) parseBody() *object {
	exchange.decoder.parseBody(exchange.getBody(), &exchange.object)
	return &exchange.object
}

// getIdempotencyKey returns the header's value, or nil if it is absent or empty.
func (exchange *Exchange) getIdempotencyKey() []byte {
	if key := exchange.http.Request.Header.Peek("Idempotency-Key"); len(key) > 0 {
		return key
	}
	return nil
}

// writeOutput responds with a JSON document that was appended to exchange.output[:0].
func (exchange *Exchange) writeOutput(status int, output []byte) {
	response := &exchange.http.Response
	response.SetStatusCode(status)
	if status == http.StatusNoContent {
		return
	}
	if status < http.StatusBadRequest {
		response.Header.SetContentType(contentTypeJSON)
	} else {
		response.Header.SetContentType(contentTypeProblem)
	}
	switch status {
	case http.StatusServiceUnavailable:
		response.Header.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		response.Header.Set("WWW-Authenticate", `Bearer realm="escrowd"`)
	}
	exchange.setBody(append(output, '\n'))
}

func (exchange *Exchange) setBody(output []byte) {
	if cap(output) <= maxBodySize {
		exchange.output = output
	}
	if len(output) <= smallBodySize {
		exchange.http.SetBody(output)
	} else {
		exchange.http.Response.SetBodyRaw(bytes.Clone(output)) // SetBody's buffer would stay with an idle connection.
	}
}

// writeDocument responds with the JSON encoding of a document off the hot path.
func (exchange *Exchange) writeDocument(document any) {
	output, err := json.Marshal(document, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err) // Documents hold only strings, integers, finite floats and booleans.
	}
	exchange.writeOutput(http.StatusOK, output)
}

// writeFile responds with an embedded file.
func (exchange *Exchange) writeFile(contentType string, content []byte) {
	header := &exchange.http.Response.Header
	header.SetContentType(contentType)
	header.Set("Content-Security-Policy", dashboard.ContentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	exchange.http.Response.SetBodyRaw(content)
}

func (exchange *Exchange) writeProblem(problem *Problem, detail string) {
	exchange.writeOutput(problem.status, problem.appendDocument(exchange.output[:0], detail))
}

func (exchange *Exchange) writeResponse(request *protocol.Request, response *protocol.Response) {
	header := makeResultHeader(request, response)
	exchange.setResultHeaders(&header)
	exchange.writeOutput(header.Status, appendResponse(exchange.output[:0], request, response))
}

func (exchange *Exchange) setResultHeaders(result *Result) {
	header := &exchange.http.Response.Header
	if result.Replayed {
		header.Set(ReplayedHeader, "true")
	}
	if result.GrantState != "" {
		header.Set(grantStateHeader, result.GrantState)
	}
	if result.HasGrantVersion {
		header.Set(grantVersionHeader, strconv.FormatUint(result.GrantVersion, 10))
	}
}

// writePoolRefusal responds with the problem for code, about the pool in the path.
func (exchange *Exchange) writePoolRefusal(code protocol.Code) {
	exchange.writeResponse(&protocol.Request{Pool: exchange.parameter}, &protocol.Response{Code: code})
}

const bufferingHeader = "X-Accel-Buffering"

func (exchange *Exchange) setLineHeaders() {
	exchange.http.SetContentType(ContentTypeJSONLines)
	exchange.http.Response.Header.Set(bufferingHeader, "no") // nginx would otherwise delay heartbeats and results.
}

// WriteLines responds with JSON Lines, which appendLines produces after the handler has returned.
// The stream ends after the output of the first call that returns an error. Unless that is io.EOF,
// the connection closes without the final chunk, which HTTP clients report as a failure.
//
// The response may be long, and its reader may do slow work for each line. TCP shows a reader's progress only in steps
// of 64 KiB or more, so only idleTimeout without any ends the response.
func (exchange *Exchange) WriteLines(appendLines func(output []byte) ([]byte, error)) {
	exchange.GetSocket().SetUnsentLimit(maxUnsentBytes)
	exchange.http.Response.ImmediateHeaderFlush = true // The first line may take longer than a client waits for a header.
	exchange.writeLinesWithin(idleTimeout, appendLines)
}

// writeLinesWithin is WriteLines with a timeout for each chunk.
func (exchange *Exchange) writeLinesWithin(timeout time.Duration, appendLines func(output []byte) ([]byte, error)) {
	exchange.setLineHeaders()
	exchange.http.SetBodyStream(&lineStream{connection: exchange.http.Conn(), timeout: timeout, appendLines: appendLines, handleEnd: func() {}}, -1)
}

// RunAfterResponse calls action at once, unless the response is streamed after the handler has returned.
func (exchange *Exchange) RunAfterResponse(action func()) {
	stream, isStreamed := exchange.http.Response.BodyStream().(*lineStream)
	if !isStreamed {
		action()
		return
	}
	previous := stream.handleEnd
	stream.handleEnd = func() { previous(); action() }
}

type lineStream struct {
	connection  net.Conn
	timeout     time.Duration
	appendLines func(output []byte) ([]byte, error)
	buffer      []byte
	unread      []byte
	err         error
	// handleEnd is called once, when the response has ended or its connection has failed.
	handleEnd func()
}

func (stream *lineStream) Close() error {
	stream.handleEnd()
	return nil
}

func (stream *lineStream) Read(destination []byte) (int, error) {
	for len(stream.unread) == 0 {
		if stream.err != nil {
			return 0, stream.err
		}
		stream.buffer, stream.err = stream.appendLines(stream.buffer[:0])
		stream.unread = stream.buffer
	}
	// The timeout applies to each chunk, because a long export is not a slow reader.
	if err := stream.connection.SetWriteDeadline(time.Now().Add(stream.timeout)); err != nil {
		return 0, err
	}
	count := copy(destination, stream.unread)
	stream.unread = stream.unread[count:]
	return count, nil
}
