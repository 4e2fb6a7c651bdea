package proxy

import (
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/httpapi"
)

// streamItem is one call of the stream API.
type streamItem struct {
	// Operation is the label of escrowd_answers_total.
	Operation string
	GrantID   string
	Call      callframe.Call
	// IsInBatch is false if the item occupies a connection by itself.
	IsInBatch bool
	Class     admission.Class
	// WaitKey is the result of getWaitKey.
	WaitKey string
}

// itemSender returns a node's response of any status, or else an error.
type itemSender func() (httpapi.Result, error)

// handleGrantCall sends the call's equivalent on the stream.
func (relay *relay) handleGrantCall(exchange *httpapi.Exchange, route *httpapi.Route, upstream *upstream) {
	request, isValid := relay.ParseCall(exchange, route)
	if !isValid {
		return
	}
	sendItem, err := upstream.AdmitItem(makeItem(&request, false))
	if err != nil {
		exchange.WriteResult(relay.convertUpstreamError(err))
		return
	}
	exchange.WriteResult(relay.waitForResult(sendItem))
}

// handleBatch sends each item to its own home, which saves the hop that a node would add.
func (relay *relay) handleBatch(exchange *httpapi.Exchange, _ *httpapi.Route, upstream *upstream) {
	batch := relay.ParseBatch(exchange)
	if batch == nil {
		return
	}
	responses := batch.AllocateResults()
	for index, request := range batch.Requests {
		sendItem, err := upstream.AdmitItem(makeItem(&request, true))
		if err != nil {
			responses[index] = relay.convertUpstreamError(err)
			batch.Completed <- index
			continue
		}
		go func() {
			responses[index] = relay.waitForResult(sendItem)
			batch.Completed <- index
		}()
	}
	if exchange.AcceptsLines() {
		relay.StreamBatch(exchange, batch)
		return
	}
	for range responses {
		<-batch.Completed
	}
	isDenied := len(responses) > 0 && !slices.ContainsFunc(responses, func(response httpapi.Result) bool {
		return response.Status != http.StatusUnauthorized && response.Status != http.StatusForbidden
	})
	// A 403 for a token that can sell concerns only its item's scope.
	if isDenied && (responses[0].Status == http.StatusUnauthorized || upstream.ensureVerified() != nil || !upstream.CanSell()) {
		exchange.WriteResult(responses[0]) // The token has just been revoked.
		batch.Recycle()
		return
	}
	relay.WriteOrderedResults(exchange, batch)
}

func makeItem(request *protocol.Request, isInBatch bool) streamItem {
	return streamItem{httpapi.GetOperationName(request.Operation), request.ID, httpapi.MakeStreamCall(request), isInBatch, request.Operation.GetClass(), getWaitKey(request)}
}

// waitForResult returns a node's response, or else a problem of the relay's own.
func (relay *relay) waitForResult(sendItem itemSender) httpapi.Result {
	result, err := sendItem()
	if err != nil {
		return relay.convertUpstreamError(err)
	}
	return result
}
