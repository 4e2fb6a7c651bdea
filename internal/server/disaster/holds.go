package disaster

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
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

func isPendingWrite(call RecordedCall) bool {
	return call.IsUncertain() && (call.Request.Operation == protocol.OperationConfirm || call.Request.Operation == protocol.OperationExtend)
}

// selectHoldActions gives the shop time to repeat each confirm or extension that the outage has left without a response.
func (s *settlement) selectHoldActions(imports []*plannedImport) {
	for _, planned := range imports {
		if s.options.AssumesSold {
			planned.HoldAction = protocol.HoldConfirm
		} else if s.hasPendingWrite[planned.ID] {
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

// expireUncertainHolds keeps AssumesSold from confirming a hold that may have expired, and whose units a lost order may have.
// They become part of the operator's grant.
func (s *settlement) expireUncertainHolds(imports []*plannedImport) {
	for _, hold := range imports {
		if s.options.AssumesSold && (s.mayBeOverdue(hold) || hold.hasGuessedExpiry()) {
			s.expireHold(hold)
		}
	}
}

// mayBeOverdue also holds if only some wall clocks have passed the expiry.
func (s *settlement) mayBeOverdue(hold *plannedImport) bool {
	return hold.result.IsOverdue || hold.result.HeldUntilMillis != 0 && !hold.result.HasUnknownExpiry && hold.result.HeldUntilMillis < s.getLatestWallMillis()
}

func (planned *plannedImport) hasGuessedExpiry() bool {
	return planned.result.HeldUntilMillis != 0 && planned.result.HasUnknownExpiry
}

// expireResoldHolds covers deficits with the holds that may have expired in the lost commits.
func (s *settlement) expireResoldHolds(imports []*plannedImport) {
	s.coverDeficits(selectHolds(imports, func(hold *plannedImport) bool {
		return hold.HoldAction != protocol.HoldExpire && !hold.result.IsOverdue && s.mayBeOverdue(hold)
	}))
}

// expireGuessedHolds covers the remaining deficits with holds that no clock shows to be overdue.
func (s *settlement) expireGuessedHolds(imports []*plannedImport) {
	s.expireInLineOrder(imports)
	holds := selectHolds(imports, func(hold *plannedImport) bool {
		return hold.HoldAction != protocol.HoldExpire && (s.options.AssumesSold || hold.hasUnknownExpiry() && !hold.isExpiredByDefault())
	})
	slices.SortStableFunc(holds, func(left, right *plannedImport) int { return cmp.Compare(left.getExpiryRank(), right.getExpiryRank()) })
	s.coverDeficits(holds)
}

func (s *settlement) coverDeficits(holds []*plannedImport) {
	for _, hold := range holds {
		if slices.ContainsFunc(hold.result.Items, func(item protocol.Item) bool { return item.Remaining > 0 && s.getPool(item.Pool).getSurplus() < 0 }) {
			s.expireHold(hold)
		}
	}
}

func (planned *plannedImport) isExpiredByDefault() bool {
	return planned.result.IsOverdue && planned.HoldAction == protocol.HoldExpireIfDue
}

// expireInLineOrder follows the file. Where a pool with a deficit runs out of units, it expires the holds of earlier lines.
func (s *settlement) expireInLineOrder(imports []*plannedImport) {
	imports = slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return planned.getFirstLine() == 0 })
	slices.SortStableFunc(imports, func(left, right *plannedImport) int { return cmp.Compare(left.getFirstLine(), right.getFirstLine()) })
	laterUnits, openHolds := map[string]int64{}, map[string]*deadline.Queue[*plannedImport]{}
	for _, planned := range imports {
		for _, item := range planned.result.Items {
			laterUnits[item.Pool], openHolds[item.Pool] = laterUnits[item.Pool]+item.Quantity, &deadline.Queue[*plannedImport]{}
		}
	}
	for _, planned := range imports {
		for _, item := range planned.result.Items {
			laterUnits[item.Pool] -= item.Quantity
			for s.getPool(item.Pool).getSurplus() < min(0, laterUnits[item.Pool]) {
				hold, found := openHolds[item.Pool].PopDue(deadline.Never - 1)
				if !found {
					break
				} else if hold.HoldAction != protocol.HoldExpire {
					s.expireHold(hold)
				}
			}
			if planned.hasGuessedExpiry() && item.Remaining > 0 {
				openHolds[item.Pool].Set(planned, planned.getExpiryRank())
			}
		}
	}
}

func (planned *plannedImport) getFirstLine() int {
	if len(planned.lineNumbers) == 0 {
		return 0
	}
	return slices.Min(planned.lineNumbers)
}

// getExpiryRank orders the holds whose expiries are unknown, by the TTL and then the line of their last grant or extension.
func (planned *plannedImport) getExpiryRank() (rank time.Duration) {
	const lineBitCount = 28
	for index, call := range planned.Calls {
		if call.Request.TTLMillis > 0 && call.GetExpiryMillis() == 0 {
			rank = max(rank, time.Duration(call.Request.TTLMillis<<lineBitCount+int64(planned.lineNumbers[index])))
		}
	}
	return rank
}

// listRestarts returns the imports that start a restarted TTL once more, so that the settlement's own duration is no part of it.
func listRestarts(imports []*plannedImport) (restarts []*plannedImport) {
	for _, hold := range imports {
		isRestarted := hold.HoldAction == protocol.HoldRestartTTL || hold.HoldAction == protocol.HoldExpireIfDue && hold.hasGuessedExpiry()
		if isRestarted && hold.result.HeldUntilMillis != 0 {
			restarts = append(restarts, &plannedImport{Import: protocol.Import{ID: hold.ID, HoldAction: protocol.HoldRestartTTL}, shard: hold.shard})
		}
	}
	return restarts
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
