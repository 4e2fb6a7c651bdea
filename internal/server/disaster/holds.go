package disaster

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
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

// expireHoldsDueBeforeLoss restarts no hold whose expiry its retired incarnation is known to have outlived.
func (s *settlement) expireHoldsDueBeforeLoss(imports []*plannedImport) {
	servedUntilMillis := map[topology.ShardID]int64{}
	for index, shard := range s.frozenShards {
		servedUntilMillis[shard] = s.result.Shards[index].KnownUntil.UnixMilli()
	}
	for _, planned := range imports {
		if len(planned.Calls) > 0 && planned.Calls[0].Request.Operation == protocol.OperationGrant {
			servedUntilMillis[planned.shard] = max(servedUntilMillis[planned.shard], planned.Calls[0].GetExpiryMillis()-planned.Calls[0].Request.TTLMillis)
		}
	}
	for _, planned := range imports {
		if planned.isOverdueRestart() && planned.result.HeldUntilMillis < servedUntilMillis[planned.shard] {
			s.expireHold(planned)
		}
	}
}

// expireResoldHolds covers deficits with the holds that may have expired in the lost commits, the earliest first.
func (s *settlement) expireResoldHolds(imports []*plannedImport) {
	holds := slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool {
		return planned.result.HeldUntilMillis == 0 || planned.HoldAction == protocol.HoldExpire ||
			!s.options.AssumesSold && !planned.hasUnknownExpiry() && !planned.isOverdueRestart()
	})
	slices.SortStableFunc(holds, func(left, right *plannedImport) int {
		return cmp.Compare(left.result.HeldUntilMillis, right.result.HeldUntilMillis)
	})
	for _, hold := range holds {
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

func (planned *plannedImport) isOverdueRestart() bool {
	return planned.HoldAction == protocol.HoldRestartTTL && planned.result.IsOverdue
}

// hasUnknownExpiry reports whether a hold may have expired although its record does not show that.
func (planned *plannedImport) hasUnknownExpiry() bool {
	return slices.ContainsFunc(planned.Calls, func(call protocol.ImportedCall) bool {
		return call.Request.TTLMillis > 0 && call.GetExpiryMillis() == 0
	})
}
