package history

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// CheckLinearizable searches for a sequential execution of the history on central counters. This is
// stricter than Check, but takes exponential time in the number of concurrent calls, so it suits
// small histories. It returns porcupine.Unknown after timeout (0 for none). It skips pools that no
// call is known to have created or that a call tried to delete; the result is Unknown if ids
// also span pools. It reorders calls.
func CheckLinearizable(calls []Call, options Options, timeout time.Duration) porcupine.CheckResult {
	limits := findLimits(calls)
	// Pools are independent unless an id was sent to two of them.
	partitions, isPartitioned := map[uint32][]porcupine.Operation{}, true
	for idCalls := range groupByID(calls) {
		pools := map[uint32]bool{}
		var pool uint32
		for _, call := range idCalls {
			if call.isClaim() {
				pool, pools[call.Pool] = call.Pool, true
			}
		}
		if len(pools) > 0 {
			isPartitioned = isPartitioned && len(pools) == 1
			partitions[pool] = appendOperations(partitions[pool], idCalls, options)
		}
	}
	isSkipped := func(pool uint32) bool { _, found := limits[pool]; return !found }
	maps.DeleteFunc(partitions, func(pool uint32, _ []porcupine.Operation) bool { return isSkipped(pool) })
	if !isPartitioned && slices.ContainsFunc(calls, func(call Call) bool { return call.isClaim() && isSkipped(call.Pool) }) {
		return porcupine.Unknown
	}
	groups := slices.Collect(maps.Values(partitions))
	specification := porcupine.Model{
		Init:  func() any { return model{} },
		Equal: func(a, b any) bool { return a.(model).isEqual(b.(model)) },
		Step: func(state, input, _ any) (bool, any) {
			call := input.(Call)
			next, expected := state.(model).apply(limits, call)
			return isResponseAllowed(&call, &expected), next
		},
	}
	if isPartitioned {
		specification.Partition = func([]porcupine.Operation) [][]porcupine.Operation { return groups }
	}
	return porcupine.CheckOperationsTimeout(specification, slices.Concat(groups...), timeout)
}

func findLimits(calls []Call) map[uint32]int64 {
	limits := map[uint32]int64{}
	for _, call := range calls {
		if call.Operation == OperationCreate && call.Result == ResultOK {
			limits[call.Pool] = call.Quantity
		}
	}
	for _, call := range calls {
		if call.Operation == OperationDelete {
			delete(limits, call.Pool)
		}
	}
	return limits
}

// appendOperations converts the calls of one id. To keep the search small, the undecided retries of
// a request become one operation, or widen the request's first saved response.
func appendOperations(operations []porcupine.Operation, idCalls []Call, options Options) []porcupine.Operation {
	add := func(call Call, start, end time.Duration) {
		operations = append(operations, porcupine.Operation{Input: call, Call: int64(start), Return: int64(end)})
	}
	for retries := range groupByRequest(idCalls) {
		response := findFirstResponse(retries)
		needsUndecided := response == nil && retries[0].Operation != OperationRead
		for index, call := range retries {
			switch {
			case &retries[index] == response:
				add(call, retries[0].Start, call.End)
			case call.Result == ResultPoolNotFound:
			case call.Result.IsFinal():
				add(call, call.Start, call.End)
			case needsUndecided:
				add(call, call.Start, never)
				needsUndecided = false
			}
		}
		// Only another request with the same id can tell the two steps of a raise apart.
		if first := retries[0]; first.Operation == OperationAdjust && first.Quantity > 0 &&
			slices.ContainsFunc(idCalls, func(call Call) bool { return call.Result == ResultIDConflict }) {
			first.Operation, first.Result = operationReserve, ResultNoResponse
			add(first, first.Start, never)
			for _, call := range retries {
				if call.isRejected() {
					add(first, call.Start, never) // Another retry can reserve the id again.
					add(Call{ID: call.ID, Operation: operationUnreserve, Pool: call.Pool, Quantity: call.Quantity}, first.Start, never)
				}
			}
		}
		if first := retries[0]; first.isClaim() && first.TTL > 0 {
			add(Call{ID: first.ID, Operation: operationExpire}, findExpiry(idCalls, decision{&first, first.Start, never}, &options).earliest, never)
		}
	}
	return operations
}

// isResponseAllowed compares a response with the model's. Where a confirm, release or cancel finds no
// units, the interface leaves the choice of status open.
func isResponseAllowed(actual, expected *Call) bool {
	switch {
	case !actual.Result.IsFinal():
		return true
	case actual.isClaim():
		return actual.Result == expected.Result
	case actual.IsItem && (expected.State == StateReleased || expected.Result == ResultReleased):
		return actual.Result != ResultGrantNotFound && actual.Remaining == 0 // The other items decide the cart's state.
	case actual.Operation == OperationExtend:
		return actual.Result == expected.Result
	case actual.Operation == OperationCancel:
		return (actual.Result == ResultConfirmed) == (expected.Result == ResultConfirmed)
	case actual.Operation == OperationRead:
		return actual.Result == expected.Result && actual.Outcome == expected.Outcome && actual.State == expected.State && actual.Remaining == expected.Remaining
	case actual.Operation == OperationConfirm && expected.Result == ResultReleased:
		return actual.Result != ResultGrantNotFound
	case actual.Operation == OperationConfirm:
		return (actual.Result == ResultOK) == (expected.Result == ResultOK) && (actual.Result == ResultExpired) == (expected.Result == ResultExpired)
	default:
		return actual.Released == expected.Released && actual.Remaining == expected.Remaining
	}
}
