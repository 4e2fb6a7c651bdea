package check

import (
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// saleChange is an open or a close, which takes effect at each shard between start and end. end may be never.
type saleChange struct {
	isOpen     bool
	start, end record.Time
}

type saleHistory struct {
	opensAt record.Time
	changes []saleChange
}

// checkSaleWindow checks that the pool decides new ids only while it is open, and is reported as closed only while it is.
func (checker *checker) checkSaleWindow(pool *poolHistory) {
	sale := saleHistory{opensAt: pool.opensAt}
	for _, attempts := range pool.writes {
		if operation := attempts[0].Operation; operation == record.OpenPool || operation == record.ClosePool {
			sale.changes = append(sale.changes, saleChange{operation == record.OpenPool, attempts.getFirstStart(operation), attempts.getFirstSuccessEnd()})
		}
	}
	for _, grant := range pool.grants {
		decided := grant.calls.findFirst(func(call *call) bool {
			return call.getOutcome() == "granted" || call.Operation == record.Grant && call.body.Code == "sold_out" && call.isRefusedBy(pool.name)
		})
		switch start := grant.calls.getFirstStart(record.Grant); {
		case decided == nil:
		case start > decided.End:
			checker.addViolation(SaleWindow, "decided although no attempt had been sent, or each got 423: %v", decided)
		case !sale.canHaveState(true, start, decided.End):
			checker.addViolation(SaleWindow, "decided while pool=%s was closed: %v", pool.name, decided)
		}
		for _, call := range grant.calls {
			if call.body.Code == "pool_closed" && call.isRefusedBy(pool.name) && !sale.canHaveState(false, call.Start, call.End) {
				checker.addViolation(SaleWindow, "refused while pool=%s was open: %v", pool.name, call)
			}
		}
	}
	for _, read := range pool.reads {
		if read.Operation == record.GetPool && read.body.Complete && checker.isIdle(read) && !sale.canHaveState(read.body.Open, read.Start, read.End) {
			checker.addViolation(SaleWindow, "expected open=%t: %v", !read.body.Open, read)
		}
	}
}

// canHaveState reports whether some shard can have been open, or closed, at an instant from start to end.
func (sale saleHistory) canHaveState(isOpen bool, start, end record.Time) bool {
	isOverridden := func(since record.Time) bool {
		return slices.ContainsFunc(sale.changes, func(later saleChange) bool { return later.start > since && later.end < start })
	}
	if isScheduled := isOpen && end >= sale.opensAt || !isOpen && start < sale.opensAt; isScheduled && !isOverridden(0) {
		return true
	}
	return slices.ContainsFunc(sale.changes, func(change saleChange) bool {
		return change.isOpen == isOpen && change.start <= end && !isOverridden(change.end)
	})
}
