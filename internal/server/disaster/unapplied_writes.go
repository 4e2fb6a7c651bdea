package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The unanswered writes that the plan omits, although they can have returned units. See "Writes without a response" in spec/settlement.md.

// writeTrial is the dry run of an import in which the unanswered writes of lineNumbers have taken effect.
type writeTrial struct {
	id string
	// lineNumbers includes those of their other attempts.
	lineNumbers []int
	// lineNumber is that of the last write.
	lineNumber int
	// surplusChanges is relative to the planned import, by pool.
	surplusChanges map[string]int64
}

// checkUnappliedWrites fails if such writes would spare a hold that expireGuessedHolds expires, or cover a deficit that it leaves.
// It also checks the unanswered raises among imports.
func (s *settlement) checkUnappliedWrites(imports, optionalRaises []*plannedImport) error {
	if s.checkDeficits() == nil && !slices.ContainsFunc(imports, (*plannedImport).isOptional) {
		return nil
	}
	trials, err := s.runWriteTrials(imports)
	if err != nil {
		return err
	}
	trials = s.omitSoldOutTrials(trials, slices.Concat(imports, optionalRaises))
	returnedUnits := sumReturnedUnits(trials)
	err = s.describeAmbiguousTrials(trials)
	if err != nil && slices.Equal(s.predictDeficitResults(imports, nil), s.predictDeficitResults(imports, returnedUnits)) {
		err = nil
	}
	return errors.Join(err, s.checkSpentRaises(imports, optionalRaises, returnedUnits))
}

// sumReturnedUnits returns by pool the most that trials can add to its surplus. The trials of an id are alternatives.
func sumReturnedUnits(trials []writeTrial) map[string]int64 {
	returnedUnits, maxChanges := map[string]int64{}, map[[2]string]int64{}
	for _, trial := range trials {
		for pool, change := range trial.surplusChanges {
			if key := [2]string{trial.id, pool}; change > maxChanges[key] {
				returnedUnits[pool] += change - maxChanges[key]
				maxChanges[key] = change
			}
		}
	}
	return returnedUnits
}

// describeAmbiguousTrials names those that return units of a pool with a deficit. It lists all their lines, so that one edit suffices.
func (s *settlement) describeAmbiguousTrials(trials []writeTrial) error {
	var errs []error
	var lineNumbers []int
	isNamed := map[int]bool{}
	for _, trial := range trials {
		pools := slices.Sorted(maps.Keys(trial.surplusChanges))
		index := slices.IndexFunc(pools, func(pool string) bool { return trial.surplusChanges[pool] > 0 && s.getPool(pool).getSurplus() < 0 })
		if index < 0 || slices.ContainsFunc(trial.lineNumbers, func(lineNumber int) bool { return isNamed[lineNumber] }) {
			continue
		}
		if isNamed[trial.lineNumber], lineNumbers = true, append(lineNumbers, trial.lineNumbers...); len(errs) < maxListedErrors {
			errs = append(errs, fmt.Errorf("line=%d id=%q is ambiguous: it has no response, and can have returned units of pool=%q that were resold; "+
				"list it as a success if it took effect, or else remove the line of each attempt", trial.lineNumber, trial.id, pools[index]))
		}
	}
	if slices.Sort(lineNumbers); len(lineNumbers) > len(errs) {
		errs = append(errs, fmt.Errorf("the attempts of all such writes are at lines=%s", strings.ReplaceAll(strings.Trim(fmt.Sprint(lineNumbers), "[]"), " ", ",")))
	}
	return errors.Join(errs...)
}

// runWriteTrials returns those without a conflict. Each round has one trial per id, because a request's imports share their state.
func (s *settlement) runWriteTrials(imports []*plannedImport) (trials []writeTrial, err error) {
	writesByRound := map[*plannedImport][][]unprovenWrite{}
	for _, planned := range imports {
		writes := planned.listUnprovenWrites()
		if writesByRound[planned] = slices.Collect(slices.Chunk(writes, 1)); len(writes) > 1 { // One can need the additions of another.
			writesByRound[planned] = append(writesByRound[planned], writes)
		}
	}
	for round := 0; err == nil && len(imports) > 0; round++ {
		imports = slices.DeleteFunc(slices.Clone(imports), func(planned *plannedImport) bool { return len(writesByRound[planned]) <= round })
		variants := make([]*plannedImport, len(imports))
		for index, planned := range imports {
			variants[index] = planned.assumeEffect(writesByRound[planned][round])
		}
		err = s.exchangeImports(variants, true)
		for index, planned := range imports {
			trial := writeTrial{id: planned.ID, surplusChanges: map[string]int64{}}
			for _, write := range writesByRound[planned][round] {
				trial.lineNumber, trial.lineNumbers = write.lineNumbers[0], append(trial.lineNumbers, write.lineNumbers...)
			}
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

// unprovenWrite is an unanswered write that a shard applies only with a proof.
type unprovenWrite struct {
	// callIndex is that of its first attempt, and lineNumbers has all attempts.
	callIndex   int
	lineNumbers []int
}

func (planned *plannedImport) listUnprovenWrites() (writes []unprovenWrite) {
	writeIndexes := map[attemptKey]int{}
	for index, call := range planned.Calls {
		if planned.HoldAction != protocol.HoldExpire && call.IsUncertain() &&
			(call.Request.Operation == protocol.OperationAmend || call.IsUnprovenReturn() && len(planned.SharedScopes) > 0) {
			key := makeAttemptKey(&call.Request)
			if _, found := writeIndexes[key]; !found {
				writeIndexes[key], writes = len(writes), append(writes, unprovenWrite{callIndex: index})
			}
			write := &writes[writeIndexes[key]]
			write.lineNumbers = append(write.lineNumbers, planned.lineNumbers[index])
		}
	}
	return writes
}

// assumeEffect returns a copy in which each of writes is a successful amendment, or a return from the grant's own scope.
func (planned *plannedImport) assumeEffect(writes []unprovenWrite) *plannedImport {
	variant := &plannedImport{Import: planned.Import, shard: planned.shard}
	variant.Calls = slices.Clone(planned.Calls)
	for _, write := range writes {
		if call := &variant.Calls[write.callIndex]; call.Request.Operation == protocol.OperationAmend {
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
