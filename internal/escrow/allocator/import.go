package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Import" in spec/settlement.md.

// applyImports also serves a dry run at an active shard, which shows whether it has the calls.
func (settler *settler) applyImports(request *protocol.RecoveryRequest, report *protocol.RecoveryReport) error {
	if !request.IsDryRun && settler.Log.GetSpaceLevel() >= protocol.SpaceRefusesCompletions {
		report.Problem = "its voters have too little disk space for the import; grow their disks"
		return nil
	}
	scratch, err := settler.ledger.NewScratch()
	for index := 0; err == nil && index < len(request.Imports); index++ {
		var result protocol.ImportResult
		result, err = settler.applyImport(scratch, &request.Imports[index], request)
		report.Results = append(report.Results, result)
	}
	return err
}

func (settler *settler) applyImport(scratch *ledger.Ledger, imported *protocol.Import, request *protocol.RecoveryRequest) (protocol.ImportResult, error) {
	result, err := scratch.ApplyImport(settler.getPlacement(), imported, request.EarliestWallMillis)
	if settler.ledger.GetPhase() == protocol.PhaseSealed && slices.ContainsFunc(result.Items, func(item protocol.Item) bool { return item.Quantity < 0 }) {
		result.Conflict = "an earlier settlement without this line has begun to free the surplus; complete that one, and send the lost calls again"
	}
	if err != nil || result.Conflict != "" || request.IsDryRun || imported.IsCheck || !settler.isIDFrozen(imported.Request.ID) {
		return result, err
	}
	for _, name := range imported.DeletedPools {
		settler.pools.saveTombstone(settler.pools.touchPool(name))
	}
	result, err = settler.ledger.ApplyImport(settler.getPlacement(), imported, request.EarliestWallMillis)
	for _, item := range result.Items {
		if settler.pools.announcePool(item.Pool); settler.ledger.GetPool(item.Pool).HasParent() {
			settler.core.restartSales(settler.pools.getPool(item.Pool))
		}
	}
	return result, err
}
