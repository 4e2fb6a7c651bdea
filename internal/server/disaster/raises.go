package disaster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// listMintedRaises asks the origins for the raises whose claims a frozen home may have lost. The file need not have them.
// A claim outlives its pool, so those of deleted or unnamed pools, which planCalls cannot take, are returned as imports.
func (s *settlement) listMintedRaises() (raises []RecordedCall, claims []*plannedImport, err error) {
	origins := map[topology.ShardID]bool{}
	for name, pool := range s.pools {
		if origin := s.Cluster.GetOrigin(name); pool.LimitVersion > 0 || pool.IsDeleted || s.isFrozen(origin) {
			origins[origin] = true
		}
	}
	err = s.runTasks(makeTasks(slices.Sorted(maps.Keys(origins)), protocol.RecoveryStepListRaises, func(current *task, report *protocol.RecoveryReport) error {
		for _, raise := range report.Raises {
			switch home, isFrozen := s.findFrozenHome(raise.Request.ID); {
			case !isFrozen:
			case raise.Request.Pool == "" || s.getPool(raise.Request.Pool).IsDeleted:
				claims = append(claims, newImport(home, RecordedCall{ImportedCall: raise}))
			default:
				raises = append(raises, RecordedCall{ImportedCall: raise})
			}
		}
		current.requestNextPage(protocol.RecoveryStepListRaises, report)
		return nil
	}))
	if err == nil {
		err = s.addClaimTombstones(claims)
	}
	return raises, claims, err
}

// addClaimTombstones lets each claim replace an inherited record of its id that a lost deletion has erased.
func (s *settlement) addClaimTombstones(claims []*plannedImport) error {
	groups := make([]*callGroup, len(claims))
	for index, claim := range claims {
		groups[index] = &callGroup{id: claim.ID, home: claim.shard, isFrozen: true}
	}
	err := s.probeIDs(groups)
	for index, claim := range claims {
		claim.DeletedPools = s.listMissingTombstones(groups[index])
	}
	return err
}

// matchClaims gives both parts of each raise the claim number under which a repeat of the call finds the mint.
func (s *settlement) matchClaims(imports []*plannedImport) error {
	var mints, claims []*plannedImport
	for _, planned := range imports {
		if planned.claim != nil {
			mints, claims = append(mints, planned), append(claims, planned.claim)
		}
	}
	for _, parts := range [][2][]*plannedImport{{claims, mints}, {mints, claims}} {
		if err := s.sendImports(parts[0], true); err != nil {
			return err
		}
		for index, source := range parts[0] {
			parts[1][index].Calls[0].Request.Query = &protocol.Query{Claim: source.result.Claim, ClaimedAfterRecovery: source.result.ClaimedAfterRecovery}
		}
	}
	for _, mint := range mints {
		// A lost pool is younger than any inherited assumed sale. A dry run shows that only to the request that creates it.
		if request := &mint.Calls[0].Request; !s.getPool(request.Pool).hasCreation {
			request.Query.ClaimedAfterRecovery = max(request.Query.ClaimedAfterRecovery, s.Cluster.GetRecoveryNumber(mint.shard)-1)
		}
	}
	return nil
}

// selectSpentRaises covers deficits with the raises that had no response, and that the lost commits may have minted.
func (s *settlement) selectSpentRaises(optional []*plannedImport) (selected []*plannedImport) {
	for _, mint := range optional {
		if pool := s.getPool(mint.Calls[0].Request.Pool); mint.canCoverDeficit() && pool.getSurplus() < 0 {
			pool.importedUnits += mint.Calls[0].Request.Quantity
			selected = append(selected, mint.claim, mint)
		}
	}
	return selected
}

func (planned *plannedImport) canCoverDeficit() bool {
	return planned.claim != nil && planned.claim.result.Conflict == "" && planned.result.AddedCount > 0 && len(planned.result.OperatorGrants) == 0
}

// checkSpentRaises fails if a deficit does not prove the raise that selectSpentRaises has added to imports, because
// returnedUnits, expired holds or raises of optional with a smaller total can cover it. The raise would put units on sale that may not exist.
func (s *settlement) checkSpentRaises(imports, optional []*plannedImport, returnedUnits map[string]int64) error {
	expiringUnits, isPlanned := map[string]int64{}, map[*plannedImport]bool{}
	for _, planned := range imports {
		isPlanned[planned] = true
		if planned.result.HeldUntilMillis != 0 && planned.HoldAction != protocol.HoldExpire && !planned.isExpiredByDefault() &&
			(s.mayBeOverdue(planned) || planned.hasUnknownExpiry()) {
			for _, item := range planned.result.Items {
				expiringUnits[item.Pool] += item.Remaining
			}
		}
	}
	unselected, selectedUnits := map[string][]int64{}, map[string]int64{}
	for _, mint := range optional {
		if request := &mint.Calls[0].Request; mint.canCoverDeficit() && !isPlanned[mint] {
			unselected[request.Pool] = append(unselected[request.Pool], request.Quantity)
		} else if mint.canCoverDeficit() {
			selectedUnits[request.Pool] += request.Quantity
		}
	}
	var errs []error
	for _, mint := range optional {
		if !mint.canCoverDeficit() || !isPlanned[mint] {
			continue
		}
		raise := &mint.Calls[0].Request
		surplus := s.getPool(raise.Pool).getSurplus() - raise.Quantity + returnedUnits[raise.Pool] + expiringUnits[raise.Pool]
		for _, quantity := range unselected[raise.Pool] {
			if quantity < selectedUnits[raise.Pool] && quantity != raise.Quantity && surplus < 0 { // An equal raise would leave the total as it is.
				surplus += quantity
			}
		}
		if surplus >= 0 {
			errs = append(errs, fmt.Errorf("line=%d id=%q is ambiguous: it has no response, and an expired hold or another unanswered write can explain the sales of pool=%q "+
				"without this raise; list it as a success if the pool has delta=%d more units, or else remove the line of each attempt", mint.lineNumbers[0], mint.ID, raise.Pool, raise.Quantity))
		}
	}
	return errors.Join(errs...)
}
