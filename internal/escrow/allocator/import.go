package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Import" in spec/settlement.md.

// applyImports also serves a dry run at an active shard, which shows whether it has the calls.
func (settler *settler) applyImports(request *protocol.RecoveryRequest, report *protocol.RecoveryReport) error {
	if request.Step == protocol.RecoveryStepVerifiedImport && request.ImportVersion != protocol.ImportVersion {
		report.Problem = "a node of another release has forwarded the import; run the command and all nodes of its site with one release"
		return nil
	}
	if !request.IsDryRun && settler.Log.GetSpaceLevel() >= protocol.SpaceRefusesCompletions {
		report.Problem = "its voters have too little disk space for the import; grow their disks"
		return nil
	}
	report.ImportVersion = protocol.ImportVersion
	scratch, err := settler.ledger.NewScratch()
	for index := 0; err == nil && index < len(request.Imports); index++ {
		var result protocol.ImportResult
		switch imported := &request.Imports[index]; {
		case imported.CallsHash == 0:
			result, err = settler.applyImport(scratch, imported, request)
		case !settler.addImportPage(imported):
			result.LacksEarlierCalls = true
		case !imported.HasMoreCalls:
			result, err = settler.applyImport(scratch, &settler.pagedImport, request)
		}
		report.Results = append(report.Results, result)
	}
	return err
}

// addImportPage reports whether page continues or repeats the pages that this leader has.
func (settler *settler) addImportPage(page *protocol.Import) bool {
	calls := settler.pagedImport.Calls
	if settler.pagedImport.CallsHash != page.CallsHash {
		calls = nil
	}
	if page.FirstCallIndex < 0 || page.FirstCallIndex > len(calls) {
		return false
	}
	calls = append(calls[:page.FirstCallIndex], page.Calls...)
	settler.pagedImport = *page
	settler.pagedImport.Calls = calls
	return true
}

func (settler *settler) applyImport(scratch *ledger.Ledger, imported *protocol.Import, request *protocol.RecoveryRequest) (protocol.ImportResult, error) {
	result, err := scratch.ApplyImport(settler.getPlacement(), imported, request.EarliestWallMillis)
	if settler.ledger.GetPhase() == protocol.PhaseSealed && slices.ContainsFunc(result.Items, func(item protocol.Item) bool { return item.Quantity < 0 }) {
		result.Conflict = "an earlier settlement without this call has begun to free the surplus; complete that one, and repeat the call"
	}
	if err != nil || result.Conflict != "" || request.IsDryRun || imported.IsProbe || !settler.isIDFrozen(imported.ID) {
		return result, err
	}
	for _, name := range imported.DeletedPools {
		settler.pools.saveTombstone(settler.pools.touchPool(name))
	}
	result, err = settler.ledger.ApplyImport(settler.getPlacement(), imported, request.EarliestWallMillis)
	for _, item := range result.Items {
		if settler.pools.announcePool(item.Pool); settler.ledger.GetPool(item.Pool).HasParent() {
			settler.calls.restartSales(settler.pools.getPool(item.Pool))
		}
	}
	return result, err
}
