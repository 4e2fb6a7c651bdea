package history

import (
	"cmp"
	"maps"
	"time"
)

// Internal steps of the model.
const (
	// operationExpire expires a hold.
	operationExpire = OperationDelete + 1 + iota
	// operationReserve takes the id of a raise, which other calls can see before the limit rises.
	operationReserve
	// operationUnreserve frees the id of a raise that was rejected.
	operationUnreserve
)

const maxLimit = 1<<53 - 1

// model is the sequential specification: one central counter per pool. It is a persistent value, as
// Porcupine requires: apply copies what it changes.
type model struct {
	// used holds, per pool, the allocated units minus the limit adjustments.
	used       map[uint32]int64
	ids        map[uint64]modelID
	releases   map[releaseKey]modelRelease
	extensions map[releaseKey]modelExtension
	// refusals is keyed by a call that has only the fields of a request.
	refusals map[Call]Result
	// closedIDs holds the ids for which a confirm, a release, an extension or a cancel has found no grant.
	closedIDs map[uint64]bool
}

type modelID struct {
	claim     modelClaim
	outcome   Result
	state     State
	remaining int64
	// isReserved is set between operationReserve and the raise itself.
	isReserved bool
}

type modelClaim struct {
	operation     Operation
	pool          uint32
	quantity, ttl int64
}

type releaseKey struct {
	id        uint64
	releaseID uint32
}

type modelRelease struct{ quantity, released, remaining int64 }

type modelExtension struct {
	ttl    time.Duration
	result Result
}

func (state model) isEqual(other model) bool {
	return maps.Equal(state.ids, other.ids) && maps.Equal(state.releases, other.releases) && maps.Equal(state.extensions, other.extensions) &&
		maps.Equal(state.refusals, other.refusals) && maps.Equal(state.closedIDs, other.closedIDs)
}

func copyWithEntry[K comparable, V any](original map[K]V, key K, value V) map[K]V {
	copied := make(map[K]V, len(original)+1)
	maps.Copy(copied, original)
	copied[key] = value
	return copied
}

// apply executes a request on pools with the given limits, and returns the call with its response.
func (state model) apply(limits map[uint32]int64, request Call) (model, Call) {
	key := Call{ID: request.ID, Operation: request.Operation, Pool: request.Pool, Quantity: request.Quantity, TTL: request.TTL, ReleaseID: request.ReleaseID, IfHeld: request.IfHeld}
	call := key
	if refusal, found := state.refusals[key]; found {
		call.Result, call.Replayed = refusal, true
		return state, call
	}
	call.Result = ResultOK
	if state, call = state.applyUnrefused(limits, call); call.Operation <= OperationAdjust && (call.isRefusal() || call.isRefusedCancel()) {
		if state.refusals = copyWithEntry(state.refusals, key, call.Result); call.closesID() {
			state.closedIDs = copyWithEntry(state.closedIDs, call.ID, true)
		}
	}
	return state, call
}

func (state model) applyUnrefused(limits map[uint32]int64, call Call) (model, Call) {
	id, found := state.ids[call.ID]
	switch {
	case call.isClaim():
		return state.applyClaim(limits[call.Pool], call)
	case call.Operation == operationReserve && !found:
		reserved := modelID{claim: modelClaim{OperationAdjust, call.Pool, call.Quantity, int64(call.TTL)}, isReserved: true}
		state.ids = copyWithEntry(state.ids, call.ID, reserved)
	case call.Operation == operationUnreserve && id.isReserved && id.claim.pool == call.Pool && id.claim.quantity == call.Quantity:
		state.ids = maps.Clone(state.ids)
		delete(state.ids, call.ID)
	case call.Operation == operationReserve, call.Operation == operationUnreserve:
	case call.Operation == OperationCancel && !found:
		state.ids = copyWithEntry(state.ids, call.ID, modelID{outcome: ResultCancelled})
	case !found || id.claim.operation == OperationAdjust:
		call.Result = ResultGrantNotFound
	case call.Operation == OperationRead:
		call.Outcome, call.State, call.Remaining = id.outcome, id.state, id.remaining
	case call.Operation == OperationExtend:
		return state.applyExtension(call)
	case call.IfHeld && id.state == StateConfirmed:
		call.Result = ResultConfirmed
	case call.Operation == OperationCancel:
		call.State = id.state
		state = state.returnUnits(call.ID, id.remaining, StateReleased)
	case id.outcome != ResultOK:
		call.Result = id.outcome
	case call.Operation == OperationRelease:
		return state.applyRelease(call)
	case call.Operation == operationExpire && id.state == StateHeld:
		state = state.returnUnits(call.ID, id.remaining, StateExpired)
	case call.Operation == operationExpire:
	case id.state == StateExpired:
		call.Result = ResultExpired
	case id.state == StateReleased:
		call.Result = ResultReleased
	default:
		id.state = StateConfirmed
		state.ids = copyWithEntry(state.ids, call.ID, id)
	}
	return state, call
}

func (state model) applyClaim(limit int64, call Call) (model, Call) {
	claim := modelClaim{call.Operation, call.Pool, call.Quantity, int64(call.TTL)}
	if id, found := state.ids[call.ID]; found && (!id.isReserved || id.claim != claim) {
		call.Result, call.Replayed = id.outcome, true
		if id.claim != claim && (id.outcome != ResultCancelled || call.Operation == OperationAdjust) {
			call.Result = ResultIDConflict
		}
		return state, call
	}
	if call.Operation == OperationGrant && state.closedIDs[call.ID] {
		state.ids, call.Result = copyWithEntry(state.ids, call.ID, modelID{outcome: ResultCancelled}), ResultCancelled
		return state, call
	}
	id, units := modelID{claim: claim, outcome: ResultOK}, call.Quantity
	if call.Operation == OperationAdjust {
		units = -units
	}
	switch {
	case units < 0 && limit+state.sumAdjustments(call.Pool)-units > maxLimit:
		call.Result = ResultLimitTooLarge
		return state, call
	case state.used[call.Pool]+units > limit:
		id.outcome, units = ResultSoldOut, 0
	case call.Operation == OperationAdjust:
	case call.TTL > 0:
		id.state, id.remaining = StateHeld, units
	default:
		id.state, id.remaining = StateConfirmed, units
	}
	state.used = copyWithEntry(state.used, call.Pool, state.used[call.Pool]+units)
	state.ids = copyWithEntry(state.ids, call.ID, id)
	call.Result = id.outcome
	return state, call
}

func (state model) sumAdjustments(pool uint32) (sum int64) {
	for _, id := range state.ids {
		if id.claim.operation == OperationAdjust && id.claim.pool == pool && id.outcome == ResultOK {
			sum += id.claim.quantity
		}
	}
	return sum
}

func (state model) applyRelease(call Call) (model, Call) {
	key, remaining := releaseKey{call.ID, call.ReleaseID}, state.ids[call.ID].remaining
	release, found := state.releases[key]
	switch {
	case found && release.quantity != call.Quantity:
		call.Result = ResultIDConflict
		return state, call
	case !found && call.Quantity > remaining:
		call.Result = ResultReleaseExceedsGrant
		return state, call
	case !found:
		released := cmp.Or(call.Quantity, remaining)
		release = modelRelease{call.Quantity, released, remaining - released}
		state = state.returnUnits(call.ID, released, StateReleased)
		state.releases = copyWithEntry(state.releases, key, release)
	}
	call.Released, call.Remaining, call.Replayed = release.released, release.remaining, found
	return state, call
}

func (state model) applyExtension(call Call) (model, Call) {
	key, id := releaseKey{call.ID, call.ReleaseID}, state.ids[call.ID]
	extension, found := state.extensions[key]
	if !found {
		results := [...]Result{StateNone: id.outcome, StateHeld: ResultOK, StateConfirmed: ResultConfirmed, StateReleased: ResultReleased, StateExpired: ResultExpired}
		extension = modelExtension{call.TTL, results[id.state]}
		state.extensions = copyWithEntry(state.extensions, key, extension)
	}
	if call.Result, call.Replayed = extension.result, found; extension.ttl != call.TTL {
		call.Result = ResultIDConflict
	}
	return state, call
}

// returnUnits takes units from a grant, which enters emptyState if none remain.
func (state model) returnUnits(key uint64, units int64, emptyState State) model {
	if units == 0 {
		return state
	}
	id := state.ids[key]
	if id.remaining -= units; id.remaining == 0 {
		id.state = emptyState
	}
	state.used = copyWithEntry(state.used, id.claim.pool, state.used[id.claim.pool]-units)
	state.ids = copyWithEntry(state.ids, key, id)
	return state
}
