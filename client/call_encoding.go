package client

import (
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/escrowd/escrowd/internal/base/callframe"
)

// These are the server's limits on ids and pool names, and on a cart. They also bound the size of a frame.
const (
	maxNameLength = 255
	maxCartItems  = 16
	maxChoices    = 32
)

const (
	operationGrant   = "grant"
	operationConfirm = "confirm"
	operationExtend  = "extend"
	operationAmend   = "amend"
	operationCancel  = "cancel"
	operationRelease = "release"
	operationGet     = "get"
)

func (call *itemCall) encodeGrant(request *GrantRequest) *itemCall {
	anyOf := request.AnyOf
	if len(anyOf) == 0 { // The encoder omits only a nil list.
		anyOf = nil
	}
	return call.encodeCall(&callframe.Call{
		Operation: operationGrant, ID: request.ID, Pool: request.Pool, Quantity: request.Quantity, TTLMillis: convertTTL(request.TTL),
		Items: convertItems(request.Items), AnyOf: anyOf, MinQuantity: request.MinQuantity,
		Reference: request.Reference, Channel: request.Channel, Durability: convertDurability(request.Durability),
	})
}

func (call *itemCall) encodeConfirm(id string, durability Durability) *itemCall {
	return call.encodeCall(&callframe.Call{Operation: operationConfirm, GrantID: id, Durability: convertDurability(durability)})
}

func (call *itemCall) encodeExtension(request *ExtendRequest) *itemCall {
	return call.encodeCall(&callframe.Call{Operation: operationExtend, GrantID: request.GrantID, ID: request.ID, TTLMillis: convertTTL(request.TTL)})
}

func (call *itemCall) encodeAmendment(request *AmendRequest) *itemCall {
	return call.encodeCall(&callframe.Call{
		Operation: operationAmend, GrantID: request.GrantID, ID: request.ID, Add: convertItems(request.Add), Remove: convertItems(request.Remove),
		IfState: string(request.IfState), Durability: convertDurability(request.Durability),
	})
}

func (call *itemCall) encodeCancel(id string, ifState State) *itemCall {
	return call.encodeCall(&callframe.Call{Operation: operationCancel, GrantID: id, IfState: string(ifState)})
}

func (call *itemCall) encodeRelease(request *ReleaseRequest) *itemCall {
	call.encodeCall(&callframe.Call{
		Operation: operationRelease, GrantID: request.GrantID, ID: request.ID, Pool: request.Pool, Quantity: request.Quantity,
		Durability: convertDurability(request.Durability),
	})
	switch {
	case request.All && request.Quantity != 0:
		call.err = makeInvalidRequestError("Quantity=%d must be 0 if All is set", request.Quantity)
	case !request.All && request.Quantity == 0 && request.ID != "":
		call.err = makeInvalidRequestError("Quantity=0 of release ID=%.80q must be positive; set All to release all that remains", request.ID)
	}
	return call
}

// encodeCall returns call, and leaves an error in call.err.
func (call *itemCall) encodeCall(members *callframe.Call) *itemCall {
	call.reset(members.Operation, members.GrantID)
	call.isRemote = members.Durability == string(DurabilityRemote)
	if members.Operation == operationGrant {
		call.id, call.pool = members.ID, selectRoutingPool(members)
		call.isHold, call.reference, call.channel = members.TTLMillis != 0, members.Reference, members.Channel
	}
	if call.err = checkSizes(members); call.err == nil {
		call.item, _ = members.MarshalMsg(call.item) // Fails only for types that a Call does not contain.
	}
	return call
}

// selectRoutingPool returns the pool that the routing hints of a grant's result describe.
func selectRoutingPool(members *callframe.Call) string {
	switch {
	case len(members.Items) > 0:
		return members.Items[0].Pool
	case len(members.AnyOf) > 0:
		return members.AnyOf[0]
	default:
		return members.Pool
	}
}

// convertTTL rounds away from zero, because a TTL of 0 means a permanent grant.
func convertTTL(ttl time.Duration) (millis int64) {
	return ttl.Milliseconds() + int64(cmp.Compare(ttl%time.Millisecond, 0))
}

func convertDurability(durability Durability) string {
	if durability == DurabilityLocal {
		return ""
	}
	return string(durability)
}

func convertItems(items []Item) []callframe.CallItem {
	if len(items) == 0 {
		return nil
	}
	converted := make([]callframe.CallItem, len(items))
	for index, item := range items {
		converted[index] = callframe.CallItem{Pool: item.Pool, Quantity: item.Quantity}
	}
	return converted
}

// checkSizes keeps a call within a frame. The node validates the rest.
func checkSizes(members *callframe.Call) error {
	var checker sizeChecker
	checker.checkName("id", members.ID)
	checker.checkName("grant_id", members.GrantID)
	checker.checkName("pool", members.Pool)
	checker.checkName("reference", members.Reference)
	checker.checkName("channel", members.Channel)
	checker.checkName("if_state", members.IfState)
	checker.checkName("durability", members.Durability)
	checker.checkItems("items", members.Items)
	checker.checkItems("add", members.Add)
	checker.checkItems("remove", members.Remove)
	checker.checkCount("any_of", len(members.AnyOf), maxChoices)
	for _, pool := range members.AnyOf {
		checker.checkName("any_of", pool)
	}
	return checker.err
}

// sizeChecker keeps the first error.
type sizeChecker struct{ err error }

func (checker *sizeChecker) checkName(key, value string) {
	if value != "" {
		checker.checkNonEmptyName(key, value)
	}
}

// checkNonEmptyName rejects invalid UTF-8, because a conversion to JSON would make distinct ids equal.
func (checker *sizeChecker) checkNonEmptyName(key, value string) {
	if checker.err == nil && (len(value) > maxNameLength || !utf8.ValidString(value)) {
		checker.err = makeInvalidRequestError("%s=%.80q must be 1 to %d bytes of valid UTF-8", key, value, maxNameLength)
	}
}

func (checker *sizeChecker) checkCount(key string, count, maxCount int) {
	if count > maxCount && checker.err == nil {
		checker.err = makeInvalidRequestError("%s has %d elements, expected at most %d", key, count, maxCount)
	}
}

func (checker *sizeChecker) checkItems(key string, items []callframe.CallItem) {
	checker.checkCount(key, len(items), maxCartItems)
	for _, item := range items {
		checker.checkName("pool", item.Pool)
	}
}
