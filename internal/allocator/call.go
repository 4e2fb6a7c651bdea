package allocator

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/failpoint"
	"github.com/escrowd/escrowd/internal/protocol"
)

const (
	maxParkedCalls = 32768
	// maxParkedExpiries leaves room for clients while many holds expire at once.
	maxParkedExpiries = 4096
	// maxFollowers admits a full batch on one id. Running them costs up to its square.
	maxFollowers      = 1024
	maxOpenBatchBytes = 4 << 20
)

// call is a request in progress. Most are decided at once and never reach the heap.
type call struct {
	caller    Caller
	request   protocol.Request
	arrivedAt time.Duration
	// shortageSince is the time from which the bound has shown too few reachable units, or 0.
	shortageSince time.Duration
	// bidID and refusalPostponedUntil are set while a waiter bids in the broker's market.
	// hasBid stays set after a declined bid, so that a waiter bids only once.
	bidID                 uint64
	refusalPostponedUntil time.Duration
	hasBid                bool
	isParked              bool
	// isInternal is set if the call has no caller to answer.
	isInternal bool
	// followers are later calls that conflict with this one, usually by id. They run when it has its answer.
	followers []*call
}

// Execute starts a request. The caller gets exactly one Respond. The shard must be serving.
func (allocator *Allocator) Execute(now Time, caller Caller, request *protocol.Request) {
	allocator.now = now
	if allocator.parkedCount >= maxParkedCalls || allocator.Log.GetOpenBatchSize() >= maxOpenBatchBytes {
		allocator.Network.Respond(allocator.shard, caller, &protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
	allocator.dispatch(&call{caller: caller, request: *request, arrivedAt: now.Monotonic})
}

func (allocator *Allocator) dispatchExpiry(id string) {
	allocator.dispatch(&call{
		isInternal: true, arrivedAt: allocator.now.Monotonic, request: protocol.Request{Operation: protocol.OperationExpire, ID: id},
	})
}

func (allocator *Allocator) dispatch(current *call) {
	if owner := allocator.parkedByID[current.request.ID]; owner != nil {
		allocator.addFollower(owner, current)
		return
	}
	if code := allocator.ledger.GetAnswer(current.caller); isRevocable(code) && !failpoint.IsEnabled("late_duplicate_takes_effect") {
		failpoint.Count("late_duplicate_of_rejected_call")
		allocator.finishWithCode(current, code)
		return
	}
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAdjust:
		allocator.executeDecision(current)
	case protocol.OperationGetGrant, protocol.OperationConfirm, protocol.OperationRelease, protocol.OperationCancel, protocol.OperationExpire:
		allocator.executeOnGrant(current)
	case protocol.OperationMint:
		allocator.executeMint(current)
	case protocol.OperationCreatePool:
		allocator.executeCreate(current)
	case protocol.OperationDeletePool:
		allocator.executeDelete(current)
	case protocol.OperationReadPools:
		allocator.executeReadPools(current)
	case protocol.OperationListGrants:
		allocator.executeListGrants(current)
	default:
		allocator.finishWithCode(current, protocol.CodeInvalidRequest)
	}
}

// addFollower queues a call until owner has finished.
func (allocator *Allocator) addFollower(owner, current *call) {
	if len(owner.followers) >= maxFollowers && !current.isInternal {
		allocator.finishWithCode(current, protocol.CodeOverloaded)
		return
	}
	follower := *current
	owner.followers = append(owner.followers, &follower)
	allocator.parkedCount++
}

// timeOutFollowers answers the followers of a lowering, which can wait for as long as a cut lasts.
func (allocator *Allocator) timeOutFollowers(owner *call) {
	owner.followers = slices.DeleteFunc(owner.followers, func(follower *call) bool {
		isStale := !follower.isInternal && allocator.now.Monotonic-follower.arrivedAt >= callTimeout
		if isStale {
			allocator.parkedCount--
			allocator.finishWithCode(follower, protocol.CodeRightsUnreachable)
		}
		return isStale
	})
}

// park returns a heap copy of a call that must wait. Until it finishes, it alone acts on its id.
func (allocator *Allocator) park(current *call) *call {
	parked := *current
	parked.isParked = true
	if parked.request.ID != "" {
		allocator.parkedByID[parked.request.ID] = &parked
	}
	allocator.parkedCount++
	if parked.request.Operation == protocol.OperationExpire {
		allocator.parkedExpiryCount++
	}
	return &parked
}

// isRevocable reports whether a request that got this final code could succeed if it ran again.
func isRevocable(code protocol.Code) bool {
	return code == protocol.CodePoolNotFound || code == protocol.CodeGrantNotFound ||
		code == protocol.CodePoolInUse || code == protocol.CodeLimitTooLarge
}

func (allocator *Allocator) finish(current *call, response *protocol.Response) {
	if !current.isInternal {
		if isRevocable(response.Code) && current.request.Operation != protocol.OperationGetGrant {
			allocator.ledger.SaveAnswer(current.caller, response.Code)
		}
		allocator.outbox.addAnswer(current.caller, response)
	}
	if current.isParked {
		current.isParked = false
		delete(allocator.parkedByID, current.request.ID)
		allocator.parkedCount -= 1 + len(current.followers)
		if current.request.Operation == protocol.OperationExpire {
			allocator.parkedExpiryCount--
		}
		allocator.resumedCalls = append(allocator.resumedCalls, current.followers...)
	}
}

func (allocator *Allocator) finishWithCode(current *call, code protocol.Code) {
	allocator.finish(current, &protocol.Response{Code: code})
}

// redirectParkedCalls sends every waiting call to the next leader.
func (allocator *Allocator) redirectParkedCalls() {
	calls := allocator.resumedCalls
	for _, name := range slices.Sorted(maps.Keys(allocator.pools)) {
		for _, parked := range allocator.pools[name].takeParkedCalls() {
			calls = append(append(calls, parked), parked.followers...)
		}
	}
	for _, abandoned := range calls {
		if !abandoned.isInternal {
			failpoint.Count("parked_call_redirected")
			allocator.Network.Respond(allocator.shard, abandoned.caller, nil)
		}
	}
	allocator.resumedCalls, allocator.parkedCount, allocator.parkedExpiryCount = nil, 0, 0
	clear(allocator.parkedByID)
}
