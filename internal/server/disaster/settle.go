package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// SettleOptions are the parameters of Settle.
type SettleOptions struct {
	Lines Lines
	// AssumesSold confirms every hold that cannot have expired, and grants each surplus to an id of the operator.
	AssumesSold bool
	IsDryRun    bool
}

// SettleResult is the plan of a settlement.
type SettleResult struct {
	// Shards lists those that waited for the settlement.
	Shards []ShardResult `json:"shards"`
	// RestoredCount is the number of orders and adjustments of which the shards lacked a change.
	RestoredCount int          `json:"restored_lines"`
	Pools         []PoolResult `json:"pools"`
	// ClosedPoolCount is the number of pools that end closed, because neither a surviving shard nor a line has their sale.
	ClosedPoolCount int `json:"closed_pools,omitzero"`
}

// PoolResult describes a pool with quarantined or imported units.
type PoolResult struct {
	Pool string `json:"pool"`
	// Allocated is what the shards know to be granted, and Quarantined what the lost commits may have granted besides.
	Allocated   int64 `json:"allocated"`
	Quarantined int64 `json:"quarantined"`
	// Surplus is what remains of Quarantined after the lines and the expiries. If it is negative, nothing is settled.
	Surplus int64 `json:"surplus"`
	// GrantID takes the surplus under AssumesSold.
	GrantID string `json:"grant_id,omitempty"`
}

// ErrDeficit means that the records hold more units than a pool has.
var ErrDeficit = errors.New("the orders exceed the limit. A refund, cancel, exchange or raise whose units were sold again is missing, " +
	"perhaps one without a response: list that order at its next version, or that adjustment")

// settlement is one run of Settle.
type settlement struct {
	*Coordinator
	options SettleOptions
	// mapVersion has every shard that may serve. The configuration can also list uncreated ones.
	mapVersion uint32
	// frozenShards is in ascending order.
	frozenShards []topology.ShardID
	// unsealedShards are those of frozenShards that can still take units.
	unsealedShards []topology.ShardID
	pools          map[string]*poolSum
	// startedAtMillis is the earliest known protocol.RecoveryReport.StartedAtMillis of the frozen shards.
	startedAtMillis int64
	result          SettleResult
}

func (s *settlement) isFrozen(shard topology.ShardID) bool {
	_, found := slices.BinarySearch(s.frozenShards, shard)
	return found
}

// findFrozenHome reports whether a retired incarnation of its home may have decided id.
func (s *settlement) findFrozenHome(id string) (home topology.ShardID, isFrozen bool) {
	home, err := s.Cluster.GetHomeShard(id)
	return home, err == nil && s.isFrozen(home) && !strings.HasPrefix(id, s.Cluster.FormatIDPrefix(home))
}

// Settle ends the quarantine of every pool. It changes nothing until a dry run has found no conflict and no deficit.
func (c *Coordinator) Settle(options SettleOptions) (SettleResult, error) {
	s := &settlement{Coordinator: c, options: options, pools: map[string]*poolSum{}, startedAtMillis: math.MaxInt64}
	if err := s.findFrozenShards(); err != nil {
		return s.result, err
	} else if len(s.frozenShards) == 0 {
		return s.result, s.checkFinishedSettlement()
	}
	imports, err := s.planImports()
	if err != nil || options.IsDryRun {
		return s.result, err
	}
	for _, runStep := range []func() error{
		func() error { return s.commitImports(imports) },
		func() error { return s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepSeal, nil)) },
		s.pollShards, s.checkDeficits, s.settlePools, s.checkMapVersion,
		func() error { return s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepActivate, nil)) },
	} {
		if err := runStep(); err != nil {
			return s.result, fmt.Errorf("the settlement is incomplete; repeat the command: %w", err)
		}
	}
	return s.result, nil
}

// commitImports orders the imports so that a repeat after any of them plans the others alike. It would not plan the expiries after the
// refunds that cover a deficit, nor match the operator's lines once they exist. The surpluses depend on all others.
func (s *settlement) commitImports(imports []*plannedImport) error {
	var expiries, changes, operatorLines, surpluses []*plannedImport
	for _, planned := range imports {
		switch result := &planned.result; {
		case planned.isSurplus:
			surpluses = append(surpluses, planned)
		case planned.Request.ID == "" || planned.HoldAction == protocol.HoldExpire:
			expiries = append(expiries, planned)
		case !result.IsChanged && result.HeldUntilMillis == 0:
		case planned.isOperatorLine():
			operatorLines = append(operatorLines, planned)
		default:
			changes = append(changes, planned)
		}
	}
	for _, phase := range [][]*plannedImport{expiries, changes, operatorLines, listOperationImports(imports), surpluses} {
		if err := s.saveImports(phase); err != nil {
			return err
		}
	}
	return nil
}

func (s *settlement) listShards() []topology.ShardID {
	return s.Cluster.LimitToMapVersion(s.mapVersion).ListShards()
}

// checkMapVersion fails if a shard outside listShards may have started to serve.
func (s *settlement) checkMapVersion() error {
	if s.reportedMapVersion > s.mapVersion {
		return fmt.Errorf("the shards of map_version=%d were created during the settlement; repeat the command", s.reportedMapVersion)
	}
	return nil
}

func (s *settlement) findFrozenShards() error {
	if err := s.surveyNodes(true); err != nil {
		return err
	}
	reports := map[topology.ShardID]*protocol.RecoveryReport{}
	for _, shard := range s.Cluster.ListShards() {
		if s.Cluster.GetRecoveryNumber(shard) > 0 {
			s.mapVersion = max(s.mapVersion, s.Cluster.GetShardMapVersion(shard))
		}
	}
	recordReport := func(current *task, report *protocol.RecoveryReport) error {
		if reports[current.shard] = report; report.Phase.IsInheriting() {
			return fmt.Errorf("shard=%s has not inherited its records; repeat `escrowd cluster recover`", s.Cluster.FormatShard(current.shard))
		}
		return nil
	}
	err := s.runTasks(makeTasks(s.listShards(), protocol.RecoveryStepDescribe, recordReport))
	for err == nil && s.reportedMapVersion > s.mapVersion {
		s.mapVersion = s.reportedMapVersion
		err = s.runTasks(makeTasks(s.listShards(), protocol.RecoveryStepDescribe, recordReport))
	}
	for _, shard := range s.listShards() {
		if report := reports[shard]; err == nil && report.Phase != protocol.PhaseActive {
			s.startedAtMillis = min(s.startedAtMillis, cmp.Or(report.StartedAtMillis, math.MaxInt64))
			if report.Phase != protocol.PhaseSealed {
				s.unsealedShards = append(s.unsealedShards, shard)
			}
			s.frozenShards, s.result.Shards = append(s.frozenShards, shard), append(s.result.Shards, s.describeShard(shard, report))
		}
	}
	return err
}

// planImports changes nothing, and completes the result.
func (s *settlement) planImports() (imports []*plannedImport, err error) {
	var lines []*OrderLine
	var creations []*plannedImport
	for _, runStep := range []func() error{
		s.pollShards,
		func() error { lines, err = s.mergeOrderLines(); return err },
		func() error { return s.checkUnfrozenIDs(lines) },
		func() error { creations, err = s.planCreations(); return err },
		func() error { lines, err = s.addMintedRaises(lines); return err },
		func() error { imports, err = s.planLines(lines); return err },
		func() error { imports, err = s.planHolds(append(creations, imports...)); return err },
		func() error { return s.matchClaims(imports) },
		func() error { return s.matchOperatorLines(imports) },
		func() error { return s.tryImports(imports) },
	} {
		if err := runStep(); err != nil {
			return nil, err
		}
	}
	for _, planned := range imports {
		s.addResult(planned)
	}
	s.expireHolds(imports)
	return append(imports, s.planSurpluses()...), errors.Join(s.checkDeficits(), s.describeWithheldUnits(imports))
}

func (s *settlement) addResult(planned *plannedImport) {
	if planned.Request.ID == "" { // A creation is certain, although its record is lost.
		s.getPool(planned.Request.Pool).quarantined += planned.Request.Quantity
		return
	}
	if planned.result.IsChanged && (planned.claim == nil || !planned.claim.result.IsChanged) {
		s.result.RestoredCount++
	}
	for _, item := range planned.result.Items {
		s.getPool(item.Pool).importedUnits += item.Quantity
	}
}

// planSurpluses completes the result, and returns the operator's grants.
func (s *settlement) planSurpluses() (grants []*plannedImport) {
	for _, shard := range s.frozenShards {
		if s.options.AssumesSold {
			grants = append(grants, &plannedImport{Import: protocol.Import{AssumesSold: true}, shard: shard, isSurplus: true})
		}
	}
	for _, pool := range s.listPools() {
		result := PoolResult{Pool: pool.Pool, Allocated: pool.allocated, Quarantined: pool.quarantined, Surplus: pool.getSurplus()}
		if s.options.AssumesSold && result.Surplus > 0 {
			grant := s.planOperatorGrant(pool.Pool, result.Surplus)
			result.GrantID, grants = grant.Request.ID, append(grants, grant)
		}
		if !pool.IsDeleted && (result.Quarantined != 0 || result.Surplus != 0) {
			s.result.Pools = append(s.result.Pools, result)
		}
	}
	return grants
}

func (s *settlement) checkDeficits() error {
	var errs []error
	for _, pool := range s.listPools() {
		if pool.getSurplus() < 0 && len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("pool=%q has surplus=%d", pool.Pool, pool.getSurplus()))
		}
	}
	if len(errs) > 0 {
		errs = append(errs, ErrDeficit)
	}
	return errors.Join(errs...)
}
