package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// streamLinger is how long the first results of a streamed batch wait for the others. Most
	// batches finish within it and are sent in one write.
	streamLinger = 500 * time.Microsecond
	// heartbeatInterval is the longest silence in a streamed batch. It lets a client tell a slow
	// item from a paused node.
	heartbeatInterval = 100 * time.Millisecond
)

type invalidItem struct {
	index int
	err   error
}

// batch holds the items of one POST /v1/batch.
type batch struct {
	// requests, responses and itemIndexes describe the valid items.
	requests     []protocol.Request
	responses    []protocol.Response
	itemIndexes  []int
	invalidItems []invalidItem
	// appendResult is like Server.appendResult, for a completed request.
	appendResult func(output []byte, requestIndex int) []byte

	// The remaining fields are used only by streamed batches.
	completed    chan int
	pendingCount int
	timer        *time.Timer
}

var batchPool = sync.Pool{New: func() any {
	return &batch{completed: make(chan int, maxBatchItems), timer: time.NewTimer(heartbeatInterval)}
}}

func (batch *batch) addItem(request protocol.Request, err error) {
	index := len(batch.requests) + len(batch.invalidItems)
	if err != nil {
		batch.invalidItems = append(batch.invalidItems, invalidItem{index, err})
		return
	}
	batch.requests = append(batch.requests, request)
	batch.itemIndexes = append(batch.itemIndexes, index)
}

// recycle must not be called while the backend may still write a response.
func (batch *batch) recycle() {
	batch.requests, batch.itemIndexes, batch.invalidItems = batch.requests[:0], batch.itemIndexes[:0], nil
	batch.appendResult = nil
	batchPool.Put(batch)
}

// parseBatch returns the request's batch, or rejects the request and returns nil.
func (front *frontend) parseBatch(exchange *exchange) *batch {
	batch := batchPool.Get().(*batch)
	if err := exchange.decoder.parseBatch(exchange.getBody(), batch.addItem); err != nil {
		problem := problemInvalidRequest
		if errors.Is(err, errBatchTooLarge) {
			problem = problemTooLarge
		}
		front.reject(exchange, problem, err.Error())
		batch.recycle()
		return nil
	}
	return batch
}

func (server *Server) handleBatch(exchange *exchange) {
	batch := server.parseBatch(exchange)
	if batch == nil {
		return
	}
	batch.responses = slices.Grow(batch.responses[:0], len(batch.requests))[:len(batch.requests)]
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		return server.appendResult(output, &batch.requests[requestIndex], &batch.responses[requestIndex])
	}
	if exchange.acceptsLines() {
		if len(batch.requests) > 0 {
			server.backend.Submit(batch.requests, batch.responses, batch.completed)
		}
		server.streamBatch(exchange, batch)
		return
	}
	if len(batch.requests) > 0 {
		server.backend.Execute(batch.requests, batch.responses)
	}
	server.writeOrderedResults(exchange, batch)
}

func (front *frontend) writeOrderedResults(exchange *exchange, batch *batch) {
	output := exchange.output[:0]
	output = append(output, `{"results":[`...)
	invalidItems, requestIndex := batch.invalidItems, 0
	for index := range len(batch.requests) + len(batch.invalidItems) {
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
	batch.recycle()
}

// appendResult appends the last members of a result object, and closes it.
func (server *Server) appendResult(output []byte, request *protocol.Request, response *protocol.Response) []byte {
	if err := server.findIDError(request, response); err != nil {
		return server.appendInvalidResult(output, err)
	}
	server.metrics.countAnswer(request.Operation, response)
	output = appendResultHeader(output, getStatusCode(request, response), response.Replayed)
	return append(appendAnswer(output, request, response), '}')
}

// appendResultHeader appends the members of a result object up to the value of its body.
func appendResultHeader(output []byte, status int, isReplayed bool) []byte {
	output = appendInteger(output, `"status":`, int64(status))
	if isReplayed {
		output = append(output, `,"replayed":true`...)
	}
	return append(output, `,"body":`...)
}

func (front *frontend) appendInvalidResult(output []byte, err error) []byte {
	front.countRejection(problemInvalidRequest)
	return append(problemInvalidRequest.appendDocument(append(output, `"status":400,"body":`...), err.Error()), '}')
}

// streamBatch writes one line per item in order of completion, so that a slow item delays no other.
func (front *frontend) streamBatch(exchange *exchange, batch *batch) {
	output := exchange.output[:0]
	for _, item := range batch.invalidItems {
		output = append(appendInteger(output, `{"index":`, int64(item.index)), ',')
		output = append(front.appendInvalidResult(output, item.err), '\n')
	}
	batch.pendingCount = len(batch.requests)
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
func (front *frontend) appendCompletedLines(output []byte, batch *batch) ([]byte, error) {
	batch.timer.Reset(heartbeatInterval)
	for isFirst := true; batch.pendingCount > 0; isFirst = false {
		var requestIndex int
		select {
		case requestIndex = <-batch.completed: // This is cheaper than the select with the timer.
		default:
			select {
			case requestIndex = <-batch.completed:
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
	batch.recycle()
	return output, io.EOF
}
