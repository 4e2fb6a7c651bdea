package check

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// tour holds the pools that have parents, choices, amendments and schedules, and their orders. These pools are never adjusted,
// and are deleted only without force, once each of their orders has also named a pool that stays.
type tour struct {
	pools  map[string]*tourPool
	orders map[string]*orderHistory
}

type tourPool struct {
	poolHistory
	parent      string
	schedules   callList
	unallocated series
}

func newTour(calls []record.Call) *tour {
	tour := &tour{map[string]*tourPool{}, map[string]*orderHistory{}}
	for _, call := range calls {
		if call.IsTour {
			tour.pools[call.Pool] = &tourPool{poolHistory: poolHistory{name: call.Pool, initialLimit: call.Quantity, deletionStart: never, deletionEnd: never}, parent: call.Parent}
		}
	}
	for _, call := range calls {
		if call.Operation == record.Grant && tour.pools[cmp.Or(call.Pool, call.Items[0].Pool, call.AnyOf[0])] != nil {
			tour.orders[call.GrantID] = &orderHistory{grant: call.Request}
		}
	}
	return tour
}

func (tour *tour) hasCall(call *call) bool {
	return tour.orders[call.GrantID] != nil || tour.pools[call.Pool] != nil
}

func (tour *tour) addCall(call *call) {
	switch order, pool := tour.orders[call.GrantID], tour.pools[call.Pool]; {
	case order != nil:
		order.calls = append(order.calls, call)
	case call.Operation == record.Schedule:
		pool.schedules = append(pool.schedules, call)
	case call.Operation.IsRead() && call.IsSuccess():
		pool.reads = append(pool.reads, call)
	}
}

// sumQuantities returns the units by which the items change a pool, directly or through its descendants.
func (tour *tour) sumQuantities(items record.Items, pool string) (units int64) {
	for _, item := range items {
		for ancestor := tour.pools[item.Pool]; ancestor != nil; ancestor = tour.pools[ancestor.parent] {
			if ancestor.name == pool {
				units += item.Quantity
			}
		}
	}
	return units
}

// countUnits returns the units of a pool that the order holds.
func (tour *tour) countUnits(order orderState, pool string) int64 {
	for index, item := range order.items {
		order.items[index].Quantity = item.Remaining
	}
	return tour.sumQuantities(order.items, pool)
}

func (tour *tour) sumOrders(getUnits func(orderState) int64) bounds {
	lower, upper := seriesSum{}, seriesSum{}
	for _, order := range tour.orders {
		units := order.computeBounds(getUnits)
		lower.addSeries(units.lower, 1)
		upper.addSeries(units.upper, 1)
	}
	return bounds{lower.buildSeries(), upper.buildSeries()}
}

func (checker *checker) checkTour() {
	tour := checker.tour
	for id, order := range tour.orders {
		checker.checkOrderHistory(id, order)
		if hold := order.calls.findFirst(func(call *call) bool { return call.getExpiry() != 0 }); hold != nil {
			checker.checkExpiryDelay(&grantHistory{id: id, calls: order.calls, expiresAt: hold.getExpiry()})
		}
	}
	if len(checker.report.Violations[OrderHistory]) > 0 { // The pools then have no bounds.
		return
	}
	for name, pool := range tour.pools {
		limit := series{{0, pool.initialLimit}}
		pool.limit = bounds{limit, limit}
		pool.allocated = tour.sumOrders(func(order orderState) int64 { return tour.countUnits(order, name) })
		pool.unallocated = subtractSeries(subtractSeries(limit, pool.allocated.upper), checker.sumLostTourUnits(name))
		checker.checkOversell(&pool.poolHistory)
		checker.checkDeletions(&pool.poolHistory)
		checker.checkAudits(&pool.poolHistory, tour.sumOrders(func(order orderState) int64 {
			if order.state != "held" {
				return 0
			}
			return tour.countUnits(order, name)
		}))
		checker.checkTourExport(pool)
	}
	for _, order := range tour.orders {
		for _, step := range order.steps {
			if step.final != nil && (step.Operation == record.Grant || step.Operation == record.Amend) {
				checker.checkTourSoldOut(step, order.grant.Channel)
				checker.checkOpenWindows(step, order.grant.Channel)
				checker.checkDeletedItems(step)
			} else if step.Operation == record.Grant {
				checker.checkUnansweredSoldOut(step, order)
			}
		}
		for _, call := range order.calls {
			checker.checkClosedWindow(call, order.grant.Channel)
		}
	}
}

func (checker *checker) checkTourSoldOut(step orderStep, channel string) {
	if refusal := step.final; refusal.body.Code == "sold_out" {
		checker.report.SoldOutCount++
		if items, found := checker.findAvailableItems(step, refusal.body.Pool, channel); found {
			checker.addViolation(TrueSoldOut, "items=%v were available throughout the request: %v", items.ListItems(), refusal)
		}
	}
}

// checkUnansweredSoldOut checks a grant without a final response whose refusal is the only explanation of the order's other responses.
func (checker *checker) checkUnansweredSoldOut(step orderStep, order *orderHistory) {
	if slices.ContainsFunc(order.listStates(never, never), func(state orderState) bool { return state.outcome != "sold_out" }) {
		return
	}
	step.end = step.start
	for _, phase := range order.phases {
		if phase.outcome == "" {
			step.end = max(step.end, phase.end)
		}
	}
	if items, found := checker.findAvailableItems(step, "", order.grant.Channel); found {
		checker.addViolation(TrueSoldOut, "items=%v were available until a response showed the sold_out of an unanswered grant: %v", items.ListItems(), order.calls)
	}
}

// findAvailableItems returns an alternative of a refused step that cannot have lacked units of refusedPool, or of any pool if that is "",
// and that was no closed or deleted option of a choice.
func (checker *checker) findAvailableItems(step orderStep, refusedPool, channel string) (_ record.Items, found bool) {
	isChoice := len(step.ListOptions()) > 0
	for _, items := range listAlternatives(step.Request) {
		isExplained := false
		for name, pool := range checker.tour.pools {
			if units := checker.tour.sumQuantities(items, name); units > 0 && (isChoice || cmp.Or(refusedPool, name) == name) {
				isExplained = isExplained || pool.unallocated.getMinimum(step.start, step.end) < units ||
					isChoice && (pool.deletionStart <= step.end || checker.canHaveSaleState(pool, channel, false, step.start, step.end))
			}
		}
		if !isExplained {
			return items, true
		}
	}
	return record.Items{}, false
}

// checkDeletedItems checks that a success took no unit of a deleted pool, and that each alternative of a call that got
// pool_not_found needs a pool that can have been deleted.
func (checker *checker) checkDeletedItems(step orderStep) {
	response := step.final
	for _, item := range cmp.Or(step.Changes, response.getShownItems()).ListItems() {
		if pool := checker.tour.pools[item.Pool]; response.IsSuccess() && pool != nil && item.Quantity > 0 && pool.deletionEnd < step.start {
			checker.addViolation(Deletion, "took units of the deleted pool=%s: %v", pool.name, response)
		}
	}
	isCause := func(item record.Item) bool {
		return item.Quantity > 0 && checker.tour.pools[item.Pool].deletionStart <= step.end &&
			(len(step.ListOptions()) > 0 || cmp.Or(response.body.Pool, item.Pool) == item.Pool)
	}
	lacksCause := func(items record.Items) bool { return !slices.ContainsFunc(items[:], isCause) }
	if response.showsMissingPool() && slices.ContainsFunc(listAlternatives(step.Request), lacksCause) {
		checker.addViolation(Durability, "a created pool is missing: %v", response)
	}
}
