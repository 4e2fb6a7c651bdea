package disaster

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Uses of an id" in spec/settlement.md.

// callGroup holds the writes on one id, in the order of the file.
type callGroup struct {
	id       string
	home     topology.ShardID
	isFrozen bool
	calls    []RecordedCall
	// probe has IsSaved for the calls up to the last decision.
	probe protocol.ImportProbe
	// continuesRecord is as in protocol.Import.
	continuesRecord bool
	// ambiguityError is set if the calls fit several unanswered grants.
	ambiguityError error
}

func listPoolNames(items []protocol.Item) (pools []string) {
	for _, item := range items {
		if item.Pool != "" {
			pools = append(pools, item.Pool)
		}
	}
	return pools
}

func hasCommonPool(left, right []string) bool {
	return slices.ContainsFunc(left, func(pool string) bool { return slices.Contains(right, pool) })
}

func includesPools(all, pools []string) bool {
	return !slices.ContainsFunc(pools, func(pool string) bool { return !slices.Contains(all, pool) })
}

func (s *settlement) hasLivePool(pools []string) bool {
	return slices.ContainsFunc(pools, func(pool string) bool { return !s.getPool(pool).IsDeleted })
}

// addAncestors returns pools with their ancestors.
func (s *settlement) addAncestors(pools []string) (lineages []string) {
	for _, pool := range pools {
		lineages = append(lineages, s.listLineage(pool)...)
	}
	return lineages
}

// listDecidedPools returns the pools whose deletion erases the record of a grant or an adjustment.
func (s *settlement) listDecidedPools(call *protocol.ImportedCall) []string {
	pools := listPoolNames(call.Request.ListItems())
	switch chosen := listPoolNames(call.ListReportedItems()); {
	case call.IsSoldOut() || call.Request.Operation == protocol.OperationAdjust:
		return pools
	case call.Request.IsChoice() && len(chosen) > 0:
		return append(pools, s.addAncestors(chosen)...)
	default:
		return s.addAncestors(pools)
	}
}

// listMissingTombstones returns the deleted pools that bear on an id, and that its home does not know to be deleted.
func (s *settlement) listMissingTombstones(group *callGroup) []string {
	return slices.DeleteFunc(slices.Clone(group.probe.Pools), func(name string) bool {
		return !s.getPool(name).IsDeleted || slices.Contains(s.getPool(name).tombstoneShards, group.home)
	})
}

// selectLastUses removes from each group the calls that a deletion has erased.
func (s *settlement) selectLastUses(groups []*callGroup) error {
	if slices.ContainsFunc(slices.Collect(maps.Values(s.pools)), func(pool *poolSum) bool { return pool.IsDeleted }) {
		if err := s.probeIDs(groups); err != nil {
			return err
		}
		s.findLostEventPools(groups)
	}
	var errs []error
	for _, group := range groups {
		if err := s.selectLastUse(group); err != nil && len(errs) < maxListedErrors {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

func (s *settlement) probeIDs(groups []*callGroup) error {
	groups = slices.DeleteFunc(slices.Clone(groups), func(group *callGroup) bool { return !group.isFrozen })
	probes := make([]*plannedImport, len(groups))
	for index, group := range groups {
		probes[index] = &plannedImport{Import: protocol.Import{ID: group.id, IsProbe: true}, shard: group.home}
		endIndex := 0
		for callIndex := range group.calls {
			if group.calls[callIndex].IsDecision() {
				endIndex = callIndex
			}
		}
		for _, call := range group.calls[:endIndex] {
			probes[index].Calls = append(probes[index].Calls, protocol.ImportedCall{Request: call.Request})
		}
	}
	err := s.exchangeImports(probes, true)
	for index := 0; err == nil && index < len(groups); index++ {
		if probes[index].result.Probe == nil {
			return fmt.Errorf("shard=%s has not described id=%q", s.Cluster.FormatShard(groups[index].home), groups[index].id)
		}
		groups[index].probe = *probes[index].result.Probe
	}
	return err
}

func (s *settlement) selectLastUse(group *callGroup) error {
	trace := &useTrace{settlement: s, callGroup: group}
	if err := trace.traceUses(); err != nil {
		return err
	}
	use := trace.findLastUse()
	var contradicted *idUse
	if contradicted, group.ambiguityError = trace.compareGrants(use); contradicted != nil {
		trace.omitDecisions(contradicted)
		return s.selectLastUse(group)
	}
	var selected []RecordedCall
	for index, call := range group.calls {
		isSelected := closesID(&call.ImportedCall)
		switch {
		case isSelected:
		case use == nil:
			isCancelledID := group.probe.IsPermanent && len(group.probe.Pools) == 0 // An adjustment's record is permanent too.
			isSelected = isCancelledID && call.Request.Operation == protocol.OperationCancel || isEmptyRelease(&call)
		case use.isRecorded && isUncertainGrant(call) && trace.findDecidedUse(&call) == use: // It was a replay or a conflict, unless it made the record.
		case call.IsDecision(): // The shard names a second use with a live pool as a conflict.
			isSelected = trace.findDecidedUse(&call) == use || s.hasLivePool(trace.findDecidedUse(&call).listLifetimePools()) && (!call.IsUncertain() || !use.isCertain())
		default:
			var isAmbiguous bool
			if isSelected, isAmbiguous = trace.assignCall(use, index, &call); isAmbiguous && (call.IsSuccess() || call.IsSoldOut()) {
				return makeAmbiguityError(&call)
			}
		}
		if isSelected {
			selected = append(selected, call)
		} else if !call.IsUncertain() && !call.IsDecision() { // Its earlier attempts belong to the same use.
			key := makeAttemptKey(&call.Request)
			selected = slices.DeleteFunc(selected, func(attempt RecordedCall) bool {
				return attempt.IsUncertain() && makeAttemptKey(&attempt.Request) == key
			})
		}
	}
	group.calls, group.continuesRecord = selected, use != nil && use.isRecorded
	return nil
}

func makeAmbiguityError(call *RecordedCall) error {
	return fmt.Errorf("line=%d id=%q is ambiguous: remove it if it belongs to an order of a deleted pool; otherwise add its response, and list it after its grant's success",
		call.LineNumber, call.Request.ID)
}

// closesID reports whether the response shows that the id can never be granted.
func closesID(call *protocol.ImportedCall) bool {
	return call.IsClosure() || call.Response != nil && call.Response.Grant.Outcome == protocol.OutcomeCancelled
}

// assignCall reports whether the call at index, which is no decision, belongs to use. Its pools decide that, or else its position.
func (trace *useTrace) assignCall(use *idUse, index int, call *RecordedCall) (isSelected, isAmbiguous bool) {
	reported, named := listPoolNames(call.ListReportedItems()), listPoolNames(call.Request.ListItems())
	followsProof := index > use.proofIndex
	switch {
	case hasCommonPool(reported, use.pools) || len(reported) > 0 && trace.hasLivePool(slices.Concat(reported, trace.listTakenPools(call))):
		return true, false
	case len(reported) > 0 && followsProof && use.request != nil && call.Request.Operation == protocol.OperationConfirm:
		call.Response = nil // A frozen shard has replayed the earlier use's confirm, and the application relies on it.
		return true, false
	case len(reported) > 0 || hasCommonPool(named, trace.earlierPools):
		return false, false
	case len(trace.uses) == 0:
		return !trace.mayBeOfCompactedUse(call), false
	case followsProof || call.IsSuccess() && hasCommonPool(named, use.pools):
		return true, false
	case use.isRecorded && !use.hasAnsweredDecision && isUncertainAddition(call) && hasCommonPool(named, use.pools): // The shard applies it only if a response needs it.
		return true, false
	case call.IsSuccess() && len(named) > 0:
		return trace.hasLivePool(trace.listTakenPools(call)), false
	}
	followsAttempt, deletionLine := index > use.attemptIndex, trace.getDeletionLine(trace.earlierPools)
	switch {
	case len(trace.earlierPools) == 0 && followsAttempt:
		// The attempt may have found an earlier use. Only a later line of the grant makes the shard report whether it has the call.
		isAmbiguous = index < len(trace.probe.IsSaved) && !trace.probe.IsSaved[index] && trace.mayPrecedeCompactedDeletion(use, call)
		return !isAmbiguous, isAmbiguous
	case len(trace.earlierPools) == 0:
		return trace.assignEarlyCall(use, index, call)
	case call.LineNumber < deletionLine || deletionLine == 0 && !followsAttempt:
		return false, followsAttempt && call.LineNumber > trace.getFirstDeletionLine(trace.earlierPools) && !use.requiresAnyPool(trace.earlierPools)
	default:
		isSelected = followsAttempt && deletionLine > 0
		return isSelected, !isSelected
	}
}

// requiresAnyPool reports whether the request of use fails once one of pools is deleted.
func (use *idUse) requiresAnyPool(pools []string) bool {
	return use.request != nil && !use.request.IsChoice() && hasCommonPool(listPoolNames(use.request.ListItems()), pools)
}

func isUncertainAddition(call *RecordedCall) bool {
	return call.IsUncertain() && call.Request.Operation == protocol.OperationAmend &&
		slices.ContainsFunc(call.Request.ListItems(), func(item protocol.Item) bool { return item.Quantity > 0 })
}

// mayBeOfCompactedUse takes a call on an id of which neither the file nor the shard has a decision. The shard names any
// other such call, because its grant is missing from the file.
func (trace *useTrace) mayBeOfCompactedUse(call *RecordedCall) bool {
	deletions, named := trace.deletions[trace.home], listPoolNames(call.Request.ListItems())
	switch {
	case deletions == nil || len(deletions.compactedPools) == 0 || call.Request.Operation == protocol.OperationCancel:
		return false
	case !call.IsSuccess():
		return true
	case len(named) > 0:
		return !trace.hasLivePool(trace.addAncestors(named))
	default:
		return call.Request.Operation == protocol.OperationRelease || deletions.mayHaveCompactedBetween(call.LineNumber, math.MaxInt)
	}
}

// assignEarlyCall takes a call that precedes every line of the grant, with no sign of an earlier use. The grant's response is
// then that of a retry, unless the shard can have lost those signs.
func (trace *useTrace) assignEarlyCall(use *idUse, index int, call *RecordedCall) (isSelected, isAmbiguous bool) {
	leavesNoResult := call.Request.Operation == protocol.OperationConfirm || call.Request.Operation == protocol.OperationCancel
	switch {
	case call.IsUncertain() && trace.followsErasedAttempt(index):
		return false, false
	case (call.IsUncertain() || call.IsSuccess()) && !use.isRecorded && trace.precedesErasedAttempt(index): // A lost call follows an inherited grant.
		return false, true
	case trace.deletions[trace.home] == nil:
		return true, false
	case index < len(trace.probe.IsSaved) && trace.probe.IsSaved[index]:
		return false, false
	default:
		isAmbiguous = leavesNoResult && len(trace.probe.Pools) > 0 || trace.mayPrecedeCompactedDeletion(use, call)
		return !isAmbiguous, isAmbiguous
	}
}

// followsErasedAttempt reports whether the call at index lies between a decision, even one that nothing proves, and the deletion of its last pool.
func (trace *useTrace) followsErasedAttempt(index int) bool {
	return slices.ContainsFunc(trace.uses, func(use *idUse) bool {
		return use.attemptIndex < index && !trace.hasLivePool(use.listLifetimePools()) && !trace.mayHaveEnded(use, trace.calls[index].LineNumber)
	})
}

// precedesErasedAttempt reports whether the call at index precedes every decision, and the deletion of the last pool of one.
// That decision's line can be a retry.
func (trace *useTrace) precedesErasedAttempt(index int) bool {
	return !slices.ContainsFunc(trace.uses, func(use *idUse) bool { return use.attemptIndex < index }) && slices.ContainsFunc(trace.uses, func(use *idUse) bool {
		return !trace.hasLivePool(use.listLifetimePools()) && !trace.mayHaveEnded(use, trace.calls[index].LineNumber)
	})
}

// mayPrecedeCompactedDeletion reports whether a use that has left no sign can have ended between call and the first response of use.
func (trace *useTrace) mayPrecedeCompactedDeletion(use *idUse, call *RecordedCall) bool {
	deletions, lastLine := trace.deletions[trace.home], math.MaxInt
	if use.proofIndex != unknownIndex {
		lastLine = trace.calls[use.proofIndex].LineNumber
	}
	return deletions != nil && deletions.mayHaveCompactedBetween(call.LineNumber, lastLine)
}

func (s *settlement) getDeletionLine(pools []string) (lineNumber int) {
	for _, pool := range pools {
		lineNumber = max(lineNumber, s.getPool(pool).deletionLine)
	}
	return lineNumber
}
