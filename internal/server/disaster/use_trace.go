package disaster

import (
	"cmp"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// unknownIndex follows every call.
const unknownIndex = math.MaxInt

// idUse is one decision of an id and the calls on it. It ends with the deletion of all its pools, so no other use has units of them.
// A later choice can still have them as options.
type idUse struct {
	// request is nil if only the shard's record shows the use.
	request *protocol.Request
	// attemptIndex is that of the first line with request. At proofIndex, a response shows that the use has begun.
	attemptIndex, proofIndex int
	// isRecorded is set if the id's last record is of this use, and hasAnsweredDecision if a line has the outcome of request.
	isRecorded, hasAnsweredDecision bool
	// successIndexes are those of the acknowledged calls that can be of this use, apart from its decision.
	successIndexes  []int
	lastSuccessLine int
	// pools have had its units. optionPools, those of a choice, only keep its record. possiblePools are those of unanswered amendments.
	pools, optionPools, possiblePools []string
}

func (use *idUse) isCertain() bool { return use.isRecorded || use.proofIndex != unknownIndex }

func (use *idUse) hasSuccess() bool { return len(use.successIndexes) > 0 }

func (use *idUse) listLifetimePools() []string { return slices.Concat(use.pools, use.optionPools) }

func addDistinctPools(pools, added []string) []string {
	for _, pool := range added {
		if !slices.Contains(pools, pool) {
			pools = append(pools, pool)
		}
	}
	return pools
}

// useTrace finds the uses of one id.
type useTrace struct {
	*settlement
	*callGroup
	uses []*idUse
	// current is the use of the last call so far.
	current *idUse
	// earlierPools are those of the uses before the last one.
	earlierPools []string
}

func (trace *useTrace) findDecidedUse(call *RecordedCall) *idUse {
	return trace.findUse(func(use *idUse) bool {
		return use.request != nil && use.request.Operation == call.Request.Operation && use.request.IsChoice() == call.Request.IsChoice() &&
			slices.Equal(use.request.ListItems(), call.Request.ListItems())
	})
}

// findUse prefers the uses that are known to have begun.
func (trace *useTrace) findUse(matches func(*idUse) bool) *idUse {
	var found *idUse
	for _, use := range trace.uses {
		if matches(use) && (found == nil || use.isCertain() && !found.isCertain()) {
			found = use
		}
	}
	return found
}

// findPoolOwner prefers a use with a response, because the pools of an unanswered choice include the options that it has not taken.
func (trace *useTrace) findPoolOwner(pools []string) *idUse {
	return cmp.Or(trace.findUse(func(use *idUse) bool { return use.hasAnsweredDecision && hasCommonPool(use.pools, pools) }),
		trace.findUse(func(use *idUse) bool { return hasCommonPool(use.pools, pools) }))
}

// findReportedUse is findPoolOwner for the items of a response. They include all pools of a granted cart, so an unproven cart
// with another pool is the last candidate.
func (trace *useTrace) findReportedUse(reported []string) *idUse {
	return cmp.Or(trace.findUse(func(use *idUse) bool {
		return hasCommonPool(use.pools, reported) && (use.isCertain() || use.request == nil || use.request.IsChoice() || includesPools(reported, use.pools))
	}), trace.findPoolOwner(reported))
}

func (trace *useTrace) traceUses() error {
	trace.addDecisions()
	trace.addRecord()
	if pools := trace.probe.EarlierPools; len(pools) > 0 && trace.findPoolOwner(pools) == nil {
		trace.current = &idUse{attemptIndex: -1, proofIndex: -1, pools: slices.Clone(pools)}
		trace.uses = append(trace.uses, trace.current)
	}
	for index := range trace.calls {
		reported := listPoolNames(trace.calls[index].ListReportedItems())
		if use := trace.findReportedUse(reported); use != nil {
			use.pools, use.proofIndex = addDistinctPools(use.pools, trace.listTakenPools(&trace.calls[index])), min(use.proofIndex, index)
		}
	}
	for index := range trace.calls {
		call := &trace.calls[index]
		if call.IsDecision() {
			trace.followDecision(index, call)
		} else if err := trace.followEdit(index, call); err != nil {
			return err
		}
	}
	return nil
}

func (trace *useTrace) addDecisions() {
	for index := range trace.calls {
		call := &trace.calls[index]
		if !call.IsDecision() {
			continue
		}
		use := trace.findDecidedUse(call)
		if use == nil {
			use = &idUse{request: &call.Request, attemptIndex: index, proofIndex: unknownIndex}
			trace.uses = append(trace.uses, use)
		}
		if use.proofIndex != unknownIndex {
			continue
		}
		if call.IsUncertain() { // It has units of the ancestors only if it was granted.
			use.pools = listPoolNames(call.Request.ListItems())
			continue
		}
		use.pools, use.proofIndex, use.hasAnsweredDecision = trace.listDecidedPools(&call.ImportedCall), index, true
		if chosen := listPoolNames(call.ListReportedItems()); call.Request.IsChoice() && len(chosen) > 0 {
			use.pools, use.optionPools = trace.addAncestors(chosen), use.pools
		} else if call.Request.IsChoice() && call.IsSoldOut() {
			use.pools, use.optionPools = nil, use.pools
		}
	}
}

// addRecord takes the shard's record for that of a line's grant, or else for a use that began before the file.
func (trace *useTrace) addRecord() {
	pools := trace.probe.Pools
	if len(pools) == 0 {
		return
	}
	use := trace.findUse(func(use *idUse) bool {
		requested := listPoolNames(use.request.ListItems())
		// Only an amendment adds pools to a record.
		return slices.Contains(requested, pools[0]) && includesPools(pools, requested) && (!trace.probe.IsSoldOut || includesPools(requested, pools))
	})
	if use == nil {
		use = &idUse{attemptIndex: -1, proofIndex: -1}
		if erased := trace.findUse((*idUse).isCertain); erased != nil && trace.hasLivePool(pools) { // The file has an earlier use, and omits this one's grant.
			use.attemptIndex, use.proofIndex = erased.attemptIndex, unknownIndex
		}
		trace.uses, trace.current = append(trace.uses, use), use
	}
	if trace.probe.IsSoldOut {
		use.pools, use.optionPools = nil, pools
	}
	if use.isRecorded = true; len(use.optionPools) > 0 {
		pools = slices.DeleteFunc(slices.Clone(pools), func(pool string) bool { return slices.Contains(use.optionPools, pool) })
	}
	use.pools = addDistinctPools(use.pools, pools)
}

// mayHaveEnded reports whether all the known pools of use can have been deleted before a line.
func (trace *useTrace) mayHaveEnded(use *idUse, lineNumber int) bool {
	return use == nil || !trace.hasLivePool(use.listLifetimePools()) && trace.getDeletionLine(use.listLifetimePools()) < lineNumber
}

// followDecision lets an unanswered request begin a use only if the id can be unused, and a pool of it can exist.
func (trace *useTrace) followDecision(index int, call *RecordedCall) {
	use := trace.findDecidedUse(call)
	wasDeleted := trace.mayHaveEnded(use, call.LineNumber) && trace.getDeletionLine(use.pools) > 0
	if index == use.proofIndex || index == use.attemptIndex && !wasDeleted && trace.mayHaveEnded(trace.current, call.LineNumber) {
		trace.current = use
	}
}

// followEdit adds the pools of a call that is no decision to its use.
func (trace *useTrace) followEdit(index int, call *RecordedCall) error {
	named := listPoolNames(slices.Concat(call.Request.ListItems(), call.ListReportedItems()))
	use := trace.findPoolOwner(named)
	if !call.IsSuccess() || closesID(&call.ImportedCall) || isEmptyRelease(call) {
		if trace.current != nil && call.IsUncertain() && call.Request.Operation == protocol.OperationAmend {
			trace.current.possiblePools = addDistinctPools(trace.current.possiblePools, trace.addAncestors(named))
		}
		return nil
	}
	// An unanswered grant competes with each use that an unanswered amendment may have given its pool.
	if use != nil && !use.isCertain() {
		rival := trace.findUse(func(other *idUse) bool { return other != use && hasCommonPool(other.possiblePools, named) })
		isCurrentLive := !trace.mayHaveEnded(trace.current, call.LineNumber) && trace.current.isCertain()
		if rival != nil && rival.isCertain() && trace.mayHaveEnded(rival, call.LineNumber) && (!isCurrentLive || trace.current.proofIndex > index) {
			return makeAmbiguityError(call)
		} else if isCurrentLive {
			use = nil
		}
	}
	if use != nil {
		use.proofIndex = min(use.proofIndex, index)
	} else if use = trace.current; use == nil {
		return nil
	}
	use.successIndexes, use.lastSuccessLine = append(use.successIndexes, index), call.LineNumber
	if use.pools = addDistinctPools(use.pools, trace.listTakenPools(call)); index <= use.proofIndex {
		trace.current = use
	}
	if use.request != nil && !use.request.IsChoice() && findProvenOutcome([]RecordedCall{*call}) == protocol.OutcomeGranted {
		use.pools = addDistinctPools(use.pools, trace.addAncestors(listPoolNames(use.request.ListItems())))
	}
	return nil
}

// isEmptyRelease reports whether call has succeeded without a unit, as it does on a refused or cancelled id with any pool.
func isEmptyRelease(call *RecordedCall) bool {
	return call.Request.Operation == protocol.OperationRelease && call.Response != nil && call.IsSuccess() && call.Response.Released == 0
}

// listTakenPools returns the pools in which a successful call shows units of its id.
func (trace *useTrace) listTakenPools(call *RecordedCall) []string {
	switch {
	case !call.IsSuccess() || isEmptyRelease(call) || call.Response != nil && call.Response.Grant.Outcome == protocol.OutcomeSoldOut:
		return nil
	case call.IsDecision():
		return trace.addAncestors(listPoolNames(call.ListReportedItems()))
	default:
		return trace.addAncestors(listPoolNames(slices.Concat(call.Request.ListItems(), call.ListReportedItems())))
	}
}

// mayOutliveDeletion reports whether only an unanswered amendment can explain the last acknowledged call of use.
func (trace *useTrace) mayOutliveDeletion(use *idUse) bool {
	return use.isCertain() && use.lastSuccessLine > trace.getDeletionLine(use.listLifetimePools()) && trace.hasLivePool(use.possiblePools)
}

// findLastUse returns nil if the id is unused or closed. It sets earlierPools.
func (trace *useTrace) findLastUse() *idUse {
	last := trace.findUse(func(use *idUse) bool {
		return trace.hasLivePool(use.listLifetimePools()) && (use.isCertain() || use.hasSuccess())
	})
	isClosed := trace.probe.IsPermanent || slices.ContainsFunc(trace.calls, func(call RecordedCall) bool { return closesID(&call.ImportedCall) })
	switch {
	case last != nil:
	case len(trace.uses) == 0 && !trace.probe.IsPermanent: // The shard reports the missing grant.
		return &idUse{attemptIndex: -1, proofIndex: -1}
	case isClosed && (trace.probe.IsPermanent || trace.findUse((*idUse).isCertain) != nil):
		return nil
	case trace.current != nil && trace.mayOutliveDeletion(trace.current):
		last = trace.current
	default:
		if last = trace.findUse(func(use *idUse) bool { return trace.hasLivePool(use.listLifetimePools()) }); last == nil {
			return nil
		}
	}
	trace.earlierPools = slices.Clone(trace.probe.EarlierPools)
	for _, use := range trace.uses {
		if use != last && (use.isCertain() || use.hasSuccess()) && !trace.hasLivePool(use.listLifetimePools()) {
			trace.earlierPools = addDistinctPools(trace.earlierPools, use.listLifetimePools())
		}
	}
	last.pools = slices.DeleteFunc(last.pools, func(pool string) bool { return slices.Contains(trace.earlierPools, pool) })
	return last
}
