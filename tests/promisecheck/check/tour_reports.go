package check

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkTourExport checks that the idle pool's export has each order that ever had units of it, once and as it is now.
func (checker *checker) checkTourExport(pool *tourPool) {
	export := checker.requireIdleRead(&pool.poolHistory, record.Export)
	if export == nil {
		return
	}
	lines := map[string]record.Body{}
	for _, line := range export.exportLines {
		if _, isListed := lines[line.ID]; isListed || checker.tour.orders[line.ID] == nil {
			checker.addViolation(Reports, "the export of pool=%s has a duplicate or foreign line for id=%s", pool.name, line.ID)
		}
		lines[line.ID] = line
	}
	for id, order := range checker.tour.orders {
		line, isListed := lines[id]
		if !slices.ContainsFunc(order.listStates(export.Start, export.End), func(state orderState) bool {
			if !isListed {
				return checker.tour.sumQuantities(state.items, pool.name) == 0
			}
			return line.State == state.state && line.Remaining == checker.tour.countUnits(state, pool.name) && (line.Items.IsEmpty() || line.Items == state.items)
		}) {
			checker.addViolation(Reports, "the export of pool=%s has line=%+v for id=%s, whose last call is %v", pool.name, line, id, order.calls[len(order.calls)-1])
		}
	}
}

// checkTourEvents checks that each order's events give its units in every pool, ancestors included, and show each amendment once.
func (checker *checker) checkTourEvents(events eventsBySubject) {
	tour := checker.tour
	for subject, sequence := range events {
		if subject.pool == "" && tour.pools[sequence[0].Pool] != nil && tour.orders[subject.grantID] == nil {
			checker.addViolation(Feed, "events=%+v belong to no request", sequence)
		}
	}
	for id, order := range tour.orders {
		sequence := events[feedSubject{grantID: id}]
		for name, pool := range tour.pools {
			if audit := checker.requireIdleRead(&pool.poolHistory, record.Audit); audit != nil && pool.isLive() && len(order.phases) > 0 {
				checker.checkOrderEvents(order, name, audit, slices.DeleteFunc(slices.Clone(sequence), func(event record.FeedEvent) bool { return event.Pool != name }))
			}
		}
	}
}

func (checker *checker) checkOrderEvents(order *orderHistory, pool string, audit *call, events []record.FeedEvent) {
	var units int64
	amendments, expectedAmendments := map[string]int64{}, map[string]int64{}
	for _, event := range events {
		switch event.Type {
		case "amended":
			amendments[event.ID] += event.Quantity
			fallthrough
		case "granted", "held":
			units += event.Quantity
		case "released", "cancelled", "expired":
			units -= event.Quantity
		}
		if units < 0 || event.Reference != order.grant.Reference || event.Channel != order.grant.Channel {
			checker.addViolation(Feed, "event=%+v leaves units=%d, and must have the reference and channel of request=%+v", event, units, order.grant)
		}
	}
	for _, step := range order.steps {
		if delta := checker.tour.sumQuantities(step.Changes, pool); delta != 0 && step.start < audit.End && step.final != nil && step.final.IsSuccess() {
			expectedAmendments[step.ID] = delta
		}
	}
	hasUnits := func(state orderState) bool { return checker.tour.countUnits(state, pool) == units }
	if !slices.ContainsFunc(order.listStates(audit.Start, audit.End), hasUnits) || !maps.Equal(amendments, expectedAmendments) && !checker.restoredIDs[order.grant.GrantID] {
		checker.addViolation(Feed, "id=%s has amendments=%v in pool=%s, and its last call is %v, but events=%+v",
			order.grant.GrantID, expectedAmendments, pool, order.calls[len(order.calls)-1], events)
	}
}
