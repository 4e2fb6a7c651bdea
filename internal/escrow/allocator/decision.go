package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// decider gives each new id its outcome. A call that the free units do not cover becomes a waiter, until units arrive, a
// bound proves that the pool has too few, or it times out.
type decider struct {
	*leader
	lifecycle *poolLifecycle
	holdLimit int
	// closings has the next end of a window of each pool with waiters. Its unit is Unix milliseconds.
	closings deadline.Queue[string]
}

// executeDecision gives a grant or adjustment id its one outcome, or replays it. A replay reports the current state, so it
// does nothing and returns true if the id's hold must expire first.
func (decider *decider) executeDecision(current *call) (isOverdue bool) {
	record, found, isReserved, err := decider.ledger.FindOutcome(current.request.ID)
	switch {
	case decider.recordError(err):
	case isReserved && !decider.areAllPoolsDeleted(&current.request): // Any other request gets CodePoolNotFound, or is a replay.
		decider.calls.completeWithCode(current, protocol.CodeIDConflict)
	case found && decider.isOverdueFor(current, &record) && !decider.isIDFrozen(current.request.ID):
		return true
	case found:
		decider.replayDecision(current, &record)
	case current.request.Operation != protocol.OperationGrant || !decider.calls.rejectStaleCall(current, current.request.Channel):
		decider.decideNewID(current)
	}
	return false
}

func (decider *decider) decideNewID(current *call) {
	request := &current.request
	if !pathname.IsSafe(request.ID) {
		decider.calls.completeWithCode(current, protocol.CodeUnsafeName)
		return
	}
	if decider.rejectIfSpaceIsLow(current, getRejectingSpaceLevel(request)) {
		return
	}
	if current.isIDClosed && request.Operation == protocol.OperationGrant && !decider.areAllPoolsDeleted(request) {
		record := ledger.NewCancelledRecord(false)
		decider.ledger.PutRecord(request.ID, &record)
		decider.completeDecision(current, &record, false)
		return
	}
	switch {
	case !current.isRaise():
		decider.core.acquireUnits(current)
	case decider.isAbsent(decider.pools.touchPool(request.Pool)):
		decider.calls.completeWithCode(current, protocol.CodePoolNotFound)
	default:
		decider.claimID(current)
	}
}

func (decider *decider) areAllPoolsDeleted(request *protocol.Request) bool {
	return !slices.ContainsFunc(request.ListItems(), func(item protocol.Item) bool { return !decider.ledger.GetPool(item.Pool).IsDeleted() })
}

// isAbsent reports whether this shard knows that the pool does not exist.
func (decider *decider) isAbsent(pool *pool) bool {
	return pool.account.IsDeleted() || (pool.account == nil && decider.isOrigin(pool))
}

func (decider *decider) replayDecision(current *call, record *ledger.Record) {
	request := &current.request
	isAdjustment := request.Operation == protocol.OperationAdjust
	switch {
	case record.Outcome == protocol.OutcomeCancelled && !isAdjustment:
		decider.completeDecision(current, record, true)
	case !record.MatchesRequest(request):
		decider.calls.completeWithCode(current, protocol.CodeIDConflict)
	case current.isRaise():
		decider.completeClaim(current, record) // Only the origin knows whether the claim took effect.
	case isAdjustment && decider.ledger.GetPool(record.Pool).IsDeleted():
		decider.calls.completeWithCode(current, protocol.CodePoolNotFound)
	default:
		decider.completeDecision(current, record, true)
	}
}

// getUnits returns the free units that a call for one pool consumes.
func (current *call) getUnits() int64 {
	if current.deletedAccount != nil {
		return current.deletedAccount.GetKnownLimit()
	}
	return max(current.request.Quantity, -current.request.Quantity)
}

// acquireUnits decides a call that consumes free units, or makes it wait.
func (decider *decider) acquireUnits(pool *pool, current *call) {
	switch units := current.getUnits(); {
	case units <= pool.getSpareUnits():
		decider.consumeUnits(pool, current)
	case !decider.refuseIfSoldOut(pool, current, units, nil):
		if parked := decider.calls.parkCall(pool, current); parked != nil {
			decider.addWaiter(pool, parked, 0)
		}
	}
}

// refuseIfSoldOut counts a new call that the shard has too few units for, and reports whether it has refused it.
func (decider *decider) refuseIfSoldOut(pool *pool, current *call, units int64, items []cartItem) bool {
	now := decider.now.Monotonic
	// Counting only proven refusals would hide the demand during an invalidation, and cause the next.
	decider.pools.getProof(pool).RecordShortage(now, units)
	// With a decrement waiting, this request may be its match.
	isRefused := pool.proof.ProvesSoldOut(now, current.arrivedAt, units) && (len(pool.decrements) == 0 || !decider.calls.canPark(pool, current)) &&
		!decider.hasUnknownSale(current, pool, items)
	if isRefused {
		failpoint.Count("refusal_from_held_lease")
		decider.refuse(pool, current, units)
	}
	return isRefused
}

// grantUnits takes the units of a grant from account, or those of a cart from all its pools.
func (decider *decider) grantUnits(account *ledger.Pool, current *call) {
	if current.amendment != nil {
		decider.recordAmendmentDemand(current.amendment)
		current.amendment.apply(decider.calls.detachCall(current), current.amendment.Amendment)
		return
	}
	request, record := &current.request, current.makeRecord()
	if request.TTLMillis > 0 {
		record.ExpiresAtMillis, record.DeadlineMillis = decider.now.WallMillis+request.TTLMillis, decider.makeDeadlineMillis(request.TTLMillis)
	}
	if account == nil || current.cart != nil {
		decider.ledger.GrantCart(request.ID, &record)
		decider.recordCartDemand(&record)
	} else {
		account.Grant(request.ID, &record)
	}
	decider.completeDecision(current, &record, false)
}

// consumeUnits completes a call that the shard's free units cover.
func (decider *decider) consumeUnits(pool *pool, current *call) {
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAmend:
		decider.grantUnits(pool.account, current)
	case protocol.OperationAdjust:
		pool.rights.DecreaseLimit(current.getUnits())
		decider.saveDecrease(current)
	default:
		failpoint.Count("unforced_deletion_acquired_all_units")
		decider.lifecycle.decideDeletion(pool, current, protocol.CodeOK)
	}
}

// refuse ends the wait of a call for which the bound proves that the pool has fewer than units.
func (decider *decider) refuse(pool *pool, current *call, units int64) {
	switch request := &current.request; {
	case request.Operation == protocol.OperationDeletePool:
		decider.lifecycle.decideDeletion(pool, current, protocol.CodePoolInUse)
	case current.choice != nil:
		decider.restartChoice(current)
	case request.Operation == protocol.OperationAdjust, request.Cart == nil && request.Pool == pool.name && !pool.account.HasParent() && !pool.isKnownAsChild:
		decider.saveSoldOut(current, "")
	default:
		// A cart that one pool has refused is no demand for its others, whose rights would leave other sites for no sale.
		pool.rights.RecordDemand(decider.now.Monotonic, units)
		decider.saveSoldOut(current, pool.name)
	}
}

func (decider *decider) saveDecrease(current *call) {
	record := ledger.NewRecord(&current.request)
	decider.ledger.SaveDecrease(current.request.ID, &record)
	decider.completeDecision(current, &record, false)
}

func (decider *decider) saveSoldOut(current *call, shortPool string) {
	if current.amendment != nil {
		decider.refuseAmendment(current, &current.amendment.Record, protocol.CodeSoldOut, shortPool)
		return
	}
	record := ledger.NewRecord(&current.request)
	record.Outcome, record.ShortPool, record.Version = protocol.OutcomeSoldOut, shortPool, ledger.FirstVersion
	decider.ledger.PutRecord(current.request.ID, &record)
	decider.completeDecision(current, &record, false)
}

// completeDecision responds from the record's immutable fields only, so that a replay is identical.
func (decider *decider) completeDecision(current *call, record *ledger.Record, isReplay bool) {
	response := protocol.Response{
		Code: getOutcomeCode(record.Outcome), Replayed: isReplay, Routing: decider.getRouting(current),
		Grant: protocol.Grant{Pool: record.ShortPool, ExpiresAtMillis: record.ExpiresAtMillis, Outcome: record.Outcome, Version: record.GetDecisionVersion()},
	}
	if record.IsChoice() && record.Outcome == protocol.OutcomeGranted {
		response.Grant.Pool, response.Grant.Quantity = record.GetFirstItem().Pool, record.GetFirstItem().Quantity
	}
	if isReplay && !record.IsAdjustment && !decider.isIDFrozen(current.request.ID) {
		response.GrantState = record.State
	}
	decider.calls.completeCall(current, &response)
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

func (current *call) isRaise() bool {
	return current.request.Operation == protocol.OperationAdjust && current.request.Quantity > 0
}

// claimID reserves an unused id for a raise.
func (decider *decider) claimID(current *call) {
	record := ledger.NewRecord(&current.request)
	record.Outcome = protocol.OutcomeGranted
	record.DateClaim(decider.getPlacement(), current.request.ID)
	decider.ledger.PutRecord(current.request.ID, &record)
	decider.completeClaim(current, &record)
}

func (decider *decider) completeClaim(current *call, record *ledger.Record) {
	if claim, err := decider.ledger.GetClaim(current.request.ID); !decider.recordError(err) {
		decider.calls.completeCall(current, &protocol.Response{
			Code: protocol.CodeOK, Claim: claim, ClaimRecoveryNumber: decider.ledger.GetRecoveryNumber(decider.shard), ClaimedAfterRecovery: record.GetClaimedAfterRecovery(),
		})
	}
}

func (decider *decider) completeIncrease(current *call, isReplay bool) {
	record := ledger.NewRecord(&current.request)
	record.Outcome = protocol.OutcomeGranted
	decider.completeDecision(current, &record, isReplay)
}
