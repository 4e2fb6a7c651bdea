package httpapi

import (
	"net/http"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// frameEncoder is the binary counterpart of appendStreamEvent. It reuses the memory of its result.
type frameEncoder struct{ result callframe.Result }

func (encoder *frameEncoder) appendEvent(output []byte, server *Server, event *streamEvent) []byte {
	result := &encoder.result
	*result = callframe.Result{Count: 1, Body: result.Body[:0], Pool: result.Pool[:0], Items: result.Items[:0]}
	switch rejection, batch := event.rejection, event.batch; {
	case event.stalledNode != "":
		result.Status, result.Node = http.StatusEarlyHints, event.stalledNode
	case rejection != nil:
		result.Index, result.Count = rejection.firstIndex, int64(rejection.callCount)
		encoder.setProblem(rejection.problem, rejection.detail)
	case event.isParked:
		result.Index, result.Status = batch.calls[event.index].index, http.StatusProcessing
	default:
		encoder.setResponse(server, &batch.calls[event.index], &batch.Requests[event.index], &batch.Responses[event.index])
	}
	return callframe.AppendResult(output, result)
}

func (encoder *frameEncoder) setProblem(problem *Problem, detail string) {
	encoder.result.Status, encoder.result.Body = problem.status, problem.appendDocument(encoder.result.Body, detail)
}

func (encoder *frameEncoder) setResponse(server *Server, call *streamCall, request *protocol.Request, response *protocol.Response) {
	result := &encoder.result
	result.Index, result.IsSpread, result.Load = call.index, response.Routing.IsSpread, response.Routing.Load
	if call.isForwarded {
		result.Node = server.backend.GetCluster().FormatNode(call.leader)
	}
	if err := server.findIDError(request, response); err != nil {
		server.countRejection(problemInvalidRequest)
		encoder.setProblem(problemInvalidRequest, err.Error())
		return
	}
	server.metrics.countResponse(request.Operation, response)
	result.Status, result.Replayed, result.GrantState = getStatusCode(request, response), response.Replayed, getGrantState(request, response)
	result.GrantVersion, result.HasGrantVersion = response.Grant.Version, hasGrantVersion(request.Operation, result.Status)
	switch {
	case response.Code != protocol.CodeOK || call.needsJSONBody:
		result.Body = appendResponse(result.Body, request, response)
	case request.Operation == protocol.OperationGrant:
		encoder.setGrantedUnits(request, &response.Grant)
	case request.Operation == protocol.OperationRelease:
		result.Released, result.Remaining = response.Released, response.Grant.Remaining
	default:
		encoder.setGrantStatus(&response.Grant)
	}
}

// setGrantedUnits corresponds to appendGrantedUnits.
func (encoder *frameEncoder) setGrantedUnits(request *protocol.Request, grant *protocol.Grant) {
	result := &encoder.result
	result.Outcome, result.ExpiresAtMillis = uint8(protocol.OutcomeGranted), grant.ExpiresAtMillis
	switch {
	case request.Cart == nil:
		result.Pool, result.Quantity = append(result.Pool, request.Pool...), request.Quantity
	case request.IsChoice():
		result.Pool, result.Quantity = append(result.Pool, grant.Pool...), grant.Quantity
	default:
		encoder.setItems(request.Cart)
	}
}

// setGrantStatus corresponds to appendGrantStatus.
func (encoder *frameEncoder) setGrantStatus(grant *protocol.Grant) {
	result := &encoder.result
	result.Outcome, result.State, result.Reference, result.Channel = uint8(grant.Outcome), uint8(grant.State), grant.Reference, grant.Channel
	if describesOnePool(grant) {
		result.Pool, result.Quantity, result.Remaining = append(result.Pool, grant.Pool...), grant.Quantity, grant.Remaining
	}
	if grant.Cart != nil {
		encoder.setItems(grant.Cart)
	}
	result.ExpiresAtMillis = getVisibleExpiry(grant)
}

func (encoder *frameEncoder) setItems(cart *protocol.Cart) {
	for _, item := range cart.Items {
		encoder.result.Items = append(encoder.result.Items, callframe.ResultItem{Pool: item.Pool, Quantity: item.Quantity, Remaining: item.Remaining})
	}
}
