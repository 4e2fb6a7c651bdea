package client

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// These are the server's limits on ids and pool names, and on a cart. They also bound the size of a line.
const (
	maxNameLength = 255
	maxCartItems  = 16
	maxChoices    = 32
)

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
	// StateUnknown is only a CurrentState, between a recovery and its settlement. The grant may have ended: repeat the call later.
	StateUnknown State = "unknown"
)

// Durability says where a write must be saved before its response. It is no part of the request's identity.
type Durability string

const (
	// DurabilityLocal is the default: two machines of the id's site.
	DurabilityLocal Durability = "local"
	// DurabilityRemote adds one of another site, so the write survives the loss of its own. See ErrCopyUnreachable.
	DurabilityRemote Durability = "remote"
)

// Item is a cart's part of one pool.
type Item struct {
	Pool     string `json:"pool"`
	Quantity int64  `json:"quantity"`
	// Remaining is ignored in a request.
	Remaining int64 `json:"remaining"`
}

// GrantRequest asks for units of one pool, or of several.
type GrantRequest struct {
	// ID makes the request idempotent. Build it with MakeID or NewID, and keep it: it is the only
	// handle on the grant, also when the call fails.
	ID       string
	Pool     string
	Quantity int64
	// Items replaces Pool and Quantity with a cart of 1 to 16 distinct pools, which is granted whole or not at all.
	// List the scarcest pool first.
	Items []Item
	// AnyOf replaces Pool with 1 to 32 pools in order of preference. The result has the chosen one.
	AnyOf []string
	// MinQuantity, if it is not 0, accepts fewer units than Quantity. The result has the granted ones.
	MinQuantity int64
	// TTL, if it is not 0, makes the grant a hold that expires unless it is confirmed. It is
	// rounded up to a millisecond.
	TTL        time.Duration
	Durability Durability
	// Reference is your own text of up to 255 bytes, such as an order number. Reads, exports and events have it.
	Reference string
	// Channel lets the request buy in the windows of a Schedule that name it.
	Channel string
}

// Grant describes an id. A cart or an amended grant has Items instead of Pool, Quantity and Remaining, except in a pool's export, where
// those describe the item of that pool.
type Grant struct {
	ID        string  `json:"id"`
	Pool      string  `json:"pool"`
	Quantity  int64   `json:"quantity"`
	Outcome   Outcome `json:"outcome"`
	State     State   `json:"state"`
	Remaining int64   `json:"remaining"`
	// Items is sorted by pool.
	Items []Item `json:"items,omitzero"`
	// ExpiresAt is set in StateHeld and StateExpired.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Reference string    `json:"reference,omitzero"`
	Channel   string    `json:"channel,omitzero"`
	// Replayed is set if an earlier request saved this response. That may be an attempt of the same call.
	Replayed bool `json:"replayed,omitzero"`
	// CurrentState is set by Grant, Confirm, Extend and Amend. It differs from State if the grant has changed since the replayed call.
	CurrentState State `json:"grant_state,omitzero"`
}

// ExtendRequest prolongs a hold.
type ExtendRequest struct {
	GrantID string
	// ID makes the extension idempotent, and is scoped to the grant.
	ID string
	// TTL is how long from now the hold lasts at least. It is rounded up to a millisecond.
	TTL time.Duration
}

// ReleaseRequest returns units of a grant.
type ReleaseRequest struct {
	GrantID string
	// ID makes the release idempotent, and is scoped to the grant. It is required with Quantity.
	ID string
	// Pool restricts the release to one item of a cart, where it is required with Quantity.
	Pool string
	// Quantity is the number of units to release. With ID it must be positive, unless All is set.
	Quantity int64
	// All releases all that remains, and excludes Quantity. A request without ID implies it.
	All        bool
	Durability Durability
}

// Release is the result of a ReleaseRequest.
type Release struct {
	Released  int64 `json:"released"`
	Remaining int64 `json:"remaining"`
	// Replayed is set if an earlier request saved this response.
	Replayed bool `json:"replayed,omitzero"`
}

// Grant takes units from a pool or from all of a cart's, or returns ErrSoldOut. The result describes the grant as it was
// first decided, with the request's Reference and Channel. GetGrant reads its current state, and a channel that came from the token.
func (client *Client) Grant(ctx context.Context, request GrantRequest) (Grant, error) {
	item := startItem("grant")
	item.addName("id", request.ID)
	if len(request.Items)+len(request.AnyOf) == 0 || request.Pool != "" {
		item.pool = request.Pool
		item.addName("pool", request.Pool)
	}
	if len(request.AnyOf) > 0 {
		item.addChoices(request.AnyOf)
	}
	if len(request.Items) == 0 || request.Quantity != 0 {
		item.addInteger("quantity", request.Quantity)
	}
	if request.MinQuantity != 0 {
		item.addInteger("min_quantity", request.MinQuantity)
	}
	if len(request.Items) > 0 {
		item.pool = request.Items[0].Pool
		item.addItems("items", request.Items)
	}
	if request.TTL != 0 {
		item.addTTL(request.TTL)
	}
	item.addOptionalName("reference", request.Reference)
	item.addOptionalName("channel", request.Channel)
	item.addDurability(request.Durability)
	grant, err := client.executeGrantItem(ctx, request.ID, item)
	if err != nil {
		return Grant{}, err
	}
	grant.State, grant.Remaining = StateConfirmed, grant.Quantity
	grant.Reference, grant.Channel = request.Reference, request.Channel
	for index, granted := range grant.Items {
		grant.Items[index].Remaining = granted.Quantity
	}
	if request.TTL != 0 {
		grant.State = StateHeld
	}
	grant.CurrentState = cmp.Or(grant.CurrentState, grant.State)
	return grant, nil
}

// Confirm makes a hold permanent, or returns ErrExpired. A repeat succeeds even if the grant has since been released, so
// check CurrentState.
func (client *Client) Confirm(ctx context.Context, id string) (Grant, error) {
	return client.ConfirmWithDurability(ctx, id, DurabilityLocal)
}

// ConfirmWithDurability is Confirm. Use DurabilityRemote after a payment.
func (client *Client) ConfirmWithDurability(ctx context.Context, id string, durability Durability) (Grant, error) {
	item := startItem("confirm")
	item.addName("grant_id", id)
	item.addDurability(durability)
	return client.executeHoldItem(ctx, id, item)
}

// Extend prolongs a hold, and never shortens it. If the grant is not held, it returns ErrExpired, ErrReleased or ErrConfirmed.
func (client *Client) Extend(ctx context.Context, request ExtendRequest) (Grant, error) {
	item := startItem("extend")
	item.addName("grant_id", request.GrantID)
	item.addName("id", request.ID)
	item.addTTL(request.TTL)
	return client.executeHoldItem(ctx, request.GrantID, item)
}

func (client *Client) executeHoldItem(ctx context.Context, id string, item *itemCall) (Grant, error) {
	grant, err := client.executeGrantItem(ctx, id, item)
	grant.CurrentState = cmp.Or(grant.CurrentState, grant.State)
	return grant, err
}

// Cancel ensures that the id holds nothing and never will, whether or not its grant request has
// arrived. It is the way to abandon a Grant call whose outcome is unknown.
func (client *Client) Cancel(ctx context.Context, id string) (Grant, error) {
	item := startItem("cancel")
	item.addName("grant_id", id)
	return client.executeGrantItem(ctx, id, item)
}

// CancelIfHeld is Cancel, except that a confirmed grant keeps its units and gets ErrConfirmed.
func (client *Client) CancelIfHeld(ctx context.Context, id string) (Grant, error) {
	item := startItem("cancel")
	item.addName("grant_id", id)
	item.addName("if_state", string(StateHeld))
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
	item.addOptionalName("id", request.ID)
	item.addOptionalName("pool", request.Pool)
	if request.Quantity != 0 {
		item.addInteger("quantity", request.Quantity)
	}
	item.addDurability(request.Durability)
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
	err = client.executeItem(ctx, id, item, func(response Response) (err error) {
		if response.Status < http.StatusMultipleChoices {
			grant, err = decodeGrant(response, id)
			grant.Replayed, grant.CurrentState = response.Replayed, response.GrantState
		}
		return err
	})
	return grant, err
}

func decodeGrant(response Response, id string) (Grant, error) {
	if scanned, isScanned := scanDecision(response.Body, id); isScanned {
		return scanned, nil
	}
	var decoded Grant // This one escapes to the heap.
	err := decodeBody(response, &decoded)
	return decoded, err
}

// executeAndDecode decodes the body of a success into output.
func (client *Client) executeAndDecode(ctx context.Context, id string, item *itemCall, output any) (replayed bool, err error) {
	err = client.executeItem(ctx, id, item, func(response Response) error {
		if response.Status >= http.StatusMultipleChoices {
			return nil
		}
		replayed = response.Replayed
		return decodeBody(response, output)
	})
	return replayed, err
}

func decodeBody(response Response, output any) error {
	if json.Unmarshal(response.Body, output) != nil {
		return makeUnexpectedBodyError(response)
	}
	return nil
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

func (call *itemCall) addTTL(ttl time.Duration) {
	call.addInteger("ttl_ms", (ttl + time.Millisecond - 1).Milliseconds())
}

func (call *itemCall) addDurability(durability Durability) {
	if durability != "" && durability != DurabilityLocal {
		call.addName("durability", string(durability))
	}
}

func (call *itemCall) addChoices(pools []string) {
	if len(pools) > maxChoices {
		call.err = makeInvalidRequestError("any_of has %d elements, expected at most %d", len(pools), maxChoices)
		return
	}
	call.pool = pools[0]
	call.addKey("any_of")
	separator := byte('[')
	for _, pool := range pools {
		call.line, separator = append(call.line, separator), ','
		call.appendName("any_of", pool)
	}
	call.line = append(call.line, ']')
}

// addItems omits an empty list.
func (call *itemCall) addItems(key string, items []Item) {
	if len(items) > maxCartItems {
		call.err = makeInvalidRequestError("%s has %d elements, expected at most %d", key, len(items), maxCartItems)
	}
	if len(items) == 0 || call.err != nil {
		return
	}
	call.addKey(key)
	separator := byte('[')
	for _, item := range items {
		call.line = strconv.AppendInt(append(append(call.line, separator), `{"quantity":`...), item.Quantity, 10)
		call.addName("pool", item.Pool)
		call.line, separator = append(call.line, '}'), ','
	}
	call.line = append(call.line, ']')
}

func (call *itemCall) addOptionalName(key, value string) {
	if value != "" {
		call.addName(key, value)
	}
}

func (call *itemCall) addName(key, value string) {
	call.addKey(key)
	call.appendName(key, value)
}

// appendName rejects invalid UTF-8, because replacing it would make distinct ids equal.
func (call *itemCall) appendName(key, value string) {
	var err error
	call.line, err = jsontext.AppendQuote(call.line, value)
	if call.err == nil && (err != nil || len(value) > maxNameLength) {
		call.err = makeInvalidRequestError("%s=%.80q must be 1 to %d bytes of valid UTF-8", key, value, maxNameLength)
	}
}
