package check

import (
	"cmp"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// tour holds the pools that have parents, choices, amendments and schedules, and their orders. These pools are never adjusted or deleted.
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
			tour.pools[call.Pool] = &tourPool{poolHistory: poolHistory{name: call.Pool, initialLimit: call.Quantity, deletionEnd: never}, parent: call.Parent}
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
			}
		}
		for _, call := range order.calls {
			checker.checkClosedWindow(call, order.grant.Channel)
		}
	}
}

// checkTourSoldOut checks that each alternative of a refused call can have lacked units, or was a closed option of a choice.
func (checker *checker) checkTourSoldOut(step orderStep, channel string) {
	refusal := step.final
	if refusal.body.Code != "sold_out" {
		return
	}
	checker.report.SoldOutCount++
	isChoice := len(step.ListOptions()) > 0
	for _, items := range listAlternatives(step.Request) {
		isExplained := false
		for name, pool := range checker.tour.pools {
			if units := checker.tour.sumQuantities(items, name); units > 0 && (isChoice || cmp.Or(refusal.body.Pool, name) == name) {
				isExplained = isExplained || pool.unallocated.getMinimum(step.start, step.end) < units ||
					isChoice && checker.canHaveSaleState(pool, channel, false, step.start, step.end)
			}
		}
		if !isExplained {
			checker.addViolation(TrueSoldOut, "items=%v were available throughout the request: %v", items.ListItems(), refusal)
			return
		}
	}
}
