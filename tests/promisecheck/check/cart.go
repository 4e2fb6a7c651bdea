package check

import "github.com/escrowd/escrowd/tests/promisecheck/record"

// projectCalls returns an id's calls as they concern one pool, so that every check of a grant applies to each item of
// a cart. A cart that got only some of its items then fails the audit of a pool, and one that kept units after its
// refusal makes a sold_out false.
func projectCalls(calls callList, pool *poolHistory, hasOtherPools bool) callList {
	var projected callList
	for _, call := range calls {
		if call.Operation == record.Release && call.Pool != "" && call.Pool != pool.name {
			continue
		}
		if hasOtherPools && call.End >= pool.deletionStart && call.body.Code != "sold_out" { // The cart outlasts this item.
			call = discardResponse(call)
		}
		if !call.body.Items.IsEmpty() && call.body.Pool != pool.name {
			copied, item := *call, call.body.Items.FindItem(pool.name)
			copied.body.Pool, copied.body.Quantity, copied.body.Remaining = item.Pool, item.Quantity, item.Remaining
			call = &copied
		}
		projected = append(projected, call)
	}
	return projected
}

// isRefusedBy reports whether the pool is the cause of the call's refusal.
func (call *call) isRefusedBy(pool string) bool {
	return call.Items.IsEmpty() || call.body.Pool == pool
}

// checkCart checks what concerns several items of a cart at once.
func (checker *checker) checkCart(items []*grantHistory) {
	for _, grant := range items {
		for _, call := range grant.calls {
			body, remaining := call.body, int64(0)
			for index, item := range body.Items {
				remaining, body.Items[index].Remaining = remaining+item.Remaining, 0
			}
			mustNamePool := !call.Items.IsEmpty() && (body.Code == "sold_out" || body.Code == "pool_closed" || body.Code == "pool_not_found")
			switch {
			case mustNamePool && call.Items.FindItem(body.Pool).Quantity == 0:
				checker.addViolation(AtomicCarts, "the refusal names no pool of the cart: %v", call)
			case body.Outcome == "granted" && body.Items != grant.request.Items:
				checker.addViolation(AtomicCarts, "expected items=%v: %v", grant.request.Items.ListItems(), call)
			case !body.Items.IsEmpty() && (remaining > 0) != holdsUnits(body.State):
				checker.addViolation(AtomicCarts, "state=%s with remaining=%d in all items: %v", body.State, remaining, call)
			}
		}
	}
}

func holdsUnits(state string) bool { return state == "held" || state == "confirmed" }
