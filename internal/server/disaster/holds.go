package disaster

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Holds" in spec/settlement.md.

// planHolds adds an import without a state for each inherited hold that has no line, and selects every import's action.
func (s *settlement) planHolds(imports []*plannedImport) ([]*plannedImport, error) {
	isPlanned := make(map[string]bool, len(imports))
	for _, planned := range imports {
		isPlanned[planned.Request.ID] = true
	}
	err := s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepListHolds, func(current *task, report *protocol.RecoveryReport) error {
		for _, id := range report.HoldIDs {
			if !isPlanned[id] {
				isPlanned[id], imports = true, append(imports, &plannedImport{Import: protocol.Import{Request: protocol.Request{ID: id}}, shard: current.shard})
			}
		}
		current.requestNextPage(protocol.RecoveryStepListHolds, report)
		return nil
	}))
	for _, planned := range imports {
		if s.options.AssumesSold {
			planned.HoldAction = protocol.HoldConfirm
		}
	}
	return imports, err
}

// expireHolds follows the dry run, in which an overdue hold has expired unless AssumesSold has confirmed it.
func (s *settlement) expireHolds(imports []*plannedImport) {
	holds := slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return planned.result.HeldUntilMillis == 0 })
	slices.SortStableFunc(holds, func(left, right *plannedImport) int {
		return cmp.Compare(left.result.HeldUntilMillis, right.result.HeldUntilMillis)
	})
	hasDeficit := func(item protocol.Item) bool { return item.Remaining > 0 && s.getPool(item.Pool).getSurplus() < 0 }
	for _, hold := range holds {
		mayBeOverdue, coversDeficit := hold.result.HeldUntilMillis < s.getLatestWallMillis(), slices.ContainsFunc(hold.result.Items, hasDeficit)
		// Without all records, a lost order can have the units of a hold that may have expired, and any hold can have been cancelled.
		if hold.result.IsOverdue || mayBeOverdue && coversDeficit || s.options.AssumesSold && (mayBeOverdue || coversDeficit) {
			hold.HoldAction = protocol.HoldExpire
			for _, item := range hold.result.Items {
				s.getPool(item.Pool).importedUnits += item.Remaining
			}
		}
	}
}
