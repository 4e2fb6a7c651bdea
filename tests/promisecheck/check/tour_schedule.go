package check

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// checkOpenWindows checks that a success took units only from pools that can have been open for its channel.
func (checker *checker) checkOpenWindows(step orderStep, channel string) {
	if !step.final.IsSuccess() {
		return
	}
	items := cmp.Or(step.Changes, step.final.getShownItems())
	for name, pool := range checker.tour.pools {
		if checker.tour.sumQuantities(items, name) > 0 && !checker.canHaveSaleState(pool, channel, true, step.start, step.end) {
			checker.addViolation(SaleWindow, "granted while pool=%s was closed for channel=%q: %v", name, channel, step.final)
		}
	}
}

// checkClosedWindow checks that each alternative of a call that got 423 needs a pool that can have been closed, or is a deleted option.
func (checker *checker) checkClosedWindow(call *call, channel string) {
	if call.body.Code != "pool_closed" {
		return
	}
	for _, items := range listAlternatives(call.Request) {
		isExplained := false
		for name, pool := range checker.tour.pools {
			isExplained = isExplained || checker.tour.sumQuantities(items, name) > 0 &&
				(checker.canHaveSaleState(pool, channel, false, call.Start, call.End) || len(call.ListOptions()) > 1 && pool.deletionStart <= call.End)
		}
		if !isExplained {
			checker.addViolation(SaleWindow, "refused while items=%v were on sale for channel=%q: %v", items.ListItems(), channel, call)
			return
		}
	}
}

// canHaveSaleState reports whether some shard can have had the pool open, or closed, for the channel at an instant from start to end.
func (checker *checker) canHaveSaleState(pool *tourPool, channel string, isOpen bool, start, end record.Time) bool {
	var sale saleHistory
	for _, schedule := range pool.schedules {
		if attempts := checker.writes[schedule.Request]; schedule == attempts[0] {
			change := saleChange{!isOpen, attempts.getFirstStart(record.Schedule), attempts.getFirstSuccessEnd()}
			if hasWindowState(schedule.Windows[:], channel, isOpen, max(start, change.start), end) {
				change.isOpen = isOpen
			}
			sale.changes = append(sale.changes, change)
		}
	}
	return sale.canHaveState(isOpen, start, end)
}

func hasWindowState(windows []record.Window, channel string, isOpen bool, start, end record.Time) bool {
	instants := []record.Time{start}
	for _, window := range windows {
		instants = append(instants, record.ConvertTime(window.OpensAt), getClosingTime(window))
	}
	return slices.ContainsFunc(instants, func(instant record.Time) bool {
		return start <= instant && instant <= end && isOpen == slices.ContainsFunc(windows, func(window record.Window) bool {
			return cmp.Or(window.Channel, channel) == channel && record.ConvertTime(window.OpensAt) <= instant && instant < getClosingTime(window)
		})
	})
}

func getClosingTime(window record.Window) record.Time {
	if window.ClosesAt.IsZero() {
		return never
	}
	return record.ConvertTime(window.ClosesAt)
}
