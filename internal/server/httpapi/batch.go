package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	batchPath = "/v1/batch"
	// streamLinger is how long the first results of a streamed batch wait for the others. Most
	// batches finish within it and are sent in one write.
	streamLinger = 500 * time.Microsecond
	// heartbeatInterval is the longest time without output in a streamed batch. It lets a client tell a slow
	// item from a paused node.
	heartbeatInterval = 100 * time.Millisecond
)

// errItemShed is the error of a valid item for whose class the server has no room.
var errItemShed = errors.New(overloadedDetail)

type invalidItem struct {
	index int
	err   error
}

// Batch holds the items of one POST /v1/batch.
type Batch struct {
	// Requests, responses and itemIndexes describe the valid items.
	Requests     []protocol.Request
	responses    []protocol.Response
	itemIndexes  []int
	invalidItems []invalidItem
	// appendResult is like Server.appendResult, for a completed request.
	appendResult func(output []byte, requestIndex int) []byte

	// Completed gets the index in Requests of each request that has its result. A send never blocks.
	Completed chan int
	// The remaining fields are used only by streamed batches.
	pendingCount int
	timer        *time.Timer
}

var batchPool = sync.Pool{New: func() any {
	return &Batch{Completed: make(chan int, maxBatchItems), timer: time.NewTimer(heartbeatInterval)}
}}

func (batch *Batch) addItem(request protocol.Request, err error) {
	index := len(batch.Requests) + len(batch.invalidItems)
	if err != nil {
		batch.invalidItems = append(batch.invalidItems, invalidItem{index, err})
		return
	}
	batch.Requests = append(batch.Requests, request)
	batch.itemIndexes = append(batch.itemIndexes, index)
}

// Recycle must not be called while the backend may still write a response.
func (batch *Batch) Recycle() {
	batch.Requests, batch.itemIndexes, batch.invalidItems = batch.Requests[:0], batch.itemIndexes[:0], nil
	batch.appendResult = nil
	batchPool.Put(batch)
}

// ParseBatch returns the request's batch, or rejects the request and returns nil.
func (front *Frontend) ParseBatch(exchange *Exchange) *Batch {
	batch := batchPool.Get().(*Batch)
	hasOrderRoom := front.getRoom(admission.ClassOrder) > 0
	addItem := func(request protocol.Request, err error) {
		if err == nil {
			err = applyScope(exchange.scope, &request)
		}
		if err == nil && !hasOrderRoom && request.Operation.GetClass() != admission.ClassCompletion {
			err = errItemShed
		}
		batch.addItem(request, err)
	}
	if err := exchange.decoder.parseBatch(exchange.getBody(), addItem); err != nil {
		problem := problemInvalidRequest
		if errors.Is(err, errBatchTooLarge) {
			problem = problemTooLarge
		}
		front.Reject(exchange, problem, err.Error())
		batch.Recycle()
		return nil
	}
	return batch
}

func (server *Server) handleBatch(exchange *Exchange) {
	batch := server.ParseBatch(exchange)
	if batch == nil {
		return
	}
	batch.responses = slices.Grow(batch.responses[:0], len(batch.Requests))[:len(batch.Requests)]
	isStreamed := exchange.AcceptsLines()
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		if isStreamed {
			output = appendRouting(output, batch.responses[requestIndex].Routing)
		}
		return server.appendResult(output, &batch.Requests[requestIndex], &batch.responses[requestIndex])
	}
	if isStreamed {
		if len(batch.Requests) > 0 {
			server.backend.Submit(batch.Requests, batch.responses, batch.Completed)
		}
		server.StreamBatch(exchange, batch)
		return
	}
	if len(batch.Requests) > 0 {
		server.backend.Execute(batch.Requests, batch.responses)
	}
	server.WriteOrderedResults(exchange, batch)
}

// WriteOrderedResults responds with the results of a completed batch in the order of its items, and recycles it.
func (front *Frontend) WriteOrderedResults(exchange *Exchange, batch *Batch) {
	output := exchange.output[:0]
	output = append(output, `{"results":[`...)
	invalidItems, requestIndex := batch.invalidItems, 0
	for index := range len(batch.Requests) + len(batch.invalidItems) {
		if index > 0 {
			output = append(output, ',')
		}
		output = append(output, '{')
		if len(invalidItems) > 0 && invalidItems[0].index == index {
			output = front.appendInvalidResult(output, invalidItems[0].err)
			invalidItems = invalidItems[1:]
		} else {
			output = batch.appendResult(output, requestIndex)
			requestIndex++
		}
	}
	exchange.writeOutput(http.StatusOK, append(output, "]}"...))
	batch.Recycle()
}

// appendResult appends the last members of a result object, and closes it.
func (server *Server) appendResult(output []byte, request *protocol.Request, response *protocol.Response) []byte {
	if err := server.findIDError(request, response); err != nil {
		return server.appendInvalidResult(output, err)
	}
	server.metrics.countResponse(request.Operation, response)
	header := makeResultHeader(request, response)
	return append(appendResponse(appendResultHeader(output, &header), request, response), '}')
}

// appendRouting appends the members that follow the index of a result line, each with its comma.
func appendRouting(output []byte, routing protocol.Routing) []byte {
	if routing.IsSpread {
		output = append(output, `"spread":true,`...)
	}
	if routing.Load > 0 {
		output = append(appendInteger(output, `"load":`, int64(routing.Load)), ',')
	}
	return output
}

// appendResultHeader appends the members of a result object up to the value of its body.
func appendResultHeader(output []byte, result *Result) []byte {
	output = appendInteger(output, `"status":`, int64(result.Status))
	if result.Replayed {
		output = append(output, `,"replayed":true`...)
	}
	if result.GrantState != "" {
		output = appendString(append(output, `,"grant_state":`...), result.GrantState)
	}
	if result.HasGrantVersion {
		output = strconv.AppendUint(append(output, `,"grant_version":`...), result.GrantVersion, 10)
	}
	return append(output, `,"body":`...)
}

func (front *Frontend) appendInvalidResult(output []byte, err error) []byte {
	problem := problemInvalidRequest
	if errors.Is(err, errOutOfScope) {
		problem = ProblemForbidden
	} else if errors.Is(err, errItemShed) {
		problem = problemOverloaded
		front.shedCounts[shedRequestLimit].Add(1)
	}
	front.countRejection(problem)
	return append(problem.appendDocument(appendResultHeader(output, &Result{Status: problem.status}), err.Error()), '}')
}

// StreamBatch writes one line per item in order of completion, so that a slow item delays no other.
func (front *Frontend) StreamBatch(exchange *Exchange, batch *Batch) {
	output := exchange.output[:0]
	for _, item := range batch.invalidItems {
		output = append(appendInteger(output, `{"index":`, int64(item.index)), ',')
		output = append(front.appendInvalidResult(output, item.err), '\n')
	}
	batch.pendingCount = len(batch.Requests)
	output, err := front.appendCompletedLines(output, batch)
	if err != nil {
		exchange.setLineHeaders()
		exchange.setBody(output)
		return
	}
	firstLines := bytes.Clone(output)
	exchange.writeLinesWithin(writeTimeout, func(output []byte) ([]byte, error) {
		if firstLines != nil {
			output, firstLines = firstLines, nil
			return output, nil
		}
		return front.appendCompletedLines(output, batch)
	})
}

// appendCompletedLines waits for results and appends them, or an empty line if none arrives within
// heartbeatInterval. After the last result it recycles the batch and returns io.EOF.
func (front *Frontend) appendCompletedLines(output []byte, batch *Batch) ([]byte, error) {
	batch.timer.Reset(heartbeatInterval)
	for isFirst := true; batch.pendingCount > 0; isFirst = false {
		var requestIndex int
		select {
		case requestIndex = <-batch.Completed: // This is cheaper than the select with the timer.
		default:
			select {
			case requestIndex = <-batch.Completed:
			case <-batch.timer.C:
				if isFirst {
					output = append(output, '\n')
				}
				return output, nil
			}
		}
		batch.pendingCount--
		if isFirst && batch.pendingCount > 0 {
			batch.timer.Reset(streamLinger)
		}
		output = append(appendInteger(output, `{"index":`, int64(batch.itemIndexes[requestIndex])), ',')
		output = append(batch.appendResult(output, requestIndex), '\n')
	}
	batch.timer.Stop()
	batch.Recycle()
	return output, io.EOF
}
