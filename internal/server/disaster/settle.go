package disaster

import (
	"cmp"
	"crypto/sha256"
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
	Calls []RecordedCall
	// AssumesSold confirms every inherited hold, and grants each surplus to an id of the operator.
	AssumesSold bool
	IsDryRun    bool
	// SharedScopes is as in protocol.Import.
	SharedScopes []protocol.GrantScope
	// RefusedRequests have got a refusal that holds for each of their attempts, so an unanswered one has had no effect.
	RefusedRequests []protocol.Request
}

// SettleResult is the plan of a settlement.
type SettleResult struct {
	// Shards lists those that waited for the settlement.
	Shards []ShardResult `json:"shards"`
	// ImportedCallCount is the number of the file's calls that the shards lacked.
	ImportedCallCount int          `json:"imported_calls"`
	Pools             []PoolResult `json:"pools"`
}

// PoolResult describes a pool with quarantined or imported units.
type PoolResult struct {
	Pool string `json:"pool"`
	// Allocated is what the shards know to be granted, and Quarantined what the lost commits may have granted besides.
	Allocated   int64 `json:"allocated"`
	Quarantined int64 `json:"quarantined"`
	// Surplus is what remains of Quarantined after the calls and the expiries. If it is negative, nothing is settled.
	Surplus int64 `json:"surplus"`
	// GrantID takes the surplus under AssumesSold.
	GrantID string `json:"grant_id,omitempty"`
}

// ErrDeficit means that the records hold more units than a pool has.
var ErrDeficit = errors.New("the grants exceed the limit; add the releases, cancels and raises that were sent, also those without a response. " +
	"If restricted tokens share ids, list those that took effect as successes")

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
	// deletions has an element for each shard with a tombstone.
	deletions map[topology.ShardID]*shardDeletions
	// deletionLines has, by pool, the lines of its acknowledged and unanswered deletions in ascending order.
	deletionLines map[string][]int
	// startedAtMillis is the earliest known protocol.RecoveryReport.StartedAtMillis of the frozen shards.
	startedAtMillis int64
	// hasPendingWrite holds the ids whose confirm or extension got no response.
	hasPendingWrite map[string]bool
	// lostEventPools is the set of protocol.Import.LostEventPools of each frozen shard.
	lostEventPools map[topology.ShardID]map[string]bool
	result         SettleResult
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
	s := &settlement{Coordinator: c, options: options, pools: map[string]*poolSum{}, hasPendingWrite: map[string]bool{}, startedAtMillis: math.MaxInt64}
	s.options.Calls = s.omitRefusedAttempts(omitReplayedNotFound(options.Calls), func(call *RecordedCall) bool { return !call.IsDecision() }) // planCalls omits the others.
	if err := s.findFrozenShards(); err != nil || len(s.frozenShards) == 0 {
		return s.result, err
	}
	imports, err := s.planImports()
	if err != nil || options.IsDryRun {
		return s.result, err
	}
	for _, runStep := range []func() error{
		func() error { return s.commitImports(imports) },
		func() error { return s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepSeal, nil)) },
		s.pollShards, s.checkDeficits, s.settlePools, s.checkMapVersion,
		func() error { return s.sendImports(append(s.listLostEventImports(), listRestarts(imports)...), false) },
		func() error { return s.runTasks(makeTasks(s.frozenShards, protocol.RecoveryStepActivate, nil)) },
	} {
		if err := runStep(); err != nil {
			return s.result, fmt.Errorf("the settlement is incomplete; repeat the command: %w", err)
		}
	}
	return s.result, nil
}

// commitImports saves the plan's expiries before the releases and raises, after which a repeat would not plan them. The
// operator's grants are last, because their quantities depend on all others.
func (s *settlement) commitImports(imports []*plannedImport) error {
	var phases [3][]*plannedImport
	for _, planned := range imports {
		phase := 1
		if planned.isSurplus {
			phase = 2
		} else if planned.ID == "" || planned.HoldAction == protocol.HoldExpire {
			phase = 0
		}
		phases[phase] = append(phases[phase], planned)
	}
	for _, phase := range phases {
		for _, planned := range phase {
			if err := s.commitFirstCalls(planned); err != nil {
				return err
			}
		}
		if err := s.sendImports(phase, false); err != nil {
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
	return cmp.Or(err, s.checkImportVersions())
}

// checkImportVersions fails if a node that can lead a frozen shard would import by the rules of another release.
func (s *settlement) checkImportVersions() error {
	var names []string
	hasUsableNode := len(s.frozenShards) == 0
	for _, node := range s.listRespondingNodes() {
		isAtFrozenSite := slices.ContainsFunc(s.frozenShards, func(shard topology.ShardID) bool { return shard.GetSiteIndex() == node.GetSiteIndex() })
		if hasUsableNode = hasUsableNode || !s.hasOtherImportVersion(node); isAtFrozenSite && s.hasOtherImportVersion(node) {
			names = append(names, s.Cluster.FormatNode(node))
		}
	}
	switch {
	case len(names) > 0:
		return fmt.Errorf("nodes=%s of a recovered site run another release than this command; restart them with this one. Nothing was settled", strings.Join(names, ","))
	case !hasUsableNode:
		return errors.New("no node of a recovered site responds at its client_address")
	}
	return nil
}

func (s *settlement) planImports() ([]*plannedImport, error) {
	if err := s.omitSavedNotFound(); err != nil {
		return nil, err
	}
	if err := s.omitReplayedDeletions(); err != nil {
		return nil, err
	}
	if err := s.pollShards(); err != nil {
		return nil, err
	}
	if err := s.checkUnfrozenIDs(); err != nil {
		return nil, err
	}
	creations := s.planCreations()
	raises, claims, err := s.listMintedRaises()
	if err != nil {
		return nil, err
	}
	imports, err := s.planCalls(append(slices.Clip(s.options.Calls), raises...))
	if err == nil {
		imports, err = s.planHolds(slices.Concat(creations, claims, imports))
	}
	s.selectHoldActions(imports)
	if err == nil {
		err = s.matchClaims(imports)
	}
	if err == nil {
		imports, err = s.orderOperatorGrants(imports)
	}
	if err == nil {
		err = s.sendImports(imports, true)
	}
	if err != nil {
		return nil, err
	}
	optional := slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return !planned.isOptional() })
	imports = slices.DeleteFunc(imports, (*plannedImport).isOptional)
	for _, planned := range imports {
		if planned.ID == "" { // A creation is certain, although its record is lost.
			s.getPool(planned.Calls[0].Request.Pool).quarantined += planned.Calls[0].Request.Quantity
			continue
		}
		if planned.claim == nil || planned.claim.result.AddedCount == 0 {
			s.result.ImportedCallCount += planned.result.AddedCount
		}
		for _, item := range planned.result.Items {
			s.getPool(item.Pool).importedUnits += item.Quantity
		}
	}
	s.limitRestarts(imports)
	imports = append(imports, s.selectSpentRaises(optional)...)
	s.expireUncertainHolds(imports)
	s.expireResoldHolds(imports)
	if err := s.checkUnappliedWrites(imports, optional); err != nil {
		return nil, err
	}
	s.expireGuessedHolds(imports)
	return append(imports, s.planSurpluses()...), errors.Join(s.checkDeficits(), s.describeWithheldUnits(imports))
}

// planSurpluses completes the result, and returns the operator's grants.
func (s *settlement) planSurpluses() (grants []*plannedImport) {
	for _, shard := range s.frozenShards {
		if s.options.AssumesSold {
			grants = append(grants, &plannedImport{Import: protocol.Import{AssumesSold: true}, shard: shard, isSurplus: true})
		}
	}
	homes := s.unsealedShards
	if len(homes) == 0 { // A sealed shard reports the conflict.
		homes = s.frozenShards
	}
	for _, pool := range s.listPools() {
		result := PoolResult{Pool: pool.Pool, Allocated: pool.allocated, Quarantined: pool.quarantined, Surplus: pool.getSurplus()}
		if s.options.AssumesSold && result.Surplus > 0 {
			hash := sha256.Sum256([]byte(pool.Pool))
			home := homes[int(hash[0])%len(homes)]
			result.GrantID = fmt.Sprintf("@%s:%s%d-%x", s.Cluster.FormatShard(home), protocol.OperatorIDLabel, s.Cluster.CountRecoveries(), hash[:12])
			request := protocol.Request{Operation: protocol.OperationGrant, ID: result.GrantID, Pool: pool.Pool, Quantity: result.Surplus}
			grants = append(grants, newImport(home, RecordedCall{ImportedCall: protocol.ImportedCall{Request: request}}))
			grants[len(grants)-1].OmitsParents, grants[len(grants)-1].isSurplus = pool.parent != "", true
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
