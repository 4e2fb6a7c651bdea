package httpapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// proxyCallTimeout exceeds a node's own timeout, whose response names the cause better.
	proxyCallTimeout = 5 * time.Second
	// maxProxyBatchItems bounds the goroutines of batches. Single calls are bounded by their connections.
	maxProxyBatchItems = 16 * maxBatchItems
)

// makeItemHandler returns the handler of a call that has an equivalent on the stream.
func makeItemHandler(parseCall callParser) proxyHandler {
	return func(proxy *Proxy, exchange *exchange, _ *route, upstream *upstream) {
		request := parseCall(exchange)
		if err := exchange.object.finish(); err != nil {
			proxy.reject(exchange, problemInvalidRequest, err.Error())
			return
		}
		exchange.writeResponse(upstream.sendItem(exchange.output[:0], &request))
	}
}

// handleBatch sends each item to its own home, which saves the hop that a node would add.
func (proxy *Proxy) handleBatch(exchange *exchange, _ *route, upstream *upstream) {
	batch := proxy.parseBatch(exchange)
	if batch == nil {
		return
	}
	if !proxy.batchItems.TryAcquire(int64(len(batch.requests))) {
		proxy.reject(exchange, problemOverloaded, fmt.Sprintf("the proxy's batches in progress would exceed %d items", maxProxyBatchItems))
		batch.recycle()
		return
	}
	responses := make([]client.Response, len(batch.requests))
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		response := &responses[requestIndex]
		return append(append(appendResultHeader(output, response.Status, response.Replayed), response.Body...), '}')
	}
	for index, request := range batch.requests {
		upstream.addReference()
		go func() {
			responses[index] = upstream.sendItem(nil, &request)
			upstream.releaseReference()
			proxy.batchItems.Release(1)
			batch.completed <- index
		}()
	}
	if exchange.acceptsLines() {
		proxy.streamBatch(exchange, batch)
		return
	}
	for range responses {
		<-batch.completed
	}
	if len(responses) > 0 && !slices.ContainsFunc(responses, func(response client.Response) bool { return !isTokenRefusal(response.Status) }) {
		exchange.writeResponse(responses[0]) // The token has just been revoked.
		batch.recycle()
		return
	}
	proxy.writeOrderedResults(exchange, batch)
}

// sendItem returns a node's response to request, or else a problem of its own. It encodes request in buffer.
func (upstream *upstream) sendItem(buffer []byte, request *protocol.Request) client.Response {
	ctx, cancel := context.WithTimeout(context.Background(), proxyCallTimeout)
	defer cancel()
	response, err := upstream.client.SendItem(ctx, request.ID, appendStreamCall(buffer, request))
	if response.Status == 0 {
		response = convertClientError(err)
	}
	if isTokenRefusal(response.Status) {
		upstream.removeFromSet()
	}
	return response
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

// convertClientError returns the response for a call that no node responded to. Unless the call is known to
// have had no effect, that is a 503.
func convertClientError(err error) client.Response {
	kind, detail := refusals[protocol.CodeHomeUnreachable].problem, "the proxy got no response from a node: "+err.Error()
	if cause, isProblem := errors.AsType[*client.Error](err); isProblem {
		for _, candidate := range []*problem{problemInvalidRequest, problemUnauthorized, problemForbidden, problemOverloaded} {
			if cause.Code == candidate.code && cause.Reason == candidate.reason {
				kind, detail = candidate, cause.Detail
			}
		}
	}
	return client.Response{Status: kind.status, Body: kind.appendDocument(nil, detail)}
}

func (exchange *exchange) writeResponse(response client.Response) {
	if response.Replayed {
		exchange.http.Response.Header.Set(replayedHeader, "true")
	}
	exchange.writeOutput(response.Status, append(exchange.output[:0], response.Body...))
}
