package disaster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// poolSum is what all shards know of one pool.
type poolSum struct {
	// Settlement has the counters that the origin must take.
	protocol.Settlement
	isKnown, hasCreation   bool
	parent                 string
	allocated, quarantined int64
	// importedUnits is the planned change of quarantined.
	importedUnits int64
	// deletionLine is that of the file's first acknowledged deletion, or 0.
	deletionLine int
	// hasUncertainDeletion says that the file lists one without a response.
	hasUncertainDeletion bool
	// hasLostSaleCall says that originSale lacks a call that the file lists as a success.
	hasLostSaleCall bool
	originSale      *protocol.Sale
	// hasSurvivingUnits says that an active shard has exchanged units with a retired one.
	hasSurvivingUnits bool
	// frozenShards have a part of the pool, and tombstoneShards its tombstone.
	frozenShards, tombstoneShards []topology.ShardID
}

func (pool *poolSum) getSurplus() int64 {
	if pool.IsDeleted {
		return 0
	}
	return pool.quarantined + pool.importedUnits
}

func (s *settlement) getPool(name string) *poolSum {
	if s.pools[name] == nil {
		s.pools[name] = &poolSum{Settlement: protocol.Settlement{Pool: name}}
	}
	return s.pools[name]
}

func (s *settlement) isPoolKnown(name string) bool {
	return s.getPool(name).isKnown || s.getPool(name).IsDeleted
}

func (s *settlement) listPools() (pools []*poolSum) {
	for _, name := range slices.Sorted(maps.Keys(s.pools)) {
		if s.isPoolKnown(name) {
			pools = append(pools, s.pools[name])
		}
	}
	return pools
}

// pollShards replaces the sums. No consistent cut is needed, because only a fence, an import and a settlement change a retired counter.
func (s *settlement) pollShards() error {
	s.pools, s.deletions = map[string]*poolSum{}, map[topology.ShardID]*shardDeletions{}
	err := s.runTasks(makeTasks(s.listShards(), protocol.RecoveryStepReadPools, func(current *task, report *protocol.RecoveryReport) error {
		for index := range report.Pools {
			s.addPart(current.shard, report.Phase, &report.Pools[index])
		}
		current.requestNextPage(protocol.RecoveryStepReadPools, report)
		return nil
	}))
	if err = cmp.Or(err, s.checkMapVersion(), s.addRecordedPools()); err == nil {
		err = s.addRecordedSales()
		s.locateCompactedDeletions()
	}
	return err
}

// addRecordedPools applies the file's creations and deletions. A creation without a response counts only if another call proves it.
func (s *settlement) addRecordedPools() error {
	isUsed := map[string]bool{}
	var uncertainCreations []*protocol.Request
	for index := range s.options.Calls {
		switch call, request := &s.options.Calls[index], &s.options.Calls[index].Request; {
		case request.Operation == protocol.OperationCreatePool && call.IsUncertain():
			uncertainCreations = append(uncertainCreations, request)
		case !call.IsSuccess():
		case request.Operation == protocol.OperationDeletePool:
			pool, origin := s.getPool(request.Pool), s.Cluster.GetOrigin(request.Pool)
			if !pool.IsDeleted && !s.isFrozen(origin) {
				return fmt.Errorf("line=%d: pool=%q was not deleted, and its origin=%s has lost nothing", call.LineNumber, pool.Pool, s.Cluster.FormatShard(origin))
			}
			pool.IsDeleted, pool.deletionLine = true, cmp.Or(pool.deletionLine, call.LineNumber)
		case request.Operation == protocol.OperationCreatePool:
			pool := s.getPool(request.Pool)
			if (pool.hasCreation || pool.CreatedLimit != 0) && !pool.IsDeleted && pool.CreatedLimit != request.Quantity {
				return fmt.Errorf("line=%d: pool=%q was created with limit=%d", call.LineNumber, pool.Pool, pool.CreatedLimit)
			}
			parent := protocol.GetParent(request.GetAncestors())
			if (pool.hasCreation || pool.parent != "") && !pool.IsDeleted && pool.parent != parent {
				return fmt.Errorf("line=%d: pool=%q was created with parent=%q", call.LineNumber, pool.Pool, pool.parent)
			}
			pool.addCreation(request)
		case request.IsChoice() && call.Response != nil:
			isUsed[call.Response.Grant.Pool] = true
		case isDecision(request) || request.Operation == protocol.OperationAmend:
			for _, item := range request.ListItems() {
				isUsed[item.Pool] = true
			}
		}
	}
	for range protocol.MaxPoolLevels {
		for _, pool := range s.pools {
			isUsed[pool.parent] = true
		}
		for _, request := range uncertainCreations {
			if isUsed[request.Pool] && !s.isPoolKnown(request.Pool) {
				s.getPool(request.Pool).addCreation(request)
			}
		}
	}
	s.addProvenDeletions()
	return nil
}

// addProvenDeletions applies an unanswered deletion if the last later response about its pool is pool_not_found.
func (s *settlement) addProvenDeletions() {
	isAttempted, proofLines := map[string]bool{}, map[string]int{}
	for index := range s.options.Calls {
		switch call, request := &s.options.Calls[index], &s.options.Calls[index].Request; {
		case request.Operation == protocol.OperationDeletePool && call.IsUncertain():
			isAttempted[request.Pool], s.getPool(request.Pool).hasUncertainDeletion = true, true
		case request.Operation == protocol.OperationDeletePool && !call.IsSuccess() && call.Response.Code == protocol.CodePoolInUse: // It answers the attempts.
			isAttempted[request.Pool] = false
		case request.Operation == protocol.OperationDeletePool && !call.IsSuccess() && isAttempted[request.Pool]:
			proofLines[request.Pool] = cmp.Or(proofLines[request.Pool], call.LineNumber)
		case request.Operation == protocol.OperationCreatePool || call.IsSuccess() && call.IsDecision() && !request.IsChoice():
			for _, item := range request.ListItems() { // The pool was absent only before its creation.
				delete(proofLines, item.Pool)
			}
		}
	}
	for name, lineNumber := range proofLines {
		if pool := s.getPool(name); pool.IsDeleted || pool.isKnown && s.isFrozen(s.Cluster.GetOrigin(name)) {
			pool.IsDeleted, pool.deletionLine = true, cmp.Or(pool.deletionLine, lineNumber)
		}
	}
}

// listLineage returns a pool and its ancestors.
func (s *settlement) listLineage(pool string) (lineage []string) {
	for ; pool != "" && len(lineage) < protocol.MaxPoolLevels; pool = s.getPool(pool).parent {
		lineage = append(lineage, pool)
	}
	return lineage
}

func (pool *poolSum) addCreation(request *protocol.Request) {
	pool.parent = protocol.GetParent(request.GetAncestors())
	if pool.isKnown, pool.CreatedLimit = true, request.Quantity; request.Query != nil && request.Query.OpensAtMillis != 0 {
		pool.addSale(&protocol.Sale{OpensAtMillis: request.Query.OpensAtMillis})
	}
}

func (s *settlement) addPart(shard topology.ShardID, phase protocol.RecoveryPhase, part *protocol.RecoveryPool) {
	pool := s.getPool(part.Pool)
	if pool.parent = cmp.Or(pool.parent, protocol.GetParent(part.Sale.GetAncestors())); part.IsDeleted {
		pool.IsDeleted, pool.tombstoneShards = true, append(pool.tombstoneShards, shard)
		s.addTombstone(shard, part)
		return
	}
	pool.isKnown, pool.allocated, pool.quarantined = true, pool.allocated+part.Allocated, pool.quarantined+part.RetiredUnits
	pool.CreatedLimit, pool.LimitVersion = max(pool.CreatedLimit, part.CreatedLimit), max(pool.LimitVersion, part.LimitVersion)
	pool.OverdraftSites |= part.OverdraftSites
	pool.hasSurvivingUnits = pool.hasSurvivingUnits || phase == protocol.PhaseActive && part.RetiredUnits != 0
	pool.addSale(part.Sale)
	if shard == s.Cluster.GetOrigin(part.Pool) {
		pool.hasCreation, pool.originSale = !part.LacksCreation, part.Sale
		return
	}
	if phase != protocol.PhaseActive {
		pool.frozenShards, part.RetiredCount = append(pool.frozenShards, shard), max(part.RetiredCount, 0) // As after the activation.
	}
	pool.RetiredUnits, pool.RetiredCount = pool.RetiredUnits-part.RetiredUnits, pool.RetiredCount-part.RetiredCount
}

func (pool *poolSum) addSale(sale *protocol.Sale) {
	if sale != nil && !slices.ContainsFunc(pool.Sales, func(known protocol.Sale) bool {
		return known.OpensAtMillis == sale.OpensAtMillis && len(known.Ancestors) == len(sale.Ancestors) && slices.EqualFunc(known.Calls, sale.Calls, protocol.AreSaleCallsEqual)
	}) {
		pool.Sales = append(pool.Sales, *sale)
	}
}

// planCreations mints each pool whose new origin lacks the creation that a peer or the file knows of.
func (s *settlement) planCreations() (imports []*plannedImport) {
	for _, pool := range s.listPools() {
		if !pool.hasCreation && !pool.IsDeleted {
			request := protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool.Pool, Quantity: pool.CreatedLimit}
			if origin := s.Cluster.GetOrigin(pool.Pool); s.isFrozen(origin) {
				imports = append(imports, newImport(origin, RecordedCall{ImportedCall: protocol.ImportedCall{Request: request}}))
			} else {
				pool.isKnown = false // An origin that has lost nothing would have it.
			}
		}
	}
	return imports
}

// settlePools frees each surplus, and gives every shard the tombstones and sales that it may have missed.
func (s *settlement) settlePools() error {
	byShard, shards := map[topology.ShardID][]*protocol.Settlement{}, s.listShards()
	// Every part of a pool gets a lost close before the origin, which frees the surplus, and whose sale tells a repeat what is left to do.
	salesByShard := map[topology.ShardID][]*protocol.Settlement{}
	survivors := slices.DeleteFunc(slices.Clone(shards), s.isFrozen)
	for _, pool := range s.listPools() {
		var targets []topology.ShardID
		switch {
		case pool.IsDeleted && len(pool.tombstoneShards) < len(shards):
			targets = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return slices.Contains(pool.tombstoneShards, shard) })
		case pool.hasCreation:
			targets = append(slices.Clip(pool.frozenShards), s.Cluster.GetOrigin(pool.Pool))
			if parentOrigin := s.Cluster.GetOrigin(pool.parent); pool.parent != "" && s.isFrozen(parentOrigin) {
				targets = append(targets, parentOrigin) // It registers the child again.
			}
			if pool.hasLostSaleCall {
				targets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(targets, survivors))))
			}
		}
		for _, shard := range targets {
			if pool.hasLostSaleCall && shard != s.Cluster.GetOrigin(pool.Pool) {
				salesByShard[shard] = append(salesByShard[shard], &pool.Settlement)
			} else {
				byShard[shard] = append(byShard[shard], &pool.Settlement)
			}
		}
	}
	if err := s.sendSettlements(salesByShard); err != nil {
		return err
	}
	return s.sendSettlements(byShard)
}

func (s *settlement) sendSettlements(byShard map[topology.ShardID][]*protocol.Settlement) error {
	needsPrevious := func(*protocol.Settlement) bool { return false }
	return sendInPages(s.Coordinator, byShard, needsPrevious, func(_ topology.ShardID, request *protocol.RecoveryRequest, settlement *protocol.Settlement) {
		request.Step, request.Settlements = protocol.RecoveryStepSettle, append(request.Settlements, *settlement)
	}, func([]*protocol.Settlement, *protocol.RecoveryReport) error { return nil })
}
