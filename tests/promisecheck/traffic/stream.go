package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// StreamDriver speaks the documented stream protocol itself. Unlike the Go client, it sends each call to the
// endpoint, which must then forward most of them.
type StreamDriver struct {
	dialer ws.Dialer
	// streams maps an Endpoint to its *nodeStream.
	streams sync.Map
}

type nodeStream struct {
	// semaphore guards the other fields. A caller can stop waiting for it, as a dial to a paused node holds it.
	semaphore chan struct{}
	conn      net.Conn
	// responses is indexed by the number of a call on conn.
	responses []chan record.Response
}

// NewStreamDriver returns a driver that connects on demand.
func NewStreamDriver(credentials Credentials) *StreamDriver {
	header := http.Header{"Authorization": {"Bearer " + credentials.Token}}
	return &StreamDriver{dialer: ws.Dialer{TLSConfig: credentials.TLS.Clone(), Header: ws.HandshakeHeaderHTTP(header)}}
}

// GetName implements Driver.
func (*StreamDriver) GetName() string { return "stream" }

// SupportsOperation implements Driver.
func (*StreamDriver) SupportsOperation(operation record.Operation) bool { return isItem(operation) }

// Close implements Driver.
func (driver *StreamDriver) Close() {
	for _, value := range driver.streams.Range {
		stream := value.(*nodeStream)
		if stream.semaphore <- struct{}{}; stream.conn != nil {
			stream.conn.Close()
		}
		<-stream.semaphore
	}
}

// SendRequest implements Driver.
func (driver *StreamDriver) SendRequest(ctx context.Context, endpoint Endpoint, request record.Request) record.Response {
	value, _ := driver.streams.LoadOrStore(endpoint, &nodeStream{semaphore: make(chan struct{}, 1)})
	line, _ := json.Marshal(encodeItem(request))
	responses := make(chan record.Response, 1)
	if err := driver.writeCall(ctx, value.(*nodeStream), endpoint, append(line, '\n'), responses); err != nil {
		return record.Response{Error: err.Error()}
	}
	return waitForResponse(ctx, responses)
}

func (driver *StreamDriver) writeCall(ctx context.Context, stream *nodeStream, endpoint Endpoint, line []byte, responses chan record.Response) error {
	select {
	case stream.semaphore <- struct{}{}:
		defer func() { <-stream.semaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if stream.conn == nil {
		// A node sends nothing before the first call, so the dialer has buffered nothing.
		conn, _, _, err := driver.dialer.Dial(ctx, "ws"+strings.TrimPrefix(endpoint.URL, "http")+"/v1/stream")
		if err != nil {
			return err
		}
		stream.conn = conn
		go func() { stream.failCalls(stream.readResults(conn)) }()
	}
	stream.responses = append(stream.responses, responses)
	_ = stream.conn.SetWriteDeadline(time.Now().Add(AttemptTimeout)) // The write reports a closed connection.
	err := wsutil.WriteClientText(stream.conn, line)
	if err != nil {
		stream.conn.Close()
	}
	return err
}

func (stream *nodeStream) readResults(conn net.Conn) error {
	defer conn.Close()
	// A reply to a control frame could interleave with a call.
	source := struct {
		io.Reader
		io.Writer
	}{conn, io.Discard}
	for {
		message, _, err := wsutil.ReadServerData(source)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(message) {
			stream.deliverResult(line)
		}
	}
}

// deliverResult ignores a line that is no final result. The progress check reports the call that it leaves open.
func (stream *nodeStream) deliverResult(line []byte) {
	result := struct {
		itemResult
		Index, Count uint
	}{Count: 1}
	if json.Unmarshal(line, &result) != nil || result.Status < http.StatusOK {
		return
	}
	stream.semaphore <- struct{}{}
	defer func() { <-stream.semaphore }()
	callCount := uint(len(stream.responses))
	completeCalls(stream.responses[min(result.Index, callCount):min(result.Index+result.Count, callCount)], result.getResponse())
}

func (stream *nodeStream) failCalls(err error) {
	stream.semaphore <- struct{}{}
	defer func() { <-stream.semaphore }()
	completeCalls(stream.responses, record.Response{Error: err.Error()})
	stream.conn, stream.responses = nil, nil
}

func completeCalls(calls []chan record.Response, response record.Response) {
	for _, call := range calls {
		if call != nil {
			call <- response
		}
	}
	clear(calls)
}
