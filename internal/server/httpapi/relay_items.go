package httpapi

import (
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// makeItemHandler returns the handler of a call that has an equivalent on the stream.
func makeItemHandler(parseCall callParser) relayHandler {
	return func(relay *Relay, exchange *exchange, _ *route, upstream Upstream) {
		request := parseCall(exchange)
		if err := exchange.object.finish(); err != nil {
			relay.reject(exchange, problemInvalidRequest, err.Error())
			return
		}
		sendItem, err := upstream.AdmitItem(makeItem(exchange.output[:0], &request, false))
		if err != nil {
			exchange.writeResult(relay.convertUpstreamError(err))
			return
		}
		exchange.writeResult(relay.waitForResult(sendItem))
	}
}

// handleBatch sends each item to its own home, which saves the hop that a node would add.
func (relay *Relay) handleBatch(exchange *exchange, _ *route, upstream Upstream) {
	batch := relay.parseBatch(exchange)
	if batch == nil {
		return
	}
	responses := make([]Result, len(batch.requests))
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		response := &responses[requestIndex]
		return append(append(appendResultHeader(output, response.Status, response.Replayed), response.Body...), '}')
	}
	for index, request := range batch.requests {
		sendItem, err := upstream.AdmitItem(makeItem(nil, &request, true))
		if err != nil {
			responses[index] = relay.convertUpstreamError(err)
			batch.completed <- index
			continue
		}
		go func() {
			responses[index] = relay.waitForResult(sendItem)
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

// makeItem encodes request in buffer.
func makeItem(buffer []byte, request *protocol.Request, isInBatch bool) Item {
	return Item{operationNames[request.Operation], request.ID, appendStreamCall(buffer, request), isInBatch}
}

// waitForResult returns a node's response, or else a problem of the relay's own.
func (relay *Relay) waitForResult(sendItem ItemSender) Result {
	result, err := sendItem()
	if err != nil {
		return relay.convertUpstreamError(err)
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
