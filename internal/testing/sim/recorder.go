package sim

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/tools/history"
)

const (
	// maxLinearizedCalls is the size of the largest history that Porcupine is given.
	maxLinearizedCalls = 400
	// linearizationTimeout is real time. A search that reaches it is counted, and proves nothing.
	linearizationTimeout = time.Second
)

var operationNames = map[protocol.Operation]string{
	protocol.OperationGrant: "grant", protocol.OperationGetGrant: "read", protocol.OperationConfirm: "confirm",
	protocol.OperationRelease: "release", protocol.OperationCancel: "cancel", protocol.OperationAdjust: "adjust",
	protocol.OperationCreatePool: "create", protocol.OperationDeletePool: "delete", protocol.OperationOpenPool: "open", protocol.OperationClosePool: "close",
	protocol.OperationPlacePool: "place", protocol.OperationSchedulePool: "schedule",
	protocol.OperationExtend: "extend", protocol.OperationReadPools: "read_pools", protocol.OperationListGrants: "list_grants",
	protocol.OperationReadEvents: "read_events", protocol.OperationVerifyRaise: "verify_raise", protocol.OperationReadChanges: "read_changes",
	protocol.OperationAmend: "amend", protocol.OperationRecoverShard: "recover_shard", protocol.OperationRecoverNode: "recover_node",
}

// codeNames uses the problem codes of the HTTP API, which history.ParseProblemCode reads.
var codeNames = map[protocol.Code]string{
	0: "unanswered", protocol.CodeOK: "ok", protocol.CodeSoldOut: "sold_out", protocol.CodeCancelled: "cancelled",
	protocol.CodeExpired: "expired", protocol.CodeReleased: "released", protocol.CodeIDConflict: "id_conflict",
	protocol.CodeConfirmed: "confirmed", protocol.CodeReleaseExceedsGrant: "release_exceeds_grant", protocol.CodeLimitTooLarge: "limit_too_large",
	protocol.CodeGrantNotFound: "grant_not_found", protocol.CodePoolNotFound: "pool_not_found",
	protocol.CodePoolExists: "pool_exists", protocol.CodePoolDeleted: "pool_deleted", protocol.CodePoolInUse: "pool_in_use",
	protocol.CodeCopyUnreachable: "copy_unreachable", protocol.CodeSingleSite: "invalid_request",
	protocol.CodePoolClosed: "pool_closed", protocol.CodeTooManySaleCalls: "invalid_request",
	protocol.CodeOtherParent: "pool_exists", protocol.CodePoolHasChildren: "pool_in_use", protocol.CodeTooManyLevels: "invalid_request", protocol.CodeHeld: "held",
	protocol.CodePoolRequired: "invalid_request", protocol.CodePoolNotInGrant: "invalid_request", protocol.CodeOrderTooLarge: "invalid_request",
	protocol.CodeInvalidRequest: "invalid_request", protocol.CodeRightsUnreachable: "rights_unreachable",
	protocol.CodeHomeUnreachable: "home_unreachable", protocol.CodeOverloaded: "overloaded", protocol.CodeTimeout: "timeout", protocol.CodeRecovering: "recovering",
}

var historyOperations = map[protocol.Operation]history.Operation{
	protocol.OperationGrant: history.OperationGrant, protocol.OperationGetGrant: history.OperationRead,
	protocol.OperationConfirm: history.OperationConfirm, protocol.OperationRelease: history.OperationRelease,
	protocol.OperationCancel: history.OperationCancel, protocol.OperationAdjust: history.OperationAdjust,
	protocol.OperationExtend:     history.OperationExtend,
	protocol.OperationCreatePool: history.OperationCreate, protocol.OperationDeletePool: history.OperationDelete,
	protocol.OperationOpenPool: history.OperationOpen, protocol.OperationClosePool: history.OperationClose, protocol.OperationSchedulePool: history.OperationSchedule,
}

var historyOutcomes = map[protocol.Outcome]history.Result{
	protocol.OutcomeGranted: history.ResultOK, protocol.OutcomeSoldOut: history.ResultSoldOut, protocol.OutcomeCancelled: history.ResultCancelled,
}

var historyStates = map[protocol.State]history.State{
	protocol.StateHeld: history.StateHeld, protocol.StateConfirmed: history.StateConfirmed,
	protocol.StateReleased: history.StateReleased, protocol.StateExpired: history.StateExpired,
}

// recorder keeps every call of a run for the history checker.
type recorder struct {
	calls []*Call
	// firstCalls holds the first call of each request id.
	firstCalls map[string]*Call
	// poolsByID holds the pools that grants and adjustments with each id have named.
	poolsByID map[string][]string
	carts     map[string]*protocol.Cart
	// hasOrders is set by the first request with a parent, an amendment or a choice. knownGrants has the latest responses to those.
	hasOrders        bool
	knownGrants      map[string]protocol.Grant
	pendingCount     int
	generatedIDCount int
	audits           []history.Audit
	// numbers maps ids, release ids and pool names to the checker's numbers. "" is 0.
	numbers map[string]uint32
}

func newRecorder() recorder {
	return recorder{
		knownGrants: map[string]protocol.Grant{}, firstCalls: map[string]*Call{}, poolsByID: map[string][]string{}, carts: map[string]*protocol.Cart{}, numbers: map[string]uint32{"": 0},
	}
}

func (recorder *recorder) addCall(call *Call) {
	call.token = uint64(len(recorder.calls))
	recorder.calls = append(recorder.calls, call)
	recorder.pendingCount++
	if recorder.firstCalls[call.Request.ID] == nil {
		recorder.firstCalls[call.Request.ID] = call
	}
	request := &call.Request
	for _, item := range request.ListItems() {
		if isClaim(request) && !slices.Contains(recorder.poolsByID[request.ID], item.Pool) {
			recorder.poolsByID[request.ID] = append(recorder.poolsByID[request.ID], item.Pool)
		}
	}
	recorder.hasOrders = recorder.hasOrders || request.IsChoice() || request.Operation == protocol.OperationAmend || len(request.GetAncestors()) > 0
	if request.Cart != nil && isClaim(request) {
		recorder.carts[request.ID] = request.Cart
	}
}

func (recorder *recorder) getNumber(name string) uint32 {
	number, found := recorder.numbers[name]
	if !found {
		number = uint32(len(recorder.numbers))
		recorder.numbers[name] = number
	}
	return number
}

func (simulator *Simulator) convertCall(call *Call) history.Call {
	recorder, request, response := &simulator.recorder, &call.Request, call.Response
	converted := history.Call{
		Operation: historyOperations[request.Operation], Start: call.Start, End: call.End,
		ID: uint64(recorder.getNumber(request.ID)), Pool: recorder.getNumber(request.Pool), ReleaseID: recorder.getNumber(request.ReleaseID),
		Quantity: request.Quantity, TTL: time.Duration(request.TTLMillis) * time.Millisecond, Force: request.Query != nil && request.Query.Force,
		IfHeld: request.IfHeld, Replayed: response.Replayed,
	}
	if query := request.Query; query != nil && query.OpensAtMillis != 0 {
		converted.OpensAt = time.Duration(query.OpensAtMillis)*time.Millisecond - wallEpoch
	} else if request.Operation.IsSaleCall() {
		converted.ReleaseID = recorder.getNumber(query.SaleCallID)
	}
	switch {
	case response.Code == 0:
	case response.Code.IsRetryable() || simulator.isUseOfForgottenID(call) || simulator.isUnverified(call):
		converted.Result = history.ResultUnavailable
	case response.Code == protocol.CodePoolNotFound && request.ID != "" && simulator.hasDeletionDuring(call):
		// Outcomes last as long as their pool, so an earlier copy of the call may have taken effect.
		converted.Result = history.ResultUnavailable
	case response.Code != protocol.CodeOK:
		converted.Result = history.ParseProblemCode(codeNames[response.Code])
	case request.Operation == protocol.OperationGetGrant:
		converted.Outcome, converted.State = historyOutcomes[response.Grant.Outcome], historyStates[response.Grant.State]
		converted.Result, converted.Remaining = history.ResultOK, response.Grant.Remaining
	case request.Operation == protocol.OperationRelease:
		converted.Result, converted.Released, converted.Remaining = history.ResultOK, response.Released, response.Grant.Remaining
	default:
		converted.Result = history.ResultOK
	}
	response.Replayed, response.Routing, response.GrantState = false, protocol.Routing{}, 0
	encoded, _ := response.MarshalMsg(nil) // Fails only for types that a response does not contain.
	converted.BodyHash = crc32.ChecksumIEEE(encoded)
	return converted
}

// CheckHistory gives every call so far to the history checker, and to Porcupine if there are few.
func (simulator *Simulator) CheckHistory() {
	if simulator.err != nil {
		return
	}
	simulator.checkUnverifiedRefusals()
	simulator.checkRepeatsOfLostWrites()
	if simulator.recorder.hasOrders {
		simulator.checkOrders()
		return
	}
	calls := simulator.appendCartHistory(nil)
	for _, call := range simulator.recorder.calls {
		if _, isChecked := historyOperations[call.Request.Operation]; isChecked && simulator.recorder.carts[call.Request.ID] == nil {
			if id := call.Request.ID; len(simulator.recorder.poolsByID[id]) > 1 && simulator.mayHaveForgotten(id, simulator.now) {
				calls = simulator.appendReusedIDCall(calls, call)
			} else {
				calls = append(calls, simulator.convertCall(call))
			}
			simulator.traceEvent("history id=%d pool=%d %v", calls[len(calls)-1].ID, calls[len(calls)-1].Pool, call)
		}
	}
	// A hold is early only if a monotonic clock runs fast, and the wall clocks are wrong too.
	maxDriftGain := time.Duration(MaxClockDrift * float64(simulator.now))
	options := history.Options{EarlyExpiry: min(maxDriftGain, 2*simulator.maxWallOffset) + time.Millisecond, OpeningError: simulator.maxWallOffset}
	if err := history.Check(calls, simulator.recorder.audits, options).GetError(); err != nil {
		simulator.reportViolation("%w", err)
	} else if len(calls) <= maxLinearizedCalls {
		result := history.CheckLinearizable(calls, options, linearizationTimeout)
		simulator.statistics[fmt.Sprintf("check: Porcupine %s", result)]++
		if result == porcupine.Illegal {
			simulator.reportViolation("the history of callCount=%d is not linearizable", len(calls))
		}
	}
}
