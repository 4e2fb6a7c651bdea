package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// ListRecordedCalls returns the file that a shop would give to a settlement: each write that the clients have sent, with its
// first final response.
func (simulator *Simulator) ListRecordedCalls() (recorded []disaster.RecordedCall) {
	for _, call := range simulator.listDistinctWrites() {
		response := &call.Response
		// Without the refusal that has closed an id, the empty release of that id would prove a sold_out.
		isListed := response.Code == protocol.CodeOK || response.Code == protocol.CodeSoldOut || response.Code == protocol.CodeGrantNotFound
		if !isListed && call.IsFinal() || response.Code == protocol.CodeSoldOut && !isClaim(&call.Request) && call.Request.Operation != protocol.OperationAmend {
			continue
		}
		recorded = append(recorded, disaster.RecordedCall{LineNumber: len(recorded) + 1, ImportedCall: protocol.ImportedCall{Request: call.Request, Response: new(*response)}})
		if !call.IsFinal() {
			recorded[len(recorded)-1].Response = &protocol.Response{Code: protocol.CodeTimeout}
		}
	}
	simulator.addReadExpiries(recorded)
	return recorded
}

// addReadExpiries gives a hold with an unanswered confirm or extension the body of a later read that has shown its expiry.
// Without that body, docs/guarantees.md lets the hold get its TTL again.
func (simulator *Simulator) addReadExpiries(recorded []disaster.RecordedCall) {
	hasPendingWrite, expiredReads := map[string]bool{}, map[string]*protocol.Response{}
	for _, call := range simulator.recorder.calls {
		switch request := &call.Request; {
		case request.Operation == protocol.OperationGetGrant && call.Response.Code == protocol.CodeOK && call.Response.Grant.State == protocol.StateExpired:
			expiredReads[request.ID] = &call.Response
		case !call.IsFinal() && (request.Operation == protocol.OperationConfirm || request.Operation == protocol.OperationExtend):
			hasPendingWrite[request.ID] = true
		}
	}
	for index := range recorded {
		call := &recorded[index]
		if read := expiredReads[call.Request.ID]; read != nil && hasPendingWrite[call.Request.ID] &&
			call.Request.Operation == protocol.OperationGrant && call.IsSuccess() &&
			slices.ContainsFunc(call.Request.ListItems(), func(item protocol.Item) bool { return item.Pool == read.Grant.Pool }) {
			call.Response = new(*read)
		}
	}
}

// listDistinctWrites returns, in the order of their responses, the first final attempt of each write, or else its first.
func (simulator *Simulator) listDistinctWrites() []*Call {
	writes := slices.DeleteFunc(slices.Clone(simulator.recorder.calls), func(call *Call) bool {
		operation := call.Request.Operation
		return historyOperations[operation] == 0 && operation != protocol.OperationAmend || operation == protocol.OperationGetGrant || operation.IsSaleCall()
	})
	slices.SortStableFunc(writes, func(left, right *Call) int { return cmp.Compare(left.End, right.End) })
	selected := map[protocol.Request]*Call{}
	for _, call := range writes {
		if known := selected[call.Request]; known == nil || !known.IsFinal() && call.IsFinal() {
			selected[call.Request] = call
		}
	}
	return slices.DeleteFunc(writes, func(call *Call) bool { return selected[call.Request] != call })
}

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
			request.Operation == protocol.OperationRelease && undecidedIDs[request.ID] && call.Response.Released == 0:
			simulator.loss.unverifiedCalls[call] = true
		}
	}
}

func (simulator *Simulator) isUnverified(call *Call) bool {
	showsOrder := call.Request.Operation == protocol.OperationRelease || call.Response.Code == protocol.CodeExpired || call.Response.Grant.State == protocol.StateExpired
	isRefusal := call.Response.Code == protocol.CodeSoldOut || call.Response.Grant.Outcome == protocol.OutcomeSoldOut
	return simulator.loss.unverifiedCalls[call] || showsOrder && simulator.loss.unorderedReleases[call.Request.ID] ||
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
