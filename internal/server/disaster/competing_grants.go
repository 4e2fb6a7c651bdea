package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The selection among different unanswered grants of one id. See "Uses of an id" in spec/settlement.md.

// isUnansweredGrant reports whether only the id's other calls can prove use.
func (trace *useTrace) isUnansweredGrant(use *idUse) bool {
	return use.request != nil && use.request.Operation == protocol.OperationGrant && !use.isRecorded && !use.hasAnsweredDecision
}

// listCompetingGrants returns the other unanswered grants that can have been in force at the first acknowledged call of use.
func (trace *useTrace) listCompetingGrants(use *idUse) (competitors []*idUse) {
	successes := make([]RecordedCall, len(use.successIndexes))
	for position, index := range use.successIndexes {
		successes[position] = trace.calls[index]
	}
	if !trace.isUnansweredGrant(use) || findProvenOutcome(successes) != protocol.OutcomeGranted {
		return nil
	}
	firstIndex := use.successIndexes[0]
	for _, other := range trace.uses {
		if other == use || !trace.isUnansweredGrant(other) {
			continue
		}
		attemptLine, isLive := trace.calls[other.attemptIndex].LineNumber, trace.hasLivePool(trace.addAncestors(other.pools))
		hasEnded := trace.mayHaveEnded(other, attemptLine) || !isLive && trace.mayHaveEnded(other, successes[0].LineNumber)
		isLater := other.attemptIndex > firstIndex && (!hasCommonPool(other.pools, use.pools) || trace.mayHaveEnded(use, attemptLine))
		if !hasEnded && !isLater && (isLive || trace.hasLivePool(use.pools)) {
			competitors = append(competitors, other)
		}
	}
	return competitors
}

// isSuperseded reports whether a third use has followed whichever of use and competitor took effect.
func (trace *useTrace) isSuperseded(use, competitor, last *idUse) bool {
	return last != nil && last.isCertain() && last != use && last != competitor || slices.ContainsFunc(trace.uses, func(other *idUse) bool {
		return other.hasAnsweredDecision && other.attemptIndex > use.successIndexes[0]
	})
}

// isExcludedByLastUse reports whether use has calls, although its record would have lasted and made the answered decision of last a conflict.
func (trace *useTrace) isExcludedByLastUse(use, last *idUse) bool {
	return last != nil && last.hasAnsweredDecision && trace.isUnansweredGrant(use) && use.hasSuccess() && use.successIndexes[0] < last.proofIndex &&
		trace.hasLastingPool(listPoolNames(use.request.ListItems()))
}

// compareGrants returns a use that last excludes, or whose responses contradict it and fit another grant. Otherwise it fails if they fit both.
func (trace *useTrace) compareGrants(last *idUse) (contradicted *idUse, err error) {
	for _, use := range trace.uses {
		if trace.isExcludedByLastUse(use, last) {
			return use, nil
		}
		for _, competitor := range trace.listCompetingGrants(use) {
			switch indexes := use.successIndexes; {
			case !trace.explainsCalls(competitor.request, indexes, false):
			case !trace.explainsCalls(use.request, indexes, false):
				return use, nil
			case err != nil || trace.isSuperseded(use, competitor, last):
			case trace.explainsCalls(competitor.request, indexes, true) || !trace.explainsCalls(use.request, indexes, true):
				err = fmt.Errorf("line=%d id=%q is ambiguous: the id's responses fit both this unanswered grant and that of line=%d; list only the one that took effect",
					trace.calls[use.attemptIndex].LineNumber, trace.id, trace.calls[competitor.attemptIndex].LineNumber)
			}
		}
	}
	return nil, err
}

// omitDecisions removes the lines with the request of use.
func (trace *useTrace) omitDecisions(use *idUse) {
	var calls []RecordedCall
	var isSaved []bool
	for index, call := range trace.calls {
		if call.IsDecision() && trace.findDecidedUse(&call) == use {
			continue
		}
		if calls = append(calls, call); index < len(trace.probe.IsSaved) {
			isSaved = append(isSaved, trace.probe.IsSaved[index])
		}
	}
	trace.calls, trace.probe.IsSaved = calls, isSaved
}

// checkCompetingGrants ignores an id with an inherited record, which shows the grant that took effect.
func (s *settlement) checkCompetingGrants(groups []*callGroup) error {
	var errs []error
	for _, group := range groups {
		if group.ambiguityError != nil && group.isFrozen && !s.hasLivePool(group.probe.Pools) && len(errs) < maxListedErrors {
			errs = append(errs, group.ambiguityError)
		}
	}
	return errors.Join(errs...)
}

// unitBounds has upper bounds, by pool, of the units that the calls on an id can have added and removed.
// A release without a pool counts under "".
type unitBounds struct {
	added, removed map[string]int64
	// hasUnknownRelease is set for a release of a whole item without its response.
	hasUnknownRelease bool
}

func (bounds *unitBounds) addCall(call *RecordedCall) {
	switch request := &call.Request; {
	case !call.IsSuccess() && !call.IsUncertain():
	case request.Operation == protocol.OperationAmend:
		for _, item := range request.ListItems() {
			bounds.added[item.Pool] += max(item.Quantity, 0)
			bounds.removed[item.Pool] += max(-item.Quantity, 0)
		}
	case request.Operation != protocol.OperationRelease:
	case request.Quantity > 0:
		bounds.removed[request.Pool] += request.Quantity
	case call.Response != nil && call.IsSuccess():
		bounds.removed[request.Pool] += call.Response.Released
	default:
		bounds.hasUnknownRelease = bounds.hasUnknownRelease || request.Pool != ""
	}
}

// explainsCalls reports whether grant and the id's edits can yield the acknowledged calls at indexes. If isOrdered is set,
// no edit takes effect before the call of an earlier line.
func (trace *useTrace) explainsCalls(grant *protocol.Request, indexes []int, isOrdered bool) bool {
	alternatives := [][]protocol.Item{grant.ListItems()}
	if grant.IsChoice() {
		alternatives = slices.Collect(slices.Chunk(grant.ListItems(), 1))
	}
	return slices.ContainsFunc(alternatives, func(items []protocol.Item) bool {
		bounds, nextIndex := unitBounds{added: map[string]int64{}, removed: map[string]int64{}}, 0
		return !slices.ContainsFunc(indexes, func(index int) bool {
			for ; nextIndex < len(trace.calls) && (nextIndex <= index || !isOrdered); nextIndex++ {
				bounds.addCall(&trace.calls[nextIndex])
			}
			return bounds.contradictsCall(grant, items, &trace.calls[index])
		})
	})
}

// contradictsCall reports whether an acknowledged call is impossible after grant has taken items.
func (bounds *unitBounds) contradictsCall(grant *protocol.Request, items []protocol.Item, call *RecordedCall) bool {
	getMinUnits := func(pool string) int64 {
		if grant.IsChoice() {
			return min(findQuantity(items, pool), grant.Cart.MinQuantity)
		}
		return findQuantity(items, pool)
	}
	exceedsQuantity := func(pool string, units int64) bool { return units > findQuantity(items, pool)+bounds.added[pool] }
	if reported := call.ListReportedItems(); len(reported) > 0 && reported[0].Quantity > 0 {
		return slices.ContainsFunc(items, func(item protocol.Item) bool { return findQuantity(reported, item.Pool) < getMinUnits(item.Pool) }) ||
			slices.ContainsFunc(reported, func(item protocol.Item) bool { return exceedsQuantity(item.Pool, item.Quantity) })
	}
	switch request := &call.Request; {
	case request.Operation == protocol.OperationAmend:
		return slices.ContainsFunc(request.ListItems(), func(item protocol.Item) bool { return exceedsQuantity(item.Pool, -item.Quantity) })
	case request.Operation != protocol.OperationRelease || request.Pool == "" && request.Quantity == 0:
		return false
	case request.Pool == "" && len(items) > 1:
		return true
	case call.Response == nil:
		return exceedsQuantity(cmp.Or(request.Pool, items[0].Pool), max(request.Quantity, 1))
	default:
		pool, remaining := cmp.Or(request.Pool, items[0].Pool), call.Response.Grant.Remaining
		mayBeRefilled := bounds.hasUnknownRelease && bounds.added[pool] > 0
		return exceedsQuantity(pool, call.Response.Released+remaining) || !mayBeRefilled && getMinUnits(pool)-remaining > bounds.removed[pool]+bounds.removed[""]
	}
}

func findQuantity(items []protocol.Item, pool string) int64 {
	if index := slices.IndexFunc(items, func(item protocol.Item) bool { return item.Pool == pool }); index >= 0 {
		return items[index].Quantity
	}
	return 0
}
