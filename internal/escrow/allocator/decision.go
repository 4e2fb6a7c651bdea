package allocator

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// executeDecision gives a grant or adjustment id its one outcome, or replays it.
func (allocator *Allocator) executeDecision(current *call) {
	request := &current.request
	record, found, err := allocator.ledger.GetRecord(request.ID)
	if allocator.failOn(err) {
		return
	}
	if found {
		allocator.replayDecision(current, &record)
		return
	}
	if !protocol.IsPathSafe(request.ID) {
		allocator.completeWithCode(current, protocol.CodeUnsafeName)
		return
	}
	if current.isClosed && request.Operation == protocol.OperationGrant {
		record.Outcome = protocol.OutcomeCancelled
		allocator.ledger.PutRecord(request.ID, &record)
		allocator.finishDecision(current, &record, false)
		return
	}
	pool := allocator.touchPool(request.Pool)
	switch account := pool.rights.Account; {
	case account.IsDeleted() || (account == nil && allocator.isOrigin(pool)):
		allocator.completeWithCode(current, protocol.CodePoolNotFound)
	case current.isRaise():
		allocator.claimID(current)
	case request.TTLMillis > 0 && !allocator.hasRoomForHold(account):
		allocator.completeWithCode(current, protocol.CodeOverloaded)
	default:
		if request.Operation == protocol.OperationGrant {
			pool.rights.RecordAttempt(allocator.now.Monotonic, request.Quantity)
		}
		allocator.acquireUnits(pool, current)
	}
}

func (allocator *Allocator) replayDecision(current *call, record *ledger.Record) {
	request := &current.request
	isAdjustment := request.Operation == protocol.OperationAdjust
	switch {
	case record.Outcome == protocol.OutcomeCancelled && !isAdjustment:
		allocator.finishDecision(current, record, true)
	case record.IsAdjustment != isAdjustment || record.Pool != request.Pool || record.Quantity != request.Quantity || record.TTLMillis != request.TTLMillis:
		allocator.completeWithCode(current, protocol.CodeIDConflict)
	case current.isRaise():
		allocator.finishClaim(current) // Only the origin knows whether the claim took effect.
	case allocator.ledger.GetPool(record.Pool).IsDeleted():
		allocator.completeWithCode(current, protocol.CodePoolNotFound)
	default:
		allocator.finishDecision(current, record, true)
	}
}

// getUnits returns the free units that a call consumes.
func (current *call) getUnits() int64 {
	if current.deletedAccount != nil {
		return current.deletedAccount.GetKnownLimit()
	}
	return max(current.request.Quantity, -current.request.Quantity)
}

func (current *call) newRecord() ledger.Record {
	request := &current.request
	return ledger.Record{
		Pool: request.Pool, Quantity: request.Quantity, TTLMillis: request.TTLMillis,
		IsAdjustment: request.Operation == protocol.OperationAdjust,
	}
}

// acquireUnits decides a call that consumes free units, or makes it wait.
func (allocator *Allocator) acquireUnits(pool *pool, current *call) {
	now, units := allocator.now.Monotonic, current.getUnits()
	if units <= pool.getSpareUnits() {
		allocator.consumeUnits(pool, current)
		return
	}
	// Counting only proven refusals would hide the demand during an invalidation, and cause the next.
	allocator.getProof(pool).RecordShortage(now, units)
	// With a decrement waiting, this request may be its match.
	if pool.proof.ProvesSoldOut(now, current.arrivedAt, units) && (len(pool.decrements) == 0 || !allocator.canPark(pool, current)) {
		failpoint.Count("refusal_from_held_lease")
		allocator.refuse(current)
	} else if waiter := allocator.parkCall(pool, current); waiter != nil {
		waiter.priority = pool.rights.TakePriority(allocator.now.WallMillis)
		pool.waiters = append(pool.waiters, waiter)
	}
}

// consumeUnits completes a call that the shard's free units cover.
func (allocator *Allocator) consumeUnits(pool *pool, current *call) {
	switch request := &current.request; request.Operation {
	case protocol.OperationGrant:
		record := current.newRecord()
		if request.TTLMillis > 0 {
			record.ExpiresAtMillis = allocator.now.WallMillis + request.TTLMillis
		}
		pool.rights.Account.Grant(request.ID, &record)
		allocator.finishDecision(current, &record, false)
	case protocol.OperationAdjust:
		pool.rights.Burn(current.getUnits())
		allocator.saveOutcome(current, protocol.OutcomeGranted)
	default:
		failpoint.Count("unforced_deletion_acquired_all_units")
		if !allocator.rejectFencedDeletion(current) {
			allocator.startDeletion(pool, current)
		}
	}
}

// refuse completes a call for which the bound proves that the pool has too few units.
func (allocator *Allocator) refuse(current *call) {
	if current.request.Operation == protocol.OperationDeletePool {
		allocator.completeWithCode(current, protocol.CodePoolInUse)
		return
	}
	allocator.saveOutcome(current, protocol.OutcomeSoldOut)
}

// saveOutcome decides an id that holds no units.
func (allocator *Allocator) saveOutcome(current *call, outcome protocol.Outcome) {
	record := current.newRecord()
	record.Outcome = outcome
	allocator.ledger.PutRecord(current.request.ID, &record)
	allocator.finishDecision(current, &record, false)
}

// finishDecision answers from the record's immutable fields only, so that a replay is identical.
func (allocator *Allocator) finishDecision(current *call, record *ledger.Record, isReplay bool) {
	response := protocol.Response{
		Code: getOutcomeCode(record.Outcome), Replayed: isReplay,
		Grant: protocol.Grant{ExpiresAtMillis: record.ExpiresAtMillis, Outcome: record.Outcome},
	}
	if pool := allocator.pools[record.Pool]; pool != nil && current.request.Operation == protocol.OperationGrant {
		response.Width = pool.rights.GetWidthHint(allocator.now.Monotonic)
	}
	allocator.completeCall(current, &response)
}

func getOutcomeCode(outcome protocol.Outcome) protocol.Code {
	switch outcome {
	case protocol.OutcomeSoldOut:
		return protocol.CodeSoldOut
	case protocol.OutcomeCancelled:
		return protocol.CodeCancelled
	default:
		return protocol.CodeOK
	}
}
