package disaster

import (
	"cmp"
	"errors"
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
	// listedSale and listedSaleCallIDs are those of the pool's lines.
	listedSale        *protocol.SaleCall
	listedSaleCallIDs []string
	// originLacksSale says that restoreSale has a call that originSale lacks.
	originLacksSale bool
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
	s.pools = map[string]*poolSum{}
	err := s.runTasks(makeTasks(s.listShards(), protocol.RecoveryStepReadPools, func(current *task, report *protocol.RecoveryReport) error {
		for index := range report.Pools {
			s.addPart(current.shard, report.Phase, &report.Pools[index])
		}
		current.requestNextPage(protocol.RecoveryStepReadPools, report)
		return nil
	}))
	for index := 0; err == nil && index < len(s.options.Lines.Pools); index++ {
		line := &s.options.Lines.Pools[index]
		if err = s.addPoolLine(line); err != nil {
			err = fmt.Errorf("line=%d: pool=%q %w", line.LineNumber, line.Name, err)
		}
	}
	s.restoreSales()
	return cmp.Or(s.checkMapVersion(), err)
}

func (s *settlement) addPoolLine(line *PoolLine) error {
	pool, origin := s.getPool(line.Name), s.Cluster.GetOrigin(line.Name)
	switch comparesCreation := line.HasCreation && !pool.IsDeleted; {
	case line.IsDeleted && !pool.IsDeleted && !s.isFrozen(origin):
		return fmt.Errorf("was not deleted, and its origin=%s has lost nothing", s.Cluster.FormatShard(origin))
	case comparesCreation && (pool.hasCreation || pool.CreatedLimit != 0) && pool.CreatedLimit != line.CreatedLimit:
		return fmt.Errorf("was created with limit=%d; list each later change as an adjustment", pool.CreatedLimit)
	case comparesCreation && (pool.hasCreation || pool.parent != "") && pool.parent != line.Parent:
		return fmt.Errorf("was created with parent=%q", pool.parent)
	case line.Sale != nil && pool.listedSale != nil && !line.Sale.HasSameParameters(*pool.listedSale):
		return errors.New("has an earlier line with another value of open or windows")
	}
	pool.IsDeleted, pool.parent = pool.IsDeleted || line.IsDeleted, cmp.Or(pool.parent, line.Parent)
	pool.listedSale, pool.listedSaleCallIDs = cmp.Or(line.Sale, pool.listedSale), append(pool.listedSaleCallIDs, line.SaleCallIDs...)
	if line.HasCreation {
		if pool.isKnown, pool.CreatedLimit = true, line.CreatedLimit; line.OpensAtMillis != 0 {
			pool.addSale(&protocol.Sale{OpensAtMillis: line.OpensAtMillis})
		}
	}
	return nil
}

func (s *settlement) checkLineageKnown(lineNumber int, name string) error {
	for _, pool := range s.listLineage(name) {
		if !s.isPoolKnown(pool) {
			return fmt.Errorf("line=%d: no shard knows pool=%q; add a line with its name and limit, or with \"deleted\":true", lineNumber, pool)
		}
	}
	return nil
}

// listLineage returns a pool and its ancestors.
func (s *settlement) listLineage(pool string) (lineage []string) {
	for ; pool != "" && len(lineage) < protocol.MaxPoolLevels; pool = s.getPool(pool).parent {
		lineage = append(lineage, pool)
	}
	return lineage
}

func (s *settlement) addPart(shard topology.ShardID, phase protocol.RecoveryPhase, part *protocol.RecoveryPool) {
	pool := s.getPool(part.Pool)
	if pool.parent = cmp.Or(pool.parent, protocol.GetParent(part.Sale.GetAncestors())); part.IsDeleted {
		pool.IsDeleted, pool.tombstoneShards = true, append(pool.tombstoneShards, shard)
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
func (s *settlement) planCreations() (imports []*plannedImport, err error) {
	for _, pool := range s.listPools() {
		if !pool.hasCreation && !pool.IsDeleted {
			request := protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool.Pool, Quantity: pool.CreatedLimit}
			if origin := s.Cluster.GetOrigin(pool.Pool); s.isFrozen(origin) {
				imports = append(imports, &plannedImport{Import: protocol.Import{Request: request, Lineages: [][]string{s.listLineage(pool.Pool)}}, shard: origin})
			} else {
				pool.isKnown = false // An origin that has lost nothing would have it.
			}
		}
	}
	for _, line := range s.options.Lines.Pools {
		err = cmp.Or(err, s.checkLineageKnown(line.LineNumber, line.Name))
	}
	return imports, err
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
			if pool.originLacksSale {
				targets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(targets, survivors))))
			}
		}
		for _, shard := range targets {
			if pool.originLacksSale && shard != s.Cluster.GetOrigin(pool.Pool) {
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
	return sendInPages(s.Coordinator, byShard, func(request *protocol.RecoveryRequest, settlement *protocol.Settlement) {
		request.Step, request.Settlements = protocol.RecoveryStepSettle, append(request.Settlements, *settlement)
	}, func([]*protocol.Settlement, *protocol.RecoveryReport) error { return nil })
}
