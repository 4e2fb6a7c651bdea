package httpapi

import (
	"bytes"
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

var recordedSaleOperations = map[string]protocol.Operation{
	"open": protocol.OperationOpenPool, "close": protocol.OperationClosePool, "schedule": protocol.OperationSchedulePool, "placement": protocol.OperationPlacePool,
}

// RecordedLine is a line of `escrowd cluster settle --calls`.
type RecordedLine struct {
	protocol.ImportedCall
	// HasEffect is false for a refusal that is not an outcome.
	HasEffect bool
	// OmitsChannel is set for a grant without that member, to which its token may have added one.
	OmitsChannel bool
	// RefusedRequest is set if the response shows that no attempt of the request has taken effect.
	RefusedRequest *protocol.Request
}

// ParseRecordedCall parses one line.
func ParseRecordedCall(text []byte, cluster *topology.Cluster) (line RecordedLine, err error) {
	code := readResponseCode(text)
	if slices.ContainsFunc(undeliveredProblems, func(known *Problem) bool { return known.code == code }) {
		return line, nil
	}
	if line, err = parseRecordedLine(text, code, cluster); err != nil && code == problemInvalidRequest.code { // A node has rejected it too.
		return RecordedLine{}, nil
	}
	return line, err
}

func parseRecordedLine(text []byte, code string, cluster *topology.Cluster) (line RecordedLine, err error) {
	var decoder bodyDecoder
	var item object
	decoder.parseBody(text, &item)
	hasChannel := item.hasField(fieldChannel)
	if string(item.values[fieldChannel]) == `""` { // It says that no token has added one.
		item.takeValue(fieldChannel)
		item.values[fieldChannel] = nil
	}
	if line.Request, err = parseRecordedRequest(&item, cluster); err != nil {
		return line, err
	}
	line.HasEffect, line.OmitsChannel = true, line.Request.Operation == protocol.OperationGrant && !hasChannel
	if item.isNull(fieldResponse) {
		return line, makeAmbiguousResponseError(item.values[fieldResponse])
	}
	if item.hasField(fieldResponse) {
		line.Response, line.HasEffect, err = parseRecordedResponse(item.takeValue(fieldResponse), line.Request.Operation)
	}
	if isRefusalOfAllAttempts(code, &line.Request, cluster) {
		line.RefusedRequest = new(line.Request)
	}
	if line.Response != nil && (line.Response.Code == protocol.CodePoolNotFound || line.Response.Code == protocol.CodePoolDeleted) {
		line.convertToDeletion()
	}
	if line.IsClosure() && line.Request.Operation == protocol.OperationGrant { // It proves nothing about its pools.
		line.Request = protocol.Request{Operation: protocol.OperationCancel, ID: line.Request.ID}
	}
	return line, cmp.Or(item.finish(), err)
}

// convertToDeletion keeps what a refusal shows about its pool: that it is deleted, or with CodePoolNotFound that it is absent.
func (line *RecordedLine) convertToDeletion() {
	pool := line.Response.Grant.Pool
	if line.Request.Cart == nil {
		pool = cmp.Or(pool, line.Request.Pool)
	}
	if line.HasEffect = pool != "" && line.Request.GetAncestors() == nil; line.Response.Code == protocol.CodePoolDeleted {
		line.Response = nil
	}
	line.Request = protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool}
}

// isRefusalOfAllAttempts omits sold_out, which is an outcome, and pool_closed, which is not saved.
func isRefusalOfAllAttempts(code string, request *protocol.Request, cluster *topology.Cluster) bool {
	switch {
	case request.Operation == protocol.OperationCreatePool:
		return code == refusals[protocol.CodePoolExists].problem.code
	case request.Operation.IsSaleCall():
		return code == refusals[protocol.CodePoolNotFound].problem.code
	case request.ID == "":
		return false
	case code == refusals[protocol.CodeCancelled].problem.code || code == refusals[protocol.CodeGrantNotFound].problem.code:
		return request.ReleaseID != "" // It can hold for one scope alone, and another can send an equal request without an id of its own.
	case code == problemInvalidRequest.code: // The durability can differ between attempts.
		return !request.IsRemote || len(cluster.Sites) > 1
	default:
		return slices.ContainsFunc([]protocol.Code{
			protocol.CodeIDConflict, protocol.CodeReleaseExceedsGrant, protocol.CodePoolNotFound,
			protocol.CodeHeld, protocol.CodeConfirmed, protocol.CodeExpired, protocol.CodeReleased,
		}, func(refusalCode protocol.Code) bool { return refusals[refusalCode].problem.code == code })
	}
}

// readResponseCode accepts a line whose request is invalid. It returns "" for a line without a refusal.
func readResponseCode(text []byte) string {
	var line struct {
		Response struct {
			Code string `json:"code"`
		} `json:"response"`
	}
	if !bytes.Contains(text, []byte(`"code"`)) || json.Unmarshal(text, &line, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) != nil {
		return ""
	}
	return line.Response.Code
}

func parseRecordedRequest(item *object, cluster *topology.Cluster) (request protocol.Request, err error) {
	switch name := string(item.takeText(fieldOp)); name {
	case "adjust":
		return parseAdjustment(item, item.takeName(fieldPool), nil), nil
	case "create":
		return parsePoolCreation(item, item.takeName(fieldPool), cluster), nil
	case "delete":
		return protocol.Request{Operation: protocol.OperationDeletePool, Pool: item.takeName(fieldPool)}, nil
	case "open", "close", "schedule", "placement":
		request = protocol.Request{Operation: recordedSaleOperations[name], Pool: item.takeName(fieldPool), Query: &protocol.Query{SaleCallID: item.takeID(nil)}}
		switch name {
		case "placement":
			request.Query.SiteWeights = item.takeSiteWeights(cluster, true)
		case "schedule":
			request.Query.Windows, err = parseWindows(item.takeValue(fieldWindows))
		}
		return request, cmp.Or(item.err, err)
	default:
		if request = parseBatchItem(item); request.Operation == 0 && name != "" {
			err = fmt.Errorf("%w, or else adjust, create, delete, open, close, schedule or placement", item.finish())
		}
		return request, err
	}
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
		Channel   string    `json:"channel"`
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
		Outcome: protocol.Outcome(max(slices.Index(outcomeNames[:], body.Outcome), 0)), Channel: body.Channel,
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
	case body.Code == refusals[protocol.CodeExpired].problem.code && slices.Contains(editOperations, operation):
		response.Code = protocol.CodeExpired
	case body.Code == refusals[protocol.CodeReleased].problem.code && slices.Contains(editOperations, operation):
		response.Code, response.Grant.State = protocol.CodeReleased, protocol.StateReleased
	case body.Code == refusals[protocol.CodeCancelled].problem.code && slices.Contains(editOperations, operation):
		response.Code = protocol.CodeReleased // It has no state, because an id without a grant can be cancelled too.
	case body.Code == refusals[protocol.CodeConfirmed].problem.code && (operation == protocol.OperationCancel || slices.Contains(editOperations, operation)):
		response.Code = protocol.CodeConfirmed
	case body.Code == refusals[protocol.CodePoolNotFound].problem.code:
		response.Code = protocol.CodePoolNotFound
	case body.Code == refusals[protocol.CodePoolDeleted].problem.code && operation == protocol.OperationCreatePool:
		response.Code = protocol.CodePoolDeleted
	case body.Code == refusals[protocol.CodePoolInUse].problem.code && operation == protocol.OperationDeletePool:
		response.Code = protocol.CodePoolInUse
	case slices.ContainsFunc(refusals[:], func(known refusal) bool { return known.problem != nil && known.problem.code == body.Code }):
		return nil, false, nil
	case body.Code != "":
		return nil, false, fmt.Errorf("response.code=%.*q is unknown", maxExcerptLength, body.Code)
	case body.Outcome != "" && response.Grant.Outcome == 0, body.State != "" && !slices.Contains(stateNames[:], body.State):
		return nil, false, fmt.Errorf("response=%s has an unknown outcome or state", formatExcerpt(value))
	case body.Channel != "" && (len(body.Channel) > protocol.MaxChannelLength || validateName("channel", body.Channel) != nil):
		return nil, false, fmt.Errorf("response.channel=%.*q is invalid", maxExcerptLength, body.Channel)
	case response.Grant.Outcome > protocol.OutcomeGranted && operation != protocol.OperationCancel:
		return parseRefusedOutcome(response.Grant.Outcome, operation)
	case operation.IsSaleCall() && body.Pool != "":
	case body.Released != nil:
		response.Released = *body.Released
	case body.Outcome == "" && body.State == "" && body.ExpiresAt.IsZero() && body.Delta == nil && body.Limit == nil:
		return nil, false, makeAmbiguousResponseError(value)
	case operation == protocol.OperationRelease:
		response = nil
	}
	return response, true, nil
}

// parseRefusedOutcome takes that of a read, which an application has saved as a write's response.
func parseRefusedOutcome(outcome protocol.Outcome, operation protocol.Operation) (response *protocol.Response, hasEffect bool, err error) {
	switch {
	case operation != protocol.OperationGrant:
		return nil, false, fmt.Errorf("response.outcome=%q is possible only for a grant or a cancel", outcomeNames[outcome])
	case outcome == protocol.OutcomeSoldOut:
		return &protocol.Response{Code: protocol.CodeSoldOut}, true, nil
	default:
		return &protocol.Response{Code: protocol.CodeCancelled}, true, nil
	}
}
