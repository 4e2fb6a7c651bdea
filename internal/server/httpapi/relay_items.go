package httpapi

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// maxProxyBatchItems bounds the goroutines of batches. Single calls are bounded by their connections.
	maxProxyBatchItems = 16 * maxBatchItems
)

// makeItemHandler returns the handler of a call that has an equivalent on the stream.
func makeItemHandler(parseCall callParser) relayHandler {
	return func(relay *Relay, exchange *exchange, _ *route, upstream Upstream) {
		request := parseCall(exchange)
		if err := exchange.object.finish(); err != nil {
			relay.reject(exchange, problemInvalidRequest, err.Error())
			return
		}
		exchange.writeResult(sendItem(upstream, exchange.output[:0], &request, false))
	}
}

// handleBatch sends each item to its own home, which saves the hop that a node would add.
func (relay *Relay) handleBatch(exchange *exchange, _ *route, upstream Upstream) {
	batch := relay.parseBatch(exchange)
	if batch == nil {
		return
	}
	if !relay.batchItems.TryAcquire(int64(len(batch.requests))) {
		relay.reject(exchange, problemOverloaded, fmt.Sprintf("the proxy's batches in progress would exceed %d items", maxProxyBatchItems))
		batch.recycle()
		return
	}
	responses := make([]Result, len(batch.requests))
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		response := &responses[requestIndex]
		return append(append(appendResultHeader(output, response.Status, response.Replayed), response.Body...), '}')
	}
	for index, request := range batch.requests {
		go func() {
			responses[index] = sendItem(upstream, nil, &request, true)
			relay.batchItems.Release(1)
			batch.completed <- index
		}()
	}
	if exchange.acceptsLines() {
		relay.streamBatch(exchange, batch)
		return
	}
	for range responses {
		<-batch.completed
	}
	if len(responses) > 0 && !slices.ContainsFunc(responses, func(response Result) bool {
		return response.Status != http.StatusUnauthorized && response.Status != http.StatusForbidden
	}) {
		exchange.writeResult(responses[0]) // The token has just been revoked.
		batch.recycle()
		return
	}
	relay.writeOrderedResults(exchange, batch)
}

// sendItem returns a node's response to request, or else a problem of the relay's own. It encodes request in buffer.
func sendItem(upstream Upstream, buffer []byte, request *protocol.Request, isInBatch bool) Result {
	result, err := upstream.SendItem(Item{operationNames[request.Operation], request.ID, appendStreamCall(buffer, request), isInBatch})
	if err != nil {
		return convertUpstreamError(err)
	}
	return result
}

// appendStreamCall is the inverse of parseStreamCall.
func appendStreamCall(output []byte, request *protocol.Request) []byte {
	switch request.Operation {
	case protocol.OperationGrant:
		output = appendString(append(output, `{"op":"grant","pool":`...), request.Pool)
		output = append(output, `,"id":`...)
	case protocol.OperationGetGrant:
		output = append(output, `{"op":"get","grant_id":`...)
	default:
		output = appendString(append(output, `{"op":`...), operationNames[request.Operation])
		output = append(output, `,"grant_id":`...)
	}
	output = appendString(output, request.ID)
	if request.ReleaseID != "" {
		output = appendString(append(output, `,"id":`...), request.ReleaseID)
	}
	if request.Quantity != 0 {
		output = appendInteger(output, `,"quantity":`, request.Quantity)
	}
	if request.TTLMillis != 0 {
		output = appendInteger(output, `,"ttl_ms":`, request.TTLMillis)
	}
	return append(output, '}')
}
