package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/linestream"
)

const (
	// fullMessageSize is the size at which a message or a batch takes no further call.
	fullMessageSize = 60 << 10
	// serverTimeout is the node's own limit on a call. A later deadline is not worth sending.
	serverTimeout = 4 * time.Second
)

// errNoStream means that something between the client and the node refuses the upgrade.
var errNoStream = &Error{Status: http.StatusUpgradeRequired, Code: "upgrade_required", Detail: "the endpoint does not support WebSocket"}

// result is one line from a node.
type result struct {
	Index int64 `json:"index"`
	// Count is the number of consecutive calls that have this result.
	Count    int64          `json:"count"`
	Leader   string         `json:"leader"`
	Status   int            `json:"status"`
	Replayed bool           `json:"replayed"`
	Body     jsontext.Value `json:"body"`
	// isFailure is set for a 503 that the shard or the node caused, and isUnreachable unless that was an overload.
	isFailure, isUnreachable bool
}

func (target *result) decodeLine(line []byte) error {
	*target = result{Count: 1, Body: target.Body[:0]}
	if err := json.Unmarshal(line, target); err != nil {
		return err
	}
	isFinal := target.Status >= http.StatusOK
	if target.Index < 0 || target.Count < 1 || target.Count > linestream.MaxLineSize || target.Status < http.StatusContinue || isFinal && target.Body.Kind() != '{' {
		return fmt.Errorf("line=%.80q is not a result", line)
	}
	if target.Status == http.StatusServiceUnavailable {
		err := decodeProblem(Response{Status: target.Status, Body: target.Body})
		target.isFailure = !errors.Is(err, ErrRightsUnreachable)
		target.isUnreachable = target.isFailure && !errors.Is(err, ErrOverloaded)
	}
	return nil
}

func (client *Client) dialStream(url string, timeout time.Duration) (conn *linestream.Conn, nodeName string, err error) {
	request, err := client.makeRequest(client.lifetime, http.MethodGet, url+linestream.Path, nil, nil)
	if err != nil {
		return nil, "", err
	}
	var refusal error
	dialer := ws.Dialer{
		Timeout: timeout, TLSConfig: client.tlsConfig, Header: ws.HandshakeHeaderHTTP(request.Header),
		OnHeader: func(key, value []byte) error {
			if strings.EqualFold(string(key), linestream.NodeHeader) {
				nodeName = string(value)
			}
			return nil
		},
		OnStatusError: func(_ int, _ []byte, response io.Reader) { refusal = readUpgradeRefusal(request, response) },
	}
	socket, buffered, _, err := dialer.Dial(client.lifetime, "ws"+strings.TrimPrefix(request.URL.String(), "http"))
	if refusal != nil {
		return nil, "", refusal
	}
	if err != nil {
		return nil, "", err
	}
	var source io.Reader = socket
	if buffered != nil {
		source = buffered
	}
	return linestream.NewConn(socket, source, ws.StateClientSide), nodeName, nil
}

// readUpgradeRefusal returns errNoStream, unless a node gave a reason that would also refuse a batch.
func readUpgradeRefusal(request *http.Request, encoded io.Reader) error {
	response, err := http.ReadResponse(bufio.NewReader(encoded), request) //nolint:bodyclose // The dialer closes the socket.
	if err != nil {
		return err
	}
	problem, _ := errors.AsType[*Error](checkResponse(response, contentTypeProblem))
	if problem != nil && !problem.Is(ErrUnexpectedResponse) && (isTokenRefusal(problem.Status) || problem.Is(ErrUnavailable)) {
		return problem
	}
	return errNoStream
}

// cloneTLSConfig keeps HTTP/2 out of the negotiation, since it has no upgrade.
func cloneTLSConfig(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.NextProtos = nil
	}
	return config
}

// runStream reads results until the stream fails.
func (link *link) runStream(conn *linestream.Conn) (err error) {
	defer context.AfterFunc(link.client.lifetime, conn.Close)()
	link.mutex.Lock()
	link.conn, link.usesBatches = conn, false
	link.isOpen.Store(true)
	link.markResponsive()
	link.mutex.Unlock()

	var writer sync.WaitGroup
	ended := make(chan struct{})
	writer.Go(func() { link.writeCalls(conn, ended) })
	var decoded result
	for err == nil {
		var lines []byte
		if lines, err = conn.ReadLines(); err == nil {
			err = link.handleLines(lines, &decoded)
		}
	}
	conn.Close()
	close(ended)
	writer.Wait()
	return err
}

// writeCalls sends whatever is queued, so messages grow with the load and a lone call is not delayed.
func (link *link) writeCalls(conn *linestream.Conn, ended <-chan struct{}) {
	var message []byte
	var nextIndex int64
	for {
		var isDue bool
		if message, isDue = link.takeMessage(message[:0], &nextIndex); !isDue {
			select {
			case <-link.wakeup:
				// The results of one message wake many callers. Yielding lets their next calls share a write.
				if link.hasPendingCalls() {
					runtime.Gosched()
				}
			case <-ended:
				return
			}
		} else if conn.WriteMessage(message) != nil {
			conn.Close()
			return
		}
	}
}

func (link *link) hasPendingCalls() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return len(link.pending) > 0
}

// takeMessage moves calls from queued to pending, and drops those whose callers have left. An empty
// message that is due is a keepalive.
func (link *link) takeMessage(message []byte, nextIndex *int64) (_ []byte, isDue bool) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.isFailing.Load() {
		return message, false // Copies of its calls would only add to the backlog of an unresponsive node.
	}
	takenCount, now := 0, time.Now()
	for ; takenCount < len(link.queued) && len(message) < fullMessageSize; takenCount++ {
		call := link.queued[takenCount]
		if err := call.ctx.Err(); err != nil {
			call.failAttempt(err)
			continue
		}
		message = append(message, call.line...)
		if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline && deadline.Sub(now) < serverTimeout {
			message = strconv.AppendInt(append(message, `,"timeout_ms":`...), max(deadline.Sub(now).Milliseconds(), 0)+1, 10)
		}
		message = append(message, "}\n"...)
		link.pending[*nextIndex] = call
		*nextIndex++
	}
	link.dropQueued(takenCount)
	if isDue = len(message) > 0 || link.idleTime >= keepaliveInterval; isDue {
		link.idleTime = 0
	}
	return message, isDue
}

// dropQueued requires the mutex.
func (link *link) dropQueued(count int) {
	clear(link.queued[:count])
	if count == len(link.queued) {
		link.queued = link.queued[:0]
	} else {
		link.queued = link.queued[count:]
	}
}

func (link *link) handleLines(lines []byte, decoded *result) error {
	link.mutex.Lock()
	link.failureCount = 0
	link.markResponsive()
	link.mutex.Unlock()
	now := readClock()
	for line := range bytes.Lines(lines) {
		if err := decoded.decodeLine(line); err != nil {
			return err
		}
		for offset := range decoded.Count {
			if call := link.takePending(decoded.Index+offset, decoded.Status, now); call != nil {
				link.learnLeader(call.shard, decoded)
				link.deliverResult(call, decoded, now)
			}
		}
	}
	return nil
}

// takePending returns the call that a final status completes, or nil.
func (link *link) takePending(index int64, status int, now time.Duration) *itemCall {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	call := link.pending[index]
	switch {
	case call == nil: // It has timed out.
	case status == http.StatusProcessing:
		call.isParked = true
		call.shard.latency.forgetRequest(call.ticket)
	case status >= http.StatusOK:
		delete(link.pending, index)
		link.responseTimeout = max(minResponseTimeout, min(link.responseTimeout, 2*(now-call.ticket.startedAt)))
		return call
	}
	return nil
}

// learnLeader relies on a node naming the leader whenever it forwards a call inside its site.
func (link *link) learnLeader(shard *shardRoute, decoded *result) {
	if decoded.Leader != "" {
		shard.setLeader(link.client.router.findNode(decoded.Leader))
	} else if node := link.node.Load(); decoded.Status < http.StatusMultipleChoices && node != nil && node.siteIndex == shard.siteIndex {
		shard.setLeader(link.client.router.findNode(node.name))
	}
}

func (link *link) deliverResult(call *itemCall, decoded *result, now time.Duration) {
	if decoded.isUnreachable && !call.isParked && !hasEnded(call.ctx) {
		// A leader that cannot reach its own shard may be cut off from its peers. A forwarder still serves others.
		if call.avoidedLink = link; link.client.router.findLeaderLink(call.shard) == link {
			link.suspectNode()
		}
	}
	call.completeAttempt(decoded, now)
}
