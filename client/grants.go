package client

import (
	"context"
	"time"

	"github.com/escrowd/escrowd/internal/base/callframe"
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
	// Version rises with each change of the grant. It is that of the described state, so a replay has its original one.
	Version uint64 `json:"version"`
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
	// Version is the Grant.Version after the release.
	Version uint64 `json:"version"`
	// Replayed is set if an earlier request saved this response.
	Replayed bool `json:"replayed,omitzero"`
}

// Grant takes units from a pool or from all of a cart's, or returns ErrSoldOut. The result describes the grant as it was
// first decided, with the request's Reference and Channel. GetGrant reads its current state, and a channel that came from the token.
func (client *Client) Grant(ctx context.Context, request GrantRequest) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeGrant(&request))
}

// Confirm makes a hold permanent, or returns ErrExpired. A repeat succeeds even if the grant has since been released, so
// check CurrentState.
func (client *Client) Confirm(ctx context.Context, id string) (Grant, error) {
	return client.ConfirmWithDurability(ctx, id, DurabilityLocal)
}

// ConfirmWithDurability is Confirm. Use DurabilityRemote after a payment.
func (client *Client) ConfirmWithDurability(ctx context.Context, id string, durability Durability) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeConfirm(id, durability))
}

// Extend prolongs a hold, and never shortens it. If the grant is not held, it returns ErrExpired, ErrReleased or ErrConfirmed.
func (client *Client) Extend(ctx context.Context, request ExtendRequest) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeExtension(&request))
}

// Cancel ensures that the id holds nothing and never will, whether or not its grant request has
// arrived. It is the way to abandon a Grant call whose outcome is unknown.
func (client *Client) Cancel(ctx context.Context, id string) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeCancel(id, ""))
}

// CancelIfHeld is Cancel, except that a confirmed grant keeps its units and gets ErrConfirmed.
func (client *Client) CancelIfHeld(ctx context.Context, id string) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeCancel(id, StateHeld))
}

// Release returns some or all of a grant's units to its pool.
func (client *Client) Release(ctx context.Context, request ReleaseRequest) (Release, error) {
	var result Result
	client.executeTypedCall(ctx, takeItemCall().encodeRelease(&request), &result)
	return result.Release, result.Err
}

// GetGrant reads an id's outcome and current state, or returns ErrGrantNotFound.
func (client *Client) GetGrant(ctx context.Context, id string) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeCall(&callframe.Call{Operation: operationGet, GrantID: id}))
}

func (client *Client) executeGrantCall(ctx context.Context, call *itemCall) (Grant, error) {
	var result Result
	client.executeTypedCall(ctx, call, &result)
	return result.Grant, result.Err
}
