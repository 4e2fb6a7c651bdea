package check

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// orderState is a grant as docs/orders.md describes it. Its zero value is an unused id.
type orderState struct {
	outcome, state string
	// items has the order's own units, without those of descendants.
	items       record.Items
	isCancelled bool
	// expiresAt is a lower bound unless a response has shown it.
	expiresAt record.Time
}

// orderStep is a read, or all attempts of a write. It takes effect between start and end.
type orderStep struct {
	record.Request
	start, end record.Time
	// final is the first final response. Without one, end is never, and the step may have no effect.
	final *call
}

// listSuccessors returns the states that the step can leave, given its response.
func (order orderState) listSuccessors(step orderStep) []orderState {
	if step.final != nil && !step.final.IsSuccess() {
		return order.applyRefusal(step)
	}
	if step.final == nil && step.Operation == record.Grant && order.outcome == "" { // A read can show either outcome.
		return append(step.listGrants(), orderState{outcome: "sold_out"})
	}
	return slices.DeleteFunc(order.applySuccess(step), func(next orderState) bool {
		return step.final != nil && !next.matchesResponse(order, step.final)
	})
}

func (order orderState) applyRefusal(step orderStep) []orderState {
	code := step.final.body.Code
	var isPossible bool
	switch {
	case code == "pool_not_found": // See checkDeletedItems.
		isPossible = step.Operation == record.Grant && order.outcome == "" || step.Operation == record.Amend && holdsUnits(order.state)
	case step.Operation == record.Grant:
		order.outcome = cmp.Or(order.outcome, "sold_out")
		isPossible = order.outcome == code
	case code == "grant_not_found":
		if isPossible = order.outcome == ""; step.Operation != record.GetGrant { // A write closes the id.
			order = orderState{outcome: "cancelled", state: "none", isCancelled: true}
		}
	case code == "cancelled":
		isPossible = order.isCancelled
	case code == "release_exceeds_grant":
		_, fits := order.changeItems(step.getChanges(order))
		isPossible = !fits
	case code == "sold_out": // See checkTourSoldOut.
		isPossible = step.Operation == record.Amend && holdsUnits(order.state)
	default:
		isPossible = code == order.state && (!holdsUnits(code) || step.IfState != "" && step.IfState != code)
	}
	if !isPossible {
		return nil
	}
	return []orderState{order}
}

func (order orderState) applySuccess(step orderStep) []orderState {
	isPossible := order.outcome != ""
	switch step.Operation {
	case record.Grant:
		if order.outcome != "" {
			return nil
		}
		return step.listGrants()
	case record.Confirm:
		isPossible, order.state = holdsUnits(order.state), "confirmed"
	case record.Cancel:
		order, isPossible = order.removeAllUnits("released"), true
		order.outcome, order.state, order.isCancelled = cmp.Or(order.outcome, "cancelled"), cmp.Or(order.state, "none"), true
	case record.Amend:
		if !holdsUnits(order.state) || cmp.Or(step.IfState, order.state) != order.state {
			return nil
		}
		fallthrough
	case record.Release:
		order, isPossible = order.changeItems(step.getChanges(order))
	}
	if !isPossible {
		return nil
	}
	return []orderState{order}
}

// listGrants returns each result that the grant request allows.
func (step orderStep) listGrants() (results []orderState) {
	order := orderState{outcome: "granted", state: "confirmed"}
	if step.TTLMillis > 0 {
		order.state, order.expiresAt = "held", step.start.Add(step.GetTTL()-timestampTolerance)
		if step.final != nil {
			order.expiresAt = step.final.getExpiry()
		}
	}
	for _, items := range listAlternatives(step.Request) {
		result, _ := order.changeItems(items)
		results = append(results, result)
	}
	return results
}

// listAlternatives returns the sets of units of which a grant or an amendment asks for one.
func listAlternatives(request record.Request) (alternatives []record.Items) {
	if items := cmp.Or(request.Changes, request.Items); !items.IsEmpty() {
		return []record.Items{items}
	}
	for _, pool := range listCandidatePools(request) {
		for quantity := cmp.Or(request.MinQuantity, request.Quantity); quantity <= request.Quantity; quantity++ {
			alternatives = append(alternatives, record.Items{{Pool: pool, Quantity: quantity}})
		}
	}
	return alternatives
}

func listCandidatePools(request record.Request) []string {
	if request.Pool != "" {
		return []string{request.Pool}
	}
	return request.ListOptions()
}

// getChanges returns the signed units of an amendment or a release.
func (step orderStep) getChanges(order orderState) record.Items {
	if step.Operation == record.Amend {
		return step.Changes
	}
	var changes record.Items
	for index, item := range order.items.ListItems() {
		if cmp.Or(step.Pool, item.Pool) == item.Pool {
			changes[index] = record.Item{Pool: item.Pool, Quantity: -cmp.Or(step.Quantity, item.Remaining)}
		}
	}
	return changes
}

// changeItems reports whether every removal fits.
func (order orderState) changeItems(changes record.Items) (next orderState, fits bool) {
	items := order.items.ListItems()
	for _, change := range changes.ListItems() {
		index := slices.IndexFunc(items, func(item record.Item) bool { return item.Pool == change.Pool })
		if index < 0 {
			index, items = len(items), append(items, record.Item{Pool: change.Pool})
		}
		items[index].Quantity += max(0, change.Quantity)
		if items[index].Remaining += change.Quantity; items[index].Remaining < 0 {
			return order, false
		}
	}
	if order.items = record.SortItems(items); order.sumRemaining("") == 0 {
		order = order.removeAllUnits("released")
	}
	return order, true
}

func (order orderState) removeAllUnits(finalState string) orderState {
	for index := range order.items {
		order.items[index].Remaining = 0
	}
	if holdsUnits(order.state) {
		order.state = finalState
	}
	return order
}

// sumRemaining covers all items if pool is "".
func (order orderState) sumRemaining(pool string) (units int64) {
	for _, item := range order.items {
		if cmp.Or(pool, item.Pool) == item.Pool {
			units += item.Remaining
		}
	}
	return units
}

// matchesResponse reports whether a success describes the change from previous to order.
func (order orderState) matchesResponse(previous orderState, call *call) bool {
	body, items := call.body, call.getShownItems()
	switch call.Operation {
	case record.Release:
		return body.Remaining == order.sumRemaining(call.Pool) && body.Released == previous.sumRemaining(call.Pool)-body.Remaining
	case record.Grant:
		return items == order.removeAllUnits("").items
	}
	return body.Outcome == order.outcome && body.State == cmp.Or(order.state, "none") &&
		(order.outcome != "granted" || items == order.items) && (order.state != "held" || call.getExpiry() >= order.expiresAt)
}

// getShownItems returns the items of the response, or else its single pool as one.
func (call *call) getShownItems() record.Items {
	return cmp.Or(call.body.Items, record.Items{{Pool: call.body.Pool, Quantity: call.body.Quantity, Remaining: call.body.Remaining}})
}
