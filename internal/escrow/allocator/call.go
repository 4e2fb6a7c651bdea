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
	// clientID is set if request.ID has been replaced with a scoped id. Such a call is never parked.
	clientID string
	// cart is set while a grant over several pools is parked.
	cart *cart
	// choice lasts through the restarts of its call.
	choice *choice
	// amendment is set while one waits for its additions.
	amendment *amendment
	isParked  bool
	// isRestarted is set once the call has waited for units. Its other copies were blocked meanwhile.
	isRestarted bool
	// isInternal is set if the call has no caller.
	isInternal bool
	// isOnDemand is set on an expiry that a client's call has started.
	isOnDemand bool
	// isRejected is set if the call had to wait, and found no slot.
	isRejected bool
	// isInOverflow is set on the return of a cart that has given up its slots.
	isInOverflow bool
	// isIDClosed is set if the call's id must never be granted: see ledger.SaveRefusal.
	isIDClosed bool
	// isReplay is set on an open, close or delete call whose id the shard already had.
	isReplay bool
	// slotOwner is the pool whose slot the call holds while it is parked or blocked.
	slotOwner *pool
	// deletedAccount is set for a deletion that needs all the units of that pool.
	deletedAccount *ledger.Pool
	// partialPage holds the grants that an export had listed when it began to wait for a record.
	partialPage *protocol.Report
	// blockedCalls are later calls that conflict with this one, usually by id. They run when it has its response.
	blockedCalls []*call
}

// isRevocable reports whether a request that got this final code could succeed if it ran again.
func isRevocable(code protocol.Code) bool {
	return code == protocol.CodePoolNotFound || code == protocol.CodeGrantNotFound ||
		code == protocol.CodeLimitTooLarge || code == protocol.CodeIDConflict
}

func (calls *callTable) completeCall(current *call, response *protocol.Response) {
	if current.choice != nil {
		calls.reportChoice(current, response.Code)
	}
	if !current.isInternal {
		calls.saveRefusal(current, response)
		if current.clientID != "" && response.Grant.ID != "" {
			response.Grant.ID = current.clientID
		}
		if response.Report != nil {
			response.Report.MapVersion = calls.GetMapVersion()
		}
		calls.outbox.addResponse(current.caller, response)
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
	if current.choice != nil && current.isParked && code == protocol.CodePoolNotFound {
		current.choice.missingPools = append(current.choice.missingPools, pool.name)
		calls.restartCall(current)
		return
	}
	calls.completeCall(current, &protocol.Response{Code: code, Grant: protocol.Grant{Pool: pool.name}})
}

// admitCall reports whether a call may run now. Otherwise it has blocked the call behind the owner of its id, refused it as
// outside its scope, or repeated the result of an earlier copy or attempt.
func (calls *callTable) admitCall(current *call) bool {
	if calls.ledger.IsFrozen() && calls.deferUntilSettled(current) {
		return false
	}
	if owner := calls.parkedByID[current.request.ID]; owner != nil {
		calls.addBlockedCall(owner, current)
		return false
	}
	if current.request.Scope != nil && !calls.admitScope(current) {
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
	return !calls.replayRefusal(current)
}
