package client

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/base/callframe"
)

// Result is the result of one call of a Batch. A release sets Release, and any other call Grant, unless Err is set.
type Result struct {
	Grant   Grant
	Release Release
	Err     error
}

// executeTypedCall sets result, which must be zero.
func (client *Client) executeTypedCall(ctx context.Context, call *itemCall, result *Result) {
	result.Err = client.executeItem(ctx, call, func() error { return call.decodeSuccess(result) })
}

// copyFields keeps the fields of a success without a body.
func (call *itemCall) copyFields(fields *callframe.Result) {
	if call.operation == operationRelease {
		call.release = Release{Released: fields.Released, Remaining: fields.Remaining}
		return
	}
	grant := &call.grant
	*grant = Grant{
		ID: call.id, Pool: call.pool, Quantity: fields.Quantity, Remaining: fields.Remaining, Reference: fields.Reference, Channel: fields.Channel,
		Outcome: Outcome(callframe.OutcomeNames[fields.Outcome]), State: State(callframe.StateNames[fields.State]),
	}
	if string(fields.Pool) != call.pool {
		grant.Pool = string(fields.Pool)
	}
	if fields.ExpiresAtMillis != 0 {
		grant.ExpiresAt = time.UnixMilli(fields.ExpiresAtMillis).UTC()
	}
	if len(fields.Items) > 0 {
		grant.Items = make([]Item, len(fields.Items))
		for index, item := range fields.Items {
			grant.Items[index] = Item(item)
		}
	}
}

// decodeSuccess sets result, unless the call's response is a failure or is invalid.
func (call *itemCall) decodeSuccess(result *Result) error {
	response := &call.response
	if response.Status >= http.StatusMultipleChoices {
		return nil
	}
	if len(response.Body) > 0 && call.decodeBody() != nil {
		return makeUnexpectedBodyError(*response)
	}
	if call.operation == operationRelease {
		result.Release = call.release
		result.Release.Version, result.Release.Replayed = response.GrantVersion, response.Replayed
		return nil
	}
	grant := &result.Grant
	*grant = call.grant
	grant.Version, grant.Replayed, grant.CurrentState = response.GrantVersion, response.Replayed, response.GrantState
	if call.operation == operationGrant {
		call.completeNewGrant(grant)
	}
	if call.operation != operationCancel && call.operation != operationGet {
		grant.CurrentState = cmp.Or(grant.CurrentState, grant.State)
	}
	return nil
}

// decodeBody is copyFields for a response that did not come from a stream.
func (call *itemCall) decodeBody() error {
	if call.operation == operationRelease {
		call.release = Release{}
		return json.Unmarshal(call.response.Body, &call.release)
	}
	var isScanned bool
	if call.grant, isScanned = scanDecision(call.response.Body, call.id); isScanned {
		return nil
	}
	call.grant = Grant{}
	return json.Unmarshal(call.response.Body, &call.grant)
}

// completeNewGrant adds what the response to a grant request implies.
func (call *itemCall) completeNewGrant(grant *Grant) {
	grant.State, grant.Remaining, grant.Reference, grant.Channel = StateConfirmed, grant.Quantity, call.reference, call.channel
	if call.isHold {
		grant.State = StateHeld
	}
	for index, granted := range grant.Items {
		grant.Items[index].Remaining = granted.Quantity
	}
}
