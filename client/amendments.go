package client

import "context"

// AmendRequest changes the items of a held or confirmed grant, all or nothing.
type AmendRequest struct {
	GrantID string
	// ID makes the amendment idempotent, and is scoped to the grant.
	ID string
	// Add and Remove have 1 to 16 distinct pools together.
	Add, Remove []Item
	// IfState, unless it is "", is StateHeld or StateConfirmed. The other state gets ErrConfirmed or ErrHeld.
	IfState    State
	Durability Durability
}

// Amend returns the grant as the amendment left it. After ErrSoldOut, which names a pool, or ErrReleaseExceedsGrant, the
// grant is unchanged.
func (client *Client) Amend(ctx context.Context, request AmendRequest) (Grant, error) {
	return client.executeGrantCall(ctx, takeItemCall().encodeAmendment(&request))
}
