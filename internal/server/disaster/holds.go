package disaster

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// planHolds adds an import without calls for each other inherited hold.
func (s *settlement) planHolds(imports []*plannedImport) ([]*plannedImport, error) {
	isPlanned := map[string]bool{}
	for _, planned := range imports {
		isPlanned[planned.ID] = true
	}
	err := s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepListHolds, func(current *task, report *protocol.RecoveryReport) error {
		for _, id := range slices.DeleteFunc(report.HoldIDs, func(id string) bool { return isPlanned[id] }) {
			imports = append(imports, &plannedImport{Import: protocol.Import{ID: id}, shard: current.shard})
		}
		current.requestNextPage(protocol.RecoveryStepListHolds, report)
		return nil
	}))
	return imports, err
}

// selectHoldActions gives the shop time to repeat each confirm or extension that the outage has left without a response.
func (s *settlement) selectHoldActions(imports []*plannedImport) {
	hasPendingWrite := map[string]bool{}
	for index := range s.options.Calls {
		call := &s.options.Calls[index]
		if operation := call.Request.Operation; call.IsUncertain() && (operation == protocol.OperationConfirm || operation == protocol.OperationExtend) {
			hasPendingWrite[call.Request.ID] = true
		}
	}
	for _, planned := range imports {
		if s.options.AssumesSold {
			planned.HoldAction = protocol.HoldConfirm
		} else if hasPendingWrite[planned.ID] {
			planned.HoldAction = protocol.HoldRestartTTL
		}
	}
}

// limitRestarts keeps an overdue hold only if the lost grants cannot have needed its units. The file has no times, so
// those grants must be covered without any release or raise, and without the holds that were due later.
func (s *settlement) limitRestarts(imports []*plannedImport) {
	laterUnits := map[string]int64{}
	for _, planned := range imports {
		for _, item := range planned.result.ReturnedItems {
			if planned.ID != "" { // A creation precedes every grant.
				laterUnits[item.Pool] += item.Quantity
			}
		}
	}
	for _, hold := range selectHolds(imports, func(hold *plannedImport) bool { return hold.result.IsOverdue }) {
		if hold.HoldAction == protocol.HoldExpireIfDue {
			for _, item := range hold.result.ReturnedItems {
				laterUnits[item.Pool] -= item.Remaining
			}
		} else if hold.HoldAction == protocol.HoldRestartTTL && slices.ContainsFunc(hold.result.Items, func(item protocol.Item) bool {
			return item.Remaining > 0 && s.getPool(item.Pool).getSurplus() < laterUnits[item.Pool]
		}) {
			s.expireHold(hold)
		}
	}
}

// selectHolds returns the matching holds that their calls have left open, in the order of their expiry.
func selectHolds(imports []*plannedImport, matches func(*plannedImport) bool) []*plannedImport {
	holds := slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return planned.result.HeldUntilMillis == 0 || !matches(planned) })
	slices.SortStableFunc(holds, func(left, right *plannedImport) int {
		return cmp.Compare(left.result.HeldUntilMillis, right.result.HeldUntilMillis)
	})
	return holds
}

// expireResoldHolds covers deficits with the holds that may have expired in the lost commits, the earliest first.
func (s *settlement) expireResoldHolds(imports []*plannedImport) {
	for _, hold := range selectHolds(imports, func(hold *plannedImport) bool {
		return hold.HoldAction != protocol.HoldExpire && (s.options.AssumesSold || hold.hasUnknownExpiry())
	}) {
		if slices.ContainsFunc(hold.result.Items, func(item protocol.Item) bool { return item.Remaining > 0 && s.getPool(item.Pool).getSurplus() < 0 }) {
			s.expireHold(hold)
		}
	}
}

func (s *settlement) expireHold(hold *plannedImport) {
	hold.HoldAction = protocol.HoldExpire
	for _, item := range hold.result.Items {
		s.getPool(item.Pool).importedUnits += item.Remaining
	}
}

// hasUnknownExpiry reports whether a hold may have expired although its record does not show that.
func (planned *plannedImport) hasUnknownExpiry() bool {
	return slices.ContainsFunc(planned.Calls, func(call protocol.ImportedCall) bool {
		return call.Request.TTLMillis > 0 && call.GetExpiryMillis() == 0
	})
}
