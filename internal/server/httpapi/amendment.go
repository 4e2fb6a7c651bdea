package httpapi

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func parseAmendment(body *object, grantID string, idempotencyKey []byte) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationAmend, ID: grantID, ReleaseID: body.takeID(idempotencyKey), IsRemote: body.takeDurability()}
	cart := &protocol.Cart{Items: append(body.takeChanges(fieldAdd, 1), body.takeChanges(fieldRemove, -1)...)}
	if len(cart.Items) == 0 || len(cart.Items) > protocol.MaxCartItems {
		body.fail("fields add and remove have item_count=%d together, expected 1 to %d", len(cart.Items), protocol.MaxCartItems)
	}
	if pool := sortItems(cart.Items); pool != "" {
		body.fail("add and remove list pool=%q more than once", pool)
	}
	if body.hasField(fieldIfState) {
		state := body.takeText(fieldIfState)
		if cart.RequiredState = protocol.State(max(slices.Index(stateNames[:], string(state)), 0)); cart.RequiredState != protocol.StateHeld && cart.RequiredState != protocol.StateConfirmed {
			body.fail("if_state=%q must be held or confirmed", formatExcerpt(state))
		}
	}
	request.Cart = cart
	return request
}

// takeChanges reads an optional list, which may be empty, and multiplies its quantities by sign.
func (object *object) takeChanges(name field, sign int64) []protocol.Item {
	if !object.hasField(name) {
		return nil
	}
	items, err := parseItems(object, fieldNames[name], object.takeValue(name), 0)
	if err != nil {
		object.fail("%w", err)
	}
	for index := range items {
		items[index].Quantity *= sign
	}
	return items
}
