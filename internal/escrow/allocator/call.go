package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// call is a request in progress. Most are decided at once and never reach the heap.
type call struct {
	caller    Caller
	request   protocol.Request
	arrivedAt time.Duration
	// shortageSince is the time from which the bound has shown too few reachable units, or 0. lastShortageAt is the
	// last time at which it did, or 0.
	shortageSince, lastShortageAt time.Duration
	// priority is a waiter's position among all shards' waiters. It takes effect while hasPriority is set.
	priority    protocol.Priority
	hasPriority bool
	// isReserved is set while a request that could be refused waits for a decrement's units, and expectsRelease
	// while it waits for one from another shard.
	isReserved, expectsRelease bool
	isParked                   bool
	// isInternal is set if the call has no caller to answer.
	isInternal bool
	// isOnDemand is set on an expiry that a client's call has started.
	isOnDemand bool
	// isRejected is set if the call had to wait, and found no slot.
	isRejected bool
	// isClosed is set if the call's id must never be granted: see ledger.SaveRefusal.
	isClosed bool
	// slotOwner is the pool whose slot the call holds while it is parked or blocked.
	slotOwner *pool
	// deletedAccount is set for a deletion that needs all the units of that pool.
	deletedAccount *ledger.Pool
	// blockedCalls are later calls that conflict with this one, usually by id. They run when it has its answer.
	blockedCalls []*call
}

// Execute starts a request. The caller gets exactly one Respond. The shard must be serving.
func (allocator *Allocator) Execute(now Time, caller Caller, request *protocol.Request) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxClientBacklog) {
		allocator.Network.Respond(allocator.shard, caller, &protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
	allocator.expireLateHolds()
	allocator.dispatch(&call{caller: caller, request: *request, arrivedAt: now.Monotonic})
}

func (allocator *Allocator) dispatch(current *call) {
	if owner := allocator.parkedByID[current.request.ID]; owner != nil {
		allocator.addBlockedCall(owner, current)
		return
	}
	if code := allocator.ledger.GetAnswer(current.caller); isRevocable(code) && !failpoint.IsEnabled("late_duplicate_takes_effect") {
		failpoint.Count("late_duplicate_of_rejected_call")
		allocator.completeWithCode(current, code)
		return
	}
	if allocator.replayRefusal(current) {
		return
	}
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAdjust:
		allocator.executeDecision(current)
	case protocol.OperationGetGrant, protocol.OperationConfirm, protocol.OperationRelease, protocol.OperationCancel, protocol.OperationExpire:
		allocator.executeOnGrant(current)
	case protocol.OperationMint:
		allocator.executeMint(current)
	case protocol.OperationUnclaim:
		allocator.executeUnclaim(current)
	case protocol.OperationCreatePool:
		allocator.executeCreate(current)
	case protocol.OperationDeletePool:
		if !allocator.rejectFencedDeletion(current) {
			allocator.executeDelete(current)
		}
	case protocol.OperationFenceDeletion:
		allocator.executeFenceDeletion(current)
	case protocol.OperationReadPools:
		allocator.executeReadPools(current)
	case protocol.OperationListGrants:
		allocator.executeListGrants(current)
	default:
		allocator.completeWithCode(current, protocol.CodeInvalidRequest)
	}
}

// isRevocable reports whether a request that got this final code could succeed if it ran again.
func isRevocable(code protocol.Code) bool {
	return code == protocol.CodePoolNotFound || code == protocol.CodeGrantNotFound ||
		code == protocol.CodePoolInUse || code == protocol.CodeLimitTooLarge || code == protocol.CodeIDConflict
}

func (allocator *Allocator) completeCall(current *call, response *protocol.Response) {
	if !current.isInternal {
		allocator.saveRefusal(current, response)
		allocator.outbox.addAnswer(current.caller, response)
	}
	if current.isParked {
		allocator.unparkCall(current)
	}
}

func (allocator *Allocator) completeWithCode(current *call, code protocol.Code) {
	allocator.completeCall(current, &protocol.Response{Code: code})
}
