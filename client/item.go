package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

const (
	// maxItemSize leaves room in a line for timeout_ms. The largest cart has under 10 KiB.
	maxItemSize = linestream.MaxLineSize * 3 / 4
	// typicalItemSize holds a grant, or its response.
	typicalItemSize = 160
)

// Response is a node's response to one item.
type Response struct {
	Status int
	// Replayed is set if an earlier request saved this response.
	Replayed bool
	// GrantState is the current state, beside a replayed grant, confirm or extension.
	GrantState State
	// Body is a JSON document, exactly as the node sent it.
	Body []byte
}

// SendItem sends one call of the stream API, such as {"op":"confirm","grant_id":"a"}, to the home of id.
// It adds timeout_ms, and retries the call like any other. It is for relays, which need the response's
// bytes. A Response whose Status is not 0 is the last one from a node, also if there is an error.
func (client *Client) SendItem(ctx context.Context, id string, item []byte) (Response, error) {
	operation, pool := readItemHeader(item)
	call := takeItemCall(operation)
	line := jsontext.Value(append(call.line, item...))
	if err := line.Compact(); err != nil || !utf8.Valid(line) || line.Kind() != '{' || len(line) == len("{}") || len(line) > maxItemSize {
		return Response{}, makeInvalidRequestError("item=%.80q must be a non-empty JSON object of at most %d bytes of UTF-8", item, maxItemSize)
	}
	call.line, call.pool = line[:len(line)-1], pool
	var response Response
	err := client.executeItem(ctx, id, call, func(received Response) error {
		response = Response{received.Status, received.Replayed, received.GrantState, append(response.Body[:0], received.Body...)}
		return nil
	})
	if errors.Is(err, ErrUnavailable) && response.Status < http.StatusInternalServerError {
		return Response{}, err // The refusal says nothing about the earlier attempts.
	}
	return response, err
}

// itemCall is a call on a grant. A link owns it from addCall until it sends on done.
type itemCall struct {
	ctx context.Context
	// line is the JSON object without its closing brace.
	line   []byte
	isRead bool
	// isCompletion is set for a confirm, extension, release or cancel, which an overload sheds last.
	isCompletion bool
	shard        *shardRoute
	// pool is "" unless the call is a grant.
	pool string

	// next belongs to the callQueue that holds the call.
	next         *itemCall
	attemptCount int
	ticket       latencyTicket
	isInWindow   bool
	isParked     bool
	// avoidedLink is the last one whose node could not reach the shard.
	avoidedLink *link
	response    Response
	// err is the first encoding error, and later the reason why an attempt has no response.
	err  error
	done chan struct{}
}

// The caller allocates the response's buffer, so that the link's reader does not have to.
var itemCallPool = sync.Pool{New: func() any {
	buffer := make([]byte, 2*typicalItemSize)
	return &itemCall{line: buffer[:0:typicalItemSize], response: Response{Body: buffer[typicalItemSize:]}, done: make(chan struct{}, 1)}
}}

func takeItemCall(operation string) *itemCall {
	call := itemCallPool.Get().(*itemCall)
	call.line, call.isRead, call.pool, call.err = call.line[:0], operation == "get", "", nil
	call.isCompletion = admission.GetItemClass(operation) == admission.ClassCompletion
	return call
}

// getRetryQueue keeps completions from waiting behind the retries of orders.
func (call *itemCall) getRetryQueue() *retryQueue {
	if call.isCompletion {
		return call.shard.completionRetries
	}
	return call.shard.retries
}

// executeItem sends call to the home of id until it is decided. It passes each response to
// handleResponse, which must not keep the body.
func (client *Client) executeItem(ctx context.Context, id string, call *itemCall, handleResponse func(Response) error) error {
	if call.err != nil {
		return call.err
	}
	if len(call.line) > maxItemSize {
		return makeInvalidRequestError("the call has size=%d as JSON, expected at most %d bytes", len(call.line), maxItemSize)
	}
	shard, err := client.findShard(ctx, id)
	if err != nil {
		return err
	}
	call.ctx, call.shard = ctx, shard
	isAbandoned := false
	err = client.retry(ctx, call.isRead, call.getRetryQueue(), func(attemptCount int) (sendCount int, err error) {
		startedAt := readClock()
		call.attemptCount, call.isParked, call.ticket = attemptCount, false, latencyTicket{startedAt: startedAt}
		client.router.selectLink(call).addCall(call)
		if !client.contexts.waitForSignal(ctx, call.done, startedAt) {
			isAbandoned = true
			return 1, ctx.Err()
		}
		if call.err != nil {
			return int(min(call.ticket.sequence, 1)), call.err
		}
		if err := handleResponse(call.response); err != nil || call.response.Status < http.StatusMultipleChoices {
			return 1, err
		}
		return 1, decodeProblem(call.response)
	})
	if !isAbandoned {
		call.ctx, call.shard, call.avoidedLink = nil, nil, nil
		itemCallPool.Put(call)
	}
	if errors.Is(err, errNoStream) {
		return client.readGrantOverHTTP(ctx, id, handleResponse)
	}
	return err
}

// readGrantOverHTTP replaces the get operation, which a batch does not have.
func (client *Client) readGrantOverHTTP(ctx context.Context, id string, handleResponse func(Response) error) error {
	var body grantBody
	result, err := client.executeCall(ctx, call{method: http.MethodGet, path: formatTarget("/v1/grants/", "grant_id", id, ""), output: &body})
	if err == nil {
		return handleResponse(Response{Status: result.status, Body: body.Value})
	}
	if problem, isProblem := errors.AsType[*Error](err); isProblem && problem.document != "" {
		_ = handleResponse(Response{Status: problem.Status, Body: []byte(problem.document)}) // err is the result.
	}
	return err
}

// grantBody is an undecoded Grant.
type grantBody struct{ jsontext.Value }

func (body *grantBody) isRecognized() bool {
	var grant Grant
	return json.Unmarshal(body.Value, &grant) == nil && grant.isRecognized()
}

// getTimeout returns the time that remains until the deadline of ctx.
func getTimeout(ctx context.Context, now time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return deadline.Sub(clockOrigin) - now
	}
	return math.MaxInt64
}

// failAttempt ends an attempt that got no response.
func (call *itemCall) failAttempt(err error) {
	if call.ctx.Err() == nil && !errors.Is(err, errNoStream) {
		call.shard.latency.recordFailure(call.ticket, readClock())
	} else {
		call.shard.latency.forgetRequest(call.ticket)
	}
	call.endAttempt(err)
}

func (call *itemCall) endAttempt(err error) {
	call.err = err
	call.done <- struct{}{}
}

// completeAttempt ends an attempt with a copy of its result.
func (call *itemCall) completeAttempt(result *result, now time.Duration) {
	switch {
	case call.isParked:
	case result.isFailure:
		call.shard.latency.recordFailure(call.ticket, now)
	default:
		call.shard.latency.recordResponse(call.ticket, now)
	}
	call.response, call.err = Response{result.Status, result.Replayed, result.GrantState, append(call.response.Body[:0], result.Body...)}, nil
	call.done <- struct{}{}
}

var clockOrigin = time.Now()

// readClock returns a monotonic time that fits in an atomic integer.
func readClock() time.Duration { return time.Since(clockOrigin) }
