package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Both ends of "Raises" in spec/adjustments.md. The caller's router sends the steps.

// limitRaiser runs the steps of a raise that follow its claim.
type limitRaiser struct {
	*leader
	decider *decider
}

// executeUnclaim frees the id of a raise that the origin has rejected.
func (raiser *limitRaiser) executeUnclaim(current *call) {
	id, query := current.request.ID, current.request.Query
	claim, err := raiser.ledger.GetClaim(id)
	if raiser.recordError(err) {
		return
	}
	if claim == query.Claim {
		raiser.ledger.Unclaim(id, claim)
	}
	if isRevocable(query.Rejection) {
		raiser.ledger.SaveRefusal(&protocol.Request{
			Operation: protocol.OperationAdjust, ID: id, Pool: current.request.Pool, Quantity: current.request.Quantity,
		}, ledger.Result{Code: query.Rejection})
	}
	// A late copy of the first step must not claim the id again.
	raiser.ledger.SaveResult(Caller{Node: current.caller.Node, CallID: query.ClaimCallID}, ledger.Result{Code: protocol.CodeIDConflict})
	raiser.calls.completeWithCode(current, protocol.CodeOK)
}

// executeIncrease decides a claim at the pool's origin.
func (raiser *limitRaiser) executeIncrease(current *call) {
	request := &current.request
	isApplied, isDecided, err := raiser.ledger.GetIncreaseDecision(request.ID, request.Query.Claim)
	if raiser.recordError(err) {
		return
	}
	pool := raiser.pools.touchPool(request.Pool)
	switch account := pool.account; {
	case isApplied && account.IsDeleted():
		raiser.calls.completeWithCode(current, protocol.CodePoolDeleted)
	case isApplied:
		raiser.decider.completeIncrease(current, true)
	case request.Query.ClaimRecoveryNumber < raiser.getHomeRecoveryNumber(request.ID): // The claim may be lost.
		raiser.calls.completeWithCode(current, protocol.CodeRecovering)
	case isDecided: // An earlier disk format rejected the claim without saving the refusal.
		raiser.calls.completeWithCode(current, protocol.CodeCancelled)
	case raiser.rejectIfSpaceIsLow(current, protocol.SpaceRefusesIDs):
	case account == nil || account.IsDeleted():
		raiser.rejectIncrease(current, protocol.CodePoolNotFound)
	case pool.getMinLimit(current)+request.Quantity > protocol.MaxUnits:
		raiser.rejectIncrease(current, protocol.CodeLimitTooLarge)
	case account.GetKnownLimit()+request.Quantity > protocol.MaxUnits:
		raiser.awaitDecreasePoll(pool, current)
	default:
		raiser.reserveIncrease(pool, current)
	}
}

func (raiser *limitRaiser) rejectIncrease(current *call, code protocol.Code) {
	raiser.ledger.RejectIncrease(current.request.ID, current.request.Query.Claim)
	raiser.calls.completeWithCode(current, code)
}

// reserveIncrease starts a raise if the limit has room for it and for every waiting raise, so that their
// sum cannot overflow a floor. Otherwise it runs again when one of those has finished.
func (raiser *limitRaiser) reserveIncrease(pool *pool, current *call) {
	limit := pool.account.GetKnownLimit() + current.request.Quantity
	for _, waiting := range raiser.core.listWaitingRaises(pool) {
		if limit += waiting.units; limit > protocol.MaxUnits {
			raiser.calls.addBlockedCall(waiting.call, current)
			return
		}
	}
	switch mayBeLost, err := pool.account.MayHaveLostMint(current.request.Query.ClaimedAfterRecovery); {
	case raiser.recordError(err):
	case mayBeLost:
		pool.account.RaiseForOperator(&current.request, current.request.Query.Claim)
		raiser.pools.announcePool(pool.name)
		raiser.decider.completeIncrease(current, false)
	default:
		raiser.core.raiseLimit(pool, current)
	}
}
