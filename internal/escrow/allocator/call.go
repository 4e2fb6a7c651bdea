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
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	// shortageSince is the time from which the bound has shown too few reachable units, or 0.
	shortageSince time.Duration
	// isReserved is set while a request that could be refused waits for a decrement's units, and expectsRelease
	// while it waits for one from another shard.
	isReserved, expectsRelease bool
	isParked                   bool
	// isInternal is set if the call has no caller to answer.
=======
	// cart is set while a grant over several pools is parked.
	cart     *cart
	isParked bool
	// isInternal is set if the call has no caller.
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	isInternal bool
	// isOnDemand is set on an expiry that a client's call has started.
	isOnDemand bool
	// isRejected is set if the call had to wait, and found no slot.
	isRejected bool
<<<<<<< HEAD
	// isClosed is set if the call's id must never be granted: see ledger.SaveRefusal.
	isClosed bool
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
=======
	// isReplay is set on an open or close call whose id the shard already had.
	isReplay bool
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	// slotOwner is the pool whose slot the call holds while it is parked or blocked.
	slotOwner *pool
	// deletedAccount is set for a deletion that needs all the units of that pool.
	deletedAccount *ledger.Pool
	// partialPage holds the grants that an export had listed when it began to wait for a record.
	partialPage *protocol.Report
	// blockedCalls are later calls that conflict with this one, usually by id. They run when it has its response.
	blockedCalls []*call
}

<<<<<<< HEAD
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

||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// Execute starts a request. The caller gets exactly one Respond. The shard must be serving.
func (allocator *Allocator) Execute(now Time, caller Caller, request *protocol.Request) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxClientBacklog) {
		allocator.Network.Respond(allocator.shard, caller, &protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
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
		allocator.executeDelete(current)
	case protocol.OperationReadPools:
		allocator.executeReadPools(current)
	case protocol.OperationListGrants:
		allocator.executeListGrants(current)
	default:
		allocator.completeWithCode(current, protocol.CodeInvalidRequest)
	}
}

=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
// isRevocable reports whether a request that got this final code could succeed if it ran again.
func isRevocable(code protocol.Code) bool {
	return code == protocol.CodePoolNotFound || code == protocol.CodeGrantNotFound ||
		code == protocol.CodePoolInUse || code == protocol.CodeLimitTooLarge || code == protocol.CodeIDConflict
}

func (calls *callTable) completeCall(current *call, response *protocol.Response) {
	if !current.isInternal {
<<<<<<< HEAD
		allocator.saveRefusal(current, response)
		allocator.outbox.addAnswer(current.caller, response)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		if isRevocable(response.Code) && current.request.Operation != protocol.OperationGetGrant {
			allocator.ledger.SaveAnswer(current.caller, response.Code)
		}
		allocator.outbox.addAnswer(current.caller, response)
=======
		if isRevocable(response.Code) && current.request.Operation != protocol.OperationGetGrant {
			calls.ledger.SaveResult(current.caller, ledger.Result{Code: response.Code, Pool: response.Grant.Pool})
		}
		if response.Report != nil {
			response.Report.MapVersion = calls.GetMapVersion()
		}
		calls.outbox.addResponse(current.caller, response)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
	if current.isParked {
		calls.unparkCall(current)
	}
}

func (calls *callTable) completeWithCode(current *call, code protocol.Code) {
	calls.completeCall(current, &protocol.Response{Code: code})
}

// failForPool completes a call without an outcome, and names the pool that is the reason.
func (calls *callTable) failForPool(current *call, pool *pool, code protocol.Code) {
	calls.completeCall(current, &protocol.Response{Code: code, Grant: protocol.Grant{Pool: pool.name}})
}

// admitCall reports whether a call may run now. Otherwise it has blocked the call behind the owner of its id, or repeated
// the result of an earlier copy.
func (calls *callTable) admitCall(current *call) bool {
	if owner := calls.parkedByID[current.request.ID]; owner != nil {
		calls.addBlockedCall(owner, current)
		return false
	}
	if failpoint.IsEnabled("late_duplicate_takes_effect") {
		return true
	}
	if saved := calls.ledger.GetResult(current.caller); isRevocable(saved.Code) {
		failpoint.Count("late_duplicate_of_rejected_call")
		calls.completeCall(current, &protocol.Response{Code: saved.Code, Grant: protocol.Grant{Pool: saved.Pool}})
		return false
	}
	return true
}
