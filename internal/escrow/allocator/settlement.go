package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/floor"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Import", "Settle" and "Activate" in spec/settlement.md.

const (
	rowsPerRecoveryPage = 4000
	// settlementIDPrefix cannot start a client's id.
	settlementIDPrefix = "\x1a"
)

// settler executes the steps that the two recovery commands send to a shard.
type settler struct {
	*inheritor
	releaser *releaser
	sales    *saleController
	// leasesEndAt is when every lease from before the last shard's fence has expired, or 0 if that is unknown.
	leasesEndAt time.Duration
}

func (settler *settler) executeStep(current *call) {
	request, report := cmp.Or(current.request.Query.Recovery, &protocol.RecoveryRequest{}), &protocol.RecoveryReport{}
	switch {
	case request.RecoveriesHash != settler.ledger.GetIdentity().RecoveriesHash && settler.ledger.GetIdentity().RecoveryCount > 0,
		settler.ledger.GetIdentity().RecoveryCount == 0 && request.Step != protocol.RecoveryStepDescribe:
		report.Problem = "its leader's configuration has other recoveries; copy the current one to every host"
	case request.Step == protocol.RecoveryStepDescribe:
	case request.Step == protocol.RecoveryStepAppendLog:
		settler.appendChunk(request.Chunk, report)
	case request.Step == protocol.RecoveryStepFinishLog:
		settler.finishCopy(request, report)
	case settler.ledger.GetPhase().IsInheriting():
		report.Problem = "it has not inherited its records; repeat `escrowd cluster recover`"
	default:
		settler.executeSettlementStep(request, report)
	}
	identity := settler.ledger.GetIdentity()
	report.StartedAtMillis, report.WallMillis = identity.StartedAtMillis, settler.now.WallMillis
	if report.Phase, report.KnownUntilMillis = identity.Phase, identity.KnownUntilMillis; identity.Phase == protocol.PhaseCopying {
		report.Log = settler.RecordLog.DescribeRecordLog()
	}
	settler.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Recovery: report}})
}

func (settler *settler) executeSettlementStep(request *protocol.RecoveryRequest, report *protocol.RecoveryReport) {
	switch request.Step {
	case protocol.RecoveryStepReadPools:
		settler.readPools(request.Cursor, report)
	case protocol.RecoveryStepListHolds:
		report.HoldIDs, report.NextCursor = settler.ledger.ListHolds(request.Cursor, rowsPerRecoveryPage)
		report.HoldIDs = slices.DeleteFunc(report.HoldIDs, func(id string) bool { return !settler.isIDFrozen(id) })
	case protocol.RecoveryStepListRaises:
		settler.listRaises(request.Cursor, report)
	case protocol.RecoveryStepImport:
		settler.recordError(settler.applyImports(request, report))
	case protocol.RecoveryStepSeal:
		if settler.ledger.GetPhase() == protocol.PhaseFrozen {
			settler.ledger.SetPhase(protocol.PhaseSealed)
		}
	case protocol.RecoveryStepSettle:
		settler.settlePools(request.Settlements, report)
	case protocol.RecoveryStepActivate:
		if settler.ledger.GetPhase() == protocol.PhaseSealed {
			settler.activateShard()
		}
	default:
		report.Problem, report.IsFinal = fmt.Sprintf("step=%d is unknown", request.Step), true
	}
}

// isFenceComplete reports whether the shard's retired counters have reached their final values.
func (settler *settler) isFenceComplete() bool {
	return !settler.ledger.NeedsScan() && !slices.ContainsFunc(settler.pools.listBusyPools(), func(pool *pool) bool {
		return pool.leasePool != nil && slices.ContainsFunc(pool.decrements, func(current *decrement) bool { return current.handoff != nil && current.handoff.HasRetiredTarget() })
	})
}

func (settler *settler) readPools(cursor string, report *protocol.RecoveryReport) {
	if cursor == "" && !settler.isFenceComplete() {
		report.Problem = "it is still ending its handoffs to retired shards"
		return
	}
	rowCount := 0
	for account := range settler.ledger.RangePools(cursor) {
		if rowCount++; rowCount > rowsPerRecoveryPage {
			report.NextCursor = account.Name
			return
		}
		row, origin := account.GetRow(), settler.Cluster.GetOrigin(account.Name)
		isAffected := settler.ledger.IsFrozen() || row.RetiredUnits != 0 || row.RetiredCount != 0 || row.IsDeleted
		if !isAffected && origin != settler.shard && settler.ledger.GetRecoveryNumber(origin) == 0 {
			continue
		}
		part := protocol.RecoveryPool{
			Pool: account.Name, CreatedLimit: row.CreatedLimit, IsDeleted: row.IsDeleted, RetiredUnits: row.RetiredUnits, RetiredCount: row.RetiredCount,
			Allocated: row.Allocated, LimitVersion: row.LimitVersion, OverdraftSites: row.OverdraftSites, Sale: account.GetSale(),
		}
		if settler.ledger.IsFrozen() && origin == settler.shard {
			hasCreation, err := settler.ledger.HasCreation(account.Name)
			part.LacksCreation = !hasCreation && !settler.recordError(err)
		}
		report.Pools = append(report.Pools, part)
	}
}

func (settler *settler) settlePools(settlements []protocol.Settlement, report *protocol.RecoveryReport) {
	settler.leasesEndAt = cmp.Or(settler.leasesEndAt, settler.now.Monotonic+floor.MaxRelianceDuration)
	if settler.now.Monotonic < settler.leasesEndAt {
		report.Problem = "leases from before the recovery have not expired"
		return
	}
	for index := range settlements {
		settlement := &settlements[index]
		pool := settler.pools.touchPool(settlement.Pool)
		if settlement.IsDeleted {
			settler.pools.saveTombstone(pool)
			continue
		}
		settler.pools.openAccount(pool, settlement.CreatedLimit)
		for index := range settlement.Sales {
			settler.sales.mergeSale(pool, settlement.CreatedLimit, &settlement.Sales[index])
		}
		if parent := protocol.GetParent(pool.account.GetAncestors()); parent != "" && settler.Cluster.GetOrigin(parent) == settler.shard {
			settler.ledger.RegisterChild(parent, pool.name)
		}
		if account := pool.account; settler.isOrigin(pool) && !account.IsDeleted() {
			if settler.settleAtOrigin(pool, settlements[index:index+1]); !account.IsSettled(settlement) {
				report.Problem = fmt.Sprintf("pool=%q waits for its leases", pool.name)
			}
		}
	}
}

// settleAtOrigin takes one settlement.
func (settler *settler) settleAtOrigin(pool *pool, settlements []protocol.Settlement) {
	if settler.ledger.IsFrozen() {
		pool.account.RebuildOrigin(&settlements[0])
	}
	settler.core.applySettlement(pool, settlements)
}

func (settler *settler) activateShard() {
	for account := range settler.ledger.RangePools("") {
		isCounted := account.GetRow().RetiredCount < 0 && settler.Cluster.GetOrigin(account.Name) != settler.shard
		if isCounted {
			settler.ledger.GetPool(account.Name).ActivateCount()
		}
		if isCounted || slices.ContainsFunc(account.GetLinks(), func(link *ledger.Link) bool { return !link.IsSettled() }) {
			settler.pools.announcePool(account.Name)
		}
	}
	settler.ledger.FinishSettlement()
	settler.core.activateShard()
	for _, id := range settler.frozenExpiries {
		settler.postponedExpiries.Set(id, settler.now.Monotonic)
	}
	settler.frozenExpiries, settler.nextInheritedSaleQueries = nil, nil
}
