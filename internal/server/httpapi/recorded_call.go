package httpapi

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// undeliveredProblems are the refusals of a write that has reached no shard.
var undeliveredProblems = []*Problem{problemUnauthorized, ProblemForbidden, ProblemNotFound, problemMethodNotAllowed, problemRequestTimeout, problemTooLarge}

// ParseRecordedCall parses a line of `escrowd cluster settle --calls`. hasEffect is false for a refusal that is not an outcome.
func ParseRecordedCall(line []byte, cluster *topology.Cluster) (call protocol.ImportedCall, hasEffect bool, err error) {
	var decoder bodyDecoder
	var item object
	decoder.parseBody(line, &item)
	switch operation := item.takeText(fieldOp); string(operation) {
	case "adjust":
		call.Request = parseAdjustment(&item, item.takeName(fieldPool), nil)
	case "create":
		call.Request = parsePoolCreation(&item, item.takeName(fieldPool), cluster)
	case "delete":
		call.Request = protocol.Request{Operation: protocol.OperationDeletePool, Pool: item.takeName(fieldPool)}
	default:
		if call.Request = parseBatchItem(&item); call.Request.Operation == 0 && len(operation) > 0 {
			return call, false, fmt.Errorf("%w, or else adjust, create or delete", item.finish())
		}
	}
	if item.isNull(fieldResponse) {
		return call, false, makeAmbiguousResponseError(item.values[fieldResponse])
	}
	if !item.hasField(fieldResponse) {
		return call, true, item.finish()
	}
	call.Response, hasEffect, err = parseRecordedResponse(item.takeValue(fieldResponse), call.Request.Operation)
	if call.IsClosure() && call.Request.Operation == protocol.OperationGrant { // It proves nothing about its pools.
		call.Request = protocol.Request{Operation: protocol.OperationCancel, ID: call.Request.ID}
	}
	return call, hasEffect, cmp.Or(item.finish(), err)
}

func makeAmbiguousResponseError(value jsontext.Value) error {
	return fmt.Errorf(`response=%s is ambiguous: expected the body of a response, {"code":"unavailable"} if there was none, or no such member for a success`, formatExcerpt(value))
}

func parseRecordedResponse(value jsontext.Value, operation protocol.Operation) (response *protocol.Response, hasEffect bool, err error) {
	var body struct {
		Code      string    `json:"code"`
		Pool      string    `json:"pool"`
		Quantity  int64     `json:"quantity"`
		State     string    `json:"state"`
		ExpiresAt time.Time `json:"expires_at"`
		Released  *int64    `json:"released"`
		Remaining int64     `json:"remaining"`
		Outcome   string    `json:"outcome"`
		Delta     *int64    `json:"delta"`
		Limit     *int64    `json:"limit"`
		Items     []struct {
			Pool      string `json:"pool"`
			Quantity  int64  `json:"quantity"`
			Remaining int64  `json:"remaining"`
		} `json:"items"`
	}
	if err := json.Unmarshal(value, &body); err != nil {
		return nil, false, fmt.Errorf("response=%s must be the body of a response: %w", formatExcerpt(value), err)
	}
	response = &protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{
		Pool: body.Pool, Quantity: body.Quantity, Remaining: body.Remaining, State: protocol.State(max(slices.Index(stateNames[:], body.State), 0)), ExpiresAtMillis: max(body.ExpiresAt.UnixMilli(), 0),
	}}
	for _, item := range body.Items {
		response.Grant.Cart = cmp.Or(response.Grant.Cart, &protocol.Cart{})
		response.Grant.Cart.Items = append(response.Grant.Cart.Items, protocol.Item{Pool: item.Pool, Quantity: item.Quantity, Remaining: item.Remaining})
	}
	switch {
	case body.Code == problemOverloaded.code:
		response.Code = protocol.CodeTimeout
	case body.Code == refusals[protocol.CodeSoldOut].problem.code && (operation.IsSale() || operation == protocol.OperationAdjust):
		response.Code = protocol.CodeSoldOut
	case body.Code == refusals[protocol.CodeCancelled].problem.code && operation == protocol.OperationGrant:
		response.Code = protocol.CodeCancelled
	case body.Code == refusals[protocol.CodeGrantNotFound].problem.code &&
		(operation == protocol.OperationConfirm || operation == protocol.OperationExtend || operation == protocol.OperationRelease || operation == protocol.OperationAmend):
		response.Code = protocol.CodeGrantNotFound
	case slices.ContainsFunc(refusals[:], func(known refusal) bool { return known.problem != nil && known.problem.code == body.Code }),
		slices.ContainsFunc(undeliveredProblems, func(known *Problem) bool { return known.code == body.Code }):
		return nil, false, nil
	case body.Code != "":
		return nil, false, fmt.Errorf("response.code=%.*q is unknown", maxExcerptLength, body.Code)
	case body.Released != nil:
		response.Released = *body.Released
	case body.Outcome == "" && body.State == "" && body.ExpiresAt.IsZero() && body.Delta == nil && body.Limit == nil:
		return nil, false, makeAmbiguousResponseError(value)
	case operation == protocol.OperationRelease:
		response = nil
	}
	return response, true, nil
}
