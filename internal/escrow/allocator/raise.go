package allocator

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// Both ends of "Raises" in spec/adjustments.md. The caller's router sends the steps.

func (current *call) isRaise() bool {
	return current.request.Operation == protocol.OperationAdjust && current.request.Quantity > 0
}

// claimID reserves an unused id for a raise.
func (allocator *Allocator) claimID(current *call) {
	record := current.newRecord()
	record.Outcome = protocol.OutcomeGranted
	allocator.ledger.PutRecord(current.request.ID, &record)
	allocator.finishClaim(current)
}

func (allocator *Allocator) finishClaim(current *call) {
	if claim, err := allocator.ledger.GetClaim(current.request.ID); !allocator.failOn(err) {
		allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Claim: claim})
	}
}

// executeUnclaim frees the id of a raise that the origin has rejected.
func (allocator *Allocator) executeUnclaim(current *call) {
	id, query := current.request.ID, current.request.Query
	claim, err := allocator.ledger.GetClaim(id)
	if allocator.failOn(err) {
		return
	}
	if claim == query.Claim {
		allocator.ledger.Unclaim(id, claim)
	}
	if isRevocable(query.Rejection) {
		allocator.ledger.SaveRefusal(&protocol.Request{
			Operation: protocol.OperationAdjust, ID: id, Pool: current.request.Pool, Quantity: current.request.Quantity,
		}, query.Rejection)
	}
	// A late copy of the first step must not claim the id again.
	allocator.ledger.SaveAnswer(Caller{Node: current.caller.Node, CallID: query.ClaimCallID}, protocol.CodeIDConflict)
	allocator.completeWithCode(current, protocol.CodeOK)
}

// executeMint decides a claim at the pool's origin.
func (allocator *Allocator) executeMint(current *call) {
	request := &current.request
	isMinted, isDecided, err := allocator.ledger.GetMintDecision(request.ID, request.Query.Claim)
	if allocator.failOn(err) {
		return
	}
	pool := allocator.touchPool(request.Pool)
	switch account := pool.rights.Account; {
	case isMinted && account.IsDeleted():
		allocator.completeWithCode(current, protocol.CodePoolDeleted)
	case isMinted:
		allocator.finishMint(current, true)
	case isDecided: // An earlier disk format rejected the claim without saving the refusal.
		allocator.completeWithCode(current, protocol.CodeCancelled)
	case account == nil || account.IsDeleted():
		allocator.rejectMint(current, protocol.CodePoolNotFound)
	case pool.getMinLimit(current)+request.Quantity > protocol.MaxUnits:
		allocator.rejectMint(current, protocol.CodeLimitTooLarge)
	case account.GetKnownLimit()+request.Quantity > protocol.MaxUnits:
		allocator.awaitBurnPoll(pool, current)
	default:
		allocator.reserveMint(pool, current)
	}
}

func (allocator *Allocator) rejectMint(current *call, code protocol.Code) {
	allocator.ledger.RejectMint(current.request.ID, current.request.Query.Claim)
	allocator.completeWithCode(current, code)
}

// reserveMint starts a raise if the limit has room for it and for every waiting raise, so that their
// sum cannot overflow a floor. Otherwise it runs again when one of those has finished.
func (allocator *Allocator) reserveMint(pool *pool, current *call) {
	limit := pool.rights.Account.GetKnownLimit() + current.request.Quantity
	for _, waiting := range pool.decrements {
		if !waiting.isMint() {
			continue
		}
		if limit += waiting.units; limit > protocol.MaxUnits {
			allocator.addBlockedCall(waiting.call, current)
			return
		}
	}
	allocator.startDecrement(pool, &decrement{units: current.request.Quantity}, current)
}

func (allocator *Allocator) applyMint(pool *pool, current *call) {
	request := &current.request
	pool.rights.Mint(request.ID, request.Query.Claim, request.Quantity)
	allocator.finishMint(current, false)
}

func (allocator *Allocator) finishMint(current *call, isReplay bool) {
	record := current.newRecord()
	record.Outcome = protocol.OutcomeGranted
	allocator.finishDecision(current, &record, isReplay)
}
