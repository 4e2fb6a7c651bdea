package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
)

const (
	// maxItemSize bounds an item in JSON. The largest cart has under 10 KiB.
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
	// GrantVersion is the Grant.Version that the response describes, if HasGrantVersion is set.
	GrantVersion    uint64
	HasGrantVersion bool
	// Body is a JSON document, exactly as the node sent it.
	Body []byte
}

// SendItem sends one call of the stream API, such as {"op":"confirm","grant_id":"a"}, to the home of id.
// It adds a timeout, and retries the call like any other. It is for relays, which need the response's
// bytes. A Response whose Status is not 0 is the last one from a node, also if there is an error.
func (client *Client) SendItem(ctx context.Context, id string, item []byte) (Response, error) {
	header := readItemHeader(item)
	call := takeItemCall().reset(header.Operation, id)
	line := jsontext.Value(append(call.item, item...))
	if err := line.Compact(); err != nil || !utf8.Valid(line) || line.Kind() != '{' || len(line) == len("{}") || len(line) > maxItemSize {
		return Response{}, makeInvalidRequestError("item=%.80q must be a non-empty JSON object of at most %d bytes of UTF-8", item, maxItemSize)
	}
	call.item, call.pool, call.isRemote = line, selectRoutingPool(header), header.Durability == string(DurabilityRemote)
	return client.relayItem(ctx, call)
}

// RelayCall is SendItem for escrowd's own proxy, which has parsed the call.
func (client *Client) RelayCall(ctx context.Context, members *callframe.Call) (Response, error) {
	return client.relayItem(ctx, takeItemCall().encodeCall(members))
}

// readItemHeader returns zero values for an invalid item, which the node rejects.
func readItemHeader(item []byte) *callframe.Call {
	var header struct {
		Operation  string   `json:"op"`
		Pool       string   `json:"pool"`
		Items      []Item   `json:"items"`
		AnyOf      []string `json:"any_of"`
		Durability string   `json:"durability"`
	}
	_ = json.Unmarshal(item, &header)
	return &callframe.Call{Operation: header.Operation, Pool: header.Pool, Items: convertItems(header.Items), AnyOf: header.AnyOf, Durability: header.Durability}
}

func (client *Client) relayItem(ctx context.Context, call *itemCall) (response Response, err error) {
	call.needsJSONBody = true
	err = client.executeItem(ctx, call, func() error {
		response = call.response
		response.Body = slices.Clone(response.Body)
		return nil
	})
	if errors.Is(err, ErrUnavailable) && response.Status < http.StatusInternalServerError {
		return Response{}, err // The refusal says nothing about the earlier attempts.
	}
	return response, err
}

// itemCall is a call on a grant. A link owns it from addCall until it ends the attempt.
type itemCall struct {
	ctx context.Context
	// item is an encoded callframe.Call, or a JSON object.
	item          []byte
	operation, id string
	// These are set only for a grant.
	pool, reference, channel string
	isHold                   bool

	isRead, isRemote, needsJSONBody bool
	// isCompletion is set for a confirm, extension, release or cancel, which an overload sheds last.
	isCompletion bool
	shard        *shardRoute

	// next belongs to the callQueue that holds the call.
	next         *itemCall
	attemptCount int
	ticket       latencyTicket
	isInWindow   bool
	isParked     bool
	// avoidedLink is the last one whose node could not reach the shard.
	avoidedLink *link
	// err is the first encoding error, and later the reason why an attempt has no response.
	err  error
	done chan struct{}
	// group is set during the first attempt of a call in a Batch.
	group            *callGroup
	result           *Result
	isDecidedInGroup atomic.Bool

	// A success from a stream has grant or release, and no response.Body, unless needsJSONBody is set.
	response Response
	release  Release
	grant    Grant
}

// The caller allocates the response's buffer, so that the link's reader does not have to.
var itemCallPool = sync.Pool{New: func() any {
	buffer := make([]byte, 2*typicalItemSize)
	return &itemCall{item: buffer[:0:typicalItemSize], response: Response{Body: buffer[typicalItemSize:]}, done: make(chan struct{}, 1)}
}}

func takeItemCall() *itemCall { return itemCallPool.Get().(*itemCall) }

// reset prepares call for another use, and returns it.
func (call *itemCall) reset(operation, id string) *itemCall {
	call.item, call.operation, call.id, call.pool, call.err = call.item[:0], operation, id, "", nil
	call.isRead, call.needsJSONBody, call.avoidedLink = operation == operationGet, false, nil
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

// executeItem sends call to the home of its id until it is decided. It calls handleResponse whenever an attempt has set
// call.response, and then recycles call.
func (client *Client) executeItem(ctx context.Context, call *itemCall, handleResponse func() error) error {
	if err := client.routeCall(ctx, call); err != nil {
		return err
	}
	isAbandoned, err := client.retryItem(ctx, call, false, handleResponse)
	if isAbandoned {
		return err
	}
	if errors.Is(err, errNoStream) {
		err = client.readGrantOverHTTP(ctx, call, handleResponse)
	}
	call.ctx, call.shard, call.avoidedLink = nil, nil, nil
	itemCallPool.Put(call)
	return err
}

// retryItem sends a routed call. With hasAttempt, its first attempt has already ended. isAbandoned means that a link still owns it.
func (client *Client) retryItem(ctx context.Context, call *itemCall, hasAttempt bool, handleResponse func() error) (isAbandoned bool, err error) {
	err = client.retry(ctx, call.isRead, call.getRetryQueue(), func(attemptCount int) (sendCount int, err error) {
		if hasAttempt && attemptCount == 0 {
			return call.finishAttempt(handleResponse)
		}
		startedAt := readClock()
		client.prepareAttempt(call, attemptCount, startedAt).addCall(call)
		if isAbandoned = !client.contexts.waitForSignal(ctx, call.done, startedAt); isAbandoned {
			return 1, ctx.Err()
		}
		return call.finishAttempt(handleResponse)
	})
	return isAbandoned, err
}

func (client *Client) routeCall(ctx context.Context, call *itemCall) (err error) {
	if call.err != nil {
		return call.err
	}
	call.ctx = ctx
	call.shard, err = client.findShard(ctx, call.id)
	return err
}

// prepareAttempt returns the link that should take the call.
func (client *Client) prepareAttempt(call *itemCall, attemptCount int, now time.Duration) *link {
	call.attemptCount, call.isParked, call.ticket = attemptCount, false, latencyTicket{startedAt: now}
	return client.router.selectLink(call)
}

// finishAttempt returns the results of an attempt of Client.retry that has ended.
func (call *itemCall) finishAttempt(handleResponse func() error) (sendCount int, err error) {
	if call.err != nil {
		return int(min(call.ticket.sequence, 1)), call.err
	}
	if err := handleResponse(); err != nil || call.response.Status < http.StatusMultipleChoices {
		return 1, err
	}
	return 1, decodeProblem(call.response)
}

// readGrantOverHTTP replaces the get operation, which a batch does not have.
func (client *Client) readGrantOverHTTP(ctx context.Context, read *itemCall, handleResponse func() error) error {
	var body grantBody
	result, err := client.executeCall(ctx, call{method: http.MethodGet, path: formatTarget("/v1/grants/", "grant_id", read.id, ""), output: &body})
	if err == nil {
		version, versionErr := strconv.ParseUint(result.header.Get("Escrowd-Grant-Version"), 10, 64)
		read.response = Response{Status: result.status, GrantVersion: version, HasGrantVersion: versionErr == nil, Body: body.Value}
		return handleResponse()
	}
	if problem, isProblem := errors.AsType[*Error](err); isProblem && problem.document != "" {
		read.response = Response{Status: problem.Status, Body: []byte(problem.document)}
		_ = handleResponse() // err is the result.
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
	call.signalEnd()
}

// completeAttempt ends an attempt with a copy of its result.
func (call *itemCall) completeAttempt(result *result) {
	call.response, call.err = Response{
		Status: result.Status, Replayed: result.Replayed, GrantState: State(result.GrantState),
		GrantVersion: result.GrantVersion, HasGrantVersion: result.HasGrantVersion, Body: append(call.response.Body[:0], result.Body...),
	}, nil
	if len(result.Body) == 0 {
		call.copyFields(&result.Result)
	}
	call.signalEnd()
}

var clockOrigin = time.Now()

// readClock returns a monotonic time that fits in an atomic integer.
func readClock() time.Duration { return time.Since(clockOrigin) }
