package client

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// maxNameLength is the server's limit on ids and pool names. It also bounds the size of a line.
const maxNameLength = 255

// Outcome is the permanent decision for an id.
type Outcome string

// Outcomes.
const (
	OutcomeGranted   Outcome = "granted"
	OutcomeSoldOut   Outcome = "sold_out"
	OutcomeCancelled Outcome = "cancelled"
)

// State is the stage of a grant's lifecycle.
type State string

// States.
const (
	StateHeld      State = "held"
	StateConfirmed State = "confirmed"
	StateReleased  State = "released"
	StateExpired   State = "expired"
	StateNone      State = "none"
)

// GrantRequest asks for units of a pool.
type GrantRequest struct {
	// ID makes the request idempotent. Build it with MakeID or NewID, and keep it: it is the only
	// handle on the grant, also when the call fails.
	ID       string
	Pool     string
	Quantity int64
	// TTL, if it is not 0, makes the grant a hold that expires unless it is confirmed. It is
	// rounded up to a millisecond.
	TTL time.Duration
}

// Grant describes an id.
type Grant struct {
	ID        string  `json:"id"`
	Pool      string  `json:"pool"`
	Quantity  int64   `json:"quantity"`
	Outcome   Outcome `json:"outcome"`
	State     State   `json:"state"`
	Remaining int64   `json:"remaining"`
	// ExpiresAt is set in StateHeld and StateExpired.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Replayed is set if an earlier request saved this answer. That may be an attempt of the same call.
	Replayed bool `json:"replayed,omitzero"`
}

// ReleaseRequest returns units of a grant.
type ReleaseRequest struct {
	GrantID string
	// ID makes the release idempotent, and is scoped to the grant. It is required with Quantity.
	ID string
	// Quantity is the number of units to release. With ID it must be positive, unless All is set.
	Quantity int64
	// All releases all that remains, and excludes Quantity. A request with only GrantID implies it.
	All bool
}

// Release is the result of a ReleaseRequest.
type Release struct {
	Released  int64 `json:"released"`
	Remaining int64 `json:"remaining"`
	// Replayed is set if an earlier request saved this answer.
	Replayed bool `json:"replayed,omitzero"`
}

// Grant takes units from a pool, or returns ErrSoldOut. The result describes the grant as it was
// first decided; GetGrant reads its current state.
func (client *Client) Grant(ctx context.Context, request GrantRequest) (Grant, error) {
	item := startItem("grant")
	item.pool = request.Pool
	item.addName("id", request.ID)
	item.addName("pool", request.Pool)
	item.addInteger("quantity", request.Quantity)
	if request.TTL != 0 {
		item.addInteger("ttl_ms", (request.TTL + time.Millisecond - 1).Milliseconds())
	}
	grant, err := client.executeGrantItem(ctx, request.ID, item)
	if err != nil {
		return Grant{}, err
	}
	grant.State, grant.Remaining = StateConfirmed, grant.Quantity
	if request.TTL != 0 {
		grant.State = StateHeld
	}
	return grant, nil
}

// Confirm makes a hold permanent, or returns ErrExpired.
func (client *Client) Confirm(ctx context.Context, id string) (Grant, error) {
	item := startItem("confirm")
	item.addName("grant_id", id)
	return client.executeGrantItem(ctx, id, item)
}

// Cancel ensures that the id holds nothing and never will, whether or not its grant request has
// arrived. It is the way to abandon a Grant call whose outcome is unknown.
func (client *Client) Cancel(ctx context.Context, id string) (Grant, error) {
	item := startItem("cancel")
	item.addName("grant_id", id)
	return client.executeGrantItem(ctx, id, item)
}

// Release returns some or all of a grant's units to its pool.
func (client *Client) Release(ctx context.Context, request ReleaseRequest) (Release, error) {
	switch {
	case request.All && request.Quantity != 0:
		return Release{}, makeInvalidRequestError("Quantity=%d must be 0 if All is set", request.Quantity)
	case !request.All && request.Quantity == 0 && request.ID != "":
		return Release{}, makeInvalidRequestError("Quantity=0 of release ID=%.80q must be positive; set All to release all that remains", request.ID)
	}
	item := startItem("release")
	item.addName("grant_id", request.GrantID)
	if request.ID != "" {
		item.addName("id", request.ID)
	}
	if request.Quantity != 0 {
		item.addInteger("quantity", request.Quantity)
	}
	var release Release
	var err error
	release.Replayed, err = client.executeAndDecode(ctx, request.GrantID, item, &release)
	return release, err
}

// GetGrant reads an id's outcome and current state, or returns ErrGrantNotFound.
func (client *Client) GetGrant(ctx context.Context, id string) (Grant, error) {
	item := startItem("get")
	item.addName("grant_id", id)
	return client.executeGrantItem(ctx, id, item)
}

func (client *Client) executeGrantItem(ctx context.Context, id string, item *itemCall) (grant Grant, err error) {
	grant.Replayed, err = client.executeAndDecode(ctx, id, item, &grant)
	return grant, err
}

// executeAndDecode decodes the body of a success into output.
func (client *Client) executeAndDecode(ctx context.Context, id string, item *itemCall, output any) (replayed bool, err error) {
	err = client.executeItem(ctx, id, item, func(response Response) error {
		if response.Status >= http.StatusMultipleChoices {
			return nil
		}
		if grant, isGrant := output.(*Grant); isGrant {
			if scanned, isScanned := scanDecision(response.Body, id); isScanned {
				*grant, replayed = scanned, response.Replayed
				return nil
			}
		}
		if json.Unmarshal(response.Body, output) != nil {
			return makeUnexpectedBodyError(response)
		}
		replayed = response.Replayed
		return nil
	})
	return replayed, err
}

// startItem begins to encode a call without reflection.
func startItem(operation string) *itemCall {
	item := takeItemCall(operation)
	item.line = append(append(append(item.line, `{"op":"`...), operation...), '"')
	return item
}

func (call *itemCall) addKey(key string) {
	call.line = append(append(append(call.line, `,"`...), key...), `":`...)
}

func (call *itemCall) addInteger(key string, value int64) {
	call.addKey(key)
	call.line = strconv.AppendInt(call.line, value, 10)
}

// addName rejects invalid UTF-8, because replacing it would make distinct ids equal.
func (call *itemCall) addName(key, value string) {
	call.addKey(key)
	var err error
	call.line, err = jsontext.AppendQuote(call.line, value)
	if call.err == nil && (err != nil || len(value) > maxNameLength) {
		call.err = makeInvalidRequestError("%s=%.80q must be 1 to %d bytes of valid UTF-8", key, value, maxNameLength)
	}
}
