package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// markUnverifiedCalls exempts from the history check what docs/guarantees.md says that a recovery can lose: the effects
// of writes without a response, and refusals other than sold_out.
func (simulator *Simulator) markUnverifiedCalls() {
	isLost := func(call *Call) bool {
		request := &call.Request
		usesOrigin := request.ID == "" || request.Operation == protocol.OperationAdjust
		return request.ID != "" && simulator.cluster.GetRecoveryNumber(simulator.getHome(request.ID)) > 0 ||
			usesOrigin && simulator.cluster.GetRecoveryNumber(simulator.cluster.GetOrigin(request.Pool)) > 0
	}
	uncertainIDs, undecidedIDs, firstUncertainCalls := map[string]bool{}, map[string]bool{}, map[string]*Call{}
	isUncertainAt := func(pool string, instant time.Duration) bool {
		return firstUncertainCalls[pool] != nil && firstUncertainCalls[pool].Start <= instant
	}
	for _, call := range simulator.recorder.calls {
		// Only a call that reached a retired incarnation can have had an effect there.
		if call.IsFinal() || !isLost(call) || call.Response.Code == protocol.CodeRecovering || call.End == call.Start || call.Request.Operation == protocol.OperationGetGrant {
			continue
		}
		if operation := call.Request.Operation; operation == protocol.OperationRelease || operation == protocol.OperationCancel {
			simulator.loss.unorderedReleases[call.Request.ID] = true
		}
		if uncertainIDs[call.Request.ID] = true; isClaim(&call.Request) {
			undecidedIDs[call.Request.ID] = true
		}
		for _, pool := range simulator.recorder.poolsByID[call.Request.ID] {
			firstUncertainCalls[pool] = cmp.Or(firstUncertainCalls[pool], call)
		}
	}
	for _, call := range simulator.recorder.calls {
		switch request, code := &call.Request, call.Response.Code; {
		case code == protocol.CodeSoldOut && isClaim(request):
			simulator.loss.unverifiedRefusals[request.ID] = isUncertainAt(call.getRefusedItem().Pool, call.End)
		case code == protocol.CodePoolInUse && isUncertainAt(request.Pool, call.End), isLost(call) && call.IsFinal() && code != protocol.CodeOK,
			request.Operation == protocol.OperationGetGrant && isLost(call) && (uncertainIDs[request.ID] || call.Response.Grant.Outcome == protocol.OutcomeCancelled),
			request.Operation == protocol.OperationCancel && isLost(call) && simulator.mayHaveForgotten(request.ID, call.End), // The deletion may be lost.
			request.Operation == protocol.OperationRelease && undecidedIDs[request.ID] && call.Response.Released == 0:
			simulator.loss.unverifiedCalls[call] = true
		}
	}
}

// findInheritedWrites returns the attempts of the releases, extensions and amendments whose results every running replica of
// their home has. Their repeats get no exemption.
func (simulator *Simulator) findInheritedWrites() map[*Call]bool {
	ledgers, inherited := simulator.loadCommittedLedgers(simulator.cluster.ListNodes()), map[*Call]bool{}
	for _, call := range simulator.recorder.calls {
		if request := &call.Request; ledger.IsWriteToGrant(request) {
			sources := ledgers[simulator.getHome(request.ID)]
			inherited[call] = len(sources) > 0 && !slices.ContainsFunc(sources, func(source *ledger.Ledger) bool { return !hasResultRecord(source, request) })
		}
	}
	return inherited
}

func hasResultRecord(source *ledger.Ledger, request *protocol.Request) (found bool) {
	record, hasRecord, _ := source.GetRecord(request.ID)
	switch operation := request.Operation; {
	case !hasRecord:
	case operation == protocol.OperationRelease:
		_, found, _ = source.GetRelease(request.ID, record.GetChangeID(request), &record)
	case operation == protocol.OperationExtend:
		_, found, _ = source.GetExtension(request.ID, request.ReleaseID, &record)
	case operation == protocol.OperationAmend:
		_, found, _ = source.GetAmendment(request, &record)
	}
	return found
}

// markLostWrites notes the writes whose effects lines restore, but not their responses.
func (simulator *Simulator) markLostWrites(lines []disaster.OrderLine, inherited map[*Call]bool, settledAt time.Duration) {
	byID := map[string]*disaster.OrderLine{}
	for index := range lines {
		byID[lines[index].Request.ID] = &lines[index]
	}
	for _, call := range simulator.recorder.calls {
		request, line := &call.Request, byID[call.Request.ID]
		if line == nil || inherited[call] || simulator.cluster.GetRecoveryNumber(simulator.getHome(request.ID)) == 0 {
			continue
		}
		if line.State.Outcome == protocol.OutcomeCancelled {
			simulator.loss.closedIDs[request.ID] = true
		}
		id, hasID := getOperationID(request)
		isListed := hasID && slices.Contains(line.OperationIDs, id) || !hasID && ledger.IsWriteToGrant(request) && (isSuccess(call) || line.State.Version > ledger.FirstVersion)
		hasOtherExpiry := request.Operation == protocol.OperationGrant && slices.ContainsFunc(line.OperationIDs, func(id protocol.OperationID) bool {
			return id.Operation == protocol.OperationExtend
		})
		if isListed || hasOtherExpiry {
			simulator.loss.lostWrites[request.ID] = append(simulator.loss.lostWrites[request.ID], lostWrite{call, settledAt})
		}
	}
}

// lostWrite is an attempt from before a settlement.
type lostWrite struct {
	*Call
	settledAt time.Duration
}

// repeatsLostWrite reports whether a call may have got the order's present state instead of the original response.
func (simulator *Simulator) repeatsLostWrite(call *Call) bool {
	return slices.ContainsFunc(simulator.loss.lostWrites[call.Request.ID], func(write lostWrite) bool {
		return call != write.Call && call.End >= write.settledAt && call.End > write.End && isSameWrite(write.Request, call.Request)
	})
}

// omitRepeatsOfLostSuccesses keeps their order verifiable, since the original responses show the effects.
func (simulator *Simulator) omitRepeatsOfLostSuccesses(calls []*Call) []*Call {
	return slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool {
		return simulator.repeatsLostWrite(call) && slices.ContainsFunc(calls, func(original *Call) bool {
			return isSuccess(original) && isSameWrite(original.Request, call.Request) && !simulator.repeatsLostWrite(original)
		})
	})
}

// checkRepeatsOfLostWrites checks that none has run again, which the history check cannot see.
func (simulator *Simulator) checkRepeatsOfLostWrites() {
	for _, call := range simulator.recorder.calls {
		if call.Request.ReleaseID != "" && call.IsFinal() && (!isSuccess(call) || !call.Response.Replayed) && simulator.repeatsLostWrite(call) &&
			!simulator.mayHaveForgotten(call.Request.ID, call.End) && slices.ContainsFunc(simulator.loss.lostWrites[call.Request.ID], func(write lostWrite) bool {
			return isSuccess(write.Call) && write.End < call.Start && isSameWrite(write.Request, call.Request)
		}) {
			simulator.reportViolation("%v repeats a listed operation, expected a replay", call)
		}
	}
}

// showsUndoneRelease reports whether read shows units that a lost commit had freed without any response saying so.
// A settlement gives those back to the order, so read does not prove that they were never free.
func (simulator *Simulator) showsUndoneRelease(read *Call) bool {
	id := read.Request.ID
	return read.Request.Operation == protocol.OperationGetGrant && read.Response.Grant.Remaining > 0 && simulator.loss.emptiedOrders[id] &&
		!slices.ContainsFunc(simulator.recorder.calls, func(call *Call) bool {
			isReturn := call.Request.Operation == protocol.OperationRelease || call.Request.Operation == protocol.OperationCancel
			return call.Request.ID == id && isReturn && isSuccess(call) && call.Response.Grant.Remaining == 0 && call.End < read.Start
		})
}

func (simulator *Simulator) isUnverified(call *Call) bool {
	showsOrder := call.Request.Operation == protocol.OperationRelease || call.Response.Code == protocol.CodeExpired || call.Response.Grant.State == protocol.StateExpired
	showsOrder = showsOrder || simulator.showsUndoneRelease(call)
	isRefusal := call.Response.Code == protocol.CodeSoldOut || call.Response.Grant.Outcome == protocol.OutcomeSoldOut
	// The refusal that has closed the id is lost, and the history check would find no cause for that outcome.
	showsLostClosure := call.Request.Operation == protocol.OperationGetGrant && call.Response.Grant.Outcome == protocol.OutcomeCancelled && simulator.loss.closedIDs[call.Request.ID]
	return simulator.loss.unverifiedCalls[call] || showsLostClosure || simulator.repeatsLostWrite(call) || showsOrder && simulator.loss.unorderedReleases[call.Request.ID] ||
		isRefusal && simulator.loss.unverifiedRefusals[call.Request.ID]
}

// checkUnverifiedRefusals checks that those ids stay refused, which the history check cannot see. That each refusal was true is
// checked on the committed counters, which include the lost commits.
func (simulator *Simulator) checkUnverifiedRefusals() {
	for _, call := range simulator.recorder.calls {
		id, response := call.Request.ID, &call.Response
		isGranted := response.Code == protocol.CodeOK && (isClaim(&call.Request) || response.Grant.Outcome == protocol.OutcomeGranted)
		if isGranted && simulator.loss.unverifiedRefusals[id] && !simulator.mayHaveForgotten(id, simulator.now) {
			simulator.reportViolation("id=%q got sold_out, and also %v", id, call)
		}
	}
}
