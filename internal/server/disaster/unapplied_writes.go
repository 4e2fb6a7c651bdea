package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The unanswered writes that the plan omits, although they can have returned units. See "Writes without a response" in spec/settlement.md.

// writeTrial is the dry run of an import in which unanswered writes, up to that of lineNumber, have taken effect.
type writeTrial struct {
	id         string
	lineNumber int
	// surplusChanges is relative to the planned import, by pool.
	surplusChanges map[string]int64
}

// checkUnappliedWrites fails if such writes would spare a hold that expireGuessedHolds expires, or cover a deficit that it leaves.
func (s *settlement) checkUnappliedWrites(imports, optionalRaises []*plannedImport) error {
	if s.checkDeficits() == nil {
		return nil
	}
	trials, err := s.runWriteTrials(imports)
	if err != nil {
		return err
	}
	trials = s.omitSoldOutTrials(trials, slices.Concat(imports, optionalRaises))
	returnedUnits, maxChanges := map[string]int64{}, map[[2]string]int64{}
	var errs []error
	for _, trial := range trials {
		var deficitPools []string
		for pool, change := range trial.surplusChanges {
			if key := [2]string{trial.id, pool}; change > maxChanges[key] && s.getPool(pool).getSurplus() < 0 { // The trials of an id are alternatives.
				returnedUnits[pool] += change - maxChanges[key]
				maxChanges[key], deficitPools = change, append(deficitPools, pool)
			}
		}
		if len(deficitPools) > 0 && len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q is ambiguous: it has no response, and can have returned units of pool=%q that were resold; "+
				"list it as a success if it took effect, or else remove the line of each attempt", trial.lineNumber, trial.id, slices.Min(deficitPools)))
		}
	}
	if len(errs) == 0 || slices.Equal(s.predictDeficitResults(imports, nil), s.predictDeficitResults(imports, returnedUnits)) {
		return nil
	}
	return errors.Join(errs...)
}

// runWriteTrials returns those without a conflict. Each round has one trial per id, because a request's imports share their state.
func (s *settlement) runWriteTrials(imports []*plannedImport) (trials []writeTrial, err error) {
	callIndexes := map[*plannedImport][][]int{}
	for _, planned := range imports {
		if indexes := planned.listUnprovenCalls(); len(indexes) > 1 { // One can need the additions of another.
			callIndexes[planned] = append(slices.Collect(slices.Chunk(indexes, 1)), indexes)
		} else if len(indexes) == 1 {
			callIndexes[planned] = [][]int{indexes}
		}
	}
	for round := 0; err == nil && len(imports) > 0; round++ {
		imports = slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return len(callIndexes[planned]) <= round })
		variants := make([]*plannedImport, len(imports))
		for index, planned := range imports {
			variants[index] = planned.assumeEffect(callIndexes[planned][round])
		}
		err = s.exchangeImports(variants, true)
		for index, planned := range imports {
			trial := writeTrial{planned.ID, planned.lineNumbers[slices.Max(callIndexes[planned][round])], map[string]int64{}}
			for _, item := range variants[index].result.Items {
				trial.surplusChanges[item.Pool] += item.Quantity
			}
			for _, item := range planned.result.Items {
				trial.surplusChanges[item.Pool] -= item.Quantity
			}
			if variants[index].result.Conflict == "" {
				trials = append(trials, trial)
			}
		}
	}
	return trials, err
}

// listUnprovenCalls returns the indexes of the unanswered calls that a shard applies only with a proof.
func (planned *plannedImport) listUnprovenCalls() (indexes []int) {
	for index, call := range planned.Calls {
		if planned.HoldAction != protocol.HoldExpire && call.IsUncertain() &&
			(call.Request.Operation == protocol.OperationAmend || call.IsUnprovenReturn() && len(planned.SharedScopes) > 0) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// assumeEffect returns a copy in which each unanswered call at callIndexes is a successful amendment, or a return from the grant's own scope.
func (planned *plannedImport) assumeEffect(callIndexes []int) *plannedImport {
	variant := &plannedImport{Import: planned.Import, shard: planned.shard}
	variant.Calls = slices.Clone(planned.Calls)
	for _, index := range callIndexes {
		if call := &variant.Calls[index]; call.Request.Operation == protocol.OperationAmend {
			call.Response = nil
		} else {
			variant.SharedScopes = nil
		}
	}
	slices.SortStableFunc(variant.Calls, func(left, right protocol.ImportedCall) int {
		return cmp.Compare(rankCall(RecordedCall{ImportedCall: left}), rankCall(RecordedCall{ImportedCall: right}))
	})
	return variant
}

// omitSoldOutTrials removes those that take more than the surplus of a pool which no hold, raise or trial can increase.
func (s *settlement) omitSoldOutTrials(trials []writeTrial, imports []*plannedImport) []writeTrial {
	canIncrease := map[string]bool{}
	for _, planned := range imports {
		for _, item := range planned.result.Items {
			canIncrease[item.Pool] = canIncrease[item.Pool] || planned.isOptional() || planned.result.HeldUntilMillis != 0
		}
	}
	for _, trial := range trials {
		for pool, change := range trial.surplusChanges {
			canIncrease[pool] = canIncrease[pool] || change > 0
		}
	}
	return slices.DeleteFunc(trials, func(trial writeTrial) bool {
		for name, change := range trial.surplusChanges {
			if pool := s.getPool(name); change < 0 && pool.isKnown && !pool.IsDeleted && !canIncrease[name] && pool.getSurplus()+change < 0 {
				return !s.options.AssumesSold // The file can lack a release.
			}
		}
		return false
	})
}

// predictDeficitResults runs expireGuessedHolds on a copy of the plan with returnedUnits added. It reports for each import
// whether it expires, and then for each pool whether it has a deficit.
func (s *settlement) predictDeficitResults(imports []*plannedImport, returnedUnits map[string]int64) (results []bool) {
	plan, imports := *s, slices.Clone(imports)
	plan.pools = map[string]*poolSum{}
	for name, pool := range s.pools {
		plan.pools[name] = new(*pool)
		plan.pools[name].importedUnits += returnedUnits[name]
	}
	for index, planned := range imports {
		imports[index] = new(*planned)
	}
	plan.expireGuessedHolds(imports)
	for _, planned := range imports {
		results = append(results, planned.HoldAction == protocol.HoldExpire)
	}
	for _, pool := range plan.listPools() {
		results = append(results, pool.getSurplus() < 0)
	}
	return results
}
